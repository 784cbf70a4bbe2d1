#include "coordinator/state/capacity.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include <fmt/format.h>

#include "coordinator/state/attempts.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/worker_eligibility.h"

namespace paulimesh {
namespace {

constexpr double kMemoryGrowthFactor = 1.5;
// A member's share may exceed its part of the members' memory by this factor in an attempt that decides a refusal.
constexpr double kMaxShareExcess = 1.1;
constexpr uint64_t kMinBytesPerTerm = 14;  // Of a streamed term with the shortest key.
// Workers whose memory differs by less than this factor count as equal.
constexpr double kMinMemoryRatio = 1.1;

// Keeps the `count` largest values, and returns their sum.
uint64_t sum_largest(std::vector<uint64_t>& values, size_t count) {
  if (values.size() > count) {
    std::ranges::nth_element(values, values.begin() + count, std::greater());
    values.resize(count);
  }
  return std::accumulate(values.begin(), values.end(), uint64_t{0});
}

// What the members of a failed attempt had. Those that were leaving, or had not joined yet, do not count.
struct AttemptResources {
  uint32_t worker_count = 0;
  uint64_t worker_bytes = 0;
  uint64_t granted_bytes = 0;
  bool is_limited = false;  // A member shared its worker, or had a larger share than suits its memory.
};

AttemptResources sum_resources(const ActiveAttempt& attempt) {
  AttemptResources resources;
  double max_share_per_byte = 0;
  for (const MemberState& member : attempt.members) {
    if (member.share == 0 || (member.is_joining && !(member.report && member.report->epoch == attempt.plan->epoch)))
      continue;
    const int64_t plannable_bytes = get_plannable_bytes(*member.worker);
    ++resources.worker_count;
    resources.is_limited |= member.report && !member.report->has_exclusive_worker;
    resources.worker_bytes += plannable_bytes;
    resources.granted_bytes += std::max(member.memory_bytes, member.report ? member.report->required_memory_bytes : 0);
    max_share_per_byte = std::max(max_share_per_byte, member.share / static_cast<double>(plannable_bytes));
  }
  resources.is_limited |= max_share_per_byte * static_cast<double>(resources.worker_bytes) > kMaxShareExcess;
  return resources;
}

JobCapacity sum_capacity(const ClusterState& state, const JobRecord& record, uint64_t table_bytes,
                         std::optional<uint32_t> max_worker_count) {
  const ActiveJob& job = state.active_jobs.at(record.id);
  std::vector<uint64_t> usable_sizes;
  std::vector<uint64_t> all_sizes;
  for (const auto& [name, worker] : state.workers) {
    if (!counts_toward_capacity(worker, job) || get_plannable_bytes(worker) <= static_cast<int64_t>(table_bytes))
      continue;
    // A draining worker counts, since maintenance is no reason to refuse a job.
    all_sizes.push_back(get_plannable_bytes(worker));
    if (is_usable(state, worker) && can_run_job(worker, job)) usable_sizes.push_back(get_plannable_bytes(worker));
  }
  JobCapacity capacity;
  capacity.memory_bytes = sum_largest(usable_sizes, max_worker_count.value_or(UINT32_MAX));
  capacity.full_memory_bytes = sum_largest(all_sizes, max_worker_count.value_or(UINT32_MAX));
  capacity.worker_count = usable_sizes.size();
  return capacity;
}

// Returns JobCapacity::full_memory_bytes for a value of MemoryFallbacks::worker_count.
uint64_t get_fallback_bytes(const ClusterState& state, const JobRecord& record, const ActiveRun& run,
                            std::optional<uint32_t> worker_count) {
  return sum_capacity(state, record, run.table_bytes, worker_count ? worker_count : record.settings.worker_count)
      .full_memory_bytes;
}

bool has_more_memory(const WorkerState& worker, const WorkerState& other) {
  return static_cast<double>(get_plannable_bytes(worker)) >
         kMinMemoryRatio * static_cast<double>(get_plannable_bytes(other));
}

// Returns the counts of the largest workers that have less memory than the run's present ones, and may hold its terms:
// that of the workers that are larger than `failed_worker`, and 1.
std::vector<uint32_t> list_smaller_worker_counts(const ClusterState& state, const JobRecord& record,
                                                 const ActiveRun& run, const WorkerState& failed_worker) {
  const auto larger_count = std::ranges::count_if(
      state.workers, [&](const auto& entry) { return has_more_memory(entry.second, failed_worker); });
  std::vector<uint32_t> counts = {static_cast<uint32_t>(larger_count), 1};
  std::erase_if(counts, [&](uint32_t count) {
    const uint64_t byte_count = get_fallback_bytes(state, record, run, count);
    return byte_count == 0 || byte_count >= get_fallback_bytes(state, record, run, run.fallbacks.worker_count) ||
           kPlannableFraction * static_cast<double>(kMinBytesPerTerm * run.progress.stored_term_count) >
               static_cast<double>(byte_count);
  });
  return counts;
}

// The workers that one map has outgrown may suffice for the other.
void set_uniform_map(ActiveRun& run, bool has_uniform_map) {
  if (std::exchange(run.fallbacks.has_uniform_map, has_uniform_map) != has_uniform_map) run.outgrown_bytes = 0;
}

// Whether the failure of `member` may be due to an uneven map, on all workers that the job may use.
bool may_need_uniform_map(const ClusterState& state, const JobRecord& record, const ActiveRun& run,
                          const MemberState& member) {
  return member.report->obstacle != StallCause::kJobExceedsWorker &&
         sum_capacity(state, record, run.table_bytes, record.settings.worker_count).worker_count > 1;
}

// Makes the next attempts reserve all memory of `worker_count` workers, or of all that the job may use.
void set_fallback_workers(const ClusterState& state, const JobRecord& record, ActiveRun& run,
                          std::optional<uint32_t> worker_count, bool has_uniform_map = false) {
  set_uniform_map(run, has_uniform_map);
  run.fallbacks.worker_count = worker_count;
  run.fallbacks.deferred.reset();
  run.min_memory_bytes = get_fallback_bytes(state, record, run, worker_count);
  run.insufficient_memory_bytes = 0;
}

// Prepares the next attempt of a run that has failed with `error` although it had all resources, and describes that
// attempt. Returns nothing if no fallback is left.
std::optional<std::string> start_fallback(const ClusterState& state, const JobRecord& record, ActiveRun& run,
                                          const ActiveAttempt& attempt, const MemberState& member,
                                          const CapacityError& error) {
  MemoryFallbacks& fallbacks = run.fallbacks;
  const uint64_t step_index = run.limiting_step_index = fallbacks.error->step_index;
  const CheckpointRecord* checkpoint =
      find_latest_checkpoint(state, state.active_jobs.at(record.id), attempt.plan->run_index);
  const std::optional<CheckpointSource>& source = attempt.plan->checkpoint;
  const auto get_history = [&](std::optional<uint32_t> worker_count, bool has_uniform_map) -> FallbackHistory& {
    return fallbacks.histories[{get_fallback_bytes(state, record, run, worker_count), has_uniform_map}];
  };
  set_fallback_workers(state, record, run, fallbacks.worker_count, fallbacks.has_uniform_map);
  fallbacks.stop_step_index.reset();
  fallbacks.ignores_checkpoint = false;

  FallbackHistory& history = get_history(fallbacks.worker_count, fallbacks.has_uniform_map);
  if ((error.kind == CapacityKind::kMemory || !fallbacks.worker_count) &&
      error.step_index > history.restored_step_index) {
    history.restored_step_index = error.step_index;
    if ((!source || source->step_index < error.step_index) &&
        (checkpoint == nullptr || checkpoint->step_index <= error.step_index)) {
      fallbacks.stop_step_index = error.step_index;
      return fmt::format("from a checkpoint of layer {}", error.layer);
    }
  }
  history.failed_step_index = std::max(history.failed_step_index.value_or(0), step_index);

  if (may_need_uniform_map(state, record, run, member) && get_history({}, true).failed_step_index < step_index) {
    set_fallback_workers(state, record, run, std::nullopt, true);
    return "with a uniform map";
  }
  // Neither fewer workers nor a recomputation needs fewer indices.
  const bool lacks_memory = fallbacks.error->kind == CapacityKind::kMemory;
  const std::vector<uint32_t> smaller_counts =
      lacks_memory ? list_smaller_worker_counts(state, record, run, *member.worker) : std::vector<uint32_t>();
  std::vector<std::optional<uint32_t>> counts(smaller_counts.begin(), smaller_counts.end());
  counts.emplace_back();
  for (const std::optional<uint32_t> count : counts) {
    if (get_history(count, false).failed_step_index >= step_index) continue;
    set_fallback_workers(state, record, run, count);
    if (!count) return "on all workers";
    return count == 1U ? "on one worker" : fmt::format("on the {} largest workers", *count);
  }

  set_fallback_workers(state, record, run, fallbacks.error_worker_count, fallbacks.error_has_uniform_map);
  // Either an earlier attempt has passed the step, or not even the saved operator could be restored.
  const bool may_fit_without_restore = lacks_memory && checkpoint != nullptr && source &&
                                       (run.max_step_index > step_index || fallbacks.is_restore_error);
  fallbacks.ignores_checkpoint = may_fit_without_restore && !std::exchange(fallbacks.has_tried_recomputation, true);
  return fallbacks.ignores_checkpoint ? std::optional("from layer 0") : std::nullopt;
}

// The counts of a step are preferred to those of a restore.
void keep_furthest_error(MemoryFallbacks& fallbacks, const ActiveAttempt& attempt, const CapacityError& error) {
  const bool is_restore_error = has_failed_in_restore(attempt);
  if (fallbacks.error && std::pair(error.step_index, !is_restore_error) <=
                             std::pair(fallbacks.error->step_index, !fallbacks.is_restore_error)) {
    return;
  }
  fallbacks.error = error;
  fallbacks.error_worker_count = fallbacks.worker_count;
  fallbacks.error_has_uniform_map = fallbacks.has_uniform_map;
  fallbacks.is_restore_error = is_restore_error;
}

// Handles a failure with all `memory_bytes` of the live workers that the run may use, while others are missing. The run
// leaves its fallback to spread, and if that fails too, omits the workers that are no larger than `failed_worker`.
void defer_fallback(const ClusterState& state, const JobRecord& record, MemoryFallbacks& fallbacks,
                    uint64_t memory_bytes, const WorkerState& failed_worker) {
  if (fallbacks.worker_count) {
    fallbacks.deferred = DeferredFallback{*fallbacks.worker_count, memory_bytes};
    fallbacks.worker_count.reset();
  } else if (fallbacks.deferred) {
    const auto larger_count = std::ranges::count_if(state.workers, [&](const auto& entry) {
      return is_usable(state, entry.second) && can_run_job(entry.second, state.active_jobs.at(record.id)) &&
             has_more_memory(entry.second, failed_worker);
    });
    fallbacks.deferred->worker_count = std::min(std::max<uint32_t>(fallbacks.deferred->worker_count, larger_count),
                                                record.settings.worker_count.value_or(UINT32_MAX));
  }
}

// Returns the worker count of the deferred fallback, if that many live workers have more memory than when it failed.
std::optional<uint32_t> find_resumable_worker_count(const ClusterState& state, const JobRecord& record,
                                                    const ActiveRun& run) {
  const std::optional<DeferredFallback>& deferred = run.fallbacks.deferred;
  if (!deferred) return std::nullopt;
  const uint64_t memory_bytes = sum_capacity(state, record, run.table_bytes, deferred->worker_count).memory_bytes;
  return memory_bytes > deferred->insufficient_memory_bytes ? std::optional(deferred->worker_count) : std::nullopt;
}

// Whether `member` of an attempt from layer 0 has failed at a step that the run's checkpoint has passed.
bool precedes_checkpoint(const ClusterState& state, const ActiveAttempt& attempt, const MemberState& member) {
  const AttemptPlan& plan = *attempt.plan;
  const CheckpointRecord* checkpoint = find_latest_checkpoint(state, state.active_jobs.at(plan.job_id), plan.run_index);
  return !plan.checkpoint && checkpoint != nullptr && member.report->step_index < checkpoint->step_index;
}

}  // namespace

int64_t get_plannable_bytes(const WorkerState& worker) {
  return static_cast<int64_t>(kPlannableFraction * static_cast<double>(worker.get_identity().memory_bytes));
}

std::optional<uint32_t> get_fixed_worker_count(const JobRecord& record, const ActiveRun* run) {
  return run != nullptr && run->fallbacks.worker_count ? run->fallbacks.worker_count : record.settings.worker_count;
}

JobCapacity get_job_capacity(const ClusterState& state, const JobRecord& record, const ActiveRun* run,
                             std::optional<uint64_t> table_bytes) {
  return sum_capacity(state, record, table_bytes.value_or(run != nullptr ? run->table_bytes : 0),
                      get_fixed_worker_count(record, run));
}

bool has_failed_in_restore(const ActiveAttempt& attempt) {
  return attempt.plan->checkpoint && std::ranges::none_of(attempt.members, [](const MemberState& member) {
           return member.report && member.report->step_count > 0;
         });
}

bool prepare_next_replay(const ClusterState& state, const JobRecord& record, ActiveRun& run,
                         const MemberState& member) {
  if (run.fallbacks.ignores_checkpoint) return false;
  const std::vector<uint32_t> counts = list_smaller_worker_counts(state, record, run, *member.worker);
  run.fallbacks.ignores_checkpoint = counts.empty();
  set_fallback_workers(state, record, run, counts.empty() ? run.fallbacks.error_worker_count : counts.front(),
                       counts.empty() && run.fallbacks.error_has_uniform_map);
  return true;
}

void resume_deferred_fallback(const ClusterState& state, const JobRecord& record, ActiveRun& run) {
  if (const auto count = find_resumable_worker_count(state, record, run))
    set_fallback_workers(state, record, run, count);
}

void handle_capacity_error(ClusterState& state, const JobRecord& record, ActiveRun& run, const ActiveAttempt& attempt,
                           const MemberState& member, const CapacityError& error) {
  MemoryFallbacks& fallbacks = run.fallbacks;
  if (error.kind == CapacityKind::kPartitionCapacity ||
      (fallbacks.error && error.step_index > fallbacks.error->step_index)) {
    fallbacks.error.reset();
  }
  if (!fallbacks.error) fallbacks.ignores_checkpoint = false;
  if (!fallbacks.error && error.kind == CapacityKind::kIndexCeiling) fallbacks.worker_count.reset();

  const AttemptResources resources = sum_resources(attempt);
  const JobCapacity capacity = get_job_capacity(state, record, &run);
  const bool had_best_placement = !resources.is_limited || run.min_memory_bytes >= capacity.memory_bytes;
  const bool had_all_resources = error.kind == CapacityKind::kIndexCeiling
                                     ? resources.worker_count >= capacity.worker_count
                                     : had_best_placement && resources.worker_bytes >= capacity.memory_bytes;
  if (error.kind == CapacityKind::kIndexCeiling) run.min_worker_count = 2 * resources.worker_count;
  if (error.kind == CapacityKind::kIndexCeiling || (error.kind == CapacityKind::kMemory && had_best_placement))
    run.outgrown_bytes = std::max(run.outgrown_bytes, resources.worker_bytes);
  if (error.kind == CapacityKind::kMemory) {
    const uint64_t failed_bytes =
        std::max(run.min_memory_bytes, had_best_placement ? resources.worker_bytes : resources.granted_bytes);
    run.min_memory_bytes = std::min<uint64_t>(kMemoryGrowthFactor * failed_bytes, capacity.full_memory_bytes);
    run.limiting_step_index = fallbacks.error.value_or(error).step_index;
    run.has_failed_on_all_workers |= resources.worker_bytes >= capacity.memory_bytes;
  }
  // A leader that has adopted a recomputation lacks the error that led to it.
  const bool has_untried_checkpoint =
      error.kind == CapacityKind::kMemory && !fallbacks.error && precedes_checkpoint(state, attempt, member);
  const bool is_at_limit = had_all_resources && capacity.memory_bytes >= capacity.full_memory_bytes &&
                           !has_untried_checkpoint && !find_resumable_worker_count(state, record, run);
  const bool may_be_uneven = error.kind != CapacityKind::kPartitionCapacity && !fallbacks.worker_count &&
                             may_need_uniform_map(state, record, run, member);
  if (is_at_limit && (error.kind == CapacityKind::kMemory || may_be_uneven))
    keep_furthest_error(fallbacks, attempt, error);
  const std::optional<std::string> fallback =
      is_at_limit && fallbacks.error ? start_fallback(state, record, run, attempt, member, error) : std::nullopt;
  if (fallback) {
    run.message = fmt::format("restarting {}: {}", *fallback, fallbacks.error->message);
  } else if (is_at_limit || error.kind == CapacityKind::kPartitionCapacity) {
    fallbacks.error_worker_count = fallbacks.worker_count;
    fallbacks.error_has_uniform_map = fallbacks.has_uniform_map;
    run.refusal = std::exchange(fallbacks.error, std::nullopt).value_or(error);
    run.message = fmt::format("restoring the operator at layer {}, after which a step was refused", run.refusal->layer);
  } else if (had_all_resources && capacity.memory_bytes < capacity.full_memory_bytes && may_be_uneven &&
             !fallbacks.has_uniform_map) {
    // The run would otherwise wait for the missing workers.
    set_uniform_map(run, true);
    run.message = "restarting with a uniform map: " + error.message;
  } else {
    if (had_all_resources) {
      set_uniform_map(run, false);
      run.insufficient_memory_bytes = capacity.memory_bytes;
      defer_fallback(state, record, fallbacks, capacity.memory_bytes, *member.worker);
    }
    run.message = "restarting with more resources: " + error.message;
  }
  add_event(state, "capacity_exceeded",
            {{"job", record.id}, {"message", error.message}, {"is_refused", run.refusal.has_value()}});
}

}  // namespace paulimesh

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
constexpr uint64_t kMinBytesPerTerm = 16;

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

uint64_t get_largest_worker_bytes(const ClusterState& state, const JobRecord& record) {
  int64_t byte_count = 0;
  for (const auto& [name, worker] : state.workers) {
    if (is_usable(state, worker) && can_run_job(worker, state.active_jobs.at(record.id)))
      byte_count = std::max(byte_count, get_plannable_bytes(worker));
  }
  return byte_count;
}

// Prepares the next attempt of a run that has failed for memory with `fallbacks.error`. Returns false if no fallback is
// left.
bool start_fallback(const ClusterState& state, const JobRecord& record, ActiveRun& run, const ActiveAttempt& attempt) {
  MemoryFallbacks& fallbacks = run.fallbacks;
  const uint64_t step_index = fallbacks.error->step_index;
  const uint64_t stored_count = run.progress.stored_term_count;
  const bool may_fit_single_worker = attempt.members.size() > 1 && stored_count > 0 &&
                                     kMinBytesPerTerm * stored_count <= get_largest_worker_bytes(state, record);
  const CheckpointRecord* checkpoint =
      find_latest_checkpoint(state, state.active_jobs.at(record.id), attempt.plan->run_index);
  // Either an earlier attempt has passed the step, or not even the saved operator could be restored.
  const bool may_fit_without_restore =
      checkpoint != nullptr && attempt.plan->checkpoint &&
      (run.max_step_index > step_index || std::ranges::none_of(attempt.members, [](auto& member) {
         return member.report && member.report->step_count > 0;
       }));
  fallbacks.uses_single_worker = may_fit_single_worker && !std::exchange(fallbacks.has_tried_single_worker, true);
  fallbacks.ignores_checkpoint = !fallbacks.uses_single_worker && may_fit_without_restore &&
                                 !std::exchange(fallbacks.has_tried_recomputation, true);
  run.min_memory_bytes = get_job_capacity(state, record, &run).full_memory_bytes;
  run.limiting_step_index = step_index;
  return fallbacks.uses_single_worker || fallbacks.ignores_checkpoint;
}

}  // namespace

int64_t get_plannable_bytes(const WorkerState& worker) {
  return static_cast<int64_t>(kPlannableFraction * static_cast<double>(worker.get_identity().memory_bytes));
}

std::optional<uint32_t> get_fixed_worker_count(const JobRecord& record, const ActiveRun* run) {
  return run != nullptr && run->fallbacks.uses_single_worker ? 1 : record.settings.worker_count;
}

JobCapacity get_job_capacity(const ClusterState& state, const JobRecord& record, const ActiveRun* run,
                             std::optional<uint64_t> table_bytes) {
  const auto min_bytes = static_cast<int64_t>(table_bytes.value_or(run != nullptr ? run->table_bytes : 0));
  const ActiveJob& job = state.active_jobs.at(record.id);
  std::vector<uint64_t> usable_sizes;
  std::vector<uint64_t> all_sizes;
  for (const auto& [name, worker] : state.workers) {
    if (!counts_toward_capacity(worker, job) || get_plannable_bytes(worker) <= min_bytes) continue;
    // A draining worker counts, since maintenance is no reason to refuse a job.
    all_sizes.push_back(get_plannable_bytes(worker));
    if (is_usable(state, worker) && can_run_job(worker, job)) usable_sizes.push_back(get_plannable_bytes(worker));
  }
  const uint32_t max_worker_count = get_fixed_worker_count(record, run).value_or(UINT32_MAX);
  JobCapacity capacity;
  capacity.memory_bytes = sum_largest(usable_sizes, max_worker_count);
  capacity.full_memory_bytes = sum_largest(all_sizes, max_worker_count);
  capacity.worker_count = usable_sizes.size();
  return capacity;
}

void handle_capacity_error(ClusterState& state, const JobRecord& record, ActiveRun& run, const ActiveAttempt& attempt,
                           const CapacityError& error) {
  MemoryFallbacks& fallbacks = run.fallbacks;
  const AttemptResources resources = sum_resources(attempt);
  const bool had_best_placement =
      !resources.is_limited || run.min_memory_bytes >= get_job_capacity(state, record, &run).memory_bytes;
  const bool has_fallback_failed = fallbacks.error && error.kind != CapacityKind::kPartitionCapacity &&
                                   error.step_index <= fallbacks.error->step_index;
  if (!has_fallback_failed) fallbacks.error.reset();
  fallbacks.uses_single_worker = fallbacks.ignores_checkpoint = false;

  const JobCapacity capacity = get_job_capacity(state, record, &run);
  const bool had_all_resources = error.kind == CapacityKind::kIndexCeiling
                                     ? resources.worker_count >= capacity.worker_count
                                     : had_best_placement && resources.worker_bytes >= capacity.memory_bytes;
  if (error.kind == CapacityKind::kIndexCeiling) run.min_worker_count = 2 * resources.worker_count;
  if (error.kind == CapacityKind::kMemory) {
    const uint64_t failed_bytes =
        std::max(run.min_memory_bytes, had_best_placement ? resources.worker_bytes : resources.granted_bytes);
    run.min_memory_bytes = std::min<uint64_t>(kMemoryGrowthFactor * failed_bytes, capacity.full_memory_bytes);
    run.limiting_step_index = error.step_index;
  }
  const bool is_at_limit = had_all_resources && capacity.memory_bytes >= capacity.full_memory_bytes;
  if (is_at_limit && error.kind == CapacityKind::kMemory && !fallbacks.error) fallbacks.error = error;
  if (fallbacks.error && start_fallback(state, record, run, attempt)) {
    run.message = fmt::format("restarting {}: {}", fallbacks.uses_single_worker ? "on one worker" : "from layer 0",
                              fallbacks.error->message);
  } else if (fallbacks.error || is_at_limit || error.kind == CapacityKind::kPartitionCapacity) {
    run.refusal = std::exchange(fallbacks.error, std::nullopt).value_or(error);
    run.message = fmt::format("restoring the operator at layer {}, after which a step was refused", run.refusal->layer);
  } else {
    if (had_all_resources) run.insufficient_memory_bytes = capacity.memory_bytes;
    run.message = "restarting with more resources: " + error.message;
  }
  add_event(state, "capacity_exceeded",
            {{"job", record.id}, {"message", error.message}, {"is_refused", run.refusal.has_value()}});
}

}  // namespace paulimesh

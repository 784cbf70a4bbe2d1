#include "coordinator/scheduler/placement.h"

#include <algorithm>
#include <tuple>

#include <fmt/format.h>

#include "coordinator/scheduler/work_estimates.h"
#include "coordinator/state/capacity.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "engine/work_forecaster.h"

namespace paulimesh {
namespace {

constexpr double kTermsPerEfficientThread = 200'000;
constexpr uint64_t kBytesPerTerm = 40;
constexpr uint64_t kBytesPerTermWithGradient = 60;
constexpr uint64_t kMaxInitialBytes = uint64_t{32} << 20;
constexpr uint64_t kInitialRunsPerThread =
    8;  // On a worker with little memory, this many new runs fit for each thread.
// Without it, a run would move into memory that an earlier run claims a step later.
constexpr double kGrowthMargin = 0.5;
constexpr double kMaxLeaderFraction = 0.25;

struct Candidate {
  WorkerLoad* load = nullptr;
  double available_bytes = 0;
  double weight = 1;
  bool is_preferred = false;
};

std::vector<Candidate> list_candidates(const ClusterState& state, ClusterLoad& load, const PlacementRequest& request) {
  std::map<const WorkerState*, const MemberState*> members;
  if (request.attempt != nullptr) {
    for (const MemberState& member : request.attempt->members) members[member.worker] = &member;
  }
  std::vector<Candidate> candidates;
  for (WorkerLoad& worker : load.workers) {
    if (!can_join(worker, *request.record, request.attempt)) continue;
    int64_t free_bytes = worker.free_bytes;
    const double weight = worker.worker->get_identity().thread_count;
    if (const auto member = members.find(worker.worker); member != members.end()) {
      free_bytes += get_reserved_bytes(*request.attempt, *member->second);
    }
    int64_t bytes = worker.unclaimed_bytes;
    if (request.leaves_margin)
      bytes -= static_cast<int64_t>(kGrowthMargin * static_cast<double>(get_plannable_bytes(*worker.worker) - bytes));
    if (!request.may_displace) bytes = std::min(bytes, free_bytes);
    const bool is_preferred =
        request.preferred_workers.contains(worker.worker) && worker.worker->slow_until <= state.now;
    if (bytes > 0) candidates.push_back({&worker, static_cast<double>(bytes), weight, is_preferred});
  }
  return candidates;
}

// Shares follow the workers' threads if memory allows, and else their memory.
Placement assign_shares(const std::vector<Candidate>& candidates, double memory_bytes) {
  double total_weight = 0;
  double total_bytes = 0;
  for (const Candidate& candidate : candidates) {
    total_weight += candidate.weight;
    total_bytes += candidate.available_bytes;
  }
  if (candidates.empty() || total_bytes < memory_bytes) return {};
  const bool follows_weights = std::ranges::all_of(candidates, [&](const Candidate& candidate) {
    return kMemorySlack * memory_bytes * candidate.weight / total_weight <= candidate.available_bytes;
  });
  Placement placement;
  for (const Candidate& candidate : candidates) {
    const double share = follows_weights ? candidate.weight / total_weight : candidate.available_bytes / total_bytes;
    const double bytes = std::min(share * memory_bytes + 1, candidate.available_bytes);
    placement.push_back({candidate.load->worker, share, static_cast<uint64_t>(bytes)});
  }
  return placement;
}

// There are several groups during an upgrade. The one with the most free threads is first.
std::vector<std::vector<Candidate>> group_by_source_digest(const std::vector<Candidate>& candidates) {
  std::vector<std::vector<Candidate>> groups;
  const auto get_digest = [](const Candidate& candidate) -> const std::string& {
    return candidate.load->worker->get_identity().source_digest;
  };
  for (const Candidate& candidate : candidates) {
    const auto group = std::ranges::find_if(
        groups, [&](const auto& other) { return get_digest(other.front()) == get_digest(candidate); });
    (group == groups.end() ? groups.emplace_back() : *group).push_back(candidate);
  }
  std::ranges::stable_sort(groups, std::greater(), [](const std::vector<Candidate>& group) {
    int64_t free_thread_count = 0;
    for (const Candidate& candidate : group) free_thread_count += std::max(candidate.load->free_thread_count, 0);
    return free_thread_count;
  });
  return groups;
}

Placement select_members(const ClusterState& state, const PlacementRequest& request,
                         std::vector<Candidate> candidates) {
  const std::optional<uint32_t> fixed_count = request.record->settings.worker_count;
  const size_t min_count = std::min<size_t>(fixed_count.value_or(request.min_worker_count), candidates.size());
  if (min_count == 0) return {};
  if (min_count < fixed_count && min_count < get_job_capacity(state, *request.record).worker_count) return {};
  const size_t max_count = fixed_count ? min_count : candidates.size();
  const auto memory_bytes = static_cast<double>(request.memory_bytes);
  const double share_bytes = kMemorySlack * memory_bytes / static_cast<double>(min_count);
  std::ranges::partial_sort(candidates, candidates.begin() + min_count, {}, [&](const Candidate& candidate) {
    const WorkerLoad& worker = *candidate.load;
    const bool has_thread = has_thread_for(worker, request) || (candidate.is_preferred && request.attempt != nullptr);
    return std::tuple(candidate.available_bytes < share_bytes, has_thread ? 0 : 1 - worker.free_thread_count,
                      worker.worker->slow_until > state.now, !candidate.is_preferred,
                      worker.get_backlog_seconds(request.work), -candidate.available_bytes, &worker);
  });
  size_t count = min_count;
  if (candidates[min_count - 1].available_bytes < share_bytes) {
    // A present member is kept over a slightly larger worker, since fewer terms then move.
    std::ranges::stable_sort(candidates, {}, [&](const Candidate& candidate) {
      return -candidate.available_bytes * (candidate.is_preferred && !fixed_count ? kMemorySlack : 1);
    });
    double total_bytes = 0;
    for (count = 0; count < max_count && (count < min_count || total_bytes < kMemorySlack * memory_bytes); ++count) {
      total_bytes += candidates[count].available_bytes;
    }
  }
  candidates.resize(count);
  return assign_shares(candidates, memory_bytes);
}

uint64_t get_initial_bytes(const ClusterLoad& load) {
  uint64_t bytes = kMaxInitialBytes;
  for (const WorkerLoad& worker : load.workers) {
    const WorkerIdentity& identity = worker.worker->get_identity();
    if (worker.is_usable)
      bytes = std::min(bytes, identity.memory_bytes / identity.thread_count / kInitialRunsPerThread);
  }
  return bytes;
}

}  // namespace

ClusterLoad::ClusterLoad(ClusterState& state) {
  // Under load, the leader takes about one processor from the workers on its host.
  const auto is_on_leader_host = [&](const WorkerState& worker) {
    const std::string_view address = worker.get_identity().worker.address;
    const std::string_view url = state.options.leader_url;
    return url.substr(url.find("//") + 1).starts_with(fmt::format("/{}", address.substr(0, address.rfind(':') + 1)));
  };
  const double leader_worker_count =
      std::ranges::count_if(state.workers, [&](const auto& entry) { return is_on_leader_host(entry.second); });
  workers.reserve(state.workers.size());
  for (auto& [name, worker] : state.workers) {
    indices_[&worker] = workers.size();
    WorkerLoad& load = workers.emplace_back();
    load.worker = &worker;
    load.is_usable = is_usable(state, worker);
    load.free_bytes = load.unclaimed_bytes = get_plannable_bytes(worker);
    load.free_thread_count = static_cast<int32_t>(worker.get_identity().thread_count);
    const double leader_thread_count =
        is_on_leader_host(worker) ? std::min(1.0 / leader_worker_count, kMaxLeaderFraction * load.free_thread_count)
                                  : 0;
    load.capacity = (load.free_thread_count - leader_thread_count) * get_speed(worker);
    thread_count += load.is_usable ? load.free_thread_count : 0;
    capacity += load.is_usable ? load.capacity : 0;
  }
  for (ActiveJob* job : state.planned_jobs) {
    if (capacity > 0 && job->pause_reason.empty()) drain_seconds += estimate_job_work(*job) / capacity;
    for (auto& [run_index, run] : job->runs) {
      if (run.attempt_id != 0) add_attempt({job, &run, &state.attempts.at(run.attempt_id)});
    }
  }
}

void ClusterLoad::add_attempt(const RunningAttempt& running) {
  for (MemberState& member : running.attempt->members) {
    WorkerLoad& load = get_load(member.worker);
    load.members.emplace_back(running, &member);
    load.free_bytes -= get_reserved_bytes(*running.attempt, member);
    load.backlog_work += member.share * estimate_run_work(*running.job, *running.run);
    --load.free_thread_count;
  }
}

void ClusterLoad::remove_attempt(const RunningAttempt& running) {
  const ActiveAttempt& attempt = *running.attempt;
  for (const MemberState& member : attempt.members) {
    WorkerLoad& load = get_load(member.worker);
    std::erase_if(load.members, [&](const auto& entry) { return entry.second == &member; });
    load.free_bytes += get_reserved_bytes(attempt, member);
    load.backlog_work -= member.share * estimate_run_work(*running.job, *running.run);
    ++load.free_thread_count;
  }
}

Placement find_placement(const ClusterState& state, ClusterLoad& load, const PlacementRequest& request) {
  for (std::vector<Candidate>& candidates : group_by_source_digest(list_candidates(state, load, request))) {
    if (Placement placement = select_members(state, request, std::move(candidates)); !placement.empty())
      return placement;
  }
  return {};
}

PlacementRequest make_start_request(const ClusterState& state, ClusterLoad& load, const ActiveJob& job,
                                    uint32_t run_index) {
  const JobRecord& record = *job.record;
  PlacementRequest request{.record = &record, .memory_bytes = get_initial_bytes(load)};
  if (state.options.policy == SchedulingPolicy::kFirstInFirstOut) request.min_worker_count = UINT32_MAX;
  const auto entry = job.runs.find(run_index);
  request.leaves_margin = entry != job.runs.end();
  request.work = entry == job.runs.end() ? estimate_next_run_work(job) : estimate_run_work(job, entry->second);
  if (entry == job.runs.end()) {
    request.is_long = has_pilot_forecast(job) && load.is_long(request.work);
    return request;
  }
  const ActiveRun& run = entry->second;
  request.memory_bytes = std::max({request.memory_bytes, run.memory_bytes, run.min_memory_bytes});
  request.min_worker_count = std::max(request.min_worker_count, run.min_worker_count);
  if (const CheckpointRecord* checkpoint = find_latest_checkpoint(state, job, run_index)) {
    const uint64_t term_bytes = record.settings.has_gradient ? kBytesPerTermWithGradient : kBytesPerTerm;
    request.memory_bytes = std::max(request.memory_bytes, checkpoint->term_count * term_bytes);
    for (const FileReference& file : checkpoint->files) {
      for (const WorkerAddress& holder : locate_file(state, file).holders) {
        request.preferred_workers.insert(&state.workers.at(holder.name));
      }
    }
    // A run that was spread returns to as many workers, if they are idle.
    const uint32_t idle_count = std::ranges::count_if(
        load.workers, [](const WorkerLoad& worker) { return worker.is_usable && worker.members.empty(); });
    request.min_worker_count = std::max(request.min_worker_count, std::min(run.previous_worker_count, idle_count));
  } else if (run.forecast_work) {
    request.work += compute_work(run.progress.statistics, run.progress.step_index);
    request.is_long = load.is_long(request.work);
  }
  if (!run.is_recovering)
    request.memory_bytes += static_cast<uint64_t>(kGrowthMargin * static_cast<double>(request.memory_bytes));
  // An estimate refuses nothing: a run that seems too large gets the whole cluster.
  request.memory_bytes = std::min(request.memory_bytes, get_job_capacity(state, record).memory_bytes);
  return request;
}

RunningAttempt start_run(ClusterState& state, ClusterLoad& load, ActiveJob& job, uint32_t run_index,
                         const Placement& placement) {
  ActiveAttempt& attempt = start_attempt(state, job, run_index, placement);
  const RunningAttempt running{&job, &job.runs.at(run_index), &attempt};
  load.add_attempt(running);
  for (const Assignment& assignment : placement) {
    load.get_load(assignment.worker).unclaimed_bytes -= static_cast<int64_t>(assignment.memory_bytes);
  }
  return running;
}

void move_attempt(ClusterState& state, ClusterLoad& load, const RunningAttempt& running, const Placement& placement,
                  const std::string& reason) {
  load.remove_attempt(running);
  resize_attempt(state, *running.attempt, placement, reason);
  load.add_attempt(running);
}

bool has_thread_for(const WorkerLoad& load, const PlacementRequest& request) {
  const auto thread_count = static_cast<int32_t>(load.worker->get_identity().thread_count);
  return load.free_thread_count > (request.is_long ? -thread_count / 2 : 0);
}

bool can_join(const WorkerLoad& load, const JobRecord& record, const ActiveAttempt* attempt) {
  const WorkerState& worker = *load.worker;
  // A worker that has left the attempt has to forget it first.
  const bool has_left = attempt != nullptr && worker.reported_attempt_ids.contains(attempt->plan->attempt_id) &&
                        !worker.attempt_ids.contains(attempt->plan->attempt_id);
  const WorkerIdentity& identity = worker.get_identity();
  const bool is_compatible = attempt == nullptr || attempt->members.empty() ||
                             attempt->members.front().worker->get_identity().source_digest == identity.source_digest;
  return load.is_usable && supports_arithmetic_version(identity, record.arithmetic_version) && is_compatible &&
         !has_left;
}

int64_t get_reserved_bytes(const ActiveAttempt& attempt, const MemberState& member) {
  const uint64_t used_bytes = member.report ? member.report->memory_bytes : 0;
  if (member.report && has_ended(member.report->phase)) return 0;
  const uint64_t expected_bytes = has_entered_epoch(attempt, member)
                                      ? std::min(member.report->required_memory_bytes, member.memory_bytes)
                                      : member.planned_memory_bytes;
  return static_cast<int64_t>(std::max(used_bytes, expected_bytes));
}

double get_efficient_thread_count(const ActiveRun& run) {
  // Within a long step, only the memory shows that the operator is growing.
  const uint64_t term_count = std::max(run.progress.term_count, run.progress.memory_bytes / (4 * kBytesPerTerm));
  return std::max(1.0, static_cast<double>(term_count) / kTermsPerEfficientThread);
}

}  // namespace paulimesh

#include "coordinator/scheduler/placement.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "coordinator/state/capacity.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/worker_eligibility.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMaxInitialBytes = uint64_t{32} << 20;
// Without it, a run would move into memory that an earlier run claims a step later.
constexpr double kGrowthMargin = 0.5;

struct Candidate {
  WorkerPlan* worker = nullptr;
  double available_bytes = 0;
  bool is_preferred = false;
  bool is_taken = false;  // By another spread run.
  // Lower is better.
  std::tuple<bool, bool, double, bool, bool, double> rank{};
};

const MemberState* find_own_member(const WorkerPlan& worker, const RunPlan& run) {
  if (run.attempt == nullptr) return nullptr;
  const auto entry = std::ranges::find(worker.members, &run, [](const auto& item) { return item.first; });
  return entry == worker.members.end() ? nullptr : &run.attempt->members[entry->second];
}

bool can_join(const WorkerPlan& plan, const RunPlan& run) {
  const WorkerState& worker = *plan.worker;
  const WorkerIdentity& identity = worker.get_identity();
  if (!plan.is_usable || !can_run_job(worker, *run.job->job)) return false;
  if (run.attempt == nullptr || run.attempt->members.empty()) return true;
  // A worker that has left the attempt has to forget it first.
  const uint64_t attempt_id = run.attempt->plan->attempt_id;
  const bool has_left = worker.reported_attempt_ids.contains(attempt_id) && !worker.attempt_ids.contains(attempt_id);
  return !has_left && run.attempt->members.front().worker->get_identity().source_digest == identity.source_digest;
}

Candidate make_candidate(WorkerPlan& worker, const PlacementRequest& request) {
  const RunPlan& run = *request.run;
  const MemberState* member = find_own_member(worker, run);
  const auto plannable_bytes = static_cast<double>(get_plannable_bytes(*worker.worker));
  auto bytes = static_cast<double>(worker.unclaimed_bytes);
  if (request.leaves_margin) bytes -= kGrowthMargin * (plannable_bytes - bytes);
  const int64_t own_bytes = member != nullptr ? get_reserved_bytes(*run.attempt, *member) : 0;
  if (!request.may_displace) bytes = std::min(bytes, static_cast<double>(worker.free_bytes + own_bytes));
  const auto is_other = [&](const RunPlan* other) { return other != nullptr && other != &run; };
  Candidate candidate{&worker, bytes, request.preferred_workers.contains(worker.worker) && !worker.is_slow,
                      is_other(worker.claimant) || (is_other(worker.owner) && !request.may_displace)};

  // A run with a quota displaces those without, and any other needs a thread that is free now.
  const double missing_thread_count =
      run.quota > 0 || request.worker_count > 1 || run.attempt != nullptr
          ? std::min<double>(std::max(run.quota, 1.0), worker.thread_count) - count_unreserved_threads(worker, run)
          : 1 - worker.free_thread_count;
  const bool is_staying = member != nullptr && candidate.is_preferred;
  const bool lacks_memory = worker.peak_bytes + run.cost.peak_bytes / request.worker_count > plannable_bytes;
  const double leader_seconds = worker.has_leader ? run.cost.thread_seconds / worker.thread_count : 0;
  candidate.rank = {is_other(worker.owner) && (missing_thread_count > 0 || request.worker_count > 1),
                    worker.is_slow,
                    is_staying ? -1 : std::max(missing_thread_count, 0.0),
                    lacks_memory && !is_staying,
                    !candidate.is_preferred,
                    worker.backlog_seconds + leader_seconds / worker.thread_count};
  return candidate;
}

// There are several groups during an upgrade. The one with the most free threads is first.
std::vector<std::vector<Candidate>> list_candidate_groups(Plan& plan, const PlacementRequest& request) {
  std::vector<std::vector<Candidate>> groups;
  for (WorkerPlan& worker : plan.workers) {
    if (!can_join(worker, *request.run)) continue;
    const auto group = std::ranges::find_if(groups, [&](const std::vector<Candidate>& other) {
      return other.front().worker->worker->get_identity().source_digest == worker.worker->get_identity().source_digest;
    });
    (group == groups.end() ? groups.emplace_back() : *group).push_back(make_candidate(worker, request));
  }
  std::ranges::stable_sort(groups, std::greater(), [](const std::vector<Candidate>& group) {
    int64_t free_thread_count = 0;
    for (const Candidate& candidate : group) free_thread_count += std::max(candidate.worker->free_thread_count, 0);
    return free_thread_count;
  });
  return groups;
}

// Shares follow the workers' threads if memory allows, and else their memory.
Placement assign_shares(const std::vector<Candidate>& candidates, double memory_bytes) {
  double thread_count = 0;
  double total_bytes = 0;
  for (const Candidate& candidate : candidates) {
    thread_count += candidate.worker->thread_count;
    total_bytes += candidate.available_bytes;
  }
  if (total_bytes < memory_bytes) return {};
  const bool follows_threads = std::ranges::all_of(candidates, [&](const Candidate& candidate) {
    return kMemorySlack * memory_bytes * candidate.worker->thread_count / thread_count <= candidate.available_bytes;
  });
  Placement placement;
  for (const Candidate& candidate : candidates) {
    const double share =
        follows_threads ? candidate.worker->thread_count / thread_count : candidate.available_bytes / total_bytes;
    const double bytes = std::min(share * memory_bytes + 1, candidate.available_bytes);
    placement.push_back({candidate.worker->worker, share, static_cast<uint64_t>(bytes)});
  }
  return placement;
}

// Selects the best `count` candidates, or if they lack memory, up to `max_count` with the most memory.
Placement select_workers(std::vector<Candidate> candidates, double memory_bytes, size_t count, size_t max_count) {
  count = std::min(count, candidates.size());
  if (count == 0) return {};
  const double share_bytes = kMemorySlack * memory_bytes / static_cast<double>(count);
  std::ranges::partial_sort(candidates, candidates.begin() + count, {}, [&](const Candidate& candidate) {
    return std::tuple(candidate.available_bytes < share_bytes, candidate.rank, candidate.worker);
  });
  if (candidates[count - 1].available_bytes < share_bytes) {
    // A present member is kept over a slightly larger worker, since fewer terms then move.
    std::ranges::stable_sort(candidates, {}, [&](const Candidate& candidate) {
      return -candidate.available_bytes * (candidate.is_preferred && max_count > count ? kMemorySlack : 1);
    });
    double total_bytes = 0;
    size_t index = 0;
    for (;
         index < std::min(max_count, candidates.size()) && (index < count || total_bytes < kMemorySlack * memory_bytes);
         ++index) {
      total_bytes += candidates[index].available_bytes;
    }
    count = index;
  }
  candidates.resize(count);
  return assign_shares(candidates, memory_bytes);
}

Placement place_in_group(const PlacementRequest& request, std::vector<Candidate> candidates) {
  const RunPlan& run = *request.run;
  const auto bytes = static_cast<double>(request.memory_bytes);
  const std::optional<uint32_t> fixed_count = run.job->get_record().settings.worker_count;
  // On fewer workers than its forecast needs, a run would only repeat its largest step later.
  const uint32_t required_count =
      std::max(run.required_worker_count, run.run != nullptr ? run.run->min_worker_count : 1);
  const size_t min_count = std::min<size_t>(fixed_count ? request.worker_count : required_count, candidates.size());
  std::erase_if(candidates, [](const Candidate& candidate) { return candidate.available_bytes <= 0; });
  if (fixed_count) {
    return candidates.size() < min_count ? Placement() : select_workers(candidates, bytes, min_count, min_count);
  }
  Placement single = min_count == 1 ? select_workers(candidates, bytes, 1, 1) : Placement();
  if (!single.empty() && request.worker_count == 1) return single;
  std::erase_if(candidates, [](const Candidate& candidate) { return candidate.is_taken; });
  const Placement spread =
      select_workers(candidates, bytes, std::max<size_t>(request.worker_count, min_count), SIZE_MAX);
  return spread.size() >= min_count ? spread : single;
}

// On a worker with little memory, eight new runs fit for each thread.
uint64_t get_initial_bytes(const Plan& plan) {
  uint64_t bytes = kMaxInitialBytes;
  for (const WorkerPlan& worker : plan.workers) {
    if (worker.is_usable) bytes = std::min(bytes, worker.worker->get_identity().memory_bytes / worker.thread_count / 8);
  }
  return bytes;
}

}  // namespace

Placement find_placement(Plan& plan, const PlacementRequest& request) {
  for (std::vector<Candidate>& candidates : list_candidate_groups(plan, request)) {
    if (Placement placement = place_in_group(request, std::move(candidates)); !placement.empty()) return placement;
  }
  return {};
}

PlacementRequest make_start_request(Plan& plan, const RunPlan& run) {
  PlacementRequest request{.run = &run,
                           .memory_bytes = get_initial_bytes(plan),
                           .worker_count = run.worker_count,
                           .leaves_margin = run.run != nullptr};
  if (run.run == nullptr) return request;
  uint64_t bytes = run.run->memory_bytes;
  if (const CheckpointRecord* checkpoint = find_latest_checkpoint(plan.state, *run.job->job, run.index)) {
    uint64_t file_bytes = 0;
    for (const FileReference& file : checkpoint->files) {
      file_bytes += file.size;
      for (const WorkerAddress& holder : locate_file(plan.state, file).holders) {
        request.preferred_workers.insert(&plan.state.workers.at(holder.name));
      }
    }
    // A new leader has no report of the run. Terms take about twice as much in memory as in a file.
    if (bytes == 0) bytes = 2 * file_bytes;
  }
  bytes = std::max({request.memory_bytes, bytes, run.run->min_memory_bytes});
  if (!run.run->is_recovering) {
    // The room to grow is no reason to spread.
    const double max_bytes = run.worker_count * plan.plannable_bytes / std::max(plan.worker_count, 1U);
    bytes = std::max<uint64_t>(bytes, std::min((1 + kGrowthMargin) * static_cast<double>(bytes), max_bytes));
  }
  // An estimate refuses nothing: a run that seems too large gets the whole cluster.
  request.memory_bytes = std::min(bytes, get_job_capacity(plan.state, run.job->get_record()).memory_bytes);
  return request;
}

PlacementRequest make_resize_request(const RunPlan& run) {
  PlacementRequest request{.run = &run, .worker_count = static_cast<uint32_t>(run.attempt->members.size())};
  for (const MemberState& member : run.attempt->members) {
    request.memory_bytes += get_reserved_bytes(*run.attempt, member);
    request.preferred_workers.insert(member.worker);
  }
  return request;
}

double count_unreserved_threads(const WorkerPlan& worker, const RunPlan& run) {
  const MemberState* member = find_own_member(worker, run);
  return worker.thread_count - worker.reserved_thread_count +
         (member != nullptr ? get_reserved_thread_count(run, *member) : 0);
}

uint32_t get_min_growth(const ActiveAttempt& attempt, uint32_t final_count, uint32_t resize_count) {
  const auto count = static_cast<double>(attempt.members.size());
  return std::lround(count * std::pow(final_count / count, 1.0 / std::max(resize_count, 1U)));
}

}  // namespace paulimesh

#include "coordinator/state/capacity.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include <fmt/format.h>

#include "coordinator/state/worker_eligibility.h"

namespace paulimesh {
namespace {

constexpr double kMemoryGrowthFactor = 1.5;

// Keeps the `count` largest values, and returns their sum.
uint64_t sum_largest(std::vector<uint64_t>& values, size_t count) {
  if (values.size() > count) {
    std::ranges::nth_element(values, values.begin() + count, std::greater());
    values.resize(count);
  }
  return std::accumulate(values.begin(), values.end(), uint64_t{0});
}

}  // namespace

int64_t get_plannable_bytes(const WorkerState& worker) {
  return static_cast<int64_t>(kPlannableFraction * static_cast<double>(worker.get_identity().memory_bytes));
}

JobCapacity get_job_capacity(const ClusterState& state, const JobRecord& record) {
  const ActiveJob& job = state.active_jobs.at(record.id);
  std::vector<uint64_t> usable_sizes;
  std::vector<uint64_t> all_sizes;
  for (const auto& [name, worker] : state.workers) {
    if (!counts_toward_capacity(worker, job)) continue;
    // A draining worker counts, since maintenance is no reason to refuse a job.
    all_sizes.push_back(get_plannable_bytes(worker));
    if (is_usable(state, worker) && can_run_job(worker, job)) usable_sizes.push_back(get_plannable_bytes(worker));
  }
  const uint32_t max_worker_count = record.settings.worker_count.value_or(UINT32_MAX);
  JobCapacity capacity;
  capacity.memory_bytes = sum_largest(usable_sizes, max_worker_count);
  capacity.full_memory_bytes = sum_largest(all_sizes, max_worker_count);
  capacity.worker_count = usable_sizes.size();
  return capacity;
}

void handle_capacity_error(ClusterState& state, const JobRecord& record, ActiveRun& run, const ActiveAttempt& attempt,
                           const CapacityError& error) {
  uint32_t worker_count = 0;
  uint64_t worker_memory_bytes = 0;
  uint64_t granted_bytes = 0;
  bool shared_workers = false;
  for (const MemberState& member : attempt.members) {
    if (member.is_joining && !(member.report && member.report->epoch == attempt.plan->epoch)) continue;
    ++worker_count;
    shared_workers |= member.report && !member.report->has_exclusive_worker;
    worker_memory_bytes += get_plannable_bytes(*member.worker);
    granted_bytes += std::max(member.memory_bytes, member.report ? member.report->required_memory_bytes : 0);
  }
  const JobCapacity capacity = get_job_capacity(state, record);
  const bool had_exclusive_workers = !shared_workers || run.min_memory_bytes >= capacity.memory_bytes;
  const bool had_all_resources = error.kind == CapacityKind::kIndexCeiling
                                     ? worker_count >= capacity.worker_count
                                     : had_exclusive_workers && worker_memory_bytes >= capacity.memory_bytes;
  if (error.kind == CapacityKind::kIndexCeiling) run.min_worker_count = 2 * worker_count;
  if (error.kind == CapacityKind::kMemory) {
    const uint64_t failed_bytes =
        std::max(run.min_memory_bytes, had_exclusive_workers ? worker_memory_bytes : granted_bytes);
    run.min_memory_bytes = std::min<uint64_t>(kMemoryGrowthFactor * failed_bytes, capacity.full_memory_bytes);
    run.limiting_step_index = error.step_index;
  }
  if (error.kind == CapacityKind::kPartitionCapacity ||
      (had_all_resources && capacity.memory_bytes >= capacity.full_memory_bytes)) {
    run.refusal = error;
    run.message = fmt::format("restoring the operator at layer {}, after which a step was refused", error.layer);
  } else {
    if (had_all_resources) run.insufficient_memory_bytes = capacity.memory_bytes;
    run.message = "restarting with more resources: " + error.message;
  }
  add_event(state, "capacity_exceeded",
            {{"job", record.id}, {"message", error.message}, {"is_refused", run.refusal.has_value()}});
}

}  // namespace paulimesh

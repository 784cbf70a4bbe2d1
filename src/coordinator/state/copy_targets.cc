#include "coordinator/state/copy_targets.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {
namespace {

// The relative cost of a received byte. An idle worker has 1. A member of a distributed run shares its link with the
// exchange and delays all other members; the file's own job is delayed by sending anyway.
constexpr double kBusyWorkerCost = 1.5;
constexpr double kOwnMemberCost = 2.5;
constexpr double kOtherMemberCost = 4;
// A disk with less than this multiple of its ordered copies may have no room for the worker's own next save.
constexpr uint64_t kDiskSpaceFactor = 3;
constexpr double kLowDiskSpaceCost = 100;
// Smaller copies do not wait behind others.
constexpr uint64_t kMinQueuedFileBytes = 4 << 20;

double estimate_copy_cost(const ClusterState& state, const WorkerState& worker, const std::string& job_id,
                          uint64_t size_bytes) {
  double cost = worker.attempt_ids.empty() ? 1 : kBusyWorkerCost;
  for (const uint64_t attempt_id : worker.attempt_ids) {
    const AttemptPlan& plan = *state.attempts.at(attempt_id).plan;
    if (plan.members.size() > 1) cost = std::max(cost, plan.job_id == job_id ? kOwnMemberCost : kOtherMemberCost);
  }
  if (size_bytes < kMinQueuedFileBytes) return cost;
  uint64_t ordered_bytes = size_bytes;
  for (const auto& [name, location] : worker.files_to_copy) ordered_bytes += location.file.size;
  if (worker.report.disk_free_bytes / kDiskSpaceFactor < ordered_bytes) cost += kLowDiskSpaceCost;
  return cost * static_cast<double>(ordered_bytes) / static_cast<double>(size_bytes);
}

}  // namespace

WorkerState* find_partner(ClusterState& state, const std::string& start_name, const WorkerPredicate& is_suitable) {
  auto worker = state.workers.upper_bound(start_name);
  for (size_t count = 0; count < state.workers.size(); ++count, ++worker) {
    if (worker == state.workers.end()) worker = state.workers.begin();
    if (is_suitable(worker->second)) return &worker->second;
  }
  return nullptr;
}

WorkerState* choose_copy_target(ClusterState& state, const JobRecord& record, uint64_t size_bytes,
                                const std::string& source_name, const WorkerPredicate& is_suitable) {
  if (!is_active(record.state)) return find_partner(state, source_name, is_suitable);
  WorkerState* target = nullptr;
  double min_cost = HUGE_VAL;
  find_partner(state, source_name, [&](WorkerState& worker) {
    const double cost = estimate_copy_cost(state, worker, record.id, size_bytes);
    if (cost < min_cost && is_suitable(worker)) {
      target = &worker;
      min_cost = cost;
    }
    return min_cost <= 1;
  });
  return target;
}

}  // namespace paulimesh

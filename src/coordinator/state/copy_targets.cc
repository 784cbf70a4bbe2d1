#include "coordinator/state/copy_targets.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <set>
#include <tuple>
#include <unordered_map>

#include "coordinator/state/copy_speeds.h"
#include "coordinator/state/file_catalog.h"

namespace paulimesh {
namespace {

// The relative cost of a received byte. An idle worker has 1. A member of a distributed run shares its link with the
// exchange and delays all other members; the file's own job is delayed by sending anyway.
constexpr double kBusyWorkerCost = 1.5;
constexpr double kOwnMemberCost = 2.5;
constexpr double kOtherMemberCost = 4;
// A disk with less than this multiple of its ordered copies may have no room for the worker's own next save.
constexpr uint64_t kDiskSpaceFactor = 3;
// Smaller copies do not wait behind others.
constexpr uint64_t kMinQueuedFileBytes = 4 << 20;
// After this many failed copies, the link between the domains may be down, so the closest workers are tried first.
constexpr size_t kMaxDistantFailureCount = 2;

using WorkerList = std::vector<const WorkerState*>;

// Lower is better.
struct TargetRank {
  bool is_draining = false;
  bool has_low_disk_space = false;
  int domain_copy_count = 0;
  bool may_leave_soon = false;
  bool is_slow = false;
  int neighbor_copy_count = 0;
  double cost = 1;

  auto operator<=>(const TargetRank&) const = default;
};

uint64_t count_ordered_bytes(const WorkerState& worker, uint64_t size_bytes) {
  if (size_bytes < kMinQueuedFileBytes) return size_bytes;
  for (const auto& [name, location] : worker.files_to_copy) size_bytes += location.file.size;
  return size_bytes;
}

bool has_low_disk_space(const WorkerState& worker, uint64_t size_bytes) {
  return worker.report.disk_free_bytes / kDiskSpaceFactor < count_ordered_bytes(worker, size_bytes);
}

// Counts the space of the surplus copies that are about to be deleted as free.
double estimate_free_bytes(const WorkerState& worker) {
  auto byte_count = static_cast<double>(worker.report.disk_free_bytes);
  for (const auto& [name, copy] : worker.copies.surplus_copies) byte_count += static_cast<double>(copy.file.size);
  return byte_count;
}

double estimate_copy_cost(const ClusterState& state, const WorkerState& worker, const std::string& job_id,
                          uint64_t size_bytes) {
  double cost = worker.attempt_ids.empty() ? 1 : kBusyWorkerCost;
  for (const uint64_t attempt_id : worker.attempt_ids) {
    const AttemptPlan& plan = *state.attempts.at(attempt_id).plan;
    if (plan.members.size() > 1) cost = std::max(cost, plan.job_id == job_id ? kOwnMemberCost : kOtherMemberCost);
  }
  if (size_bytes < kMinQueuedFileBytes) return cost;
  return cost * static_cast<double>(count_ordered_bytes(worker, size_bytes)) / static_cast<double>(size_bytes);
}

bool share_failure_domain(const WorkerState& first, const WorkerState& second) {
  const std::string& domain = first.get_identity().failure_domain;
  return !domain.empty() && domain == second.get_identity().failure_domain;
}

WorkerList list_lasting_holders(const std::string& file_name, const FileState& file) {
  WorkerList holders;
  std::ranges::copy_if(file.holders, std::back_inserter(holders), [&](const WorkerState* holder) {
    return has_lasting_copy(*holder, file_name) && !holder->record.is_draining;
  });
  return holders;
}

size_t count_distinct_machines(const WorkerList& workers) {
  std::set<std::string_view> machines;
  for (const WorkerState* worker : workers) machines.insert(worker->get_identity().machine);
  return machines.size();
}

// All known workers, in the cyclic order of their names in which "n9" precedes "n10".
class WorkerRing {
 public:
  explicit WorkerRing(ClusterState& state) : state_(&state) {
    for (auto& [name, worker] : state.workers) workers_.push_back(&worker);
    if (!std::ranges::is_sorted(workers_, precedes_by_name)) std::ranges::sort(workers_, precedes_by_name);
    for (size_t index = 0; index < workers_.size(); ++index) indices_[workers_[index]] = index;
  }

  [[nodiscard]] size_t get_opposite_index(const WorkerState& worker) const {
    return indices_.at(&worker) + workers_.size() / 2;
  }

  // Returns the rank of `worker` for a copy in addition to those on `holders`, without the cost.
  [[nodiscard]] TargetRank rank_target(const WorkerState& worker, const WorkerList& holders,
                                       uint64_t size_bytes) const {
    TargetRank rank{.is_draining = worker.record.is_draining,
                    .has_low_disk_space = has_low_disk_space(worker, size_bytes),
                    .may_leave_soon = worker.report.is_stopping || worker.stability.excluded_until > state_->now,
                    .is_slow = is_slow_target(*state_, worker)};
    for (const WorkerState* holder : holders) {
      if (worker.get_identity().failure_domain.empty() || holder->get_identity().failure_domain.empty()) {
        rank.neighbor_copy_count += static_cast<int>(are_neighbors(worker, *holder));
      } else {
        rank.domain_copy_count += static_cast<int>(share_failure_domain(worker, *holder));
      }
    }
    return rank;
  }

  // Returns the suitable worker with the lowest rank, and among those the closest to `center_index`, or null.
  WorkerState* find_best_worker(size_t center_index, const std::function<TargetRank(const WorkerState&)>& get_rank,
                                const WorkerPredicate& is_suitable) const {
    WorkerState* best_worker = nullptr;
    std::optional<TargetRank> best_rank;
    const size_t count = workers_.size();
    for (size_t step = 0; step < count; ++step) {
      const size_t offset = step % 2 == 1 ? (step + 1) / 2 : count - step / 2;
      WorkerState& worker = *workers_[(center_index % count + offset) % count];
      const TargetRank rank = get_rank(worker);
      if ((best_rank && rank >= *best_rank) || !is_suitable(worker)) continue;
      best_worker = &worker;
      best_rank = rank;
      if (rank == TargetRank()) break;
    }
    return best_worker;
  }

 private:
  static bool precedes_by_name(const WorkerState* first, const WorkerState* second) {
    return strverscmp(first->get_name().c_str(), second->get_name().c_str()) < 0;
  }

  [[nodiscard]] bool are_neighbors(const WorkerState& first, const WorkerState& second) const {
    const size_t distance = (indices_.at(&first) + workers_.size() - indices_.at(&second)) % workers_.size();
    return std::min(distance, workers_.size() - distance) <= workers_.size() / 4;
  }

  const ClusterState* state_;
  std::vector<WorkerState*> workers_;
  std::unordered_map<const WorkerState*, size_t> indices_;
};

}  // namespace

bool is_in_single_domain(const std::string& file_name, const FileState& file) {
  const WorkerList holders = list_lasting_holders(file_name, file);
  return !holders.empty() && std::ranges::all_of(holders, [&](const WorkerState* holder) {
    return share_failure_domain(*holder, *holders.front());
  });
}

size_t count_domain_copies(const std::string& file_name, const FileState& file, const WorkerState& worker) {
  return std::ranges::count_if(list_lasting_holders(file_name, file),
                               [&](const WorkerState* holder) { return share_failure_domain(worker, *holder); });
}

WorkerState* choose_copy_target(ClusterState& state, const JobRecord& record, const FileReference& reference,
                                const FileState& file, const WorkerPredicate& is_suitable, bool replaces_full_holders) {
  const uint64_t size_bytes = reference.size;
  WorkerList holders = list_lasting_holders(reference.name, file);
  if (replaces_full_holders)
    std::erase_if(holders, [](const WorkerState* holder) { return holder->disk_pressure.is_full; });
  for (const auto& [target, deadline] : file.copy_orders) {
    if (!target->record.is_draining && !is_copy_delayed(state, *target, reference.name)) holders.push_back(target);
  }
  const bool is_extra_copy = count_distinct_machines(holders) >= record.settings.copy_count;
  const bool prefers_close_target = !is_extra_copy && file.failed_targets.size() >= kMaxDistantFailureCount;
  const WorkerRing ring(state);
  const auto get_rank = [&](const WorkerState& worker) {
    TargetRank rank = ring.rank_target(worker, holders, size_bytes);
    if (prefers_close_target) {
      rank.domain_copy_count = static_cast<int>(rank.domain_copy_count == 0);
      rank.neighbor_copy_count = static_cast<int>(rank.neighbor_copy_count == 0);
    }
    if (is_active(record.state)) rank.cost = estimate_copy_cost(state, worker, record.id, size_bytes);
    return rank;
  };
  const WorkerState& source = holders.empty() ? *file.holders.front() : *holders.front();
  return ring.find_best_worker(ring.get_opposite_index(source), get_rank, [&](WorkerState& worker) {
    if (is_extra_copy && (worker.record.is_draining || worker.disk_pressure.is_full ||
                          share_failure_domain(worker, source) || has_low_disk_space(worker, size_bytes))) {
      return false;
    }
    return is_suitable(worker);
  });
}

std::vector<WorkerAddress> choose_initial_targets(ClusterState& state, const std::string& file_name,
                                                  uint64_t size_bytes, uint32_t count,
                                                  const WorkerPredicate& is_suitable) {
  const WorkerRing ring(state);
  WorkerList targets;
  std::vector<WorkerAddress> addresses;
  std::set<std::string_view> machines;
  while (targets.size() < count) {
    const WorkerState* target = ring.find_best_worker(
        targets.empty() ? std::hash<std::string>()(file_name) : ring.get_opposite_index(*targets.back()),
        [&](const WorkerState& worker) { return ring.rank_target(worker, targets, size_bytes); },
        [&](WorkerState& worker) { return !machines.contains(worker.get_identity().machine) && is_suitable(worker); });
    if (target == nullptr) break;
    targets.push_back(target);
    addresses.push_back(target->get_identity().worker);
    machines.insert(target->get_identity().machine);
  }
  return addresses;
}

WorkerState* choose_surplus_holder(ClusterState& state, const std::vector<WorkerState*>& holders) {
  const WorkerRing ring(state);
  return *std::ranges::max_element(holders, {}, [&](const WorkerState* holder) {
    WorkerList others(holders.begin(), holders.end());
    std::erase(others, holder);
    const TargetRank rank = ring.rank_target(*holder, others, 0);
    const auto same_machine_count = std::ranges::count_if(others, [&](const WorkerState* other) {
      return other->get_identity().machine == holder->get_identity().machine;
    });
    return std::tuple(same_machine_count, rank.domain_copy_count, holder->get_identity().failure_domain.empty(),
                      rank.neighbor_copy_count, -estimate_free_bytes(*holder));
  });
}

}  // namespace paulimesh

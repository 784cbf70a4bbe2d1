#include "engine/layers/rebuild_policy.h"

#include <algorithm>
#include <cmath>

#include "partition/shares.h"

namespace paulimesh::layers {
namespace {

double sum_loads(std::span<const WorkerLoad> loads, uint64_t WorkerLoad::*field) {
  double sum = 0;
  for (const WorkerLoad& load : loads) sum += static_cast<double>(load.*field);
  return sum;
}

// Returns the largest relative excess over a share.
double compute_imbalance(std::span<const WorkerLoad> loads, uint64_t WorkerLoad::*field,
                         std::span<const double> shares) {
  double maximum = 0;
  for (size_t rank = 0; rank < loads.size(); ++rank) {
    if (shares[rank] > 0) maximum = std::max(maximum, static_cast<double>(loads[rank].*field) / shares[rank]);
  }
  return maximum / (sum_loads(loads, field) + 1) - 1;
}

}  // namespace

uint64_t estimate_period_work(const StageTotals& totals, uint64_t slot_count, uint64_t new_slot_count,
                              size_t stage_count) {
  return 8 * totals.entry_count + 20 * totals.ghost_count + 20 * totals.remote_ghost_count +
         50 * (totals.built_entry_count + totals.path_count) + 150 * new_slot_count +
         slot_count * (6 + stage_count) / 4;
}

RebuildPolicy::RebuildPolicy(std::span<const double> base_shares)
    : base_shares_(base_shares.empty() ? std::vector<double>() : normalize_shares(base_shares)),
      works_(base_shares.size()),
      busy_times_(base_shares.size()),
      planned_shares_(base_shares_) {}

std::vector<double> RebuildPolicy::compute_target_shares() const {
  // A shorter time is mostly overhead. A member that is slower than the bound is left to the ShareBalancer.
  constexpr double kMinMeasuredNanoseconds = 3e8;
  constexpr double kMinShareFactor = 0.7;
  constexpr double kMaxShareFactor = 1.2;
  std::vector<double> speeds(base_shares_.size());
  for (size_t rank = 0; rank < speeds.size(); ++rank) {
    if (base_shares_[rank] == 0) continue;
    if (loads_[rank].has_spare_memory == 0 || busy_times_[rank] < kMinMeasuredNanoseconds || works_[rank] == 0)
      return base_shares_;
    speeds[rank] = works_[rank] / busy_times_[rank];
  }
  speeds = normalize_shares(speeds);
  for (size_t rank = 0; rank < speeds.size(); ++rank)
    speeds[rank] = std::clamp(speeds[rank], kMinShareFactor * base_shares_[rank], kMaxShareFactor * base_shares_[rank]);
  return normalize_shares(speeds);
}

void RebuildPolicy::record_period(std::span<const WorkerLoad> loads) {
  constexpr double kEarlierPeriodWeight = 0.8;
  constexpr double kAcceptedImbalance = 0.08;
  const double term_count = sum_loads(loads, &WorkerLoad::term_count);
  if (labeled_term_count_ == 0) labeled_term_count_ = term_count;
  growth_ = term_count / (sum_loads(loads_, &WorkerLoad::term_count) + 1);
  loads_.assign(loads.begin(), loads.end());
  for (size_t rank = 0; rank < loads.size(); ++rank) {
    works_[rank] = kEarlierPeriodWeight * works_[rank] + static_cast<double>(loads[rank].work);
    busy_times_[rank] = kEarlierPeriodWeight * busy_times_[rank] + static_cast<double>(loads[rank].busy_nanoseconds);
  }
  const double work = sum_loads(loads_, &WorkerLoad::work);
  excess_work_ =
      work * std::max(compute_imbalance(loads_, &WorkerLoad::work, compute_target_shares()) - kAcceptedImbalance, 0.0);
  lost_work_ += excess_work_;
}

bool RebuildPolicy::is_rebuild_due(uint64_t remaining_period_count) const {
  constexpr double kTermRebuildWork = 160;
  constexpr double kMaxTermImbalance = 0.25;
  constexpr double kMinAbsentCount = 1 << 20;  // On each worker; partly filled blocks have fewer slots.
  const double term_count = sum_loads(loads_, &WorkerLoad::term_count);
  if (sum_loads(loads_, &WorkerLoad::slot_count) >
      1.5 * term_count + kMinAbsentCount * static_cast<double>(loads_.size()))
    return true;
  // The entries of all sources are then built again.
  const double rebuild_work = kTermRebuildWork * term_count + 1.5 * sum_loads(loads_, &WorkerLoad::work);
  if (lost_work_ < rebuild_work / 5) return false;
  const bool lacks_memory =
      std::ranges::any_of(loads_, [](const WorkerLoad& load) { return load.has_spare_memory == 0; });
  // A new map gains about half of the present excess until it has drifted as far.
  return excess_work_ / 2 * static_cast<double>(remaining_period_count) > rebuild_work ||
         (lacks_memory && compute_imbalance(loads_, &WorkerLoad::term_count, base_shares_) > kMaxTermImbalance);
}

bool RebuildPolicy::has_outgrown_labels(uint64_t remaining_period_count) const {
  constexpr double kMinSizeRatio = 20;
  constexpr double kMinGrowth = 1.25;
  constexpr uint64_t kMinRemainingPeriodCount = 16;
  return sum_loads(loads_, &WorkerLoad::term_count) > kMinSizeRatio * labeled_term_count_ && growth_ > kMinGrowth &&
         remaining_period_count >= kMinRemainingPeriodCount;
}

std::vector<double> RebuildPolicy::start_relabeling() {
  lost_work_ = 0;
  labeled_term_count_ = 0;
  return planned_shares_ = compute_target_shares();
}

// Most classes keep their owners, so the load will drift as it has. The new shares anticipate half of that.
std::vector<double> RebuildPolicy::start_rebuild() {
  constexpr double kMaxDrift = 1.3;
  lost_work_ = 0;
  std::vector<double> shares = compute_target_shares();
  const double work = sum_loads(loads_, &WorkerLoad::work);
  const bool has_spare_memory = std::ranges::all_of(loads_, &WorkerLoad::has_spare_memory);
  for (size_t rank = 0; rank < shares.size() && has_spare_memory; ++rank) {
    if (shares[rank] == 0) continue;
    const double drift = static_cast<double>(loads_[rank].work) / (work + 1) / planned_shares_[rank];
    shares[rank] /= std::sqrt(std::clamp(drift, 1 / kMaxDrift, kMaxDrift));
  }
  return planned_shares_ = normalize_shares(shares);
}

}  // namespace paulimesh::layers

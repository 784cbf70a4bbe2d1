#include "engine/layers/rebuild_policy.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "partition/shares.h"

namespace paulimesh::layers {
namespace {

// A map with slices can be this even, and any other one the second.
constexpr double kAcceptedSliceImbalance = 0.03;
constexpr double kAcceptedImbalance = 0.08;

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

std::vector<double> list_loads(std::span<const WorkerLoad> loads, uint64_t WorkerLoad::*field) {
  std::vector<double> values(loads.size());
  std::ranges::transform(loads, values.begin(),
                         [&](const WorkerLoad& load) { return static_cast<double>(load.*field); });
  return values;
}

uint64_t estimate_period_work(const StageTotals& totals, uint64_t slot_count, uint64_t new_slot_count,
                              size_t stage_count) {
  return 8 * totals.entry_count + 20 * totals.ghost_count + 20 * totals.remote_ghost_count +
         50 * (totals.built_entry_count + totals.path_count) + 150 * new_slot_count +
         slot_count * (6 + stage_count) / 4;
}

RebuildPolicy::RebuildPolicy(std::span<const double> base_shares)
    : base_shares_(base_shares.empty() ? std::vector<double>() : normalize_shares(base_shares)),
      speeds_(base_shares_),
      planned_shares_(base_shares_) {}

bool RebuildPolicy::lacks_memory() const {
  return std::ranges::any_of(loads_, [](const WorkerLoad& load) { return load.has_spare_memory == 0; });
}

std::vector<double> RebuildPolicy::compute_target_shares() const {
  return has_lacked_memory_ ? base_shares_ : speeds_.compute_shares();
}

void RebuildPolicy::record_period(std::span<const WorkerLoad> loads) {
  const double term_count = sum_loads(loads, &WorkerLoad::term_count);
  if (labeled_term_count_ == 0) labeled_term_count_ = term_count;
  growth_ = term_count / (sum_loads(loads_, &WorkerLoad::term_count) + 1);
  loads_.assign(loads.begin(), loads.end());
  has_lacked_memory_ = has_lacked_memory_ || lacks_memory();
  speeds_.record_period(list_loads(loads, &WorkerLoad::work), list_loads(loads, &WorkerLoad::busy_nanoseconds));
  imbalance_ = compute_imbalance(loads_, &WorkerLoad::work, compute_target_shares());
  lost_work_ += sum_loads(loads_, &WorkerLoad::work) * std::max(imbalance_ - kAcceptedSliceImbalance, 0.0);
}

void RebuildPolicy::record_move(std::span<const WorkerLoad> loads) {
  // A move may also coincide with a pause.
  constexpr double kMaxCostFactor = 6;
  const auto nanoseconds =
      static_cast<double>(std::ranges::max(loads, {}, &WorkerLoad::move_nanoseconds).move_nanoseconds);
  if (nanoseconds == 0 || planned_move_nanoseconds_ == 0) return;
  move_cost_factor_ =
      std::midpoint(move_cost_factor_, std::clamp(nanoseconds / planned_move_nanoseconds_, 1.0, kMaxCostFactor));
}

double RebuildPolicy::estimate_move_work() const {
  // Each worker samples its terms and takes part in a few collective operations.
  constexpr double kPlanWork = 2e7;
  // In periods: the passes over all terms and lists, and the transfer and new listing of all terms.
  constexpr double kPassCost = 0.25;
  constexpr double kTransferCost = 4;

  const double work = sum_loads(loads_, &WorkerLoad::work);
  const std::vector<double> shares = compute_target_shares();
  double surplus_work = 0;
  for (size_t rank = 0; rank < shares.size(); ++rank)
    surplus_work += std::max(static_cast<double>(loads_[rank].work) - shares[rank] * work, 0.0);
  return kPlanWork * static_cast<double>(loads_.size()) + kPassCost * work + kTransferCost * surplus_work;
}

bool RebuildPolicy::is_slice_move_due(uint64_t remaining_period_count) const {
  const double work = sum_loads(loads_, &WorkerLoad::work);
  const double move_work = move_cost_factor_ * estimate_move_work();
  // A new map gains about half of the present excess until it has drifted as far.
  return lost_work_ > move_work / 2 &&
         work * (imbalance_ - kAcceptedSliceImbalance) / 2 * static_cast<double>(remaining_period_count) > move_work;
}

std::vector<double> RebuildPolicy::start_slice_move() {
  planned_move_nanoseconds_ = estimate_move_work() / (sum_loads(loads_, &WorkerLoad::work) + 1) *
                              sum_loads(loads_, &WorkerLoad::busy_nanoseconds) / static_cast<double>(loads_.size());
  lost_work_ = 0;
  return planned_shares_ = compute_target_shares();
}

bool RebuildPolicy::is_rebuild_due(uint64_t remaining_period_count, bool has_slices) const {
  constexpr double kTermRebuildWork = 160;
  constexpr double kMaxTermImbalance = 0.25;
  constexpr double kMinMemoryGrowth = 1.01;
  constexpr double kMaxShareRatio = 1.1;
  constexpr double kMinAbsentCount = 1 << 20;  // On each worker; partly filled blocks have fewer slots.
  const double term_count = sum_loads(loads_, &WorkerLoad::term_count);
  if (sum_loads(loads_, &WorkerLoad::slot_count) >
      1.5 * term_count + kMinAbsentCount * static_cast<double>(loads_.size()))
    return true;
  // A worker with over its base share would run out of memory first, and only a rebuild frees the slots of its surplus.
  if (lacks_memory() && growth_ > kMinMemoryGrowth) {
    for (size_t rank = 0; rank < loads_.size(); ++rank) {
      if (loads_[rank].has_spare_memory == 0 && planned_shares_[rank] > kMaxShareRatio * base_shares_[rank])
        return true;
    }
  }
  // The entries of all sources are then built again.
  const double work = sum_loads(loads_, &WorkerLoad::work);
  const double rebuild_work = kTermRebuildWork * term_count + 1.5 * work;
  if (lost_work_ < rebuild_work / 4) return false;
  if (lacks_memory() && compute_imbalance(loads_, &WorkerLoad::term_count, base_shares_) > kMaxTermImbalance)
    return true;
  return !has_slices &&
         work * (imbalance_ - kAcceptedImbalance) / 2 * static_cast<double>(remaining_period_count) > rebuild_work;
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

  for (size_t rank = 0; rank < shares.size() && !has_lacked_memory_; ++rank) {
    if (shares[rank] == 0) continue;
    const double drift = static_cast<double>(loads_[rank].work) / (work + 1) / planned_shares_[rank];
    shares[rank] /= std::sqrt(std::clamp(drift, 1 / kMaxDrift, kMaxDrift));
  }
  return planned_shares_ = normalize_shares(shares);
}

}  // namespace paulimesh::layers

#include "engine/distributed/balance_policy.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "partition/shares.h"

namespace paulimesh {
namespace {

// An imbalance is the largest ratio of a worker's term count to its share. It must stay below 1.25.
constexpr double kMaxImbalance = 1.18;
// Moving a large streamed operator takes longer than a step, so it waits until this is exceeded.
constexpr double kMaxStreamedImbalance = 1.25;
// If a plan could not lower the imbalance, the next one waits until it has risen by this much.
constexpr double kMinImbalanceRise = 0.04;
// An operator of less than this fraction of the largest term count so far does not decide the peak memory.
constexpr double kMinRelativeSize = 0.8;
// Outdates a map that was planned without a pilot run.
constexpr uint64_t kReplanGrowthFactor = 4;
// Each plan for speed waits for this multiple of the planning time, and of the loss that caused the previous one.
constexpr double kLostTimeFactor = 2;
// A worker's time is the median of this many steps, so that a transient load, such as a checkpoint, moves no terms.
constexpr size_t kRecentStepCount = 11;
constexpr size_t kMinRecentStepCount = 6;
constexpr double kUnavoidableRelativeTime = 1.1;

}  // namespace

BalancePolicy::BalancePolicy(const PlanSummary& plan, std::span<const double> shares, uint64_t large_worker_term_count,
                             double earlier_lost_seconds)
    : plan_(plan),
      fractions_(normalize_shares(shares)),
      large_term_count_(large_worker_term_count * shares.size()),
      tolerated_lost_seconds_(std::max(plan.seconds, kLostTimeFactor * earlier_lost_seconds)),
      peak_term_count_(plan.term_count) {}

bool BalancePolicy::record_step(const Progress& progress) {
  const auto term_count = static_cast<double>(progress.stored_term_count);
  double imbalance = 1;
  for (size_t rank = 0; rank < fractions_.size(); ++rank) {
    if (fractions_[rank] == 0) continue;
    imbalance =
        std::max(imbalance, static_cast<double>(progress.worker_term_counts[rank]) / term_count / fractions_[rank]);
  }
  is_unpredictable_ = plan_.covers_later_sizes == 0 && !previous_imbalance_ &&
                      imbalance > std::max(kMaxImbalance, plan_.peak_imbalance + kMinImbalanceRise);
  const double drift = std::max(0.0, imbalance - previous_imbalance_.value_or(imbalance));
  if (progress.stored_term_count >= large_term_count_) relative_times_.resize(fractions_.size(), 1);
  // The step after a move builds the caches again, so its times are not typical.
  if (std::exchange(previous_imbalance_, imbalance) && progress.stored_term_count >= large_term_count_)
    record_times(progress.worker_busy_seconds);
  peak_term_count_ = std::max(peak_term_count_, progress.stored_term_count);
  const bool is_near_peak = progress.step_index >= plan_.first_large_step &&
                            term_count >= kMinRelativeSize * static_cast<double>(peak_term_count_);
  const bool is_move_deferred = plan_.has_streamed_rounds != 0 && plan_.covers_later_sizes != 0 &&
                                progress.stored_term_count >= large_term_count_ && imbalance <= kMaxStreamedImbalance;
  const bool is_uneven =
      !is_move_deferred && imbalance + drift > std::max(kMaxImbalance, plan_.peak_imbalance + kMinImbalanceRise);
  const bool is_outdated =
      plan_.covers_later_sizes == 0 && progress.stored_term_count >= kReplanGrowthFactor * plan_.term_count;
  const bool is_slow = lost_seconds_ > tolerated_lost_seconds_ && recent_times_.front().size() >= kMinRecentStepCount;
  return (is_near_peak && is_uneven) || is_outdated || is_slow;
}

void BalancePolicy::record_times(std::span<const double> busy_seconds) {
  const double mean_seconds = std::inner_product(fractions_.begin(), fractions_.end(), busy_seconds.begin(), 1e-9);
  recent_times_.resize(fractions_.size());
  for (size_t rank = 0; rank < fractions_.size(); ++rank) {
    std::vector<double>& times = recent_times_[rank];
    if (times.size() == kRecentStepCount) times.erase(times.begin());
    times.push_back(busy_seconds[rank] / mean_seconds);
    std::vector<double> lower_half((times.size() + 1) / 2);
    std::ranges::partial_sort_copy(times, lower_half);
    relative_times_[rank] = lower_half.back();
  }
  lost_seconds_ += mean_seconds * std::max(0.0, std::ranges::max(relative_times_) - kUnavoidableRelativeTime);
}

}  // namespace paulimesh

#include "engine/distributed/balance_policy.h"

#include <algorithm>
#include <numeric>

#include "partition/shares.h"

namespace paulimesh {
namespace {

// No worker may exceed 1.25 times its share, whatever a move costs.
constexpr double kMaxImbalance = 1.23;
constexpr uint64_t kLookaheadStepCount = 2;
constexpr double kRestoredImbalance = 1.07;
// A trim does not last if the imbalance grows by more than this in a step. The planner allows for such drift.
constexpr double kMaxTrimmedDrift = 0.06;
// The fraction of the busy time that replacing an outdated map is assumed to save.
constexpr double kOutdatedPlanLoss = 0.2;
// Trimmed partitions lose their neighbors, so more of their branches cross. Each fraction of the terms that was trimmed
// costs this multiple of that fraction of the busy time, which leaves a trim too little gain to be made for speed.
constexpr double kTrimLossFactor = 8;
constexpr double kMaxTrimmedFraction = 0.03;
constexpr double kMinTrimmedLoad = 0.5;

double sum_counts(std::span<const uint64_t> counts) {
  return static_cast<double>(std::accumulate(counts.begin(), counts.end(), uint64_t{0}));
}

}  // namespace

BalanceAction choose_balance_action(const BalanceEstimate& estimate) {
  const double drift = std::max(0.0, estimate.imbalance - estimate.previous_imbalance.value_or(kRestoredImbalance));
  const auto lookahead = static_cast<double>(std::min(estimate.remaining_step_count, kLookaheadStepCount));
  const bool is_uneven = estimate.imbalance > kToleratedImbalance;
  const bool is_required = is_uneven && estimate.imbalance + lookahead * drift > kMaxImbalance;
  const double remaining_seconds = estimate.busy_seconds * static_cast<double>(estimate.remaining_step_count);
  const double balance_gain = is_uneven ? remaining_seconds * (estimate.imbalance - kRestoredImbalance) : 0;
  const double traffic_gain = remaining_seconds * ((estimate.is_plan_outdated ? kOutdatedPlanLoss : 0) +
                                                   kTrimLossFactor * estimate.trimmed_fraction);
  if (balance_gain + traffic_gain > estimate.plan_seconds || (is_required && drift > kMaxTrimmedDrift)) {
    return BalanceAction::kPlan;
  }
  return is_required ? BalanceAction::kTrim : BalanceAction::kKeep;
}

double compute_imbalance(std::span<const uint64_t> worker_term_counts, std::span<const double> shares) {
  const std::vector<double> fractions = normalize_shares(shares);
  const double total_count = sum_counts(worker_term_counts);
  double imbalance = 1;
  for (size_t rank = 0; rank < fractions.size() && total_count > 0; ++rank) {
    if (fractions[rank] == 0) continue;
    imbalance = std::max(imbalance, static_cast<double>(worker_term_counts[rank]) / total_count / fractions[rank]);
  }
  return imbalance;
}

std::optional<std::vector<double>> compute_trimmed_counts(std::span<const uint64_t> worker_term_counts,
                                                          std::span<const double> shares) {
  const std::vector<double> fractions = normalize_shares(shares);
  const double total_count = sum_counts(worker_term_counts);
  std::vector<double> counts(worker_term_counts.begin(), worker_term_counts.end());
  std::vector<size_t> ranks;
  double excess_count = 0;
  for (size_t rank = 0; rank < counts.size(); ++rank) {
    const double share_count = fractions[rank] * total_count;
    if (counts[rank] < kMinTrimmedLoad * share_count) return std::nullopt;
    const double kept_count = std::min(counts[rank], kRestoredImbalance * share_count);
    excess_count += counts[rank] - kept_count;
    counts[rank] = kept_count;
    if (fractions[rank] > 0) ranks.push_back(rank);
  }
  if (excess_count > kMaxTrimmedFraction * total_count) return std::nullopt;

  // The emptiest workers are filled to one common ratio of term count to share.
  std::ranges::sort(ranks, {}, [&](size_t rank) { return counts[rank] / fractions[rank]; });
  double filled_count = excess_count;
  double filled_fraction = 0;
  for (const size_t rank : ranks) {
    if (counts[rank] * filled_fraction > filled_count * fractions[rank]) break;
    filled_count += counts[rank];
    filled_fraction += fractions[rank];
  }
  for (const size_t rank : ranks) {
    counts[rank] = std::max(counts[rank], filled_count * fractions[rank] / filled_fraction);
  }
  return counts;
}

}  // namespace paulimesh

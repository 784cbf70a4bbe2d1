#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

// When moving the terms of a large operator pays, and how few of them have to move. See journal/rebalancing.md.
namespace paulimesh {

// An imbalance is the largest ratio of a worker's term count to its share.
inline constexpr double kToleratedImbalance = 1.15;

enum class BalanceAction : uint8_t {
  kKeep,
  kTrim,  // Keep the labels, and move the excess partitions of the fullest workers.
  kPlan,  // Plan a new map, which may replace all terms of a worker.
};

struct BalanceEstimate {
  double imbalance = 1;
  std::optional<double> previous_imbalance{};  // One step earlier; absent if terms have moved since.
  bool is_plan_outdated = false;               // The operator is much larger than the one that the map was planned for.
  double trimmed_fraction = 0;                 // Of the terms, since the last plan.
  uint64_t remaining_step_count = 0;
  double busy_seconds = 0;  // Of the mean worker in the next step.
  double plan_seconds = 0;
};

BalanceAction choose_balance_action(const BalanceEstimate& estimate);

double compute_imbalance(std::span<const uint64_t> worker_term_counts, std::span<const double> shares);

// Returns each worker's term count after the excess of the fullest workers has gone to the emptiest. Returns nothing if
// the counts are so far from `shares` that a new map is better.
std::optional<std::vector<double>> compute_trimmed_counts(std::span<const uint64_t> worker_term_counts,
                                                          std::span<const double> shares);

}  // namespace paulimesh

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "partition/bit_set.h"
#include "partition/partition_map.h"
#include "partition/traffic_model.h"

// The modelled time of the rest of a run under a partition map. Its unit is the time of a balanced run without
// messages. journal/partition-planner.md derives the constants.
namespace paulimesh {

// If all branches crossed, they would add this much to their two workers' work, and as much again in waiting.
inline constexpr double kCrossingBranchWork = 2;
// The fraction by which the cost grows for each share of the largest operator that the fullest worker holds beyond
// WorkerModel::free_imbalance.
inline constexpr double kMemoryCost = 4;
// The same cost applies to what the emptiest worker lacks of this, since workers join a run for their memory too.
inline constexpr double kMinLoad = 0.55;

// Returns the label bits on which an owner depends. A gate that changes one of them takes messages, even if none of its
// branches crosses.
Label find_tested_bits(std::span<const uint16_t> owner_of_label);

// Returns the cost of moving all terms.
double compute_movement_cost(const TrafficModel& model);

// The vectors by rank sum to 1, and have the same zeros.
struct WorkerModel {
  std::vector<double> shares;
  std::vector<double> speeds;
  std::vector<uint16_t> current_owners;  // Of the terms of the first period.
  double free_imbalance = 1.15;
  double imbalance_margin = 0.04;  // A plan leaves this much of it for the drift of the term counts.
  double speed_variation = 0;      // The fraction by which the slowest worker of a step is slower than `speeds` says.
  bool keeps_owned_terms = false;  // Only the terms of workers without a share may move.
  double thread_count = 1;         // Of all workers.
};

// Returns the cost of one message phase in each application of each round of `model`.
std::vector<double> compute_phase_costs(const TrafficModel& model, const WorkerModel& workers);

// A growing set of crossing gates, which estimates the cost of their sequential message phases.
class CrossingGates {
 public:
  CrossingGates(const TrafficModel& model, const WorkerModel& workers)
      : model_(model),
        phase_costs_(compute_phase_costs(model, workers)),
        gates_(model.gates.size()),
        rounds_(model.rounds.size()) {}

  // The unit is the cost of the branches if all of them crossed.
  [[nodiscard]] double compute_added_cost(const BitSet& gates) const { return CrossingGates(*this).add_gates(gates); }
  // Returns the added cost.
  double add_gates(const BitSet& gates);

 private:
  const TrafficModel& model_;
  std::vector<double> phase_costs_;
  BitSet gates_;
  BitSet rounds_;
};

// A model's terms and gates under one choice of labels.
struct LabeledModel {
  LabeledModel(const TrafficModel& traffic_model, const PartitionMap& map);

  const TrafficModel& model;
  std::vector<Label> gate_labels;
  std::vector<std::vector<Label>> term_labels;  // By period.
};

struct MapCost {
  double total = 0;
  double crossing_fraction = 0;
  double work_imbalance = 0;  // The slowest worker's time over that of a perfect division, in the mean over time.
  double peak_imbalance = 0;  // The most terms that a worker ever holds, over its share of the largest operator.
  double moved_fraction = 0;
  double phase_cost = 0;
  double min_load = kMinLoad;          // The fewest terms of the largest operator over a share, if that is less.
  std::vector<double> present_work{};  // By rank, in the first period.
};

MapCost compute_map_cost(const LabeledModel& labels, const WorkerModel& workers,
                         std::span<const uint16_t> owner_of_label);

}  // namespace paulimesh

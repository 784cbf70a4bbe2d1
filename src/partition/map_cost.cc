#include "partition/map_cost.h"

#include <algorithm>
#include <bitset>
#include <cmath>
#include <map>
#include <numeric>

namespace paulimesh {
namespace {

// Any move rebuilds the index and the caches, which takes as long as this many steps.
constexpr double kMoveStepCount = 4;
// Moving a term takes as long as this many branches.
constexpr double kMovedTermWork = 32;
constexpr double kMinMovementCost = 0.3;
// A message phase without neighbors takes as long as this many branches on one thread, and each neighbor adds this
// fraction of that.
constexpr double kPhaseWork = 28000;
constexpr double kNeighborFactor = 0.07;
constexpr double kTypicalNeighborCount = 4;
// The phases of a round with one crossing gate, their growth with the fraction of crossing gates, and their limit.
constexpr double kMinPhaseCount = 13;
constexpr double kPhaseCountSlope = 12;
constexpr double kMaxPhaseCount = 19;
// Limits the cost of one phase in all rounds, so that a small operator is still balanced.
constexpr double kMaxPhaseCost = 0.13;
constexpr size_t kProbedWorkerCount = 3;
constexpr size_t kProbedLabelCount = 256;

// Returns the number of neighbors of the owner of `first_label` in each round, as far as some of its labels show them.
std::vector<int> count_neighbors(const LabeledModel& labels, std::span<const uint16_t> owner_of_label,
                                 Label first_label) {
  const uint16_t rank = owner_of_label[first_label];
  std::vector<Label> probed_labels;
  for (uint32_t index = 0; index < kLabelCount && probed_labels.size() < kProbedLabelCount; ++index) {
    const auto label = static_cast<Label>(first_label ^ mix_label(index));
    if (owner_of_label[label] == rank) probed_labels.push_back(label);
  }
  using RankSet = std::bitset<1024>;  // Larger ranks wrap around.
  std::map<Label, RankSet> neighbors_of_gate_label;
  std::vector<RankSet> neighbors(labels.model.rounds.size());
  for (size_t gate = 0; gate < labels.gate_labels.size(); ++gate) {
    const auto [entry, is_new] = neighbors_of_gate_label.try_emplace(labels.gate_labels[gate]);
    for (size_t index = 0; is_new && index < probed_labels.size(); ++index)
      entry->second.set((owner_of_label[probed_labels[index] ^ entry->first] ^ rank) % RankSet().size());
    for (const uint32_t round : labels.model.gates[gate].rounds) neighbors[round] |= entry->second;
  }
  std::vector<int> counts(neighbors.size());
  std::ranges::transform(neighbors, counts.begin(),
                         [](RankSet ranks) { return static_cast<int>(ranks.reset(0).count()); });
  return counts;
}

double compute_phase_cost(const LabeledModel& labels, const WorkerModel& workers,
                          std::span<const uint16_t> owner_of_label) {
  const TrafficModel& model = labels.model;
  std::vector<double> crossing_fractions(model.rounds.size());
  double cost = 0;
  const Label tested_bits = find_tested_bits(owner_of_label);
  for (size_t gate = 0; gate < model.gates.size(); ++gate) {
    if ((labels.gate_labels[gate] & tested_bits) == 0) continue;
    cost += model.gates[gate].suspension_cost;
    for (const uint32_t round : model.gates[gate].rounds)
      crossing_fractions[round] += 1 / model.rounds[round].gate_count;
  }
  const std::vector<double> phase_costs = compute_phase_costs(model, workers);
  const std::vector<Label>& term_labels = labels.term_labels.back();
  for (size_t probe = 0; probe < kProbedWorkerCount; ++probe) {
    const std::vector<int> neighbor_counts =
        count_neighbors(labels, owner_of_label, term_labels[probe * term_labels.size() / kProbedWorkerCount]);
    for (size_t round = 0; round < model.rounds.size(); ++round) {
      if (crossing_fractions[round] == 0) continue;
      cost += phase_costs[round] *
              std::min(kMaxPhaseCount, kMinPhaseCount + kPhaseCountSlope * crossing_fractions[round]) *
              (1 + kNeighborFactor * neighbor_counts[round]) / kProbedWorkerCount;
    }
  }
  return cost;
}

}  // namespace

Label find_tested_bits(std::span<const uint16_t> owner_of_label) {
  Label bits = 0;
  for (size_t mask = 1; mask < owner_of_label.size(); mask *= 2) {
    for (size_t label = 0; label < owner_of_label.size() && (bits & mask) == 0; ++label)
      bits |= owner_of_label[label] != owner_of_label[label ^ mask] ? mask : 0;
  }
  return bits;
}

// The lower limit keeps sampling errors from moving terms. The upper one lets the memory take precedence, even in the
// last step.
double compute_movement_cost(const TrafficModel& model) {
  return std::clamp(kMovedTermWork * model.relative_term_count, kMinMovementCost, 0.6 * kMemoryCost);
}

std::vector<double> compute_phase_costs(const TrafficModel& model, const WorkerModel& workers) {
  std::vector<double> costs(model.rounds.size());
  std::ranges::transform(model.rounds, costs.begin(), &TrafficModel::RoundUse::relative_count);
  const double scale =
      std::min(kPhaseWork * workers.thread_count, kMaxPhaseCost / std::reduce(costs.begin(), costs.end()));
  for (double& cost : costs) cost *= scale;
  return costs;
}

double CrossingGates::add_gates(const BitSet& gates) {
  double cost = 0;
  double suspension_cost = 0;
  gates.visit_bits([&](size_t gate) {
    if (gates_.test_bit(gate)) return;
    gates_.flip_bit(gate);
    suspension_cost += model_.gates[gate].suspension_cost;
    for (const uint32_t round : model_.gates[gate].rounds) {
      cost += phase_costs_[round] * kPhaseCountSlope / model_.rounds[round].gate_count;
      if (rounds_.test_bit(round)) continue;
      rounds_.flip_bit(round);
      cost += phase_costs_[round] * kMinPhaseCount;
    }
  });
  return (suspension_cost + cost * (1 + kNeighborFactor * kTypicalNeighborCount)) / (2 * kCrossingBranchWork);
}

LabeledModel::LabeledModel(const TrafficModel& traffic_model, const PartitionMap& map) : model(traffic_model) {
  for (const TrafficModel::Gate& gate : model.gates) gate_labels.push_back(map.get_label(gate.generator));
  for (const TrafficModel::Period& period : model.periods) {
    std::vector<Label>& labels = term_labels.emplace_back();
    labels.reserve(period.terms.size());
    const Mode* modes = period.modes.data();
    for (const TrafficModel::Term& term : period.terms) {
      labels.push_back(map.get_label({modes, term.mode_count}));
      modes += term.mode_count;
    }
  }
}

MapCost compute_map_cost(const LabeledModel& labels, const WorkerModel& workers,
                         std::span<const uint16_t> owner_of_label) {
  const TrafficModel& model = labels.model;
  MapCost cost;
  double slowest_time = 0;
  std::vector<uint16_t> owners;
  for (size_t index = 0; index < model.periods.size(); ++index) {
    const TrafficModel::Period& period = model.periods[index];
    const std::vector<Label>& term_labels = labels.term_labels[index];
    std::vector<double> sizes(workers.shares.size());
    std::vector<double> works(workers.shares.size());
    owners.resize(term_labels.size());
    for (size_t term = 0; term < owners.size(); ++term) {
      const uint16_t owner = owners[term] = owner_of_label[term_labels[term]];
      sizes[owner] += period.terms[term].size;
      works[owner] += period.terms[term].work;
      if (index == 0 && owner != workers.current_owners[term]) cost.moved_fraction += period.terms[term].size;
    }
    for (const auto& [term, gate, fraction] : period.branches) {
      const uint16_t partner_owner = owner_of_label[term_labels[term] ^ labels.gate_labels[gate]];
      if (partner_owner == owners[term]) continue;
      for (const uint16_t owner : {owners[term], partner_owner}) works[owner] += kCrossingBranchWork / 2 * fraction;
      cost.crossing_fraction += period.time_fraction * fraction;
    }
    double time = 0;
    for (size_t rank = 0; rank < sizes.size(); ++rank) {
      if (workers.shares[rank] == 0) continue;
      if (period.relative_size >= 1) cost.min_load = std::min(cost.min_load, sizes[rank] / workers.shares[rank]);
      time = std::max(time, works[rank] / workers.speeds[rank]);
      cost.peak_imbalance = std::max(cost.peak_imbalance, period.relative_size * sizes[rank] / workers.shares[rank]);
    }
    slowest_time += period.time_fraction * time;
    if (index == 0) cost.present_work = std::move(works);
  }
  const double crossing_work = kCrossingBranchWork * cost.crossing_fraction;
  cost.work_imbalance = slowest_time / (1 + crossing_work);
  cost.phase_cost = compute_phase_cost(labels, workers, owner_of_label);
  cost.total = (1 + std::hypot(cost.work_imbalance - 1, workers.speed_variation)) * (1 + crossing_work) +
               crossing_work + cost.phase_cost;
  if (cost.moved_fraction > 0) {
    cost.total += kMoveStepCount * model.relative_step_work + compute_movement_cost(model) * cost.moved_fraction;
  }
  cost.total *=
      1 + kMemoryCost * (std::max(0.0, cost.peak_imbalance - workers.free_imbalance) + kMinLoad - cost.min_load);
  return cost;
}

}  // namespace paulimesh

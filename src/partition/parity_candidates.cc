#include "partition/parity_candidates.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <queue>

#include "partition/label_space.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxConservedParityCount = 4;
constexpr size_t kRegionAttemptCount = 128;
constexpr size_t kRandomCandidateCount = 16;
constexpr double kMaxGateLength = 16;

// Returns a basis of the parities that no gate changes, without those of modes that no gate acts on.
std::vector<BitSet> find_conserved_parities(const TrafficModel& model) {
  ParitySolver solver(model.gates_of_mode.size());
  for (const TrafficModel::Gate& gate : model.gates) solver.add_equation(gate.generator);
  std::vector<BitSet> parities = LabelSpace(model, solver).get_basis();
  std::erase_if(parities, [&](const BitSet& parity) {
    size_t gate_count = 0;
    parity.visit_bits([&](size_t mode) { gate_count += model.gates_of_mode[mode].size(); });
    return gate_count == 0;
  });
  return parities;
}

// In the gate graph, two modes are adjacent if they share a generator or are the two modes of a qubit. With
// `weighs_gates`, a gate's length is inversely proportional to its angle, so that weak couplings do not bend the
// regions.
std::vector<uint32_t> measure_distances(const TrafficModel& model, Mode source, bool weighs_gates) {
  double max_angle = 0;
  for (const TrafficModel::Gate& gate : model.gates) max_angle = std::max(max_angle, gate.max_angle);
  std::vector<uint32_t> distances(model.gates_of_mode.size(), UINT32_MAX);
  std::vector<bool> is_gate_visited(model.gates.size());
  std::priority_queue<std::pair<uint32_t, Mode>, std::vector<std::pair<uint32_t, Mode>>, std::greater<>> queue;
  const auto reach_mode = [&](Mode mode, uint32_t distance) {
    if (distance < distances[mode]) queue.emplace(distances[mode] = distance, mode);
  };
  for (reach_mode(source, 0); !queue.empty();) {
    const auto [distance, mode] = queue.top();
    queue.pop();
    if (model.algebra == Algebra::kPauli) reach_mode(model.first_images[mode ^ 1], distance + 1);
    for (const uint32_t gate : model.gates_of_mode[mode]) {
      if (is_gate_visited[gate]) continue;
      is_gate_visited[gate] = true;
      const double length = weighs_gates ? std::fmin(max_angle / model.gates[gate].max_angle, kMaxGateLength) : 1;
      for (const Mode neighbor : model.gates[gate].generator) reach_mode(neighbor, distance + std::lround(length));
    }
  }
  return distances;
}

}  // namespace

std::set<BitSet> list_patterns(const TrafficModel& model, std::span<const double> occupations) {
  std::multimap<double, BitSet, std::greater<>> conserved_by_occupation;
  for (BitSet& parity : find_conserved_parities(model)) {
    double occupation = 0;
    parity.visit_bits([&](size_t mode) { occupation += occupations[mode]; });
    conserved_by_occupation.emplace(occupation, std::move(parity));
  }
  std::vector<BitSet> span = {BitSet(occupations.size())};
  for (const auto& [occupation, parity] : conserved_by_occupation) {
    if (span.size() == size_t{1} << kMaxConservedParityCount) break;
    for (size_t index = 0, count = span.size(); index < count; ++index) span.push_back(BitSet(parity) ^= span[index]);
  }
  std::set<BitSet> patterns(span.begin() + 1, span.end());

  std::vector<BitSet> alternate_modes(2, BitSet(occupations.size()));
  for (size_t mode = 0; mode < occupations.size(); ++mode) alternate_modes[mode % 2].flip_bit(mode);
  if (model.algebra == Algebra::kPauli) patterns.insert(alternate_modes.begin(), alternate_modes.end());
  patterns.insert(alternate_modes[0] ^= alternate_modes[1]);
  return patterns;
}

std::set<BitSet> list_regions(const TrafficModel& model, std::span<const double> occupations, size_t attempt_count,
                              std::mt19937_64& random) {
  std::discrete_distribution<size_t> occupied_modes(occupations.begin(), occupations.end());
  std::set<BitSet> regions;
  for (size_t attempt = 0; attempt < attempt_count; ++attempt) {
    const std::vector<uint32_t> inner_distances =
        measure_distances(model, static_cast<Mode>(occupied_modes(random)), attempt % 3 != 0);
    const uint32_t separation = attempt % 4 == 3 ? 2 + random() % 3 : 1;
    std::vector<Mode> outer_modes;
    for (size_t mode = 0; mode < occupations.size(); ++mode) {
      if (inner_distances[mode] == separation) outer_modes.push_back(static_cast<Mode>(mode));
    }
    if (outer_modes.empty()) continue;
    const std::vector<uint32_t> outer_distances =
        measure_distances(model, outer_modes[random() % outer_modes.size()], attempt % 3 != 0);
    BitSet region(occupations.size());
    for (size_t mode = 0; mode < occupations.size(); ++mode) {
      if (inner_distances[mode] < outer_distances[mode]) region.flip_bit(mode);
    }
    regions.insert(std::move(region));
  }
  return regions;
}

std::vector<BitSet> list_parity_candidates(const TrafficModel& model) {
  std::vector<double> occupations(model.gates_of_mode.size());
  for (const TrafficModel::Period& period : model.periods) {
    for (const Mode mode : period.modes) occupations[mode] += period.time_fraction;
  }
  if (std::ranges::max(occupations) == 0) return {BitSet(occupations.size())};
  std::mt19937_64 random(occupations.size());
  const std::set<BitSet> patterns = list_patterns(model, occupations);
  std::set<BitSet> candidates = patterns;
  for (const BitSet& region : list_regions(model, occupations, kRegionAttemptCount, random)) {
    for (BitSet pattern : patterns) candidates.insert(pattern &= region);
  }
  for (size_t index = 0; index < kRandomCandidateCount; ++index) {
    BitSet random_modes(occupations.size());
    for (size_t mode = 0; mode < occupations.size(); ++mode) {
      if (random() % 2 == 1) random_modes.flip_bit(mode);
    }
    candidates.insert(std::move(random_modes));
  }
  return {candidates.begin(), candidates.end()};
}

}  // namespace paulimesh

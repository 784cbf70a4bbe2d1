#include "accuracy/cumulants/spins/pair_selection.h"

#include <algorithm>
#include <map>
#include <unordered_set>
#include <utility>

namespace paulimesh::cumulants::spins {
namespace {

// These constants belong to kArithmeticVersion; journal/bug-602-spin-reference-work.md has their measurements.
// Work has the unit of EvolutionSchedule::compute_qubit_work.
constexpr double kBaseWork = 1 << 27;
constexpr double kWorkPerTerm = 4096;
// The means and the pairs of rank 0 may take this multiple of the limit, since there is no reference without them.
constexpr double kRequiredWorkFactor = 4;
// Up to this many initial states have the whole limit each. More states share their total.
constexpr double kIndependentStateCount = 4;
// In a pair's rank, the distance between its qubits counts this many times as much as that from the observable.
constexpr uint32_t kPairDistanceWeight = 2;

struct PairCandidate {
  QubitPair qubits;
  uint32_t distance = 0;  // In the graph of the gates.
};

// Gives a square lattice the pairs up to distance 2 or 3, and more for larger budgets. Longer pairs gain no accuracy.
uint64_t compute_max_candidate_count(const SpinGates& gates, uint64_t max_term_count) {
  const uint64_t qubit_count = gates.get_qubit_count();
  const uint64_t max_product =
      64 * std::min<uint64_t>(qubit_count, 1024) + std::min<uint64_t>(max_term_count, 1 << 20) / 32;
  const uint64_t factor_count = kLetterCount * qubit_count;
  uint64_t entry_count = factor_count;
  for (uint64_t factor = 0; factor < factor_count; ++factor)
    entry_count += gates.get_entries(static_cast<Factor>(factor)).size();
  return std::min(max_product * factor_count / entry_count, qubit_count * qubit_count / 2);
}

// Returns the pairs up to the largest distance that gives at most `max_count`, by ascending distance.
std::vector<PairCandidate> list_candidates(const SpinGates& gates, uint64_t max_count) {
  std::vector<PairCandidate> candidates;
  std::unordered_set<uint32_t> visited_keys;
  uint32_t distance = 1;
  // Returns whether the count is within the limit.
  const auto add_neighbors = [&](uint32_t origin, uint32_t qubit) {
    for (const uint32_t letter : {0, 1}) {
      for (const SpinGates::Entry& entry : gates.get_entries(make_factor(qubit, letter))) {
        for (const Factor factor : gates.get_gates()[entry.gate].generator) {
          const uint32_t low = std::min(origin, get_qubit(factor));
          const uint32_t high = std::max(origin, get_qubit(factor));
          if (low != high && visited_keys.insert(low * gates.get_qubit_count() + high).second)
            candidates.push_back({{low, high}, distance});
          if (candidates.size() > max_count) return false;
        }
      }
    }
    return true;
  };

  // A breadth-first search from all qubits at once. The pairs from `begin` to `end` have the last complete distance.
  bool is_within_limit = true;
  for (uint32_t qubit = 0; is_within_limit && qubit < gates.get_qubit_count(); ++qubit)
    is_within_limit = add_neighbors(qubit, qubit);
  size_t end = 0;
  while (is_within_limit && end < candidates.size()) {
    const size_t begin = std::exchange(end, candidates.size());
    ++distance;
    for (size_t index = begin; is_within_limit && index < end; ++index) {
      const auto [low, high] = candidates[index].qubits;
      is_within_limit = add_neighbors(low, high) && add_neighbors(high, low);
    }
  }
  candidates.resize(end);
  return candidates;
}

// Returns each qubit's distance from the observable in the graph of `gates`, or the qubit count if there is no path.
std::vector<uint32_t> compute_observable_distances(const Program& program, const SpinGates& gates) {
  std::vector<uint32_t> distances(gates.get_qubit_count(), gates.get_qubit_count());
  std::vector<uint32_t> queue;
  const auto visit_qubit = [&](uint32_t qubit, uint32_t distance) {
    if (distances[qubit] <= distance) return;
    distances[qubit] = distance;
    queue.push_back(qubit);
  };
  for (const CompiledTerm& term : program.observable) {
    for (const Mode mode : term.modes) visit_qubit(mode / 2, 0);
  }
  std::vector<uint8_t> is_gate_visited(gates.get_gates().size());
  for (size_t head = 0; head != queue.size();) {
    const uint32_t qubit = queue[head++];
    for (const uint32_t letter : {0, 1}) {
      for (const SpinGates::Entry& entry : gates.get_entries(make_factor(qubit, letter))) {
        if (std::exchange(is_gate_visited[entry.gate], 1) != 0) continue;
        for (const Factor factor : gates.get_gates()[entry.gate].generator)
          visit_qubit(get_qubit(factor), distances[qubit] + 1);
      }
    }
  }
  return distances;
}

}  // namespace

std::optional<std::vector<QubitPair>> select_pairs(const Program& program, const SpinGates& period_gates,
                                                   const EvolutionSchedule& schedule, MemoryBudget& budget) {
  const uint64_t max_term_count = program.truncation.max_term_count.value();
  const double state_share = std::min(1.0, kIndependentStateCount / static_cast<double>(program.initial_states.size()));
  const double max_work = state_share * (kBaseWork + kWorkPerTerm * static_cast<double>(max_term_count));
  double work = 0;
  std::vector<double> qubit_work(period_gates.get_qubit_count());
  for (uint32_t qubit = 0; qubit < qubit_work.size(); ++qubit) {
    qubit_work[qubit] = schedule.compute_qubit_work(qubit);
    work += qubit_work[qubit];
  }
  if (work > kRequiredWorkFactor * max_work) return std::nullopt;

  constexpr uint64_t kBytesPerCandidate = 96;  // In three containers.
  const uint64_t max_candidate_count = compute_max_candidate_count(period_gates, max_term_count);
  Reservation reservation(budget);
  reservation.set_bytes(kBytesPerCandidate * max_candidate_count);
  const std::vector<uint32_t> distances = compute_observable_distances(program, period_gates);
  std::map<uint32_t, std::vector<QubitPair>> pairs_by_rank;
  for (const auto& [qubits, distance] : list_candidates(period_gates, max_candidate_count)) {
    const uint32_t observable_distance = std::min(distances[qubits[0]], distances[qubits[1]]);
    pairs_by_rank[kPairDistanceWeight * (distance - 1) + observable_distance].push_back(qubits);
  }

  // A rank is selected as a whole, which preserves the symmetries.
  std::vector<QubitPair> selected_pairs;
  for (const auto& [rank, pairs] : pairs_by_rank) {
    // Each factor of a pair is in three of its nine rows.
    for (const auto [low, high] : pairs) work += kLetterCount * (qubit_work[low] + qubit_work[high]);
    if (rank == 0 && work > kRequiredWorkFactor * max_work) return std::nullopt;
    if (rank != 0 && work > max_work) break;
    selected_pairs.insert(selected_pairs.end(), pairs.begin(), pairs.end());
  }
  return selected_pairs;
}

}  // namespace paulimesh::cumulants::spins

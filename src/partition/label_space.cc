#include "partition/label_space.h"

#include <algorithm>
#include <bit>
#include <map>
#include <optional>
#include <random>
#include <utility>

namespace paulimesh {
namespace {

// The search takes time quadratic in the number of distinct rounds, so it ignores all but the most frequent ones.
constexpr size_t kMaxRoundCount = 24;
constexpr size_t kMinSampleSize = 2048;
constexpr double kSampledTermsPerClass = 16;

// The rounds that have one set of gates.
struct DistinctRound {
  std::vector<uint32_t> gates;
  double relative_count = 0;
};

std::vector<DistinctRound> list_distinct_rounds(const TrafficModel& model) {
  std::vector<std::vector<uint32_t>> gates_of_round(model.rounds.size());
  for (uint32_t gate = 0; gate < model.gates.size(); ++gate) {
    for (const uint32_t round : model.gates[gate].rounds) gates_of_round[round].push_back(gate);
  }
  std::map<std::vector<uint32_t>, double> counts;
  for (size_t round = 0; round < model.rounds.size(); ++round)
    counts[std::move(gates_of_round[round])] += model.rounds[round].relative_count;
  std::vector<DistinctRound> rounds;
  rounds.reserve(counts.size());
  for (const auto& [gates, count] : counts) rounds.push_back({gates, count});
  std::ranges::stable_sort(rounds, std::greater(), &DistinctRound::relative_count);
  rounds.resize(std::min(rounds.size(), kMaxRoundCount));
  return rounds;
}

// A class is a set of terms that have equal labels in a space.
struct RatedSpace {
  ParitySolver solver;
  double local_count = 0;  // The sum of DistinctRound::relative_count over the rounds that stay local.
  double max_class_size = 0;
  double mean_class_size = 0;    // Over the terms.
  std::vector<bool> is_local{};  // By distinct round.
};

RatedSpace rate_space(ParitySolver solver, const TrafficModel& model, std::span<const DistinctRound> rounds,
                      std::span<const std::span<const Mode>> terms) {
  std::mt19937_64 random(terms.size());
  const std::vector<uint64_t> mode_hashes = solver.solve_homogeneous_system([&](uint64_t) { return random(); });
  const auto hash_modes = [&](std::span<const Mode> modes) {
    uint64_t hash = 0;
    for (const Mode mode : modes) hash ^= mode_hashes[mode];
    return hash;
  };
  RatedSpace space{std::move(solver)};
  for (const DistinctRound& round : rounds) {
    space.is_local.push_back(
        std::ranges::all_of(round.gates, [&](uint32_t gate) { return hash_modes(model.gates[gate].generator) == 0; }));
    space.local_count += space.is_local.back() ? round.relative_count : 0;
  }
  std::vector<uint64_t> hashes(terms.size());
  std::ranges::transform(terms, hashes.begin(), hash_modes);
  std::ranges::sort(hashes);
  for (auto begin = hashes.begin(); begin != hashes.end();) {
    const auto end = std::find_if(begin, hashes.end(), [&](uint64_t hash) { return hash != *begin; });
    const double size = static_cast<double>(end - std::exchange(begin, end)) / static_cast<double>(terms.size());
    space.max_class_size = std::max(space.max_class_size, size);
    space.mean_class_size += size * size;
  }
  return space;
}

}  // namespace

LabelSpace::LabelSpace(const TrafficModel& model, const ParitySolver& solver) : mode_count_(model.first_images.size()) {
  for (size_t mode = 0; mode < mode_count_; ++mode) {
    if (model.first_images[mode] == mode && solver.is_free_variable(mode))
      free_modes_.push_back(static_cast<Mode>(mode));
  }
  basis_.assign(free_modes_.size(), BitSet(mode_count_));
  for (size_t first = 0; first < free_modes_.size(); first += 64) {
    const std::vector<uint64_t> words = solver.solve_homogeneous_system([&](uint64_t mode) {
      const auto [begin, end] = std::ranges::equal_range(free_modes_, static_cast<Mode>(mode));
      const size_t bit = begin - free_modes_.begin() - first;
      return begin != end && bit < 64 ? uint64_t{1} << bit : 0;
    });
    for (size_t mode = 0; mode < mode_count_; ++mode) {
      for (uint64_t word = words[mode]; word != 0; word &= word - 1)
        basis_[first + std::countr_zero(word)].flip_bit(mode);
    }
  }
}

BitSet LabelSpace::project_parity(const BitSet& modes) const {
  BitSet projection(mode_count_);
  for (size_t index = 0; index < basis_.size(); ++index) {
    if (modes.test_bit(free_modes_[index])) projection ^= basis_[index];
  }
  return projection;
}

std::vector<ParitySolver> list_local_round_solvers(const TrafficModel& model, double max_class_size) {
  const std::vector<DistinctRound> rounds = list_distinct_rounds(model);
  const std::vector<std::span<const Mode>> terms =
      resample_terms(model, std::max(kMinSampleSize, static_cast<size_t>(kSampledTermsPerClass / max_class_size)));
  std::vector<ParitySolver> solvers;
  // Each step adds the round that saves the most phases for the growth of the classes.
  for (std::optional best = rate_space(ParitySolver(model.first_images.size()), model, rounds, terms); best;) {
    const RatedSpace space = *std::exchange(best, std::nullopt);
    solvers.insert(solvers.begin(), space.solver);
    double best_score = 0;
    for (size_t round = 0; round < rounds.size(); ++round) {
      if (space.is_local[round]) continue;
      ParitySolver solver = space.solver;
      for (const uint32_t gate : rounds[round].gates) solver.add_equation(model.gates[gate].generator);
      RatedSpace next = rate_space(std::move(solver), model, rounds, terms);
      const double score = (next.local_count - space.local_count) / next.mean_class_size;
      if (next.max_class_size > max_class_size || score <= best_score) continue;
      best_score = score;
      best = std::move(next);
    }
  }
  return solvers;
}

}  // namespace paulimesh

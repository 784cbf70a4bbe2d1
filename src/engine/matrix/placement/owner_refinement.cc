#include "engine/matrix/placement/owner_refinement.h"

#include <algorithm>
#include <cmath>

namespace paulimesh::matrix {
namespace {

// The cost is the crossing traffic and the moves, plus these factors times the mean squares of the workers' relative
// excesses of weight and of growth. The first factor rises over the sweeps, so that heavy vertices can move early.
constexpr double kFirstExcessCost = 0.5;
constexpr double kLastExcessCost = 50;
constexpr double kGrowthExcessCost = 0.25;
constexpr size_t kSweepCount = 12;
constexpr double kMaxRelativeExcess = 0.01;

class OwnerRefiner {
 public:
  OwnerRefiner(const RefinementInput& input, std::span<std::vector<ClassPart>> parts)
      : input_(input),
        graph_(input.graph),
        parts_(parts),
        owners_(parts.size(), kNoOwner),
        excesses_(input.shares.size()),
        growths_(input.shares.size()),
        savings_(input.shares.size()) {
    std::ranges::transform(input.shares, excesses_.begin(), std::negate());
    for (size_t vertex = 0; vertex < parts.size(); ++vertex) {
      if (parts[vertex].size() == 1) owners_[vertex] = parts[vertex].front().owner;
      for (const auto [owner, weight] : parts[vertex]) add_load(vertex, owner, weight / graph_.weights[vertex]);
    }
  }

  void run_sweep(double excess_cost) {
    for (size_t vertex = 0; vertex < owners_.size(); ++vertex) {
      if (owners_[vertex] == kNoOwner) continue;
      add_load(vertex, owners_[vertex], -1);
      owners_[vertex] = choose_owner(vertex, excess_cost);
      add_load(vertex, owners_[vertex], 1);
    }
  }

  [[nodiscard]] bool is_balanced() const {
    return std::ranges::equal(excesses_, input_.shares,
                              [](double excess, double share) { return excess <= kMaxRelativeExcess * share; });
  }

  void store_owners() const {
    for (size_t vertex = 0; vertex < owners_.size(); ++vertex) {
      if (owners_[vertex] != kNoOwner) parts_[vertex].front().owner = owners_[vertex];
    }
  }

 private:
  void add_load(size_t vertex, uint16_t owner, double factor) {
    excesses_[owner] += factor * graph_.weights[vertex];
    growths_[owner] += factor * graph_.growths[vertex];
  }

  void add_saving(uint16_t owner, double saving) {
    if (savings_[owner] == 0) candidates_.push_back(owner);
    savings_[owner] += saving;
  }

  // The candidates are the present owner, the current one, and those of the neighbors. No load includes the vertex.
  uint16_t choose_owner(size_t vertex, double excess_cost) {
    const double weight = graph_.weights[vertex];
    const double growth = graph_.growths[vertex];
    candidates_.assign(1, owners_[vertex]);
    if (const uint16_t owner = input_.current_owners[vertex]; owner != kNoOwner && input_.shares[owner] > 0)
      add_saving(owner, input_.move_cost * weight);
    for (const auto [target, traffic] : graph_.get_edges(vertex)) {
      if (owners_[target] != kNoOwner) {
        add_saving(owners_[target], traffic);
        continue;
      }
      for (const ClassPart& part : parts_[target])
        add_saving(part.owner, traffic * part.weight / graph_.weights[target]);
    }
    const uint16_t best_owner = std::ranges::min(candidates_, {}, [&](uint16_t owner) {
      const double load_cost = excess_cost * weight * (2 * excesses_[owner] + weight) +
                               kGrowthExcessCost * growth * (2 * growths_[owner] + growth);
      return load_cost / input_.shares[owner] - savings_[owner];
    });
    for (const uint16_t owner : candidates_) savings_[owner] = 0;
    return best_owner;
  }

  const RefinementInput& input_;
  const TrafficGraph& graph_;
  std::span<std::vector<ClassPart>> parts_;
  std::vector<uint16_t> owners_;  // By vertex; kNoOwner for a divided one.
  // The next three are by rank.
  std::vector<double> excesses_;
  std::vector<double> growths_;
  std::vector<double> savings_;  // Of giving it the present vertex; all 0 between vertices.
  std::vector<uint16_t> candidates_;
};

}  // namespace

void refine_owners(const RefinementInput& input, std::span<std::vector<ClassPart>> parts) {
  OwnerRefiner refiner(input, parts);
  for (size_t sweep = 0; sweep < kSweepCount; ++sweep)
    refiner.run_sweep(kFirstExcessCost * std::pow(kLastExcessCost / kFirstExcessCost, sweep / (kSweepCount - 1.0)));
  if (refiner.is_balanced()) refiner.store_owners();
}

}  // namespace paulimesh::matrix

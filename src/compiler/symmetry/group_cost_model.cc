#include "compiler/symmetry/group_cost_model.h"

#include <algorithm>

#include "pauli/hashing.h"

namespace paulimesh {
namespace {

// These constants determine the group, so they belong to kArithmeticVersion.
constexpr uint32_t kStringCount = 48;  // At most 64.
constexpr uint32_t kMinBranchCount = 8;
constexpr uint32_t kMaxBranchCount = 24;
constexpr uint32_t kAttemptsPerBranch = 4;
// The engine's time for a stored term doubles at this group order, and at this order of the term's stabilizer.
constexpr double kDoublingGroupOrder = 200;
constexpr double kDoublingStabilizerOrder = 2;

double estimate_string_time(double group_order, double stabilizer_order) {
  return (1 + group_order / kDoublingGroupOrder) * (1 + stabilizer_order / kDoublingStabilizerOrder) *
         stabilizer_order / group_order;
}

}  // namespace

// Each string is the end of a random walk from an observable term through gates that anticommute with it.
GroupCostModel::GroupCostModel(Algebra algebra, uint32_t mode_count, const ColoredGraph& graph,
                               std::span<const SymbolicSum::Term* const> terms, size_t observable_term_count)
    : string_masks_(mode_count) {
  uint64_t draw_count = 0;
  const auto draw_index = [&](size_t count) { return mix_hash(mix_hash(0, ++draw_count), 0) % count; };
  ShortModeList product;
  for (uint32_t index = 0; index < kStringCount; ++index) {
    ShortModeList string = terms[draw_index(observable_term_count)]->modes;
    uint32_t branch_count = kMinBranchCount + draw_index(kMaxBranchCount - kMinBranchCount + 1);
    for (uint32_t attempt_count = kAttemptsPerBranch * branch_count; attempt_count > 0 && branch_count > 0;
         --attempt_count) {
      const Mode mode = string[draw_index(string.size())];
      const std::span neighbors = graph.get_neighbors(algebra == Algebra::kPauli ? mode ^ 1 : mode);
      const uint32_t vertex = neighbors[draw_index(neighbors.size())];
      if (vertex < mode_count + observable_term_count) continue;
      if (multiply_mode_lists(algebra, terms[vertex - mode_count]->modes, string, product) % 2 == 0) continue;
      string.swap(product);
      --branch_count;
    }
    for (const Mode mode : string) string_masks_[mode] |= uint64_t{1} << index;
    strings_.emplace_back(string.begin(), string.end());
  }
}

double GroupCostModel::estimate_time(std::span<const std::vector<uint32_t>> elements) const {
  double total_time = 0;
  for (uint32_t index = 0; index < kStringCount; ++index) {
    const auto stabilizer_order = std::ranges::count_if(elements, [&](const std::vector<uint32_t>& images) {
      return std::ranges::all_of(strings_[index],
                                 [&](Mode mode) { return (string_masks_[images[mode]] >> index & 1) != 0; });
    });
    total_time += estimate_string_time(static_cast<double>(elements.size()), static_cast<double>(stabilizer_order));
  }
  return total_time / (kStringCount * estimate_string_time(1, 1));
}

}  // namespace paulimesh

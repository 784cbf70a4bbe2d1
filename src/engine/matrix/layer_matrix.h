#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "engine/matrix/branch_table.h"
#include "engine/matrix/ghost_columns.h"
#include "engine/matrix/placement/term_map.h"

namespace paulimesh::matrix {

// The largest figures of any term of any worker, over all its branches.
struct BranchBounds {
  double angle_norm = 0;  // The 2-norm of the angles.
  double angle_sum = 0;
  size_t branch_count = 0;
  bool is_closed = true;  // All terms are sources, and no branch is dropped.
};

// One worker's rows of the generators of a window's layers, restricted to the pairs of selected terms that include a
// source.
//
// An entry's weight is its gate's signed angle times the orbit size of the source whose branch it is. The matrix is
// then exactly antisymmetric in integers, and a row's sum is its orbit size times the rate of its coefficient.
class LayerMatrix {
 public:
  // Collective. `map` is null on a single worker. Throws AccountingError if the entries are not antisymmetric.
  LayerMatrix(const MatrixContext& context, const BranchTable& branches, const TermList& terms, const TermMap* map);

  // The entries whose columns are on this worker.
  [[nodiscard]] const RowBlockList& get_blocks() const { return blocks_; }
  // The others; null on a single worker.
  [[nodiscard]] GhostColumns* get_ghosts() const { return ghosts_.get(); }
  // Of this worker, with those of the ghosts.
  [[nodiscard]] uint64_t get_entry_count(size_t layer) const { return entry_counts_[layer]; }
  // The part of those that lies between two sources.
  [[nodiscard]] uint64_t get_source_pair_entry_count(size_t layer) const { return source_pair_entry_counts_[layer]; }
  [[nodiscard]] const Layer& get_total(size_t layer) const { return totals_[layer]; }
  [[nodiscard]] size_t get_layer_count() const { return totals_.size(); }
  // Returns the index of the layer with this structure.
  [[nodiscard]] size_t find_layer(const Layer& layer) const;
  // Returns the finest unit with which no row's sum overflows, for angles of at most `share` of the window's.
  [[nodiscard]] double choose_angle_unit(double share) const;
  // Returns the table that Entry::weight_index refers to, with the angles rounded to multiples of `angle_unit`.
  [[nodiscard]] std::vector<int64_t> list_weights(std::span<const double> class_angles, double angle_unit) const;

  // For each term, the negated logarithm of the factor that replaces its dropped branches over the whole window.
  [[nodiscard]] const MappedArray<float>& get_absorption_rates() const { return absorption_rates_; }
  // For each term, a bound on its orbit size times the sum of the angles of its dropped branches.
  [[nodiscard]] const MappedArray<float>& get_dropped_angles() const { return dropped_angles_; }
  [[nodiscard]] const BranchBounds& get_bounds() const { return bounds_; }

 private:
  class Builder;

  std::vector<Layer> totals_;
  std::vector<uint32_t> orbit_sizes_;  // The divisors of the group's order.
  RowBlockList blocks_;
  std::vector<Buffer<Entry>> source_entries_;  // By block.
  std::unique_ptr<GhostColumns> ghosts_;
  std::vector<uint64_t> entry_counts_;
  std::vector<uint64_t> source_pair_entry_counts_;
  MappedArray<float> absorption_rates_;
  MappedArray<float> dropped_angles_;
  BranchBounds bounds_;
};

}  // namespace paulimesh::matrix

#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "engine/matrix/placement/placement_sample.h"

namespace paulimesh::matrix {

// A set of modes, of which a string contains an even or an odd number.
struct ModeParity {
  ModeList modes;
  uint64_t hash = 0;  // Linear in the set.
};

// Tests up to kMaxLabelBitCount parities for linear independence, by their hashes.
class ParitySpan {
 public:
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool contains_hash(uint64_t hash) const { return reduce_hash(hash) == 0; }
  // Requires a `hash` outside the span, and size() < kMaxLabelBitCount.
  void add_hash(uint64_t hash);
  // Is equal for equal spans.
  [[nodiscard]] uint64_t compute_digest() const;

 private:
  [[nodiscard]] uint64_t reduce_hash(uint64_t hash) const;

  std::array<uint64_t, kMaxLabelBitCount> rows_{};  // In reduced echelon form.
  size_t size_ = 0;
};

// Independent parities whose span the symmetry group maps to itself.
using LabelCandidate = std::vector<ModeParity>;

// Returns distinct candidates whose parities few gates change. The `sample` must have branches.
std::vector<LabelCandidate> list_label_candidates(const MatrixContext& context, const BranchTable& branches,
                                                  const PlacementSample& sample);

}  // namespace paulimesh::matrix

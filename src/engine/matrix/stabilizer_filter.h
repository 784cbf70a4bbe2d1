#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <cstdint>

#include "engine/matrix/branch_table.h"

namespace paulimesh::matrix {

// Tells cheaply that most branches have an orbit of the full size. An element maps the product of a generator and a
// source to itself only if it changes the first hashes of both equally, and this compares 16 bits of those changes.
class StabilizerFilter {
 public:
  // The changes of one string, by element. The identity and the padding have 0 for a source, and 1 for a generator.
  using HashChanges = AlignedVector<uint16_t>;

  StabilizerFilter(const MatrixContext& context, const BranchTable& branches)
      : order_(context.hasher.get_order()),
        stride_((order_ + kVectorSize - 1) / kVectorSize * kVectorSize),
        gate_changes_(context.budget) {
    gate_changes_.reset_size(stride_ * branches.get_gates().size());
    std::ranges::fill(gate_changes_, 1);
    for (uint32_t gate = 0; gate < branches.get_gates().size(); ++gate) {
      write_changes(branches.get_hashes(gate), &gate_changes_[gate * stride_]);
      gate_changes_[gate * stride_] = 1;
    }
  }

  // `hashes` is the source's result of OrbitHasher::hash_images.
  void set_source(const uint64_t* hashes, HashChanges& source_changes) const {
    source_changes.resize(stride_);
    write_changes(hashes, source_changes.data());
  }

  // If false, only the identity maps the branch to itself.
  [[nodiscard]] bool may_have_stabilizer(const HashChanges& source_changes, uint32_t gate) const {
    const auto* const source_vectors = reinterpret_cast<const __m128i*>(source_changes.data());
    const auto* const gate_vectors = reinterpret_cast<const __m128i*>(&gate_changes_[gate * stride_]);
    const auto compare_vectors = [&](size_t index) {
      return _mm_cmpeq_epi16(source_vectors[index], gate_vectors[index]) |
             _mm_cmpeq_epi16(source_vectors[index + 1], gate_vectors[index + 1]);
    };
    __m128i matches = compare_vectors(0);
    if (stride_ > kVectorSize) [[unlikely]] {
      for (size_t index = 2; index < stride_ * sizeof(uint16_t) / sizeof(__m128i); index += 2)
        matches |= compare_vectors(index);
    }
    return _mm_movemask_epi8(matches) != 0;
  }

 private:
  static constexpr size_t kVectorSize = 16;

  void write_changes(const uint64_t* __restrict hashes, uint16_t* __restrict changes) const {
    for (size_t element = 0; element < order_; ++element) changes[element] = (hashes[element] ^ hashes[0]) >> 48;
  }

  size_t order_;
  size_t stride_;
  Buffer<uint16_t> gate_changes_;
};

}  // namespace paulimesh::matrix

#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "accuracy/cumulants/fermions/block_set.h"
#include "base/prefetch.h"

namespace paulimesh::cumulants::fermions {

// For each row of a chunk, a sum of terms that are each a factor times the cumulants of `kDegree` rows.
template <size_t kDegree>
class ProductSums {
 public:
  // Above the first column, which is below 2 to this power, a term has its row.
  static constexpr int kColumnBitCount = 23;
  static_assert(ChunkRunner::kChunkSize <= 1U << (32 - kColumnBitCount));

  explicit ProductSums(MemoryBudget& budget) : terms_(budget) {}

  void clear_terms() { terms_.clear(); }
  // `row` is relative to the chunk. A term with an absent block is left out.
  void add_term(size_t row, float factor, const std::array<SignedRow, kDegree>& blocks) {
    Term* term = terms_.reserve_tail(1);
    auto bits = std::bit_cast<uint32_t>(factor);
    size_t count = 1;
    for (size_t index = 0; index < kDegree; ++index) {
      term->columns[index] = blocks[index] / 2 | (index == 0 ? row << kColumnBitCount : 0);
      bits ^= blocks[index] << 31;
      count &= blocks[index] / 2 != 0 ? 1 : 0;
    }
    term->factor = std::bit_cast<float>(bits);
    terms_.set_end(term + count);
  }
  // Requires an empty object, and leaves no room for growth.
  void copy_rows(const ProductSums& source) {
    if (source.terms_.empty()) return;
    terms_.assign_zeros(source.terms_.size());
    std::ranges::copy(source.terms_, terms_.begin());
  }

  // Adds each row's sum to `sums`, which has ChunkRunner::kChunkSize elements. `values` has the cumulants of all rows
  // of the set. The loop has no branch on a row's length, so its cache misses overlap.
  void add_sums(const float* values, float* sums) const {
    if (terms_.empty()) return;
    std::array<float, ChunkRunner::kChunkSize> own_sums{};
    constexpr size_t kValuePrefetchDistance = 48;
    constexpr size_t kTermPrefetchDistance = 128;
    const Term* const terms = terms_.data();
    const size_t count = terms_.size();
#pragma GCC unroll 4
    for (size_t position = 0; position < count; ++position) {
      prefetch_address(terms + std::min(position + kTermPrefetchDistance, count - 1));
      prefetch_address(values + terms[std::min(position + kValuePrefetchDistance, count - 1)].get_first_column());
      const Term& term = terms[position];
      float product = term.factor * values[term.get_first_column()];
      for (size_t index = 1; index < kDegree; ++index) product *= values[term.columns[index]];
      own_sums[term.columns[0] >> kColumnBitCount] += product;
    }
    for (size_t row = 0; row < own_sums.size(); ++row) sums[row] += own_sums[row];
  }

 private:
  struct Term {
    [[nodiscard]] uint32_t get_first_column() const { return columns[0] % (1U << kColumnBitCount); }

    std::array<uint32_t, kDegree> columns;
    float factor;
  };

  Buffer<Term> terms_;
};

// The derivatives of the cumulants of one chunk under the gates of one layer, with all absent cumulants taken to be 0.
struct CumulantEquations {
  explicit CumulantEquations(MemoryBudget& budget)
      : hops(budget),
        quartets(budget),
        pair_products(budget),
        pairs(budget),
        mixed_products(budget),
        triple_products(budget) {}

  // Also adds the variance of each row's absent branches under the quadratic gates to `absent_variances`, which is
  // indexed like the set.
  void derive_equations(const BlockSet& blocks, const Couplings& layer, const ChunkRunner::Chunk& chunk,
                        BlockBatch& batch, std::span<float> absent_variances);
  void copy_equations(const CumulantEquations& source);

  // Calls `visit(sums)` for each kind of term of the quartic gates.
  template <typename Equations, typename Visitor>
  static void visit_interaction_sums(Equations& equations, const Visitor& visit) {
    visit(equations.quartets);
    visit(equations.pair_products);
    visit(equations.pairs);
    visit(equations.mixed_products);
    visit(equations.triple_products);
  }

  ProductSums<1> hops;
  // The terms of a pair.
  ProductSums<1> quartets;
  ProductSums<2> pair_products;
  // The terms of a quartet.
  ProductSums<1> pairs;
  ProductSums<2> mixed_products;  // A quartet times a pair.
  ProductSums<3> triple_products;
};

}  // namespace paulimesh::cumulants::fermions

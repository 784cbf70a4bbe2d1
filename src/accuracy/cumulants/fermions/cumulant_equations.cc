#include "accuracy/cumulants/fermions/cumulant_equations.h"

#include <algorithm>
#include <stdexcept>

namespace paulimesh::cumulants::fermions {
namespace {

// Lists the connected terms of derivatives under quartic gates. Those with a quartet go through a batch, with the row
// of their pair as the detail.
class InteractionExpander {
 public:
  InteractionExpander(const PairIndex& pairs, BlockBatch& batch, CumulantEquations& equations)
      : pairs_(pairs), batch_(batch), equations_(equations) {}

  void expand_block(const Couplings& layer, const Block& block, size_t row) {
    row_ = row;
    for (size_t position = 0; position < block.get_length(); ++position) {
      // An even permutation of a quartet, which starts with the mode at `position`.
      const Mode mode = block.modes[position];
      const Triple others{block.modes[position ^ 1], block.modes[position ^ 2], block.modes[position ^ 3]};
      for (const auto& [targets, angle, variance] : layer.interactions[mode]) {
        if (block.is_pair()) {
          expand_pair(targets, others[0], position == 0 ? angle : -angle);
        } else {
          expand_quartet(mode, targets, others, angle);
        }
      }
    }
  }

 private:
  using Triple = std::array<Mode, 3>;
  using PairRows = std::array<std::array<SignedRow, 3>, 3>;  // Of each target with each other mode.

  void expand_pair(const Triple& targets, Mode other, float angle) {
    const Block triple{{targets[0], targets[1], targets[2], kNoMode}};
    if (!triple.has_mode(other)) batch_.add_block(triple.replace_mode(3, other), row_, angle);
    for (size_t index = 0; index < 3; ++index) {
      equations_.pair_products.add_term(row_, angle,
                                        {pairs_.find_row(targets[index], other),
                                         pairs_.find_row(targets[(index + 1) % 3], targets[(index + 2) % 3])});
    }
  }

  void expand_quartet(Mode mode, const Triple& targets, const Triple& others, float angle) {
    PairRows pairs{};
    uint32_t matches = 0;  // Bit 3 i + j is set if targets[i] is others[j].
#pragma GCC unroll 9
    for (size_t index = 0; index < 9; ++index) {
      pairs[index / 3][index % 3] = pairs_.find_row(targets[index / 3], others[index % 3]);
      matches |= (targets[index / 3] == others[index % 3] ? 1U : 0U) << index;
    }
    Block* blocks = batch_.blocks.reserve_tail(12);
    BlockBatch::Item* items = batch_.items.reserve_tail(12);
    size_t count = 0;
    const auto add_quartet = [&](const Block& block, SignedRow pair, uint32_t repeated_modes) {
      blocks[count] = block;
      items[count] = {static_cast<uint32_t>(row_), angle, pair};
      count += static_cast<size_t>(repeated_modes == 0) & static_cast<size_t>(pair != 0);
    };
#pragma GCC unroll 3
    for (size_t first = 0; first < 3; ++first) {
      const size_t second = (first + 1) % 3;
      const size_t third = (first + 2) % 3;
      add_quartet({{targets[first], others[0], others[1], others[2]}}, pairs_.find_row(targets[second], targets[third]),
                  matches & 7U << 3 * first);
#pragma GCC unroll 3
      for (size_t column = 0; column < 3; ++column) {
        add_quartet({{targets[second], targets[third], others[(column + 1) % 3], others[(column + 2) % 3]}},
                    pairs[first][column], matches & ~(7U << 3 * first) & ~(0111U << column));
      }
      equations_.triple_products.add_term(row_, -angle, {pairs[0][first], pairs[1][second], pairs[2][third]});
      equations_.triple_products.add_term(row_, angle, {pairs[0][first], pairs[1][third], pairs[2][second]});
    }
    batch_.blocks.set_end(blocks + count);
    batch_.items.set_end(items + count);
    if ((matches & (matches - 1)) != 0) add_shorter_branches(mode, targets, others, pairs, angle);
  }

  // A gate that shares three modes with the quartet turns it into a pair. Only the least of the three counts that.
  void add_shorter_branches(Mode mode, const Triple& targets, const Triple& others, const PairRows& pairs,
                            float angle) {
    for (size_t index = 0; index < 9; ++index) {
      const std::array shared{targets[(index / 3 + 1) % 3], targets[(index / 3 + 2) % 3]};
      const Mode next = others[(index + 1) % 3];
      const Mode last = others[(index + 2) % 3];
      if (mode > shared[0] || mode > shared[1]) continue;
      if (shared == std::array{next, last}) equations_.pairs.add_term(row_, angle, {pairs[index / 3][index % 3]});
      if (shared == std::array{last, next}) equations_.pairs.add_term(row_, -angle, {pairs[index / 3][index % 3]});
    }
  }

  const PairIndex& pairs_;
  BlockBatch& batch_;
  CumulantEquations& equations_;
  size_t row_ = 0;
};

}  // namespace

void CumulantEquations::derive_equations(const BlockSet& blocks, const Couplings& layer,
                                         const ChunkRunner::Chunk& chunk, BlockBatch& batch,
                                         std::span<float> absent_variances) {
  if (blocks.get_row_count() > 1U << ProductSums<1>::kColumnBitCount)
    throw std::logic_error("a reference has more than 2^23 rows");
  hops.clear_terms();
  visit_interaction_sums(*this, [](auto& sums) { sums.clear_terms(); });
  process_in_batches(
      blocks, chunk, batch,
      [&](size_t row) {
        layer.visit_hop_branches(blocks.get_block(row), [&](const Block& branch, const Hop& hop) {
          batch.add_block(branch, row, hop.angle, std::bit_cast<uint32_t>(hop.variance));
        });
      },
      [&](size_t index) {
        const auto [row, angle, variance_bits] = batch.items[index];
        hops.add_term(row - chunk.begin, angle, {batch.rows[index]});
        absent_variances[row] +=
            std::bit_cast<float>(variance_bits & -static_cast<uint32_t>(batch.rows[index] / 2 == 0));
      });
  InteractionExpander expander(blocks.get_pair_index(), batch, *this);
  process_in_batches(
      blocks, chunk, batch, [&](size_t row) { expander.expand_block(layer, blocks.get_block(row), row - chunk.begin); },
      [&](size_t index) {
        const auto [row, angle, pair] = batch.items[index];
        if (pair == 0) {
          quartets.add_term(row, angle, {batch.rows[index]});
        } else {
          mixed_products.add_term(row, angle, {batch.rows[index], pair});
        }
      });
}

void CumulantEquations::copy_equations(const CumulantEquations& source) {
  hops.copy_rows(source.hops);
  pairs.copy_rows(source.pairs);
  quartets.copy_rows(source.quartets);
  pair_products.copy_rows(source.pair_products);
  mixed_products.copy_rows(source.mixed_products);
  triple_products.copy_rows(source.triple_products);
}

}  // namespace paulimesh::cumulants::fermions

#pragma once

#include <bit>
#include <cstdint>

#include "circuit/model/job.h"
#include "engine/terms/linear_table.h"
#include "pauli/basis.h"

namespace paulimesh {

// Tests keys against weight limits. The X bits, the Z bits and the Majorana modes of a string on the user's qubits are
// linear functions of its key; the table holds those that a limit needs.
class WeightTable {
 public:
  static constexpr uint32_t kMaxWordCount = 2 * kMaxDenseWordCount;

  WeightTable(const Basis& basis, const WeightLimits& limits, const KeyFormat& format);

  [[nodiscard]] const LinearTable<uint64_t>& get_masks() const { return masks_; }

  // `mask` is the value of get_masks() for a key.
  [[nodiscard]] bool exceeds_limit(const uint64_t* mask) const {
    uint32_t weight = 0;
    uint32_t xy_weight = 0;
    uint32_t majorana_length = 0;
    for (uint32_t word = 0; word < z_word_count_; ++word)
      weight += std::popcount(mask[word] | mask[x_word_count_ + word]);
    for (uint32_t word = 0; word < x_word_count_; ++word) xy_weight += std::popcount(mask[word]);
    mask += x_word_count_ + z_word_count_;
    for (uint32_t word = 0; word < majorana_word_count_; ++word) majorana_length += std::popcount(mask[word]);
    return weight > max_weight_ || xy_weight > max_xy_weight_ || majorana_length > max_majorana_length_;
  }

 private:
  uint32_t max_weight_;
  uint32_t max_xy_weight_;
  uint32_t max_majorana_length_;
  uint32_t x_word_count_;
  uint32_t z_word_count_;
  uint32_t majorana_word_count_;
  LinearTable<uint64_t> masks_;
};

}  // namespace paulimesh

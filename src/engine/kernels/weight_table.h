#pragma once

#include <bit>
#include <cstdint>
#include <optional>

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

  // Whether no key of `mode_count` modes exceeds a limit.
  [[nodiscard]] bool is_safe_length(size_t mode_count) const { return mode_count <= max_safe_length_; }

  // Whether the only limit is one on the number of a key's modes.
  [[nodiscard]] bool limits_only_length() const { return limits_only_length_; }

  // Returns the limit if the only one is on the number of pairs of modes, 2k and 2k + 1, that a key has a mode of.
  [[nodiscard]] std::optional<uint32_t> find_max_pair_count() const {
    return limits_only_pairs_ ? std::optional(max_weight_) : std::nullopt;
  }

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
  size_t max_safe_length_ = SIZE_MAX;
  bool limits_only_length_;
  bool limits_only_pairs_;
  uint32_t x_word_count_;
  uint32_t z_word_count_;
  uint32_t majorana_word_count_;
  LinearTable<uint64_t> masks_;
};

}  // namespace paulimesh

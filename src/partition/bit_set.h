#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace paulimesh {

// A vector over GF(2). The operands of an operator have equal sizes.
class BitSet {
 public:
  explicit BitSet(size_t bit_count = 0) : words_((bit_count + 63) / 64) {}

  [[nodiscard]] bool test_bit(size_t index) const { return (words_[index / 64] >> (index % 64) & 1) != 0; }
  void flip_bit(size_t index) { words_[index / 64] ^= uint64_t{1} << (index % 64); }

  // Calls `visit_index` for each set bit in ascending order.
  template <typename Visitor>
  void visit_bits(Visitor visit_index) const {
    for (size_t word_index = 0; word_index < words_.size(); ++word_index) {
      for (uint64_t word = words_[word_index]; word != 0; word &= word - 1) {
        visit_index(word_index * 64 + std::countr_zero(word));
      }
    }
  }

  BitSet& operator^=(const BitSet& other) {
    for (size_t index = 0, count = words_.size(); index < count; ++index) words_[index] ^= other.words_[index];
    return *this;
  }
  BitSet& operator&=(const BitSet& other) {
    for (size_t index = 0, count = words_.size(); index < count; ++index) words_[index] &= other.words_[index];
    return *this;
  }
  auto operator<=>(const BitSet&) const = default;

 private:
  std::vector<uint64_t> words_;
};

}  // namespace paulimesh

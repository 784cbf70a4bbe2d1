#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "pauli/basis.h"

namespace paulimesh {

// Converts many mode lists of one basis to Pauli strings. Factors are multiplied as i^e X^x Z^z, which takes one parity
// for a whole product instead of a population count for each word of each factor.
class ModeMultiplier {
 public:
  explicit ModeMultiplier(const Basis& basis)
      : algebra_(basis.algebra),
        word_count_(basis.modes.front().x.size()),
        block_count_((word_count_ + kBlockWordCount - 1) / kBlockWordCount),
        blocks_(block_count_ * basis.modes.size()) {
    for (size_t mode = 0; mode < basis.modes.size(); ++mode) {
      const PauliString& string = basis.modes[mode];
      uint32_t exponent = string.phase;
      for (size_t word = 0; word < word_count_; ++word) {
        blocks_[mode * block_count_ + word / kBlockWordCount][word % kBlockWordCount] =
            WordPair{string.x[word], string.z[word]};
        exponent += std::popcount(string.x[word] & string.z[word]);
      }
      signed_exponents_.insert(signed_exponents_.end(), {exponent, exponent + 2});
    }
  }

  // Stores the image of the Hermitian string of `modes` in `product`. `signed_images` has twice the image of each mode,
  // plus 1 if it is negated, or is null for the identity.
  void multiply_modes(std::span<const Mode> modes, const uint16_t* signed_images, PauliString& product) const {
    product.x.resize(word_count_);
    product.z.resize(word_count_);
    const auto get_signed_image = [&](size_t mode) {
      return signed_images != nullptr ? signed_images[mode] : 2 * mode;
    };
    uint32_t exponent = has_imaginary_phase(algebra_, modes) ? 1 : 0;
    uint64_t exchanges = 0;
    // The two low bits of the number of Y at each bit position.
    uint64_t y_counts = 0;
    uint64_t y_carries = 0;
    for (size_t block_index = 0; block_index < block_count_; ++block_index) {
      Block block{};
      WordPair block_exchanges{};
      for (const Mode mode : modes) {
        const size_t signed_image = get_signed_image(mode);
        exponent += block_index == 0 ? signed_exponents_[signed_image] : 0;
        const Block& factor = blocks_[signed_image / 2 * block_count_ + block_index];
#pragma GCC unroll 4
        for (size_t word = 0; word < kBlockWordCount; ++word) {
          block_exchanges ^= block[word] & __builtin_shufflevector(factor[word], factor[word], 1, 0);
          block[word] ^= factor[word];
        }
      }
      exchanges ^= block_exchanges[1];
      for (size_t word = block_index * kBlockWordCount, index = 0; index < kBlockWordCount && word < word_count_;
           ++index, ++word) {
        const uint64_t y_qubits = (product.x[word] = block[index][0]) & (product.z[word] = block[index][1]);
        y_carries ^= y_counts & y_qubits;
        y_counts ^= y_qubits;
      }
    }
    exponent += 2 * __builtin_parityll(exchanges ^ y_carries) - std::popcount(y_counts);
    product.phase = static_cast<uint8_t>(exponent & 3);
  }

 private:
  static constexpr size_t kBlockWordCount = 4;                 // A block of the product stays in registers.
  using WordPair = uint64_t __attribute__((vector_size(16)));  // The X and the Z components of 64 qubits.
  using Block = std::array<WordPair, kBlockWordCount>;

  Algebra algebra_;
  size_t word_count_;
  size_t block_count_;
  std::vector<Block> blocks_;               // [mode][block]
  std::vector<uint32_t> signed_exponents_;  // The e of each mode and of its negative.
};

}  // namespace paulimesh

#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>

#include "accuracy/cumulants/reference_state.h"

namespace paulimesh {

// Lanes rounded to 12 bits under a common scale. The rounding belongs to kArithmeticVersion.
class PackedLanes {
 public:
  PackedLanes() = default;
  explicit PackedLanes(const cumulants::Lanes& lanes) {
    constexpr float kMinMagnitude = 0x1p-60F;
    constexpr float kRoundingOffset = 0x1.8p23F;
    constexpr int kMaxMultiple = ((INT8_MAX + 1) << kLowBitCount) - 1;
    // Magnitudes have the order of their bits, whose maximum has vector instructions.
    auto largest_bits = std::bit_cast<uint32_t>(kMinMagnitude);
#pragma GCC unroll 1
    for (const float value : lanes.values)
      largest_bits = std::max(largest_bits, std::bit_cast<uint32_t>(std::abs(value)));
    const auto largest = std::bit_cast<float>(largest_bits);
    scale_bits_ = (std::bit_cast<uint32_t>(largest / kMaxMultiple) >> 16) + 1;
    const float factor = 1 / get_scale();
    LowBits low_bits{};
    for (size_t lane = 0; lane < cumulants::kLaneCount; ++lane) {
      const auto bits = std::bit_cast<uint32_t>(lanes.values[lane] * factor + kRoundingOffset);
      high_bits_[lane] = static_cast<int8_t>(bits >> kLowBitCount);
      low_bits[lane] = static_cast<uint8_t>(bits % (1U << kLowBitCount));
    }
    const auto [first, second] = std::bit_cast<std::array<uint64_t, 2>>(low_bits);
    low_bits_ = std::bit_cast<Nibbles>(first | second << kLowBitCount);
  }

  // False for an object whose bytes are all 0.
  [[nodiscard]] bool is_set() const { return scale_bits_ != 0; }
  [[nodiscard]] cumulants::Lanes unpack_lanes() const {
    constexpr uint64_t kMask = 0x0f0f0f0f0f0f0f0f;
    const auto word = std::bit_cast<uint64_t>(low_bits_);
    const auto low_bits = Bytes(Words{word & kMask, word >> kLowBitCount & kMask});
    const auto high_bits = std::bit_cast<Bytes>(high_bits_);
    const Shorts multiples =
        __builtin_convertvector(high_bits, Shorts) * (1 << kLowBitCount) + __builtin_convertvector(low_bits, Shorts);
    const Floats values = __builtin_convertvector(__builtin_convertvector(multiples, Integers), Floats) * get_scale();
    cumulants::Lanes lanes;
    std::memcpy(lanes.values.data(), &values, sizeof(values));
    return lanes;
  }

 private:
  static constexpr int kLowBitCount = 4;
  using LowBits = std::array<uint8_t, cumulants::kLaneCount>;
  // Compilers would convert arrays of bytes in narrow vectors.
  using Words = uint64_t __attribute__((vector_size(sizeof(LowBits))));
  using Bytes = int8_t __attribute__((vector_size(cumulants::kLaneCount)));
  using Shorts = int16_t __attribute__((vector_size(2 * cumulants::kLaneCount)));
  using Integers = int32_t __attribute__((vector_size(4 * cumulants::kLaneCount)));
  using Floats = float __attribute__((vector_size(4 * cumulants::kLaneCount)));
  // The low bits of the first half of the lanes are in the lower half of each byte.
  using Nibbles = std::array<uint8_t, cumulants::kLaneCount / 2>;

  [[nodiscard]] float get_scale() const { return std::bit_cast<float>(uint32_t{scale_bits_} << 16); }

  std::array<int8_t, cumulants::kLaneCount> high_bits_{};
  Nibbles low_bits_{};
  uint16_t scale_bits_ = 0;  // The upper half of a float.
};

}  // namespace paulimesh

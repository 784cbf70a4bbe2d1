#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

// Elementary functions from additions, multiplications and divisions alone, so that every machine and instruction set
// computes the same bits.
namespace paulimesh {

// A product of cosines is kept as its attenuation, -log2(product) x 2^52. Integer sums do not depend on their order.
using Attenuation = uint64_t;
inline constexpr Attenuation kAttenuationUnit = uint64_t{1} << 52;

// Sums are fixed-point numbers in units of 2^-61 modulo 2^64: exact, in any order, while the total is within +-4.
using FixedPoint = uint64_t;
inline constexpr double kFixedPointUnit = 0x1p-61;

inline double convert_to_double(FixedPoint value) {
  return static_cast<double>(static_cast<int64_t>(value)) * kFixedPointUnit;
}

// Rounds `value` to fixed point. Beyond 2^21 the result is arbitrary but reproducible, so it still cancels in a sum.
// It is a macro because the kernels define it for their vector types under their own instruction set.
#define PAULIMESH_DEFINE_CONVERT_TO_FIXED_POINT(Real, Integer)                            \
  inline Integer convert_to_fixed_point(Real value) {                                     \
    constexpr double kHighOffset = 0x1.8p22; /* Its last bit has weight 2^-30. */         \
    constexpr double kLowOffset = 0x1.8p-9;  /* Its last bit has weight 2^-61. */         \
    const Real high = value + kHighOffset;                                                \
    const Real low = (value - (high - kHighOffset)) + kLowOffset;                         \
    return (__builtin_bit_cast(Integer, high) << 31) + __builtin_bit_cast(Integer, low) - \
           std::bit_cast<uint64_t>(kLowOffset);                                           \
  }
PAULIMESH_DEFINE_CONVERT_TO_FIXED_POINT(double, FixedPoint)

// For sums whose total may exceed the range of FixedPoint. It has the same unit, and a range of +-2^66.
using WideFixedPoint = __int128_t;

inline double convert_to_double(WideFixedPoint value) { return static_cast<double>(value) * kFixedPointUnit; }
// `value` is within +-4.
inline WideFixedPoint widen_fixed_point(FixedPoint value) { return static_cast<int64_t>(value); }

// Rounds like convert_to_fixed_point, and saturates at +-2^56.
inline WideFixedPoint convert_to_wide_fixed_point(double value) {
  if (value > -2 && value < 2) [[likely]]
    return widen_fixed_point(convert_to_fixed_point(value));
  return static_cast<WideFixedPoint>(std::max(-0x1p56, std::min(0x1p56, value)) / kFixedPointUnit);
}

// A WideFixedPoint is summed over the workers as three words, of which the lower two leave room for the carries.
inline constexpr int kWideWordCount = 3;
inline void split_into_words(WideFixedPoint value, uint64_t* words) {
  words[0] = static_cast<uint32_t>(value);
  words[1] = static_cast<uint32_t>(value >> 32);
  words[2] = static_cast<uint64_t>(value >> 64);
}
inline WideFixedPoint join_words(const uint64_t* words) {
  return static_cast<WideFixedPoint>(words[0] + (__uint128_t{words[1]} << 32) + (__uint128_t{words[2]} << 64));
}

struct GateConstants {
  double sine = 0;
  double cosine = 1;
  Attenuation attenuation = 0;
};

// `angle` is in [-pi/4, pi/4].
GateConstants compute_gate_constants(double angle);

// The finalizer of SplitMix64.
inline uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

}  // namespace paulimesh

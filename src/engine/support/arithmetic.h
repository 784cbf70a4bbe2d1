#pragma once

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

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "compiler/program.h"
#include "engine/rounds/scaling_span.h"
#include "engine/terms/key_format.h"

// The lookup tables of streamed rounds. Their keys have one bit for each mode, whatever the operator's KeyFormat.
namespace paulimesh {

inline constexpr uint32_t kMaxStreamedWordCount = 4;
inline constexpr uint32_t kMaxStreamedGateCount = 128;

using ModeBits = std::array<uint64_t, kMaxStreamedWordCount>;
// The value of a NibbleMatrix.
struct alignas(16) WordPair {
  uint64_t low;
  uint64_t high;
};
using GateBits = WordPair;  // One bit for each gate of a round.

// A function of keys that is linear over GF(2). Each byte of its value is the XOR of table entries that the key's
// groups of four bits select, so that one byte shuffle serves a whole vector of keys. Tables of zeros are left out.
struct NibbleMatrix {
  struct Table {
    std::array<uint8_t, 16> entries;
    uint32_t nibble;
  };

  NibbleMatrix() = default;
  explicit NibbleMatrix(std::span<const WordPair> mode_values);

  std::vector<Table> tables;
  std::array<uint32_t, sizeof(WordPair)> table_ends{};  // For each byte of the value.
};

// A pseudorandom linear hash that is 0 for the generators, and so is constant on each connected component. Its first
// two bytes select a bucket, and its third a batch of that bucket.
NibbleMatrix build_coset_hash(const Round& round, uint32_t mode_count);

struct StreamedGate {
  ModeBits generator{};
  ModeBits reordering_modes{};  // The parity of a key's modes among these is RoundTable::reordering_signs.
  double strength = 0;
  Attenuation attenuation = 0;  // Follows `strength`, so that one load reads both.
  bool is_imaginary = false;
};

struct StreamedRound {
  StreamedRound() = default;
  StreamedRound(const ScalingSpan& scaling_span, const RoundTable& round, const KeyFormat& format);

  std::vector<StreamedGate> gates;
  NibbleMatrix anticommuting_gates;  // Of a key.
  // For each byte of a GateBits, the attenuation of each of its values. Their number is even, or 0 if all gates have
  // `uniform_attenuation`.
  std::vector<std::array<Attenuation, 256>> byte_attenuations;
  Attenuation uniform_attenuation = 0;
};

}  // namespace paulimesh

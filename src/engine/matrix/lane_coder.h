#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <string>

#include "base/bytes.h"
#include "engine/state/engine_options.h"

// Writes integers in a given prefix code. The integers of a long array are dealt to 16 lanes, each of which is a stack
// of bits with its top in a 32-bit state. The lanes spill 16-bit words into one stream, as in interleaved rANS with
// frequencies that are powers of two. So one vector instruction serves all lanes, and the bytes do not depend on the
// instruction set.
namespace paulimesh::matrix {

inline constexpr size_t kSymbolCount = 64;
inline constexpr uint32_t kMaxCodeLength = 8;
inline constexpr uint32_t kCodeSpaceSize = 1 << kMaxCodeLength;

// A symbol has an integer's width and its second-highest bit. The lower bits follow the symbol's code.
inline uint32_t compute_symbol(uint32_t integer) {
  constexpr uint32_t kExponentBias = 127;
  // The conversion of at most 24 bits is exact.
  const uint32_t shift = integer >> 24 != 0 ? 8 : 0;
  const auto bits = std::bit_cast<uint32_t>(static_cast<float>(static_cast<int32_t>(integer >> shift)));
  return integer < 2 ? integer : (bits >> 22) - 2 * kExponentBias + 2 * shift;
}
constexpr uint32_t count_low_bits(uint32_t symbol) { return std::max(symbol / 2, 1U) - 1; }

// By symbol: its code times 256, plus the code's length. The first bit of a code is its lowest.
using EncodingTable = std::array<uint16_t, kSymbolCount>;
// By the next kMaxCodeLength bits: the symbol times 256, plus the length of its code.
using DecodingTable = std::array<uint16_t, kCodeSpaceSize>;

// `symbols` has compute_symbol of each of `integers`, and `max_symbol` is the largest.
void append_lanes(InstructionSet instruction_set, const EncodingTable& table, uint32_t max_symbol,
                  std::span<const uint32_t> integers, const uint8_t* symbols, std::string& output);
// Throws std::runtime_error for invalid input.
void read_lanes(InstructionSet instruction_set, const DecodingTable& table, uint32_t max_symbol, ByteReader& reader,
                std::span<uint32_t> integers);

}  // namespace paulimesh::matrix

#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "pauli/basis.h"

// The moment M of a sequence of L Majorana operators is i^(L/2) times the expectation value of their antisymmetrized
// product. It is the signed sum, over the partitions of the sequence into blocks, of the products of the blocks'
// cumulants K. Both are antisymmetric in the modes. The reference has blocks of 2 modes (pairs) and of 4 (quartets).
namespace paulimesh::cumulants::fermions {

inline constexpr Mode kNoMode = UINT16_MAX;

// Distinct modes in any order. The last two of a pair are kNoMode.
struct Block {
  std::array<Mode, 4> modes{kNoMode, kNoMode, kNoMode, kNoMode};

  static Block make_pair(Mode first, Mode second) { return {{first, second, kNoMode, kNoMode}}; }
  [[nodiscard]] bool is_pair() const { return modes[2] == kNoMode; }
  [[nodiscard]] size_t get_length() const { return is_pair() ? 2 : 4; }
  [[nodiscard]] uint64_t get_bits() const { return std::bit_cast<uint64_t>(modes); }
  [[nodiscard]] bool has_mode(Mode mode) const {
    constexpr uint64_t kLowBits = 0x0001000100010001;
    const uint64_t differences = get_bits() ^ mode * kLowBits;
    return ((differences - kLowBits) & ~differences & kLowBits << 15) != 0;
  }
  [[nodiscard]] Block replace_mode(size_t position, Mode mode) const {
    const uint64_t difference = uint64_t{static_cast<Mode>(modes[position] ^ mode)} << 16 * position;
    return {std::bit_cast<std::array<Mode, 4>>(get_bits() ^ difference)};
  }
};

// A hash of a block's orbit in the upper bits. Bit 0 is set if the block's cumulant is the negative of the orbit's.
using BlockKey = uint64_t;

// Kernels compute keys in whole vectors, so a list of blocks needs this many further valid entries.
inline constexpr size_t kKeyPadding = 7;

// Twice the row of an orbit, plus bit 0 of the block's key. Row 0 stands for all absent blocks, and has the value 0.
using SignedRow = uint32_t;

// Returns the expectation value of the Hermitian string of `length` ascending modes, divided by their moment.
inline float get_moment_sign(size_t length) { return (length & 4) != 0 ? -1 : 1; }

}  // namespace paulimesh::cumulants::fermions

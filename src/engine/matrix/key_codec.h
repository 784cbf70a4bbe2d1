#pragma once

#include <cstdint>
#include <span>
#include <stdexcept>

#include "base/bytes.h"
#include "pauli/basis.h"

// A key in messages and chunks is its length, and the gap before each of its ascending modes, all as varints.
namespace paulimesh::matrix {

inline size_t bound_key_bytes(size_t length) { return 3 * (length + 1); }

// Returns the end.
inline char* write_key(char* output, std::span<const Mode> modes) {
  output = write_varint(output, modes.size());
  uint32_t least_mode = 0;
  for (const Mode mode : modes) {
    output = write_varint(output, mode - least_mode);
    least_mode = mode + 1;
  }
  return output;
}

// Throws std::runtime_error unless all modes are below `mode_count`.
inline void read_key(ByteReader& reader, uint32_t mode_count, ModeList& modes) {
  const uint64_t length = reader.read_varint();
  if (length > mode_count) throw std::runtime_error("a key in a message or a checkpoint chunk has too many modes");
  modes.resize(length);
  uint64_t least_mode = 0;
  for (Mode& mode : modes) {
    const uint64_t gap = reader.read_varint();
    if (gap >= mode_count - least_mode)
      throw std::runtime_error("a key in a message or a checkpoint chunk has an invalid mode");
    mode = least_mode + gap;
    least_mode += gap + 1;
  }
}

// Moves the sign to the lowest bit, so that a small magnitude takes few bytes.
inline uint32_t fold_sign(int32_t value) {
  return static_cast<uint32_t>(value) << 1 ^ static_cast<uint32_t>(value >> 31);
}
inline int32_t unfold_sign(uint32_t bits) { return static_cast<int32_t>(bits >> 1 ^ -(bits & 1)); }

inline char* write_signed_varint(char* output, int32_t value) { return write_varint(output, fold_sign(value)); }
inline int32_t read_signed_varint(ByteReader& reader) { return unfold_sign(reader.read_varint()); }

}  // namespace paulimesh::matrix

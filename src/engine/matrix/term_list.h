#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "engine/matrix/mapped_array.h"
#include "engine/matrix/matrix_context.h"

namespace paulimesh::matrix {

// A coefficient in a unit that the owner of the list chooses. The 2-norm of the full operator is at most kMaxNorm.
using Value = int32_t;
inline constexpr double kMaxNorm = 0x1p30;
inline constexpr uint32_t kNewTerm = UINT32_MAX;

// Rounds to the nearest integer, for magnitudes below 2^51. Unlike a conversion, it has vector instructions everywhere.
inline int64_t round_to_integer(double value) {
  constexpr double kOffset = 0x1.8p52;
  return static_cast<int64_t>(std::bit_cast<uint64_t>(value + kOffset) - std::bit_cast<uint64_t>(kOffset));
}

// Divides values by a power of two before they are multiplied, so that they take fewer bits in a message.
class OperandRounding {
 public:
  explicit OperandRounding(int shift = 0) : shift_(shift), half_((1 << shift) / 2), tie_mask_(shift == 0 ? 0 : -1) {}

  [[nodiscard]] int get_divisor() const { return 1 << shift_; }
  // A half is rounded away from 0, so that the result does not depend on which string represents an orbit.
  [[nodiscard]] Value round_value(Value value) const { return (value + half_ + (value >> 31 & tie_mask_)) >> shift_; }

 private:
  int shift_;
  Value half_;
  Value tie_mask_;
};

// Returns `term_count`. Throws LimitExceeded if one worker cannot index that many terms.
inline size_t check_term_count(size_t term_count) {
  if (term_count >= kNewTerm)
    throw LimitExceeded("a worker can index at most 2^32 - 2 terms", term_count, kNewTerm - 1);
  return term_count;
}

// One worker's representatives of orbits with their coefficients, sources first. The order within the sources and
// within the other terms, the leaves, depends on the threads, so no result may depend on it.
struct TermList {
  explicit TermList(MemoryBudget& budget, size_t term_count = 0, size_t mode_count = 0)
      : key_offsets(budget, check_term_count(term_count) + 1),
        key_modes(budget, mode_count),
        values(budget, term_count),
        orbit_sizes(budget, term_count) {}

  [[nodiscard]] size_t size() const { return values.size(); }
  [[nodiscard]] std::span<const Mode> get_modes(size_t index) const {
    return {key_modes.data() + key_offsets[index], key_modes.data() + key_offsets[index + 1]};
  }

  MappedArray<uint64_t> key_offsets;
  MappedArray<Mode> key_modes;
  MappedArray<Value> values;
  MappedArray<uint16_t> orbit_sizes;
  size_t source_count = 0;
};

// Returns the orbits of `terms`, except those that vanish. Of several strings of one orbit, the first gives the value.
TermList make_term_list(const MatrixContext& context, std::span<const std::pair<ModeList, Value>> terms);

}  // namespace paulimesh::matrix

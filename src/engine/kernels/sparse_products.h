#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "engine/kernels/kernels.h"
#include "engine/kernels/sparse_fields.h"

namespace paulimesh::PAULIMESH_TARGET {

// Multiplies kKeyCount sparse keys by their generators side by side: a vector holds one field of all keys. Within one
// key, each step would wait for the previous one and would need shuffles across the vector.
class SparseProducts {
 public:
  static constexpr size_t kKeyCount = kFieldsPerPart;
  static constexpr uint32_t kMaxGeneratorLength = sizeof(PackedKey) / sizeof(uint16_t);

  // `generator` is GateTable::generator.
  PAULIMESH_INLINE void set_factors(size_t index, KeyVector key, const PackedKey& generator) {
    for (size_t half = 0; half < 2; ++half) {
      keys_[half][index] = load_value<Half>(reinterpret_cast<const char*>(&key) + half * sizeof(Half));
      generators_[half][index] = load_value<Half>(&generator.words[2 * half]);
    }
  }
  PAULIMESH_INLINE void get_product(size_t index, PackedKey* product) const {
    for (size_t half = 0; half < 2; ++half) store_value(&product->words[2 * half], keys_[half][index]);
  }

  // Replaces the keys with the products. No generator has more than `generator_length` fields. Returns one bit for each
  // product that is invalid because it may not fit the sparse form.
  uint64_t multiply_keys(uint32_t field_bits, uint32_t generator_length) {
    if (field_bits == 10) return multiply_fields<10>(generator_length);
    return field_bits == 12 ? multiply_fields<12>(generator_length) : multiply_fields<14>(generator_length);
  }

 private:
  static constexpr size_t kHalfUnitCount = 8;  // A unit is 16 bits of a packed key.
  static constexpr size_t kUnitCount = 2 * kHalfUnitCount;
  using Half = std::array<uint16_t, kHalfUnitCount>;
  using Units = Vector<uint16_t>;

  // Within each 16 bytes, interleaves the four elements from kOffset on of `left` with those of `right`.
  template <size_t kOffset, size_t... kIndices>
  static PAULIMESH_INLINE Units interleave_units(Units left, Units right,
                                                 std::index_sequence<kIndices...> /*indices*/) {
    return __builtin_shufflevector(left, right,
                                   (kIndices / 8 * 8 + kOffset + kIndices % 8 / 2 + kIndices % 2 * kKeyCount)...);
  }

  // Transposes the 8 x 8 matrix that the same 16 bytes of eight vectors form. It is its own inverse.
  static PAULIMESH_INLINE void transpose_units(const void* input, void* output) {
    Units rows[kHalfUnitCount];  // NOLINT(modernize-avoid-c-arrays): std::array would drop the vector attribute.
#pragma GCC unroll 8
    for (size_t row = 0; row < kHalfUnitCount; ++row)
      rows[row] = load_value<Units>(static_cast<const Units*>(input) + row);
#pragma GCC unroll 3
    for (int pass = 0; pass < 3; ++pass) {
      Units mixed[kHalfUnitCount];  // NOLINT(modernize-avoid-c-arrays): as above.
#pragma GCC unroll 4
      for (size_t row = 0; row < 4; ++row) {
        mixed[2 * row] = interleave_units<0>(rows[row], rows[row + 4], std::make_index_sequence<kKeyCount>());
        mixed[2 * row + 1] = interleave_units<4>(rows[row], rows[row + 4], std::make_index_sequence<kKeyCount>());
      }
#pragma GCC unroll 8
      for (size_t row = 0; row < kHalfUnitCount; ++row) rows[row] = mixed[row];
    }
#pragma GCC unroll 8
    for (size_t row = 0; row < kHalfUnitCount; ++row) store_value(static_cast<Units*>(output) + row, rows[row]);
  }

  // Returns one field of all keys.
  template <size_t kBits>
  static PAULIMESH_INLINE FieldPart extract_field(const Units* units, size_t field) {
    const size_t unit = field * kBits / 16;
    const int shift = field * kBits % 16;
    Units bits = units[unit] >> shift;
    if (shift + kBits > 16) bits |= units[unit + 1] << (16 - shift);
    return FieldPart(bits & uint16_t{(1 << kBits) - 1});
  }

  template <size_t kBits>
  uint64_t multiply_fields(uint32_t generator_length) {
    // NOLINTBEGIN(modernize-avoid-c-arrays): std::array would drop the vector attribute.
    Units units[kUnitCount];
    Units generators[kUnitCount];
    // NOLINTEND(modernize-avoid-c-arrays)
    for (size_t half = 0; half < 2; ++half) transpose_units(&keys_[half], units + half * kHalfUnitCount);
    for (size_t half = 0; half * kHalfUnitCount < generator_length; ++half)
      transpose_units(&generators_[half], generators + half * kHalfUnitCount);

    // Most products have at most three words, and the fields of the fourth are then skipped.
    constexpr size_t kShortFieldCount = 3 * 64 / kBits;
    const bool are_short = generator_length <= kShortFieldCount &&
                           get_byte_mask(extract_field<kBits>(units, kShortFieldCount - generator_length) != 0) == 0;
    const uint64_t overflows = are_short
                                   ? toggle_fields<kBits, kShortFieldCount>(units, generators, generator_length)
                                   : toggle_fields<kBits, 16 * kUnitCount / kBits>(units, generators, generator_length);
    for (size_t half = 0; half < 2; ++half) transpose_units(units + half * kHalfUnitCount, &keys_[half]);

    uint64_t invalid_keys = 0;
    visit_bits(overflows,
               [&](size_t byte) { invalid_keys |= uint64_t{1} << (byte / 2 % 8 * (kKeyCount / 8) + byte / 16); });
    return invalid_keys;
  }

  // Removes each of `generator` from the descending fields of `units` if it is there, and inserts it otherwise. Returns
  // the byte mask of the keys that needed more than kFieldCount fields.
  template <size_t kBits, size_t kFieldCount>
  static PAULIMESH_INLINE uint64_t toggle_fields(Units* units, const Units* generator, uint32_t generator_length) {
    FieldPart fields[kFieldCount + 1] = {};  // NOLINT(modernize-avoid-c-arrays): as above.
#pragma GCC unroll 32
    for (size_t field = 0; field < kFieldCount; ++field) fields[field] = extract_field<kBits>(units, field);
    FieldPart overflows{};
    for (uint32_t index = 0; index < generator_length; ++index) {
      const auto values = FieldPart(generator[index]);
      FieldPart is_present{};
#pragma GCC unroll 32
      for (size_t field = 0; field < kFieldCount; ++field) is_present |= fields[field] == values;
      // Removing or inserting 0 changes nothing.
      const FieldPart removed = values & is_present;
      const FieldPart inserted = values & ~is_present;
      FieldPart carried = inserted;
#pragma GCC unroll 32
      for (size_t field = 0; field < kFieldCount; ++field) {
        const FieldPart kept = fields[field] > removed ? fields[field] : fields[field + 1];
        fields[field] = kept > carried ? kept : carried;
        carried = kept < inserted ? kept : inserted;
      }
      overflows |= carried;
    }
    Units packed[kUnitCount + 1] = {};  // NOLINT(modernize-avoid-c-arrays): as above.
#pragma GCC unroll 32
    for (size_t field = 0; field < kFieldCount; ++field) {
      const int shift = field * kBits % 16;
      packed[field * kBits / 16] |= Units(fields[field]) << shift;
      if (shift + kBits > 16) packed[field * kBits / 16 + 1] |= Units(fields[field]) >> (16 - shift);
    }
#pragma GCC unroll 16
    for (size_t unit = 0; unit < kUnitCount; ++unit) units[unit] = packed[unit];
    return get_byte_mask(overflows != 0);
  }

  // The low and the high 16 bytes of each.
  alignas(kCacheLineBytes) std::array<std::array<Half, kKeyCount>, 2> keys_;
  std::array<std::array<Half, kKeyCount>, 2> generators_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "accuracy/correction/reference_model.h"

namespace paulimesh::correction {

// Expands a Pfaffian along its first row, with each minor computed once. This needs no pivots, so all lanes take the
// same path. The first slots hold the matrix entries above the diagonal, row by row, and the others hold minors.
template <uint32_t kSize>
class PfaffianExpansion {
 public:
  struct Product {
    uint16_t target_slot = 0;
    uint16_t entry_slot = 0;
    uint16_t minor_slot = 0;
    uint16_t column_rank = 0;  // The sign alternates with it.
  };

  constexpr PfaffianExpansion() {
    for (uint32_t row = 0; row < kSize; ++row) {
      for (uint32_t column = row + 1; column < kSize; ++column) slots_[1U << row | 1U << column] = ++slot_count;
    }
    add_minor((1U << kSize) - 1);
  }

  uint16_t slot_count = 0;  // The last slot is the result.
  uint32_t product_count = 0;
  std::array<Product, size_t{1} << kSize> products{};

 private:
  constexpr uint16_t add_minor(uint32_t rows) {
    if (slots_[rows] != 0) return slots_[rows] - 1;
    const uint32_t columns = rows & (rows - 1);
    for (uint32_t rest = columns; rest != 0; rest &= rest - 1) add_minor(columns ^ (rest & -rest));
    uint16_t column_rank = 0;
    for (uint32_t rest = columns; rest != 0; rest &= rest - 1) {
      const uint32_t minor = columns ^ (rest & -rest);
      products[product_count++] = {slot_count, add_minor(rows ^ minor), add_minor(minor), column_rank++};
    }
    slots_[rows] = ++slot_count;
    return slot_count - 1;
  }

  std::array<uint16_t, size_t{1} << kSize> slots_{};  // By set of rows: the slot + 1, or 0.
};

template <uint32_t kSize>
inline constexpr PfaffianExpansion<kSize> kPfaffianExpansion;

// Multiplies `product` by the expectation value of `kSize` modes of one group in a Gaussian state. The last of them is
// `last_mode`.
template <uint32_t kSize, typename Entry>
void multiply_by_pfaffian(const Entry* table, const ModeLayout* layouts, const Mode* modes, uint32_t last_mode,
                          Entry& product) {
  constexpr const auto& kExpansion = kPfaffianExpansion<kSize>;
  std::array<Entry, kExpansion.slot_count> slots;
  uint32_t slot = 0;
#pragma GCC unroll 16
  for (uint32_t row = 0; row + 1 < kSize; ++row) {
    const uint32_t offset = layouts[modes[row]].offset;
#pragma GCC unroll 16
    for (uint32_t column = row + 1; column < kSize; ++column)
      slots[slot++].values = table[offset + (column + 1 == kSize ? last_mode : modes[column])].values;
  }
  const auto add_product = [&](uint32_t index) {
    const auto& [target_slot, entry_slot, minor_slot, column_rank] = kExpansion.products[index];
    const auto addend = slots[entry_slot].values * slots[minor_slot].values;
    auto& target = slots[target_slot].values;
    if (column_rank == 0) {
      target = addend;
    } else if (column_rank % 2 == 0) {
      target += addend;
    } else {
      target -= addend;
    }
  };
  constexpr uint32_t kProductCount = kExpansion.product_count;
  if constexpr (kSize <= 8) {
#pragma GCC unroll 128
    for (uint32_t index = 0; index != kProductCount; ++index) add_product(index);
  } else {
    for (uint32_t index = 0; index != kProductCount; ++index) add_product(index);
  }
  product.values *= slots.back().values;
}

}  // namespace paulimesh::correction

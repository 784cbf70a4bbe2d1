#pragma once

#include <span>

#include "accuracy/correction/pfaffian.h"
#include "accuracy/correction/reference_model.h"

// The expectation value of a string in a reference state, from a table of the model's entries.
namespace paulimesh::correction {

// A string with more than 10 modes in one group counts as 0. Quadratic gates keep that number, so they stay exact.
template <typename Entry>
void multiply_by_gaussian_value(const Entry* table, const ModeLayout* layouts, std::span<const Mode> modes,
                                Entry& product) {
  for (size_t begin = 0, end = 0; begin < modes.size(); begin = end) {
    const uint32_t group = layouts[modes[begin]].group;
    while (end < modes.size() && layouts[modes[end]].group == group) ++end;
    const Mode* group_modes = &modes[begin];
    const bool is_odd = (end - begin) % 2 != 0;
    const uint32_t last_mode = is_odd ? layouts[modes[begin]].bit : modes[end - 1];
    const size_t size = last_mode == 0 ? 0 : end - begin + (is_odd ? 1 : 0);
    if (size == 2) {
      multiply_by_pfaffian<2>(table, layouts, group_modes, last_mode, product);
    } else if (size == 4) {
      multiply_by_pfaffian<4>(table, layouts, group_modes, last_mode, product);
    } else if (size == 6) {
      multiply_by_pfaffian<6>(table, layouts, group_modes, last_mode, product);
    } else if (size == 8) {
      multiply_by_pfaffian<8>(table, layouts, group_modes, last_mode, product);
    } else if (size == 10) {
      multiply_by_pfaffian<10>(table, layouts, group_modes, last_mode, product);
    } else {
      product = Entry{};
      return;
    }
  }
}

template <typename Entry>
void multiply_by_block_value(const Entry* table, const ModeLayout* layouts, std::span<const Mode> modes,
                             Entry& product) {
  for (size_t index = 0; index < modes.size();) {
    const uint32_t group = layouts[modes[index]].group;
    uint32_t entry = layouts[modes[index]].offset;
    for (; index < modes.size() && layouts[modes[index]].group == group; ++index) entry += layouts[modes[index]].bit;
    product.values *= table[entry].values;
  }
}

}  // namespace paulimesh::correction

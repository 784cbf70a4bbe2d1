#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/matrix/mapped_array.h"
#include "engine/matrix/priority_rule.h"

// An order of strings in which the branches of neighboring strings are neighbors too. A gate changes few sites of a
// string, so the strings are sorted by their sites. It affects only the cache misses of the products and of the
// evaluations; journal/term-order.md has the measurements.
namespace paulimesh::matrix {

// Computes sort keys that are equal for all strings of an orbit.
class SiteOrder {
 public:
  static constexpr int kKeyBitCount = 28;

  SiteOrder(const OrbitMap& orbits, std::span<const ModeSite> mode_sites);

  // The key lists the highest distinct numbers of the string's sites, in descending order.
  [[nodiscard]] uint32_t compute_key(std::span<const Mode> modes) const {
    __uint128_t numbers = 1;
    for (const Mode mode : modes) numbers |= site_bits_[mode];
    uint32_t key = 0;
    for (int shift = 0; shift < kKeyBitCount; shift += kNumberBitCount) {
      const auto high = static_cast<uint64_t>(numbers >> 64);
      const auto width = static_cast<uint32_t>(std::bit_width(high != 0 ? high : static_cast<uint64_t>(numbers)));
      const uint32_t number = (high != 0 ? 64 : 0) + width - 1;
      key = key << kNumberBitCount | number;
      numbers = (numbers ^ __uint128_t{1} << number) | 1;
    }
    return key;
  }

 private:
  static constexpr int kNumberBitCount = 7;

  // By mode: the bit of its site's number. The numbers start at 1, and repeat if there are over 127 orbits of sites.
  std::vector<__uint128_t> site_bits_;
};

// Sorts `items` stably by their bits from `first_bit` on.
void sort_by_high_bits(const MatrixContext& context, int first_bit, MappedArray<uint64_t>& items);

}  // namespace paulimesh::matrix

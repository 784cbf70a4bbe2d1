#pragma once

#include <cstdint>
#include <vector>

namespace paulimesh {

struct Bond {
  uint32_t first_site = 0;
  uint32_t second_site = 0;  // Greater than `first_site`.
  auto operator<=>(const Bond&) const = default;
};

// Bonds of which no two share a site.
using Matching = std::vector<Bond>;

// A rectangular lattice whose site index is row x column_count + column.
struct Lattice {
  uint32_t row_count = 1;
  uint32_t column_count = 1;
  bool wraps_row_index = false;
  bool wraps_column_index = false;

  [[nodiscard]] uint32_t get_site_count() const { return row_count * column_count; }
  // Horizontal bonds, then vertical ones. Each direction has at least two matchings, which may be empty.
  [[nodiscard]] std::vector<Matching> list_nearest_matchings() const;
  // Diagonal bonds, or those of length 2 on a chain.
  [[nodiscard]] std::vector<Matching> list_next_nearest_matchings() const;
};

}  // namespace paulimesh

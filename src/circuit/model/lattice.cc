#include "circuit/model/lattice.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <set>

namespace paulimesh {
namespace {

std::optional<uint32_t> shift_coordinate(uint32_t coordinate, int32_t shift, uint32_t extent, bool wraps) {
  const int64_t shifted = int64_t{coordinate} + shift;
  if (shifted >= 0 && shifted < extent) return static_cast<uint32_t>(shifted);
  // Around an extent of 1 or 2, a bond would join a site to itself or repeat another bond.
  if (!wraps || extent <= 2) return std::nullopt;
  return static_cast<uint32_t>((shifted + extent) % extent);
}

// Appends the bonds of one displacement, each in the first matching in which both of its sites are unused.
void append_matchings(const Lattice& lattice, int32_t row_shift, int32_t column_shift,
                      std::vector<Matching>& matchings) {
  const size_t first_matching = matchings.size();
  matchings.resize(first_matching + 2);
  std::vector<uint32_t> matching_masks(lattice.get_site_count());
  std::set<Bond> bonds;
  for (uint32_t site = 0; site < lattice.get_site_count(); ++site) {
    const auto row =
        shift_coordinate(site / lattice.column_count, row_shift, lattice.row_count, lattice.wraps_row_index);
    const auto column =
        shift_coordinate(site % lattice.column_count, column_shift, lattice.column_count, lattice.wraps_column_index);
    if (!row || !column) continue;
    const uint32_t neighbor = *row * lattice.column_count + *column;
    const Bond bond{std::min(site, neighbor), std::max(site, neighbor)};
    if (!bonds.insert(bond).second) continue;
    const auto index = static_cast<size_t>(std::countr_one(matching_masks[site] | matching_masks[neighbor]));
    matching_masks[site] |= 1U << index;
    matching_masks[neighbor] |= 1U << index;
    matchings.resize(std::max(matchings.size(), first_matching + index + 1));
    matchings[first_matching + index].push_back(bond);
  }
}

}  // namespace

std::vector<Matching> Lattice::list_nearest_matchings() const {
  std::vector<Matching> matchings;
  if (column_count > 1) append_matchings(*this, 0, 1, matchings);
  if (row_count > 1) append_matchings(*this, 1, 0, matchings);
  return matchings;
}

std::vector<Matching> Lattice::list_next_nearest_matchings() const {
  std::vector<Matching> matchings;
  if (row_count == 1) {
    append_matchings(*this, 0, 2, matchings);
  } else if (column_count == 1) {
    append_matchings(*this, 2, 0, matchings);
  } else {
    append_matchings(*this, 1, 1, matchings);
    append_matchings(*this, 1, -1, matchings);
  }
  return matchings;
}

}  // namespace paulimesh

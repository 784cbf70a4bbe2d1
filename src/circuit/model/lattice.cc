#include "circuit/model/lattice.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <numbers>
#include <optional>
#include <set>
#include <utility>

namespace paulimesh {
namespace {

constexpr double kTriangleHeight = std::numbers::sqrt3 / 2;

// Layer, row and column.
using Coordinates = std::array<int32_t, 3>;

// The bonds from each site to the one whose coordinates differ by `shift`.
struct BondFamily {
  Coordinates shift{};
  std::optional<uint32_t> cell_index{};  // If set, only from the sites with this index in their unit cell.
};

using BondDirection = std::vector<BondFamily>;
using SitePairSet = std::set<std::pair<uint32_t, uint32_t>>;

Coordinates get_coordinates(const Lattice& lattice, uint32_t site) {
  const uint32_t line = site / lattice.column_count;
  return {static_cast<int32_t>(line / lattice.row_count), static_cast<int32_t>(line % lattice.row_count),
          static_cast<int32_t>(site % lattice.column_count)};
}

Position get_position(LatticeKind kind, const Coordinates& coordinates) {
  const auto [layer, row, column] = coordinates;
  if (kind == LatticeKind::kTriangular) return {column + row / 2.0, row * kTriangleHeight, 0};
  if (kind == LatticeKind::kHoneycomb)
    return {column * kTriangleHeight, 1.5 * row + ((row + column) % 2 == 0 ? 0.5 : 0), 0};
  if (kind == LatticeKind::kKagome) {
    const double cell = std::floor(column / double{kKagomeCellSize});
    const double cell_index = column - kKagomeCellSize * cell;
    return {2 * cell + row + cell_index / 2, (2 * row + (cell_index == 1 ? 1 : 0)) * kTriangleHeight, 0};
  }
  return {static_cast<double>(column), static_cast<double>(row), static_cast<double>(layer)};
}

double get_plaquette_area(LatticeKind kind) {
  if (kind == LatticeKind::kTriangular || kind == LatticeKind::kKagome) return kTriangleHeight / 2;
  return kind == LatticeKind::kHoneycomb ? 3 * kTriangleHeight : 1;
}

// Around an extent of 1 or 2, a bond would join a site to itself or repeat another bond. The exceptions are the
// diagonals of a triangular lattice, and the two rows of a honeycomb lattice, where each site has a bond to only one
// other row. A kagome lattice needs two unit cells.
bool is_periodic(const Lattice& lattice, size_t axis) {
  if (lattice.kind == LatticeKind::kKagome) {
    return axis == 1 ? lattice.wraps_row_index && lattice.row_count > 1
                     : axis == 2 && lattice.wraps_column_index && lattice.column_count > kKagomeCellSize;
  }
  const uint32_t max_open_extent = lattice.kind == LatticeKind::kTriangular && !lattice.has_version_4_bonds ? 1 : 2;
  if (axis == 0) return lattice.wraps_layer_index && lattice.layer_count > max_open_extent;
  if (axis == 2) return lattice.wraps_column_index && lattice.column_count > max_open_extent;
  return lattice.wraps_row_index && lattice.row_count > (lattice.kind == LatticeKind::kHoneycomb ? 1 : max_open_extent);
}

std::optional<Bond> make_bond(const Lattice& lattice, uint32_t site, const Coordinates& shift) {
  const std::array extents = {lattice.layer_count, lattice.row_count, lattice.column_count};
  const Coordinates start = get_coordinates(lattice, site);
  Coordinates end;
  Coordinates wrapped_end;
  uint32_t neighbor = 0;
  for (size_t axis = 0; axis < extents.size(); ++axis) {
    const auto extent = static_cast<int32_t>(extents[axis]);
    end[axis] = start[axis] + shift[axis];
    wrapped_end[axis] = (end[axis] + 2 * extent) % extent;
    if (wrapped_end[axis] != end[axis] && !is_periodic(lattice, axis)) return std::nullopt;
    neighbor = neighbor * extents[axis] + static_cast<uint32_t>(wrapped_end[axis]);
  }
  if (neighbor == site) return std::nullopt;
  const Position source = get_position(lattice.kind, start);
  const Position target = get_position(lattice.kind, end);
  const Position wrapped_target = get_position(lattice.kind, wrapped_end);
  const double sign = site < neighbor ? 1 : -1;
  Bond bond{std::min(site, neighbor), std::max(site, neighbor)};
  for (size_t axis = 0; axis < source.size(); ++axis) bond.displacement[axis] = sign * (target[axis] - source[axis]);
  // The line integral of the vector potential (-y, 0, 0), and the gauge transformation across a periodic row index.
  const double area =
      -(source[1] + target[1]) / 2 * (target[0] - source[0]) + (target[1] - wrapped_target[1]) * wrapped_target[0];
  bond.phase_per_flux = sign * 2 * std::numbers::pi * area / get_plaquette_area(lattice.kind);
  return bond;
}

// Appends matchings for `bonds`, with each bond in the first one in which both of its sites are unused.
void append_matchings(const std::vector<Bond>& bonds, uint32_t site_count, std::vector<Matching>& matchings) {
  const size_t first_matching = matchings.size();
  std::vector<std::vector<bool>> is_site_used;
  for (const Bond& bond : bonds) {
    size_t index = 0;
    while (index < is_site_used.size() &&
           (is_site_used[index][bond.first_site] || is_site_used[index][bond.second_site]))
      ++index;
    if (index == is_site_used.size()) {
      is_site_used.emplace_back(site_count);
      matchings.emplace_back();
    }
    is_site_used[index][bond.first_site] = true;
    is_site_used[index][bond.second_site] = true;
    matchings[first_matching + index].push_back(bond);
  }
}

// Omits the pairs in `joined_sites`, and adds the others to it.
std::vector<Matching> list_matchings(const Lattice& lattice, const std::vector<BondFamily>& families,
                                     SitePairSet& joined_sites) {
  std::vector<Matching> matchings;
  for (const auto& [shift, cell_index] : families) {
    std::vector<Bond> bonds;
    for (uint32_t site = 0; site < lattice.get_site_count(); ++site) {
      const bool is_kagome = lattice.kind == LatticeKind::kKagome;
      if (cell_index && *cell_index != (is_kagome ? site % kKagomeCellSize : lattice.get_sublattice(site))) continue;
      const std::optional<Bond> bond = make_bond(lattice, site, shift);
      if (bond && joined_sites.emplace(bond->first_site, bond->second_site).second) bonds.push_back(*bond);
    }
    const size_t min_count = matchings.size() + (lattice.kind == LatticeKind::kSquare ? 2 : 0);
    append_matchings(bonds, lattice.get_site_count(), matchings);
    matchings.resize(std::max(matchings.size(), min_count));
  }
  return matchings;
}

std::vector<BondDirection> list_nearest_directions(const Lattice& lattice) {
  // Each family is one matching, so a Trotter step keeps all translations by unit cells.
  if (lattice.kind == LatticeKind::kKagome)
    return {{{{0, 0, 2}, 0}, {{0, 0, 1}, 2}}, {{{0, 0, 1}, 0}, {{0, 1, -1}, 1}}, {{{0, 0, -1}, 2}, {{0, 1, -2}, 1}}};
  std::vector<BondDirection> directions(2);
  if (lattice.column_count > 1) directions[0].push_back({{0, 0, 1}});
  if (lattice.row_count > 1) directions[1].push_back({{0, 1, 0}});
  if (lattice.row_count > 1 && lattice.kind == LatticeKind::kHoneycomb) directions[1][0].cell_index = 0;
  if (lattice.kind == LatticeKind::kTriangular) directions.emplace_back().push_back({{0, 1, -1}});
  if (lattice.kind == LatticeKind::kCubic) directions.emplace_back();
  if (lattice.layer_count > 1) directions.back().push_back({{1, 0, 0}});
  return directions;
}

std::vector<Coordinates> list_next_nearest_shifts(const Lattice& lattice) {
  const bool is_line =
      std::max({lattice.layer_count, lattice.row_count, lattice.column_count}) == lattice.get_site_count();
  if (is_line && (lattice.kind == LatticeKind::kSquare || !lattice.has_version_4_bonds)) {
    if (lattice.layer_count > 1) return {{2, 0, 0}};
    if (lattice.row_count == 1) return {{0, 0, 2}};
    // A column of a honeycomb lattice consists of dimers, whose distance is twice their length.
    return {{0, lattice.kind == LatticeKind::kHoneycomb ? 1 : 2, 0}};
  }
  switch (lattice.kind) {
    case LatticeKind::kSquare:
      return {{0, 1, 1}, {0, 1, -1}};
    case LatticeKind::kTriangular:
      return {{0, 1, 1}, {0, 1, -2}, {0, 2, -1}};
    case LatticeKind::kHoneycomb:
      return {{0, 0, 2}, {0, 1, 1}, {0, 1, -1}};
    default:
      return {{0, 1, 1}, {0, 1, -1}, {1, 0, 1}, {1, 0, -1}, {1, 1, 0}, {1, -1, 0}};
  }
}

std::vector<BondFamily> list_next_nearest_families(const Lattice& lattice) {
  if (lattice.kind == LatticeKind::kKagome)
    return {{{0, 0, -2}, 0}, {{0, -1, 4}, 0}, {{0, -1, 2}, 0}, {{0, 1, -1}, 0}, {{0, 1, 1}, 1}, {{0, 0, -2}, 1}};
  std::vector<BondFamily> families;
  for (const Coordinates& shift : list_next_nearest_shifts(lattice)) families.push_back({shift});
  return families;
}

}  // namespace

uint32_t Lattice::get_sublattice(uint32_t site) const {
  const auto [layer, row, column] = get_coordinates(*this, site);
  return static_cast<uint32_t>(layer + row + column) % 2;
}

uint32_t Lattice::count_torus_plaquettes() const {
  if (!is_periodic(*this, 1) || !is_periodic(*this, 2)) return 0;
  const uint32_t site_count = row_count * column_count;
  if (kind == LatticeKind::kTriangular) return 2 * site_count;
  if (kind == LatticeKind::kKagome) return 8 * site_count / kKagomeCellSize;  // A hexagon counts as six triangles.
  return kind == LatticeKind::kHoneycomb ? site_count / 2 : site_count;
}

std::vector<std::vector<Matching>> Lattice::list_matchings_by_direction() const {
  std::vector<std::vector<Matching>> directions;
  if (kind == LatticeKind::kGraph) {
    append_matchings(graph_bonds, get_site_count(), directions.emplace_back());
    return directions;
  }
  SitePairSet joined_sites;
  for (const BondDirection& direction : list_nearest_directions(*this))
    directions.push_back(list_matchings(*this, direction, joined_sites));
  return directions;
}

std::vector<Matching> Lattice::list_nearest_matchings() const {
  std::vector<Matching> matchings;
  for (std::vector<Matching>& direction : list_matchings_by_direction())
    std::ranges::move(direction, std::back_inserter(matchings));
  return matchings;
}

std::vector<Matching> Lattice::list_next_nearest_matchings() const {
  if (kind == LatticeKind::kGraph) return {};
  SitePairSet joined_sites;
  for (const Matching& matching : has_version_4_bonds ? std::vector<Matching>() : list_nearest_matchings()) {
    for (const Bond& bond : matching) joined_sites.emplace(bond.first_site, bond.second_site);
  }
  return list_matchings(*this, list_next_nearest_families(*this), joined_sites);
}

}  // namespace paulimesh

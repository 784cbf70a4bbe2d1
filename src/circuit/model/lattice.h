#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace paulimesh {

// x, y and z, in units of the distance between nearest neighbours.
using Position = std::array<double, 3>;

struct Bond {
  uint32_t first_site = 0;
  uint32_t second_site = 0;  // Greater than `first_site`.
  // The remaining members describe a hop from the first site to the second.
  Position displacement{};
  double weight = 1;
  double phase = 0;
  double phase_per_flux = 0;  // For one flux quantum through each plaquette, in the Landau gauge.
};

// Bonds of which no two share a site.
using Matching = std::vector<Bond>;

enum class LatticeKind : uint8_t { kSquare, kTriangular, kHoneycomb, kKagome, kCubic, kGraph };

// Consecutive columns of a kagome lattice that form one unit cell.
inline constexpr uint32_t kKagomeCellSize = 3;

// The lattices of docs/job-format.md. The site index is (layer x row_count + row) x column_count + column.
struct Lattice {
  uint32_t row_count = 1;
  uint32_t column_count = 1;
  bool wraps_row_index = false;
  bool wraps_column_index = false;
  uint32_t layer_count = 1;
  bool wraps_layer_index = false;
  LatticeKind kind = LatticeKind::kSquare;
  std::vector<Bond> graph_bonds{};  // For kGraph, whose sites form one row.
  // Selects the bonds of arithmetic 4 and earlier, which differ on thin lattices, to read their stored operators.
  bool has_version_4_bonds = false;

  [[nodiscard]] uint32_t get_site_count() const { return layer_count * row_count * column_count; }
  // Returns the parity of layer + row + column.
  [[nodiscard]] uint32_t get_sublattice(uint32_t site) const;
  // Returns the number of plaquettes in a layer if that is a torus, whose total flux must be an integer, or else 0.
  [[nodiscard]] uint32_t count_torus_plaquettes() const;
  // The bonds of one direction after another. On a square lattice, each direction has at least two matchings, which may
  // be empty.
  [[nodiscard]] std::vector<Matching> list_nearest_matchings() const;
  // The same matchings, grouped by direction. A direction in which the lattice has no extent has none.
  [[nodiscard]] std::vector<std::vector<Matching>> list_matchings_by_direction() const;
  [[nodiscard]] std::vector<Matching> list_next_nearest_matchings() const;
};

}  // namespace paulimesh

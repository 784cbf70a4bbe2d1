#include "circuit/sites/site_symmetries.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "circuit/sites/invariance_checker.h"

namespace paulimesh {
namespace {

// Maps the coordinate c to offset + c or offset - c, modulo the extent.
struct AxisMap {
  uint32_t offset = 0;
  bool reflects = false;
};

// The coordinate k of a site's image is axis_maps[k] of its coordinate source_axes[k].
struct LatticeMap {
  std::array<AxisMap, 3> axis_maps{};
  std::array<uint32_t, 3> source_axes = {0, 1, 2};
};

using LatticeExtents = std::array<uint32_t, 3>;

// All maps of one axis come first. They generate the symmetries of most circuits, also with periodic potentials. Those
// of several axes are the inversion of a triangular lattice, the glides of a honeycomb, and the exchanges of axes.
std::vector<LatticeMap> list_lattice_maps(const LatticeExtents& extents) {
  std::vector<LatticeMap> maps;
  std::array<std::vector<AxisMap>, 3> short_maps;
  for (size_t axis = 0; axis < extents.size(); ++axis) {
    for (const bool reflects : {false, true}) {
      for (uint32_t shift = 0; shift < extents[axis]; ++shift) {
        const AxisMap axis_map{reflects ? (shift + extents[axis] - 1) % extents[axis] : shift, reflects};
        maps.emplace_back().axis_maps[axis] = axis_map;
        if (shift < 2 && (!reflects || extents[axis] > 2)) short_maps[axis].push_back(axis_map);
      }
    }
  }
  std::array<uint32_t, 3> axes = {0, 1, 2};
  do {
    if (LatticeExtents{extents[axes[0]], extents[axes[1]], extents[axes[2]]} != extents) continue;
    for (const AxisMap& layer_map : short_maps[0]) {
      for (const AxisMap& row_map : short_maps[1]) {
        for (const AxisMap& column_map : short_maps[2]) maps.push_back({{layer_map, row_map, column_map}, axes});
      }
    }
  } while (std::ranges::next_permutation(axes).found);
  return maps;
}

uint16_t map_lattice_site(const LatticeMap& map, const LatticeExtents& extents, uint32_t site) {
  const std::array coordinates = {site / extents[2] / extents[1], site / extents[2] % extents[1], site % extents[2]};
  uint32_t image = 0;
  for (size_t axis = 0; axis < extents.size(); ++axis) {
    const auto [offset, reflects] = map.axis_maps[axis];
    const uint32_t coordinate = coordinates[map.source_axes[axis]];
    image = image * extents[axis] + (offset + (reflects ? extents[axis] - coordinate : coordinate)) % extents[axis];
  }
  return static_cast<uint16_t>(image);
}

}  // namespace

SiteSymmetries::SiteSymmetries(const Job& job, const Model& model)
    : has_spin_(model.has_spin()), transversal_(model.lattice.get_site_count()) {
  const std::vector<SitePermutation> generators = find_generators(job, model.lattice);
  if (generators.empty()) return;
  for (uint32_t first_site = 0; first_site < transversal_.size(); ++first_site) {
    if (!transversal_[first_site].empty()) continue;
    transversal_[first_site].resize(transversal_.size());
    std::iota(transversal_[first_site].begin(), transversal_[first_site].end(), 0);
    std::vector<uint32_t>& orbit = orbits_.emplace_back(1, first_site);
    for (size_t index = 0; index < orbit.size(); ++index) {
      const uint32_t site = orbit[index];
      for (const SitePermutation& generator : generators) {
        SitePermutation& product = transversal_[generator[site]];
        if (!product.empty()) continue;
        product = transversal_[site];
        for (uint16_t& image : product) image = generator[image];
        orbit.push_back(generator[site]);
      }
    }
    std::ranges::sort(orbit);
  }
}

// Only a map that joins two orbits of the earlier generators is worth a proof.
std::vector<SiteSymmetries::SitePermutation> SiteSymmetries::find_generators(const Job& job,
                                                                             const Lattice& lattice) const {
  InvarianceChecker checker(job, has_spin_);
  const LatticeExtents extents = {lattice.layer_count, lattice.row_count, lattice.column_count};
  std::vector<SitePermutation> generators;
  SitePermutation orbit_labels(lattice.get_site_count());
  std::iota(orbit_labels.begin(), orbit_labels.end(), 0);
  SitePermutation images(orbit_labels.size());
  for (const LatticeMap& map : list_lattice_maps(extents)) {
    if (!checker.can_prove_invariance() || std::ranges::max(orbit_labels) == 0) break;
    bool joins_orbits = false;
    for (uint32_t site = 0; site < images.size(); ++site) {
      images[site] = map_lattice_site(map, extents, site);
      joins_orbits = joins_orbits || orbit_labels[images[site]] != orbit_labels[site];
    }
    if (!joins_orbits || !checker.prove_invariance(make_qubit_permutation(images))) continue;
    generators.push_back(images);
    for (uint32_t site = 0; site < images.size(); ++site) {
      const auto [lower, higher] = std::minmax({orbit_labels[site], orbit_labels[images[site]]});
      if (lower != higher) std::ranges::replace(orbit_labels, higher, lower);
    }
  }
  return generators;
}

QubitPermutation SiteSymmetries::make_qubit_permutation(const SitePermutation& sites) const {
  QubitPermutation permutation{sites, has_spin_};
  if (!has_spin_) return permutation;
  for (const uint16_t image : sites) permutation.images.push_back(static_cast<uint16_t>(sites.size() + image));
  return permutation;
}

QubitPermutation SiteSymmetries::find_symmetry(uint32_t source, uint32_t target) const {
  SitePermutation sites(transversal_.size());
  for (size_t site = 0; site < sites.size(); ++site) sites[transversal_[source][site]] = transversal_[target][site];
  return make_qubit_permutation(sites);
}

}  // namespace paulimesh

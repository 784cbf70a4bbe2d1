#include "circuit/model/graph_sublattices.h"

#include <set>

namespace paulimesh {
namespace {

std::vector<std::set<uint32_t>> list_site_neighbors(const Model& model) {
  const uint32_t site_count = model.lattice.get_site_count();
  std::vector<std::set<uint32_t>> neighbors(site_count);
  const auto join_sites = [&](uint32_t first, uint32_t second) {
    neighbors[first].insert(second);
    neighbors[second].insert(first);
  };
  for (const Bond& bond : model.lattice.graph_bonds) join_sites(bond.first_site, bond.second_site);
  if (!model.lattice.graph_bonds.empty()) return neighbors;
  for (const auto& term : model.hamiltonian) {
    // The Z factors of a longer term are the Jordan-Wigner string of a hop.
    std::vector<uint32_t> sites;
    for (const PauliFactor& factor : term.pauli) {
      const bool is_spin_pair = !model.has_spin() && term.pauli.size() == 2;
      if (is_spin_pair || factor.pauli != Pauli::kZ) sites.push_back(factor.qubit % site_count);
    }
    if (sites.size() == 2 && sites[0] != sites[1]) join_sites(sites[0], sites[1]);
  }
  return neighbors;
}

}  // namespace

std::optional<std::vector<uint32_t>> find_graph_sublattices(const Model& model) {
  constexpr uint32_t kUnassigned = 2;
  const std::vector<std::set<uint32_t>> neighbors = list_site_neighbors(model);
  std::vector<uint32_t> sublattices(neighbors.size(), kUnassigned);
  bool is_bipartite = true;
  for (uint32_t root = 0; root < neighbors.size(); ++root) {
    if (sublattices[root] != kUnassigned) continue;
    sublattices[root] = root % 2;
    for (std::vector<uint32_t> pending = {root}; !pending.empty();) {
      const uint32_t site = pending.back();
      pending.pop_back();
      for (const uint32_t neighbor : neighbors[site]) {
        is_bipartite &= sublattices[neighbor] != sublattices[site];
        if (sublattices[neighbor] != kUnassigned) continue;
        sublattices[neighbor] = 1 - sublattices[site];
        pending.push_back(neighbor);
      }
    }
  }
  if (is_bipartite) return sublattices;
  for (uint32_t site = 0; site < neighbors.size(); ++site) {
    if (site > 0 && !neighbors[site].contains(site - 1)) return std::nullopt;
    sublattices[site] = site % 2;
  }
  return sublattices;
}

}  // namespace paulimesh

#include "circuit/model/graph_sublattices.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

#include <boost/pending/disjoint_sets.hpp>

namespace paulimesh {
namespace {

using SiteGraph = std::vector<std::set<uint32_t>>;

void join_sites(SiteGraph& neighbors, uint32_t first, uint32_t second) {
  neighbors[first].insert(second);
  neighbors[second].insert(first);
}

// Terms with X or Y factors join the two sites of those factors, whose Z factors are a Jordan-Wigner string. Terms of Z
// factors, which may have a long range, join only sites that the others leave unconnected.
SiteGraph list_term_neighbors(const Model& model) {
  const uint32_t site_count = model.lattice.get_site_count();
  // Among spins, X Z X couples three sites. It is a hop only beside its partner Y Z Y.
  std::set<std::pair<uint32_t, uint32_t>> y_ends;
  for (const auto& term : model.hamiltonian) {
    if (!term.pauli.empty() && (term.pauli.front().pauli == Pauli::kY || term.pauli.back().pauli == Pauli::kY)) {
      y_ends.emplace(term.pauli.front().qubit, term.pauli.back().qubit);
    }
  }
  SiteGraph neighbors(site_count);
  boost::disjoint_sets_with_storage<> components(site_count);
  for (const bool is_diagonal : {false, true}) {
    for (const auto& term : model.hamiltonian) {
      if (is_diagonal != (std::ranges::count(term.pauli, Pauli::kZ, &PauliFactor::pauli) == std::ssize(term.pauli)))
        continue;
      const bool counts_all = is_diagonal || (!model.has_spin() && term.pauli.size() == 2);
      if (!counts_all && !model.has_spin() && !y_ends.contains({term.pauli.front().qubit, term.pauli.back().qubit}))
        continue;
      std::set<uint32_t> sites;
      for (const PauliFactor& factor : term.pauli) {
        if (counts_all || factor.pauli != Pauli::kZ) sites.insert(factor.qubit % site_count);
      }
      if (sites.size() != 2) continue;
      const size_t first = *sites.begin();
      const size_t second = *sites.rbegin();
      if (!is_diagonal) components.union_set(first, second);
      if (!is_diagonal || components.find_set(first) != components.find_set(second))
        join_sites(neighbors, first, second);
    }
  }
  return neighbors;
}

SiteGraph list_site_neighbors(const Model& model, bool has_zero_bonds) {
  if (model.lattice.graph_bonds.empty()) return list_term_neighbors(model);
  SiteGraph neighbors(model.lattice.get_site_count());
  for (const Bond& bond : model.lattice.graph_bonds) {
    if (has_zero_bonds || bond.weight != 0) join_sites(neighbors, bond.first_site, bond.second_site);
  }
  return neighbors;
}

// A ladder with weak diagonals also joins all consecutive sites.
bool has_strongest_consecutive_bonds(const Lattice& lattice) {
  double min_consecutive_weight = std::numeric_limits<double>::infinity();
  double max_other_weight = 0;
  for (const Bond& bond : lattice.graph_bonds) {
    if (bond.second_site == bond.first_site + 1) {
      min_consecutive_weight = std::min(min_consecutive_weight, std::abs(bond.weight));
    } else {
      max_other_weight = std::max(max_other_weight, std::abs(bond.weight));
    }
  }
  return min_consecutive_weight >= max_other_weight;
}

// Returns nothing if the graph is not bipartite.
std::optional<std::vector<uint32_t>> color_graph(const SiteGraph& neighbors) {
  constexpr uint32_t kUnassigned = 2;
  std::vector<uint32_t> sublattices(neighbors.size(), kUnassigned);
  for (uint32_t root = 0; root < neighbors.size(); ++root) {
    if (sublattices[root] != kUnassigned) continue;
    sublattices[root] = root % 2;
    for (std::vector<uint32_t> pending = {root}; !pending.empty();) {
      const uint32_t site = pending.back();
      pending.pop_back();
      for (const uint32_t neighbor : neighbors[site]) {
        if (sublattices[neighbor] == sublattices[site]) return std::nullopt;
        if (sublattices[neighbor] != kUnassigned) continue;
        sublattices[neighbor] = 1 - sublattices[site];
        pending.push_back(neighbor);
      }
    }
  }
  return sublattices;
}

size_t count_components(const SiteGraph& neighbors) {
  boost::disjoint_sets_with_storage<> components(neighbors.size());
  size_t count = neighbors.size();
  for (size_t site = 0; site < neighbors.size(); ++site) {
    for (const size_t neighbor : neighbors[site]) {
      count -= components.find_set(site) != components.find_set(neighbor) ? 1 : 0;
      components.union_set(site, neighbor);
    }
  }
  return count;
}

}  // namespace

std::optional<std::vector<uint32_t>> find_graph_sublattices(const Model& model) {
  const SiteGraph neighbors = list_site_neighbors(model, true);
  if (auto sublattices = color_graph(neighbors)) return sublattices;
  // Bonds of factor 0 that connect nothing further cannot frustrate the state.
  const SiteGraph nonzero_neighbors = list_site_neighbors(model, false);
  if (count_components(nonzero_neighbors) == count_components(neighbors)) {
    if (auto sublattices = color_graph(nonzero_neighbors)) return sublattices;
  }
  if (!has_strongest_consecutive_bonds(model.lattice)) return std::nullopt;
  std::vector<uint32_t> sublattices(neighbors.size());
  for (uint32_t site = 0; site < neighbors.size(); ++site) {
    if (site > 0 && !neighbors[site].contains(site - 1)) return std::nullopt;
    sublattices[site] = site % 2;
  }
  return sublattices;
}

}  // namespace paulimesh

#include "circuit/model/graph_sublattices.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <set>

#include <boost/pending/disjoint_sets.hpp>

// The sublattices of the state "neel" without coordinates are those of the graph of the `bonds` or two-site terms.
// Couplings of 0 count, unless they only frustrate it. A graph that is not bipartite must be a chain, whose sites then
// alternate: it joins all consecutive sites, by its strongest couplings. If some have parameters or depend on time, all
// magnitudes must instead depend only on the difference of the indices.

namespace paulimesh {
namespace {

using SiteGraph = std::vector<std::set<uint32_t>>;

constexpr double kRelativeMagnitudeTolerance = 1e-9;

std::vector<SiteCoupling> list_couplings(const Model& model) {
  std::vector<SiteCoupling> couplings = model.term_couplings;
  for (const Bond& bond : model.lattice.graph_bonds)
    couplings.push_back({bond.first_site, bond.second_site, std::abs(bond.weight), true, std::abs(bond.weight)});
  return couplings;
}

// Returns the edges of the graph. Diagonal couplings, which may have a long range, join only sites that the others
// leave unconnected.
std::vector<SiteCoupling> list_edges(const Model& model, bool includes_zeros) {
  std::vector<SiteCoupling> edges = list_couplings(model);
  const auto is_off_diagonal = [&](const SiteCoupling& edge) {
    return edge.off_diagonal_magnitude && (includes_zeros || *edge.off_diagonal_magnitude != 0);
  };
  boost::disjoint_sets_with_storage<> components(model.lattice.get_site_count());
  for (const SiteCoupling& edge : edges) {
    if (is_off_diagonal(edge)) components.union_set(size_t{edge.first_site}, size_t{edge.second_site});
  }
  std::erase_if(edges, [&](const SiteCoupling& edge) {
    if (!includes_zeros && edge.magnitude == 0) return true;
    return !is_off_diagonal(edge) &&
           components.find_set(size_t{edge.first_site}) == components.find_set(size_t{edge.second_site});
  });
  return edges;
}

SiteGraph list_neighbors(const std::vector<SiteCoupling>& edges, uint32_t site_count) {
  SiteGraph neighbors(site_count);
  for (const SiteCoupling& edge : edges) {
    neighbors[edge.first_site].insert(edge.second_site);
    neighbors[edge.second_site].insert(edge.first_site);
  }
  return neighbors;
}

// A ladder with weak diagonals also joins all consecutive sites, so a chain's consecutive edges must be the strongest.
// With parameters or time dependence the strengths are unknown. The magnitudes must then depend only on the difference
// of the sites' indices, which excludes such a ladder too.
bool is_chain(const std::vector<SiteCoupling>& edges, uint32_t site_count) {
  struct EdgeSummary {
    uint32_t count = 0;
    double min_magnitude = std::numeric_limits<double>::infinity();
    double max_magnitude = 0;
  };
  std::vector<EdgeSummary> summaries(site_count);  // By the difference of the indices.
  for (const SiteCoupling& edge : edges) {
    EdgeSummary& summary = summaries[edge.second_site - edge.first_site];
    ++summary.count;
    summary.min_magnitude = std::min(summary.min_magnitude, edge.magnitude);
    summary.max_magnitude = std::max(summary.max_magnitude, edge.magnitude);
  }
  if (summaries[1].count != site_count - 1) return false;
  const bool is_constant = std::ranges::all_of(edges, &SiteCoupling::is_constant);
  for (uint32_t difference = 1; difference < site_count; ++difference) {
    const EdgeSummary& summary = summaries[difference];
    if (summary.max_magnitude == 0 || (is_constant && difference == 1)) continue;
    if (!is_constant && summary.count != site_count - difference) return false;
    const double limit = is_constant ? summaries[1].min_magnitude : summary.min_magnitude;
    if (summary.max_magnitude > limit * (1 + kRelativeMagnitudeTolerance)) return false;
  }
  return true;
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

std::vector<SiteCoupling> list_term_couplings(const Model& model, std::span<const OperatorTerm> terms) {
  // Among spins, X Z X couples three sites. It is a hop only beside its partner Y Z Y.
  std::set<std::pair<uint32_t, uint32_t>> y_ends;
  for (const auto& [pauli, coefficient] : terms) {
    if (!pauli.empty() && (pauli.front().pauli == Pauli::kY || pauli.back().pauli == Pauli::kY))
      y_ends.emplace(pauli.front().qubit, pauli.back().qubit);
  }
  std::map<std::pair<uint32_t, uint32_t>, SiteCoupling> couplings;
  for (const auto& [pauli, coefficient] : terms) {
    // A term with X or Y factors couples the two sites of those factors; its Z factors are a Jordan-Wigner string.
    const bool is_diagonal = std::ranges::count(pauli, Pauli::kZ, &PauliFactor::pauli) == std::ssize(pauli);
    const bool counts_all = is_diagonal || (!model.has_spin() && pauli.size() == 2);
    if (!counts_all && !model.has_spin() && !y_ends.contains({pauli.front().qubit, pauli.back().qubit})) continue;
    std::set<uint32_t> sites;
    for (const PauliFactor& factor : pauli) {
      if (counts_all || factor.pauli != Pauli::kZ) sites.insert(factor.qubit % model.lattice.get_site_count());
    }
    if (sites.size() != 2) continue;
    SiteCoupling& coupling = couplings[{*sites.begin(), *sites.rbegin()}];
    coupling.first_site = *sites.begin();
    coupling.second_site = *sites.rbegin();
    const double magnitude = coefficient.get_magnitude();
    coupling.magnitude = std::max(coupling.magnitude, magnitude);
    coupling.is_constant &= coefficient.is_constant();
    if (!is_diagonal)
      coupling.off_diagonal_magnitude = std::max(coupling.off_diagonal_magnitude.value_or(0), magnitude);
  }
  std::vector<SiteCoupling> list;
  list.reserve(couplings.size());
  for (const auto& [sites, coupling] : couplings) list.push_back(coupling);
  return list;
}

std::optional<std::vector<uint32_t>> find_graph_sublattices(const Model& model) {
  const uint32_t site_count = model.lattice.get_site_count();
  const std::vector<SiteCoupling> edges = list_edges(model, true);
  const SiteGraph neighbors = list_neighbors(edges, site_count);
  if (auto sublattices = color_graph(neighbors)) return sublattices;
  // Couplings of magnitude 0 that connect nothing further cannot frustrate the state.
  const SiteGraph nonzero_neighbors = list_neighbors(list_edges(model, false), site_count);
  if (count_components(nonzero_neighbors) == count_components(neighbors)) {
    if (auto sublattices = color_graph(nonzero_neighbors)) return sublattices;
  }
  if (!is_chain(edges, site_count)) return std::nullopt;
  std::vector<uint32_t> sublattices(site_count);
  for (uint32_t site = 0; site < site_count; ++site) sublattices[site] = site % 2;
  return sublattices;
}

}  // namespace paulimesh

#include "compiler/jordan_wigner_order.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

// Two Jordan-Wigner orders differ by a CZ gate on each pair of qubits that they order differently. Let D(a, c) be 1
// for such a pair. A hopping term between a and b then gives one equation over GF(2) for every other qubit c:
//   D(a, c) + D(b, c) = [the term has Z on c] + [c is between a and b in qubit order].
// Every symmetric D yields mutually anticommuting modes, whether or not it describes a total order.

namespace paulimesh {
namespace {

// Solves equations of the form first + second = parity over GF(2) by union-find.
class ParityEquations {
 public:
  explicit ParityEquations(uint32_t variable_count) : links_(variable_count) {
    for (uint32_t variable = 0; variable < variable_count; ++variable) links_[variable] = 2 * variable;
  }

  // An equation that contradicts earlier ones is ignored.
  void add_equation(uint32_t first, uint32_t second, bool parity) {
    const auto [first_root, first_parity] = find_root(first);
    const auto [second_root, second_parity] = find_root(second);
    if (first_root == second_root) return;
    const auto [root, child] = std::minmax(first_root, second_root);
    links_[child] = 2 * root + static_cast<uint32_t>(parity != (first_parity != second_parity));
  }

  // Free variables are 0.
  bool get_value(uint32_t variable) { return find_root(variable).second; }

 private:
  std::pair<uint32_t, bool> find_root(uint32_t variable) {
    uint32_t parity = 0;
    while (links_[variable] / 2 != variable) {
      uint32_t& link = links_[variable];
      link = links_[link / 2] ^ (link & 1);
      parity ^= link & 1;
      variable = link / 2;
    }
    return {variable, parity != 0};
  }

  std::vector<uint32_t> links_;  // Twice the parent, plus the parity relative to it, which is 0 for a root.
};

struct HoppingTerm {
  uint32_t first = 0;
  uint32_t last = 0;
  BlockString pauli;
  size_t z_count = 0;
  bool follows_qubit_order = false;
};

uint32_t get_pair_index(uint32_t first, uint32_t second) {
  const auto [low, high] = std::minmax(first, second);
  return high * (high - 1) / 2 + low;
}

// Returns strings with X or Y on exactly two qubits, one for each such pair.
std::vector<HoppingTerm> list_hopping_terms(const Tableau& letters, std::span<const BlockString> generators) {
  const uint32_t qubit_count = letters.get_qubit_count();
  std::vector<bool> is_pair_listed(get_pair_index(0, qubit_count));
  std::vector<HoppingTerm> terms;
  BlockString pauli;
  std::vector<uint32_t> endpoints;
  for (const BlockString& generator : generators) {
    letters.map_pauli(generator, pauli);
    endpoints.clear();
    size_t z_count = 0;
    size_t enclosed_z_count = 0;
    pauli.visit_factors([&](PauliFactor factor) {
      if (factor.pauli != Pauli::kZ) return endpoints.push_back(factor.qubit);
      ++z_count;
      if (endpoints.size() == 1) ++enclosed_z_count;
    });
    if (endpoints.size() != 2 || is_pair_listed[get_pair_index(endpoints[0], endpoints[1])]) continue;
    is_pair_listed[get_pair_index(endpoints[0], endpoints[1])] = true;
    const bool follows_qubit_order = z_count == enclosed_z_count && z_count == endpoints[1] - endpoints[0] - 1;
    terms.push_back({endpoints[0], endpoints[1], pauli, z_count, follows_qubit_order});
  }
  return terms;
}

}  // namespace

std::optional<Tableau> infer_jordan_wigner_order(const Tableau& letters, std::span<const BlockString> generators) {
  const uint32_t qubit_count = letters.get_qubit_count();
  std::vector<HoppingTerm> terms = list_hopping_terms(letters, generators);
  if (std::ranges::all_of(terms, &HoppingTerm::follows_qubit_order)) return std::nullopt;
  // Short terms come first: they are the most likely to be quadratic. A spanning forest determines all the others.
  std::ranges::stable_sort(terms, {}, &HoppingTerm::z_count);
  ParityEquations equations(get_pair_index(0, qubit_count));
  std::vector<uint32_t> tree_of_qubit(qubit_count);
  std::iota(tree_of_qubit.begin(), tree_of_qubit.end(), 0);
  for (const HoppingTerm& term : terms) {
    const uint32_t first_tree = tree_of_qubit[term.first];
    const uint32_t last_tree = tree_of_qubit[term.last];
    if (first_tree == last_tree) continue;
    std::ranges::replace(tree_of_qubit, last_tree, first_tree);
    const PauliString pauli = term.pauli.convert_to_dense(qubit_count);
    for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
      if (qubit == term.first || qubit == term.last) continue;
      const bool is_between = term.first < qubit && qubit < term.last;
      equations.add_equation(get_pair_index(term.first, qubit), get_pair_index(term.last, qubit),
                             (pauli.get_pauli(qubit) == Pauli::kZ) != is_between);
    }
  }
  // The variables are read in ascending order, and each row still receives its components in ascending order.
  std::vector<BlockString> rows(qubit_count);
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    for (uint32_t lower = 0; lower < qubit; ++lower) {
      if (!equations.get_value(get_pair_index(lower, qubit))) continue;
      rows[qubit].append_component(2 * lower + 1);
      rows[lower].append_component(2 * qubit + 1);
    }
    rows[qubit].append_component(2 * qubit);
  }
  Tableau order(qubit_count);
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) order.set_row(2 * qubit, rows[qubit]);
  return order;
}

}  // namespace paulimesh

#include "compiler/symmetry/layer_commutation.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "compiler/symmetry/colored_graph.h"
#include "pauli/hashing.h"
#include "pauli/work_budget.h"

namespace paulimesh {
namespace {

constexpr size_t kOperationsPerMode = 128;

// A string times the product of two symbols.
struct Monomial {
  ShortModeList modes;
  std::pair<uint32_t, uint32_t> symbols;  // In ascending order.
  bool operator==(const Monomial&) const = default;
};

struct MonomialHash {
  size_t operator()(const Monomial& monomial) const {
    uint64_t hash = uint64_t{monomial.symbols.first} << 32 | monomial.symbols.second;
    for (const Mode mode : monomial.modes) hash = mix_hash(hash, mode);
    return hash;
  }
};

// Calls visit_key for keys such that two strings commute unless the first has a key of the second. Key `mode_count`
// stands for Majorana strings of odd length, which anticommute if they are disjoint.
template <typename Visitor>
void visit_overlap_keys(Algebra algebra, uint32_t mode_count, const ShortModeList& modes, bool is_first_string,
                        const Visitor& visit_key) {
  for (const Mode mode : modes) visit_key(algebra == Algebra::kPauli && is_first_string ? mode ^ 1 : mode);
  if (algebra == Algebra::kMajorana && modes.size() % 2 == 1) visit_key(mode_count);
}

}  // namespace

LayerCommutation analyze_commutation(Algebra algebra, size_t mode_count, const SymbolicSum& sum) {
  // Joins each key to the terms of the second part that have it. Term t is vertex key_count + t.
  const uint32_t key_count = mode_count + 1;
  std::vector<ColoredGraph::Edge> edges;
  for (uint32_t index = sum.first_part_size; index < sum.terms.size(); ++index) {
    visit_overlap_keys(algebra, mode_count, sum.terms[index].modes, false,
                       [&](uint32_t key) { edges.emplace_back(key, key_count + index); });
  }
  const ColoredGraph key_index(std::vector<uint32_t>(key_count + sum.terms.size()), edges);
  WorkBudget budget(kOperationsPerMode * (edges.size() + sum.first_part_size));

  boost::unordered_flat_map<Monomial, int64_t, MonomialHash> commutator;  // Without terms that have cancelled.
  boost::disjoint_sets_with_storage<> blocks(sum.terms.size());
  std::vector<uint32_t> last_partner_of_term(sum.terms.size(), UINT32_MAX);
  Monomial product;
  for (uint32_t left_index = 0; left_index < sum.first_part_size; ++left_index) {
    const SymbolicSum::Term& left = sum.terms[left_index];
    visit_overlap_keys(algebra, mode_count, left.modes, true, [&](uint32_t key) {
      budget.charge_operations(key_index.get_neighbors(key).size());
      for (const uint32_t vertex : key_index.get_neighbors(key)) {
        const uint32_t right_index = vertex - key_count;
        if (std::exchange(last_partner_of_term[right_index], left_index) == left_index) continue;
        const SymbolicSum::Term& right = sum.terms[right_index];
        budget.charge_operations(left.modes.size() + right.modes.size());
        const uint32_t exponent = multiply_mode_lists(algebra, left.modes, right.modes, product.modes);
        if (exponent % 2 == 0) continue;
        blocks.union_set(left_index, right_index);
        product.symbols = std::minmax(left.symbol, right.symbol);
        const auto entry = commutator.try_emplace(product, 0).first;
        entry->second += (exponent == 3) == (left.is_negative == right.is_negative) ? -1 : 1;
        if (entry->second == 0) commutator.erase(entry);
      }
    });
    if (budget.is_exhausted()) return {};
  }
  if (!commutator.empty()) return {};
  std::vector<size_t> block_sizes(sum.terms.size());
  std::vector<uint32_t> block_of_term;
  for (size_t index = 0; index < sum.terms.size(); ++index)
    ++block_sizes[block_of_term.emplace_back(blocks.find_set(index))];
  return {true, std::ranges::max(block_sizes), std::move(block_of_term)};
}

}  // namespace paulimesh

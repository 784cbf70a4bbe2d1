#include "compiler/symmetry/conserved_terms.h"

#include <algorithm>
#include <map>
#include <vector>

#include "compiler/symmetry/layer_commutation.h"
#include "compiler/symmetry/parity_solver.h"
#include "compiler/symmetry/round_grouping.h"

namespace paulimesh {
namespace {

// These limits can determine the group, so they belong to kArithmeticVersion.
constexpr size_t kMaxOperationCount = 4'000'000;
constexpr size_t kMaxCosetCount = 16;

bool commutes_with_layer(const Basis& basis, const SymbolicSum& terms, CommutingLayer layer) {
  SymbolicSum sum = make_gate_sum(layer);
  const auto symbol_offset = static_cast<uint32_t>(sum.terms.size());
  for (const SymbolicSum::Term& term : terms.terms) sum.terms.emplace_back(term).symbol += symbol_offset;
  return analyze_commutation(basis.algebra, basis.modes.size(), sum).do_layers_commute;
}

}  // namespace

std::optional<Program> separate_conserved_terms(const Program& program, std::span<const OperationList> lists) {
  if (program.observable.size() < 2) return std::nullopt;
  const Basis& basis = *program.initial_basis;
  WorkBudget budget(kMaxOperationCount);
  ParitySolver generators(basis.modes.size());
  std::vector<LayerGroup> layers;
  for (const OperationList& list : lists) {
    std::ranges::copy(list_single_layers(*list), std::back_inserter(layers));
    for (const Operation& operation : *list) {
      for (const CompiledGate& gate : std::get<Round>(operation).gates)
        generators.add_equation({gate.generator.begin(), gate.generator.end()}, budget);
      if (budget.is_exhausted()) return std::nullopt;
    }
  }

  std::map<std::vector<uint32_t>, std::vector<CompiledTerm>> terms_by_coset;
  for (const CompiledTerm& term : program.observable) {
    terms_by_coset[generators.compute_remainder({term.modes.begin(), term.modes.end()}, budget)].push_back(term);
    if (budget.is_exhausted() || terms_by_coset.size() > kMaxCosetCount) return std::nullopt;
  }
  if (terms_by_coset.size() == 1) return std::nullopt;

  Program reduced = program;
  reduced.observable.clear();
  for (const auto& [coset, terms] : terms_by_coset) {
    const SymbolicSum sum = make_observable_sum(terms);
    const bool is_conserved = std::ranges::all_of(
        layers, [&](const LayerGroup& layer) { return commutes_with_layer(basis, sum, layer.first_layer); });
    std::ranges::copy(terms, std::back_inserter(is_conserved ? reduced.conserved_terms : reduced.observable));
  }
  if (reduced.conserved_terms.empty() || reduced.observable.empty()) return std::nullopt;
  return reduced;
}

}  // namespace paulimesh

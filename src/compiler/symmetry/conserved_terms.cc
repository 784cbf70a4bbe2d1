#include "compiler/symmetry/conserved_terms.h"

#include <algorithm>
#include <map>
#include <vector>

#include "compiler/symmetry/layer_commutation.h"
#include "compiler/symmetry/round_grouping.h"
#include "pauli/hashing.h"
#include "pauli/parity_solver.h"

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

// Returns true if `term` anticommutes with a gate, and no other term has the magnitude that would cancel its branch.
bool has_uncancelled_branch(const Program& program, const CompiledTerm& term, std::span<const ModeList* const> gates) {
  const auto get_magnitude = [](const CompiledTerm& other) { return std::abs(other.coefficient); };
  ModeList product;
  return std::ranges::count(program.observable, get_magnitude(term), get_magnitude) == 1 &&
         std::ranges::any_of(gates, [&](const ModeList* generator) {
           return multiply_mode_lists(program.initial_basis->algebra, *generator, term.modes, product) % 2 == 1;
         });
}

// A necessary condition from hashes, which take one operation for each mode. A remainder can take one for each qubit.
bool may_separate_cosets(const Program& program, const ParitySolver& solver, std::span<const ModeList* const> gates) {
  const std::vector<uint64_t> hashes =
      solver.solve_homogeneous_system([](uint64_t mode) { return mix_hash(mix_hash(1, mode), mode); });
  std::map<uint64_t, const CompiledTerm*> first_terms;
  for (const CompiledTerm& term : program.observable) {
    uint64_t hash = 0;
    for (const Mode mode : term.modes) hash ^= hashes[mode];
    first_terms.try_emplace(hash, &term);
    if (first_terms.size() > kMaxCosetCount) return false;
  }
  return first_terms.size() > 1 && std::ranges::any_of(first_terms, [&](const auto& entry) {
           return !has_uncancelled_branch(program, *entry.second, gates);
         });
}

}  // namespace

std::optional<Program> separate_conserved_terms(const Program& program, std::span<const OperationList> lists) {
  if (program.observable.size() < 2) return std::nullopt;
  const Basis& basis = *program.initial_basis;
  WorkBudget budget(kMaxOperationCount);
  ParitySolver generators(basis.modes.size(), &budget);
  std::vector<LayerGroup> layers;
  std::vector<const ModeList*> gates;
  for (const OperationList& list : lists) {
    std::ranges::copy(list_single_layers(*list), std::back_inserter(layers));
    for (const Operation& operation : *list) {
      for (const CompiledGate& gate : std::get<Round>(operation).gates) {
        generators.add_equation(gate.generator);
        gates.push_back(&gate.generator);
      }
      if (budget.is_exhausted()) return std::nullopt;
    }
  }
  if (!may_separate_cosets(program, generators, gates)) return std::nullopt;

  std::map<ModeList, std::vector<CompiledTerm>> terms_by_coset;
  for (const CompiledTerm& term : program.observable) {
    terms_by_coset[generators.compute_remainder(term.modes)].push_back(term);
    if (budget.is_exhausted()) return std::nullopt;
  }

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

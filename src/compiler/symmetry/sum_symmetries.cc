#include "compiler/symmetry/sum_symmetries.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "compiler/symmetry/automorphism_search.h"
#include "compiler/symmetry/group_cost_model.h"
#include "pauli/hashing.h"
#include "pauli/parity_solver.h"

namespace paulimesh {
namespace {

// These limits can determine the group, so they belong to kArithmeticVersion.
constexpr size_t kMinOperationCount = 200'000;
constexpr size_t kOperationsPerEdge = 500;
constexpr size_t kMaxOperationCount = 30'000'000;

// The vertices of the graph are the modes, then the terms, then the parts of the sums that have two. A term is joined
// to its modes and to its part. Parts have the lowest colors, so a limited group prefers maps that exchange none.
class SumSymmetrySearch {
 public:
  SumSymmetrySearch(Algebra algebra, uint32_t mode_count, std::span<const SymbolicSum> sums)
      : algebra_(algebra), mode_count_(mode_count), sums_(sums) {
    for (const SymbolicSum& sum : sums) {
      for (const SymbolicSum::Term& term : sum.terms) terms_.push_back(&term);
      if (sum.has_two_parts()) part_count_ += 2;
    }
  }

  SumSymmetries find_symmetries(uint32_t max_order) {
    ColoredGraph graph = build_graph();
    distinguish_redundant_modes(graph);
    budget_ =
        WorkBudget(std::min(kMinOperationCount + kOperationsPerEdge * graph.get_edge_count(), kMaxOperationCount));
    std::vector<std::pair<VertexPermutation, ModePermutation>> solutions;
    const auto is_admissible = [&](const VertexPermutation& automorphism) {
      std::optional<ModePermutation> permutation = solve_signs(automorphism);
      if (permutation) solutions.emplace_back(automorphism, std::move(*permutation));
      return permutation.has_value();
    };
    std::optional<GroupCostModel> cost_model;
    const auto estimate_cost = [&](std::span<const VertexPermutation> elements) {
      if (!cost_model) cost_model.emplace(algebra_, mode_count_, graph, terms_, sums_.front().terms.size());
      return cost_model->estimate_time(elements);
    };
    const auto [generators, is_complete] = find_automorphisms(
        graph, {part_count_ + mode_count_, max_order, is_admissible, estimate_cost, mode_count_}, budget_);
    SumSymmetries result{{}, std::vector<bool>(sums_.size()), is_complete};
    for (const VertexPermutation& generator : generators) {
      result.generators.push_back(
          std::ranges::find(
              solutions, generator, [](const auto& solution) -> auto& { return solution.first; })
              ->second);
      uint32_t part_vertex = get_first_part_vertex();
      for (size_t index = 0; index < sums_.size(); ++index) {
        if (!sums_[index].has_two_parts()) continue;
        if (generator[part_vertex] != part_vertex) result.are_parts_exchanged[index] = true;
        part_vertex += 2;
      }
    }
    return result;
  }

 private:
  [[nodiscard]] uint32_t get_first_part_vertex() const { return mode_count_ + terms_.size(); }
  [[nodiscard]] bool is_observable_term(size_t index) const { return index < sums_.front().terms.size(); }

  [[nodiscard]] ColoredGraph build_graph() const {
    std::vector<uint32_t> colors(get_first_part_vertex() + part_count_, part_count_);
    std::vector<ColoredGraph::Edge> edges;
    if (algebra_ == Algebra::kPauli) {
      for (uint32_t mode = 0; mode < mode_count_; mode += 2) edges.emplace_back(mode, mode + 1);
    }
    uint32_t term_vertex = mode_count_;
    uint32_t part_vertex = get_first_part_vertex();
    for (const SymbolicSum& sum : sums_) {
      // The colors below the first term's are reserved for distinguish_redundant_modes.
      const uint32_t first_color = part_count_ + mode_count_ + term_vertex;
      for (size_t index = 0; index < sum.terms.size(); ++index, ++term_vertex) {
        colors[term_vertex] = first_color + sum.terms[index].symbol;
        for (const Mode mode : sum.terms[index].modes) edges.emplace_back(mode, term_vertex);
        if (sum.has_two_parts()) edges.emplace_back(part_vertex + (index < sum.first_part_size ? 0 : 1), term_vertex);
      }
      if (!sum.has_two_parts()) continue;
      colors[part_vertex] = colors[part_vertex + 1] = part_vertex - get_first_part_vertex();
      part_vertex += 2;
    }
    return {std::move(colors), edges};
  }

  // Recolors modes whose exchange would change no key of the operator: those that are not connected to the observable,
  // anticommuting ones that only occur together, and qubits without gates that occur alike in the observable.
  void distinguish_redundant_modes(ColoredGraph& graph) const {
    std::vector<bool> is_reached(graph.get_vertex_count());
    std::vector<uint32_t> stack;
    for (uint32_t index = 0; is_observable_term(index); ++index) stack.push_back(mode_count_ + index);
    while (!stack.empty()) {
      const uint32_t vertex = stack.back();
      stack.pop_back();
      for (const uint32_t neighbor : graph.get_neighbors(vertex)) {
        if (!is_reached[neighbor] && neighbor < get_first_part_vertex()) stack.push_back(neighbor);
        is_reached[neighbor] = true;
      }
    }
    const auto hash_terms = [&](uint32_t mode) {
      uint64_t hash = 0;
      for (const uint32_t neighbor : graph.get_neighbors(mode)) {
        if (neighbor >= mode_count_) hash = mix_hash(hash, neighbor);
      }
      return hash;
    };
    const auto has_gates = [&](uint32_t mode) {
      return graph.get_neighbors(mode).back() >= mode_count_ + sums_.front().terms.size();
    };
    boost::unordered_flat_map<uint64_t, uint32_t> twin_counts;
    for (uint32_t mode = 0; mode < mode_count_; ++mode) {
      uint64_t hash = hash_terms(mode);
      if (algebra_ == Algebra::kPauli) {
        hash = mix_hash(hash, has_gates(mode) || has_gates(mode ^ 1) ? mode / 2 : hash_terms(mode ^ 1));
      }
      graph.set_color(mode, part_count_ + (is_reached[mode] ? twin_counts[hash]++ : mode_count_ + mode));
    }
  }

  // Variable m is the sign of mode m, and variable mode_count_ that of the observable. Each term gives an equation.
  ParitySolver build_sign_equations() {
    ParitySolver solver(mode_count_ + 1, &budget_);
    for (size_t index = 0; index < terms_.size(); ++index) {
      ShortModeList variables = terms_[index]->modes;
      if (is_observable_term(index)) variables.push_back(static_cast<Mode>(mode_count_));
      solver.add_equation(view_modes(variables));
    }
    return solver;
  }

  // Returns signs with which `automorphism` maps each term exactly to its image, if there are any.
  std::optional<ModePermutation> solve_signs(const VertexPermutation& automorphism) {
    if (!solver_) solver_ = build_sign_equations();
    ModePermutation permutation = make_identity_permutation(mode_count_);
    std::copy_n(automorphism.begin(), mode_count_, permutation.images.begin());
    std::vector<uint8_t> sign_errors(terms_.size());
    ShortModeList image;
    for (size_t index = 0; index < terms_.size(); ++index) {
      const SymbolicSum::Term& term = *terms_[index];
      budget_.charge_operations(term.modes.size() + term.modes.size() * term.modes.size() / 16);
      if (budget_.is_exhausted()) return std::nullopt;
      const bool is_negative =
          permute_mode_list(algebra_, permutation, view_modes(term.modes), image) != term.is_negative;
      sign_errors[index] = is_negative != terms_[automorphism[mode_count_ + index] - mode_count_]->is_negative ? 1 : 0;
    }
    permutation.is_negated = solver_->solve_system(sign_errors);
    permutation.negates_observable = permutation.is_negated.back() != 0;
    permutation.is_negated.pop_back();
    for (size_t index = 0; index < terms_.size(); ++index) {
      uint8_t error = sign_errors[index] ^ (permutation.negates_observable && is_observable_term(index) ? 1 : 0);
      for (const Mode mode : terms_[index]->modes) error ^= permutation.is_negated[mode];
      if (error != 0) return std::nullopt;
    }
    return permutation;
  }

  Algebra algebra_;
  uint32_t mode_count_;
  std::span<const SymbolicSum> sums_;
  std::vector<const SymbolicSum::Term*> terms_;
  uint32_t part_count_ = 0;
  WorkBudget budget_{0};
  std::optional<ParitySolver> solver_;  // Built for the first automorphism.
};

}  // namespace

SumSymmetries find_sum_symmetries(Algebra algebra, uint32_t mode_count, std::span<const SymbolicSum> sums,
                                  uint32_t max_order) {
  return SumSymmetrySearch(algebra, mode_count, sums).find_symmetries(max_order);
}

}  // namespace paulimesh

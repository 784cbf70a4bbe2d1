#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/program.h"

namespace paulimesh {

// A weighted sample of the stored terms of an operator between two steps.
struct OperatorSample {
  struct Term {
    uint32_t mode_count = 0;
    uint32_t rank = 0;    // Of the worker that stores it.
    float weight = 1;     // Inversely proportional to the probability with which the term was drawn.
    float magnitude = 0;  // Over the branch cutoff.
  };

  size_t step_index = 0;           // The program's step that follows.
  double step_count = 1;           // The number of steps that the sample stands for.
  double weighted_step_count = 1;  // The sum of their term counts, over `term_count`.
  double term_count = 1;           // Of the sampled operator.
  std::vector<Term> terms{};
  ModeList modes{};  // Of all terms, in their order.

  void append_term(const Term& term, std::span<const Mode> term_modes) {
    terms.emplace_back(term).mode_count = static_cast<uint32_t>(term_modes.size());
    modes.insert(modes.end(), term_modes.begin(), term_modes.end());
  }

  // Calls `visit_term` with each term and its modes.
  template <typename Visitor>
  void visit_terms(const Visitor& visit_term) const {
    const Mode* term_modes = modes.data();
    for (const Term& term : terms) {
      visit_term(term, std::span(term_modes, term.mode_count));
      term_modes += term.mode_count;
    }
  }

  [[nodiscard]] size_t get_byte_count() const {
    return terms.capacity() * sizeof(Term) + modes.capacity() * sizeof(Mode);
  }
};

// The gates that act on a sample: those of the next few steps, as far as they are in the sample's basis.
struct NextGates {
  std::vector<const CompiledGate*> gates;
  std::vector<const Round*> rounds;  // Of each gate.
  double step_count = 0;             // The number of steps that `gates` come from.
};
NextGates list_next_gates(const Program& program, size_t step_index);

}  // namespace paulimesh

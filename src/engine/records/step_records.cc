#include "engine/records/step_records.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {

double choose_norm_scale(const Program& program) {
  constexpr double kMinUnscaledMagnitude = 0x1p-256;
  constexpr double kNormScale = 0x1p700;  // Moves every smaller magnitude into [2^-374, 2^444].
  const auto is_small = [](const CompiledTerm& term) { return std::abs(term.coefficient) < kMinUnscaledMagnitude; };
  const bool may_underflow = !program.observable.empty() && std::ranges::all_of(program.observable, is_small) &&
                             std::ranges::all_of(program.conserved_terms, is_small);
  return may_underflow ? kNormScale : 1;
}

void add_conserved_terms(std::span<const CompiledTerm> terms, const Evaluator& evaluator, RunResult& result) {
  PauliString string;
  for (const CompiledTerm& term : terms) {
    evaluator.get_basis().multiply_modes(term.modes, string);
    for (size_t state = 0; state < result.values.size(); ++state)
      result.values[state].back() += term.coefficient * evaluator.get_expectation(string, state);
    const double coefficient = term.coefficient * result.norm_scale;
    result.steps.back().retained_norm_squared += coefficient * coefficient;
  }
  result.steps.back().term_count += terms.size();
}

}  // namespace paulimesh

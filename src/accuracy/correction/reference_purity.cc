#include "accuracy/correction/reference_purity.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>
#include <vector>

#include "circuit/states/prepared_state.h"

namespace paulimesh::correction {
namespace {

// A smaller impurity is a rounding error.
constexpr double kMinImpurity = 1e-8;

double sum_squares(std::span<const double> values) {
  return std::inner_product(values.begin(), values.end(), values.begin(), 0.0);
}

// Returns 1 - <Z>^2 for each qubit of a diagonal product. It is empty for other states, which count as pure.
std::vector<double> list_qubit_impurities(const PreparedState* state, uint32_t qubit_count) {
  std::vector<double> impurities;
  if (state == nullptr || !state->is_diagonal_product()) return impurities;
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    const double expectation = state->get_expectation(PauliString(qubit_count, {{qubit, Pauli::kZ}}));
    impurities.push_back(1 - expectation * expectation);
  }
  return impurities;
}

// Returns the impurity of `state` that `qubit_impurities` do not explain. A pair of qubits with a small correlation c
// that the model splits adds about 2 c^2.
double compute_excess_impurity(const ReferenceModel& model, std::span<const double> state,
                               std::span<const double> qubit_impurities) {
  const size_t mode_count = model.layouts.size();
  if (model.algebra == Algebra::kMajorana) {
    return static_cast<double>(mode_count) / 2 - sum_squares(state.subspan(kIdentityEntry + 1)) -
           std::accumulate(qubit_impurities.begin(), qubit_impurities.end(), 0.0);
  }
  // The initial state's purity over that of `state`. Each can underflow, so the exponent is separate.
  double mantissa = 1;
  int exponent = 0;
  const auto multiply_ratio = [&](double factor) {
    int added_exponent = 0;
    mantissa = std::frexp(mantissa * factor, &added_exponent);
    exponent += added_exponent;
  };
  for (const double impurity : qubit_impurities) multiply_ratio(1 - impurity / 2);
  for (size_t begin = 0, end = 0; begin < mode_count; begin = end) {
    while (end < mode_count && model.layouts[end].group == model.layouts[begin].group) ++end;
    const size_t string_count = size_t{1} << (end - begin);
    const double square_sum = 1 + sum_squares(state.subspan(model.layouts[begin].offset + 1, string_count - 1));
    multiply_ratio(std::sqrt(static_cast<double>(string_count)) / square_sum);
  }
  return 2 * (std::ldexp(mantissa, exponent) - 1);
}

// Whether `state` is Gaussian in `basis`, a mixture of such states, or a chain of a Gibbs state.
bool is_gaussian_mixture(const PreparedState& state, const Basis& basis) {
  return state.is_sampled() || state.make_orbit_evaluator(basis, {}) != nullptr;
}

}  // namespace

double measure_missing_entanglement(const ReferenceTables& reference, const Program& program, const Basis& basis) {
  double max_impurity = 0;
  for (size_t index = 0; index < program.initial_states.size(); ++index) {
    const PreparedState* state = program.prepared_states.empty() ? nullptr : program.prepared_states[index].get();
    const double impurity = compute_excess_impurity(reference.get_model(), reference.get_initial_state(index),
                                                    list_qubit_impurities(state, basis.get_qubit_count()));
    if (impurity < std::max(kMinImpurity, max_impurity)) continue;
    if (state == nullptr || !is_gaussian_mixture(*state, basis)) max_impurity = impurity;
  }
  return std::min(std::sqrt(max_impurity / 2), 1.0);
}

}  // namespace paulimesh::correction

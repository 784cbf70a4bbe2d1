#include "accuracy/correction/reference_purity.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "circuit/states/prepared_state.h"

namespace paulimesh::correction {
namespace {

// A smaller impurity is a rounding error.
constexpr double kMinImpurity = 1e-8;

double sum_squares(std::span<const double> values) {
  return std::inner_product(values.begin(), values.end(), values.begin(), 0.0);
}

// It is 0 for a pure `state`. A pair of qubits with the correlation c that the model splits adds about 2 c^2.
double compute_impurity(const ReferenceModel& model, std::span<const double> state) {
  const size_t mode_count = model.layouts.size();
  if (model.algebra == Algebra::kMajorana)
    return static_cast<double>(mode_count) / 2 - sum_squares(state.subspan(kIdentityEntry + 1));
  double impurity = 0;
  for (size_t begin = 0, end = 0; begin < mode_count; begin = end) {
    while (end < mode_count && model.layouts[end].group == model.layouts[begin].group) ++end;
    const size_t string_count = size_t{1} << (end - begin);
    const double square_sum = 1 + sum_squares(state.subspan(model.layouts[begin].offset + 1, string_count - 1));
    impurity += 2 * (1 - square_sum / std::sqrt(static_cast<double>(string_count)));
  }
  return impurity;
}

// Whether `state` itself explains the impurity of its reference.
bool is_classical_mixture(const PreparedState& state, const Basis& basis) {
  const bool is_gaussian = state.make_orbit_evaluator(basis, {}) != nullptr;
  if (is_gaussian || state.is_sampled()) return true;
  const uint32_t qubit_count = basis.get_qubit_count();
  for (uint32_t qubit = 0, end = state.is_diagonal_product() ? qubit_count : 0; qubit < end; ++qubit) {
    if (std::abs(state.get_expectation(PauliString(qubit_count, {{qubit, Pauli::kZ}}))) < 1 - kMinImpurity) return true;
  }
  return false;
}

}  // namespace

double measure_missing_entanglement(const ReferenceTables& reference, const Program& program, const Basis& basis) {
  double max_impurity = 0;
  for (size_t index = 0; index < program.initial_states.size(); ++index) {
    const double impurity = compute_impurity(reference.get_model(), reference.get_initial_state(index));
    if (impurity < std::max(kMinImpurity, max_impurity)) continue;
    if (program.prepared_states.empty() || !is_classical_mixture(*program.prepared_states[index], basis))
      max_impurity = impurity;
  }
  return std::min(std::sqrt(max_impurity / 2), 1.0);
}

}  // namespace paulimesh::correction

#include "circuit/sites/state_comparer.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace paulimesh {
namespace {

// The orbitals of a Fermi sea have rounding errors.
constexpr double kCorrelationTolerance = 1e-13;

// Returns nothing unless `recipe` applies quarter turns to a product of Pauli eigenstates.
std::vector<PauliString> list_recipe_stabilizers(const StateRecipe& recipe) {
  const auto qubit_count = static_cast<uint32_t>(recipe.bloch_vectors.size());
  std::vector<PauliString> stabilizers;
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    const auto [x, y, z] = recipe.bloch_vectors[qubit];
    if (std::max({std::abs(x), std::abs(y), std::abs(z)}) != 1) return {};
    const Pauli axis = std::abs(x) == 1 ? Pauli::kX : std::abs(y) == 1 ? Pauli::kY : Pauli::kZ;
    stabilizers.emplace_back(qubit_count, SparsePauli{{qubit, axis}});
  }
  for (const Rotation& rotation : recipe.rotations) {
    if (std::abs(rotation.constant) != std::numbers::pi / 2) return {};
    const PauliString generator(qubit_count, rotation.generator);
    for (PauliString& stabilizer : stabilizers) {
      if (stabilizer.anticommutes_with(generator)) (stabilizer *= generator).phase = 0;
    }
  }
  return stabilizers;
}

}  // namespace

StateComparer::StateComparer(const InitialState& state, const PreparedState* prepared, bool is_fermionic)
    : prepared_(prepared) {
  if (state.recipe && state.recipe->sampled_state) return;
  if (state.recipe && !state.recipe->correlations.empty()) {
    // They also determine the open shells, which are their eigenvectors with fractional eigenvalues.
    if (is_fermionic && state.recipe->rotations.empty()) correlations_ = &state.recipe->correlations;
  } else if (state.recipe && !state.recipe->rotations.empty()) {
    stabilizers_ = list_recipe_stabilizers(*state.recipe);
  } else {
    bloch_vectors_ = state.recipe ? state.recipe->bloch_vectors : list_bloch_vectors(state.symbols);
    const auto is_transverse = [](const BlochVector& vector) { return vector[0] != 0 || vector[1] != 0; };
    if (is_fermionic && std::ranges::any_of(bloch_vectors_, is_transverse)) bloch_vectors_.clear();
  }
}

// The images are equal if the state is invariant under the inverse of `first` followed by `second`.
bool StateComparer::has_equal_images(const QubitPermutation& first, const QubitPermutation& second) const {
  if (correlations_ == nullptr && stabilizers_.empty()) return false;
  QubitPermutation quotient = first;
  for (size_t qubit = 0; qubit < first.images.size(); ++qubit)
    quotient.images[first.images[qubit]] = second.images[qubit];
  if (correlations_ == nullptr) {
    PauliString image;
    return std::ranges::all_of(stabilizers_, [&](const PauliString& stabilizer) {
      quotient.map_string(stabilizer, image);
      return prepared_->get_expectation(image) == prepared_->get_expectation(stabilizer);
    });
  }
  const ComplexMatrix& matrix = *correlations_;
  for (size_t row = 0; row < matrix.size(); ++row) {
    for (size_t column = 0; column <= row; ++column) {
      const std::complex<double> difference =
          matrix[row][column] - matrix[quotient.images[row]][quotient.images[column]];
      if (std::abs(difference.real()) + std::abs(difference.imag()) > kCorrelationTolerance) return false;
    }
  }
  return true;
}

}  // namespace paulimesh

#pragma once

#include <array>
#include <complex>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "circuit/model/job.h"
#include "circuit/model/thermal_state_summary.h"
#include "circuit/states/prepared_state.h"

namespace paulimesh {

// The expectation values of X, Y and Z.
using BlochVector = std::array<double, 3>;

// A square matrix, by rows.
using ComplexMatrix = std::vector<std::vector<std::complex<double>>>;

// Degenerate orbitals that hold a fixed number of fermions, in all ways with equal probability.
struct OpenShell {
  size_t orbital_count = 0;
  size_t particle_count = 0;
  ComplexMatrix correlations{};  // Of the filled shell, on the modes from `first_mode` on.
  size_t first_mode = 0;
};

// A product state or a state of free fermions, followed by rotations, or else a sampled state.
struct StateRecipe {
  std::vector<BlochVector> bloch_vectors{};  // One for each qubit, unless there are `correlations`.
  ComplexMatrix correlations{};              // <c+_row c_column>.
  std::vector<OpenShell> open_shells{};      // `correlations` includes their mean. Without any, it is Gaussian.
  std::vector<Rotation> rotations{};         // In circuit order, without parameters.
  // If these are set, they replace the other fields: one Markov chain of a Gibbs state, and that state's summary.
  std::shared_ptr<const PreparedState> sampled_state{};
  std::shared_ptr<const ThermalStateSummary> thermal_summary{};

  [[nodiscard]] bool is_product() const { return correlations.empty() && rotations.empty() && !sampled_state; }
};

enum class StateForm : uint8_t {
  kTables,  // A cluster is a table of all its expectation values, which is the fastest to evaluate.
  // A state is Gaussian if possible. Otherwise a large pure cluster is a state vector, which is far smaller than its
  // table and faster to rotate.
  kCompact,
  // A large pure cluster is a state vector whose parities are all 0, since finding them takes as long as a table. It
  // suits a single evaluation, and no error bars.
  kVectors,
};

// The symbols are those of Job::initial_states.
std::vector<BlochVector> list_bloch_vectors(std::string_view symbols);

// Returns the state after `recipe` and then `rotations`, or null if its expectation values have no efficient form.
//
// Clifford rotations are moved to the end, where they only map strings. The other rotations must then either form
// clusters of few qubits in a product state, or keep the state Gaussian. `operation_count` accumulates the work, and
// the result is also null beyond kMaxPreparationOperationCount.
std::shared_ptr<const PreparedState> prepare_state(const StateRecipe& recipe, std::span<const Rotation> rotations,
                                                   uint32_t qubit_count, StateForm form, double& operation_count);

}  // namespace paulimesh

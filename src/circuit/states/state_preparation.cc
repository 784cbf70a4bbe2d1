#include "circuit/states/state_preparation.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "circuit/model/input_limits.h"
#include "circuit/states/cluster_state.h"
#include "circuit/states/gaussian_state.h"
#include "circuit/states/mapped_state.h"
#include "pauli/tableau.h"

namespace paulimesh {
namespace {

// The tolerance of the compiler for the same decision.
constexpr double kCliffordTolerance = 1e-14;

struct CliffordMap {
  [[nodiscard]] PauliString map_string(const PauliString& string) const {
    thread_local BlockString image;
    frame.map_pauli(BlockString(string), image);
    return image.convert_to_dense(frame.get_qubit_count());
  }

  Tableau frame;
};

// A state followed by a Clifford circuit C, whose `frame` maps a string P to C+ P C.
class TransformedState : public MappedState<CliffordMap> {
 public:
  TransformedState(std::shared_ptr<const PreparedState> state, Tableau frame)
      : MappedState(std::move(state), {std::move(frame)}) {}

  // The rows count as dense strings, so the limit on prepared states does not depend on the gates.
  [[nodiscard]] uint64_t get_byte_count() const override {
    const uint64_t qubit_count = get_map().frame.get_qubit_count();
    return get_state().get_byte_count() + 2 * qubit_count * (sizeof(PauliString) + qubit_count / 4 + 64);
  }
};

}  // namespace

std::vector<BlochVector> list_bloch_vectors(std::string_view symbols) {
  std::vector<BlochVector> vectors(symbols.size());
  for (size_t qubit = 0; qubit < symbols.size(); ++qubit) {
    const size_t index = std::string_view("+-rl01").find(symbols[qubit]);
    if (index != std::string_view::npos) vectors[qubit][index / 2] = index % 2 == 0 ? 1 : -1;
  }
  return vectors;
}

std::shared_ptr<const PreparedState> prepare_state(const StateRecipe& recipe, std::span<const Rotation> rotations,
                                                   uint32_t qubit_count, StateForm form, double& operation_count) {
  constexpr double kQuarterTurn = std::numbers::pi / 2;
  Tableau frame(qubit_count);
  bool has_clifford_gates = false;
  std::vector<Rotation> inner_rotations;
  uint64_t inner_factor_count = 0;
  for (const std::span<const Rotation> part : {std::span<const Rotation>(recipe.rotations), rotations}) {
    for (const Rotation& rotation : part) {
      operation_count += static_cast<double>(rotation.generator.size()) * (40 + qubit_count / 4.0);
      if (operation_count > kMaxPreparationOperationCount ||
          inner_factor_count > kMaxPreparedStateBytes / sizeof(PauliFactor))
        return nullptr;
      const double turn_count = std::nearbyint(rotation.constant / kQuarterTurn);
      if (std::abs(turn_count) < 1e3 && std::abs(rotation.constant - turn_count * kQuarterTurn) <= kCliffordTolerance) {
        const auto quarter_turns = static_cast<uint32_t>(static_cast<int32_t>(turn_count) & 3);
        if (quarter_turns != 0) frame.prepend_rotation(rotation.generator, 4 - quarter_turns);
        has_clifford_gates = true;
        continue;
      }
      BlockString image;
      frame.map_pauli(rotation.generator, image);
      const PauliString generator = image.convert_to_dense(qubit_count);
      inner_rotations.push_back(
          {generator.list_factors(), generator.phase == 0 ? rotation.constant : -rotation.constant, {}});
      inner_factor_count += inner_rotations.back().generator.size();
    }
  }
  if (recipe.sampled_state && !inner_rotations.empty()) return nullptr;
  std::shared_ptr<const PreparedState> state = recipe.sampled_state;
  const bool is_product = state == nullptr && recipe.correlations.empty();
  if (is_product && form != StateForm::kCompact)
    state = make_cluster_state(recipe.bloch_vectors, inner_rotations, operation_count, form);
  if (state == nullptr) state = make_gaussian_state(recipe, inner_rotations, qubit_count, operation_count);
  if (state == nullptr && is_product && form == StateForm::kCompact)
    state = make_cluster_state(recipe.bloch_vectors, inner_rotations, operation_count, form);
  if (state == nullptr || !has_clifford_gates) return state;
  return std::make_shared<TransformedState>(std::move(state), std::move(frame));
}

}  // namespace paulimesh

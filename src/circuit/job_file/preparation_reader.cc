#include "circuit/job_file/preparation_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "circuit/model/angle_limit.h"

namespace paulimesh {
namespace {

std::optional<std::vector<Rotation>> list_constant_rotations(const Circuit& circuit,
                                                             std::span<const double> parameter_values) {
  std::vector<Rotation> rotations;
  for (const std::vector<Gate>& layer : circuit.layers) {
    for (const Gate& gate : layer) {
      const auto* unitary = std::get_if<UnitaryGate>(&gate);
      if (unitary == nullptr) return std::nullopt;
      for (const Rotation& rotation : unitary->rotations) {
        if (!rotation.parameter_terms.empty() && parameter_values.empty()) return std::nullopt;
        double angle = rotation.constant;
        for (const ParameterTerm& term : rotation.parameter_terms)
          angle += term.scale * parameter_values[term.parameter];
        if (!(std::abs(angle) <= kMaxAngleMagnitude)) return std::nullopt;
        rotations.push_back({rotation.generator, angle, {}});
      }
    }
  }
  return rotations;
}

bool prepare_states(std::span<const InitialState> states, std::span<const Rotation> rotations, StateForm form,
                    Job& job) {
  double operation_count = 0;
  uint64_t byte_count = 0;
  for (const InitialState& state : states) {
    auto prepared = prepare_state(state.recipe ? *state.recipe : StateRecipe{list_bloch_vectors(state.symbols)},
                                  rotations, job.qubit_count, form, operation_count);
    if (prepared != nullptr) byte_count += prepared->get_byte_count();
    if (prepared == nullptr || byte_count > kMaxPreparedStateBytes) {
      job.prepared_states.clear();
      return false;
    }
    job.prepared_states.push_back(std::move(prepared));
  }
  job.initial_states.assign(states.size(), std::string(job.qubit_count, 'm'));
  return true;
}

}  // namespace

bool set_initial_states(const JsonField& root, std::span<const InitialState> states, const Circuit* preparation,
                        std::span<const double> fixed_parameter_values, const ParseOptions& options, Job& job) {
  for (size_t index = 0; index < states.size(); index += kThermalChainCount) {
    const std::optional<StateRecipe>& recipe = states[index].recipe;
    if (recipe && recipe->thermal_summary) job.thermal_states.push_back(*recipe->thermal_summary);
  }
  if (preparation != nullptr) {
    const auto rotations = list_constant_rotations(*preparation, fixed_parameter_values);
    if (rotations && prepare_states(states, *rotations, StateForm::kTables, job)) return true;
    // A stored job of an earlier arithmetic is read with the circuit that computed it.
    if (rotations && !options.precedes_version_7() && prepare_states(states, *rotations, StateForm::kCompact, job))
      return true;
  }
  if (std::ranges::none_of(states, [](const InitialState& state) { return state.recipe.has_value(); })) {
    for (const InitialState& state : states) job.initial_states.push_back(state.symbols);
  } else if (!prepare_states(states, {}, StateForm::kTables, job)) {
    root.throw_error(fmt::format("the {} prepared states exceed the limit of {} bytes or {} operations", states.size(),
                                 kMaxPreparedStateBytes, kMaxPreparationOperationCount));
  }
  return preparation == nullptr;
}

}  // namespace paulimesh

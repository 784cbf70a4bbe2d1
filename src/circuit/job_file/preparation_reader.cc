#include "circuit/job_file/preparation_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "circuit/states/parametric_preparation.h"

namespace paulimesh {
namespace {

bool set_prepared_states(std::span<const InitialState> states, std::span<const Rotation> rotations,
                         std::span<const StateForm> forms, Job& job) {
  job.prepared_states = prepare_states(states, rotations, forms, job.qubit_count);
  if (job.prepared_states.empty()) return false;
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
  const std::span<const StateForm> table_form = std::span(kStateForms).first(1);
  if (auto rotations = preparation != nullptr ? list_rotations(*preparation) : std::nullopt) {
    // A stored job of an earlier arithmetic is read with the circuit that computed it.
    if (const auto bound_rotations = bind_parameters(*rotations, fixed_parameter_values)) {
      if (set_prepared_states(states, *bound_rotations, options.precedes_version_7() ? table_form : kStateForms, job))
        return true;
    } else if (options.arithmetic_version >= 9 && options.stores_qasm_gates) {
      job.parametric_preparation = std::make_shared<const ParametricPreparation>(ParametricPreparation{
          {states.begin(), states.end()}, std::move(*rotations), preparation->layers.size(), job.circuit.has_layers});
    }
  }
  if (std::ranges::none_of(states, [](const InitialState& state) { return state.recipe.has_value(); })) {
    for (const InitialState& state : states) job.initial_states.push_back(state.symbols);
  } else if (!set_prepared_states(states, {}, table_form, job)) {
    root.throw_error(fmt::format("the {} prepared states exceed the limit of {} bytes or {} operations", states.size(),
                                 kMaxPreparedStateBytes, kMaxPreparationOperationCount));
  }
  return preparation == nullptr;
}

}  // namespace paulimesh

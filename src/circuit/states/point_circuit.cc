#include "circuit/states/point_circuit.h"

#include <algorithm>
#include <iterator>

#include "circuit/states/parametric_preparation.h"

namespace paulimesh {
namespace {

// The later layers are not copied, since they may not fit in memory twice.
Job copy_point_job(const Job& job, size_t point) {
  // The binding does not compile unless it names every field.
  const auto& [name, qubit_count, circuit, time_step, trotter_order, model_text, metadata_text, observables,
               initial_states, prepared_states, parametric_preparation, shifted_states, thermal_states, truncations,
               convergence_tolerance, accuracy, parameter_names, parameter_order, parameter_points, point_layer_counts,
               output_repetitions, gradient, use_symmetry, computes_corrections, arithmetic_version, priority,
               resources, checkpoint] = job;
  const auto layers_end =
      circuit.layers.begin() + static_cast<ptrdiff_t>(std::min(point_layer_counts.at(point), circuit.layers.size()));
  Circuit point_circuit{{circuit.layers.begin(), layers_end}, circuit.repeat, circuit.has_layers};
  point_circuit.layers.resize(point_layer_counts[point]);
  return {name,
          qubit_count,
          std::move(point_circuit),
          time_step,
          trotter_order,
          model_text,
          metadata_text,
          observables,
          initial_states,
          prepared_states,
          {},
          shifted_states,
          thermal_states,
          truncations,
          convergence_tolerance,
          accuracy,
          parameter_names,
          parameter_order,
          parameter_points,
          {},
          output_repetitions,
          gradient,
          use_symmetry,
          computes_corrections,
          arithmetic_version,
          priority,
          resources,
          checkpoint};
}

// Replaces the layers of `preparation` in `job` by the states that they give, if those have an efficient form.
void prepare_point_states(const ParametricPreparation& preparation, size_t point, Job& job) {
  const auto rotations = bind_parameters(preparation.rotations, job.parameter_points.at(point));
  if (!rotations) return;
  // A point evaluates its operator once, unless it has corrections.
  const std::array vector_form = {StateForm::kVectors};
  const auto forms = job.computes_corrections ? std::span<const StateForm>(kStateForms) : vector_form;
  PreparedStates states = prepare_states(preparation.states, *rotations, forms, job.qubit_count);
  if (states.empty()) return;
  if (job.gradient) {
    const auto storage = job.computes_corrections ? ShiftedStateStorage::kResident : ShiftedStateStorage::kOnDemand;
    job.shifted_states = prepare_shifted_states(preparation, *rotations, states, storage, job.qubit_count);
    if (!job.shifted_states) return;
  }
  job.prepared_states = std::move(states);
  job.initial_states.assign(job.prepared_states.size(), std::string(job.qubit_count, 'm'));
  std::vector<std::vector<Gate>>& layers = job.circuit.layers;
  layers.erase(layers.begin(), layers.begin() + static_cast<ptrdiff_t>(preparation.layer_count));
  if (layers.empty()) layers.emplace_back();
  job.circuit.has_layers = preparation.circuit_has_layers;
}

}  // namespace

Job select_point_circuit(const Job& job, size_t point) {
  Job point_job = copy_point_job(job, point);
  if (job.parametric_preparation) prepare_point_states(*job.parametric_preparation, point, point_job);
  std::vector<std::vector<Gate>>& layers = point_job.circuit.layers;
  if (point_job.circuit.has_layers) return point_job;
  for (size_t index = 1; index < layers.size(); ++index)
    std::ranges::move(layers[index], std::back_inserter(layers[0]));
  layers.resize(1);
  return point_job;
}

}  // namespace paulimesh

#include "circuit/model/point_circuit.h"

#include <algorithm>
#include <iterator>

namespace paulimesh {
namespace {

// The later layers are not copied, since they may not fit in memory twice.
Job copy_point_job(const Job& job, size_t point) {
  // The binding does not compile unless it names every field.
  const auto& [name, qubit_count, circuit, time_step, trotter_order, model_text, metadata_text, observables,
               initial_states, prepared_states, thermal_states, truncations, convergence_tolerance, accuracy,
               parameter_names, parameter_order, parameter_points, point_layer_counts, output_repetitions, gradient,
               use_symmetry, computes_corrections, arithmetic_version, priority, resources, checkpoint] = job;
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

}  // namespace

Job select_point_circuit(const Job& job, size_t point) {
  Job point_job = copy_point_job(job, point);
  std::vector<std::vector<Gate>>& layers = point_job.circuit.layers;
  if (job.circuit.has_layers) return point_job;
  for (size_t index = 1; index < layers.size(); ++index)
    std::ranges::move(layers[index], std::back_inserter(layers[0]));
  layers.resize(1);
  return point_job;
}

}  // namespace paulimesh

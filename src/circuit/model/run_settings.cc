#include "circuit/model/run_settings.h"

namespace paulimesh {

Truncation scale_truncation(const Job& job, size_t observable, size_t truncation) {
  const double scale = job.observables.at(observable).cutoff_scale;
  Truncation scaled = job.truncations.at(truncation);
  scaled.cutoff *= scale;
  scaled.branch_cutoff *= scale;
  return scaled;
}

// Every angle of a model's Trotter step is proportional to the time step.
Job halve_time_step(Job job) {
  for (std::vector<Gate>& layer : job.circuit.layers) {
    for (Gate& gate : layer) {
      for (Rotation& rotation : std::get<UnitaryGate>(gate).rotations) {
        rotation.constant /= 2;
        for (ParameterTerm& term : rotation.parameter_terms) term.scale /= 2;
      }
    }
  }
  job.circuit.repeat *= 2;
  job.time_step = job.time_step.value() / 2;
  job.gradient = false;
  return job;
}

}  // namespace paulimesh

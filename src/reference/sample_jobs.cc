#include "reference/sample_jobs.h"

#include <numeric>

#include "reference/hubbard_quench.h"
#include "reference/random_jobs.h"

namespace paulimesh {

std::vector<SampleJob> list_sample_jobs() {
  RandomJobOptions dense;
  dense.qubit_count = 9;
  dense.layer_count = 5;
  dense.repeat = 4;
  dense.clifford_fraction = 0.15;
  dense.cutoff = 1e-3;

  RandomJobOptions long_keys;
  long_keys.qubit_count = 200;
  long_keys.active_qubits.resize(40);
  std::iota(long_keys.active_qubits.begin(), long_keys.active_qubits.end(), 110);
  long_keys.repeat = 4;
  long_keys.layer_count = 4;
  long_keys.max_factor_count = 7;
  long_keys.max_angle = 0.7;
  long_keys.cutoff = 3e-4;

  RandomJobOptions gradient = dense;
  gradient.parameter_count = 7;
  gradient.special_angle_fraction = 0.3;
  gradient.cutoff = 4e-3;

  return {{"dense", make_random_job(dense, 1)},
          {"long_keys", make_random_job(long_keys, 2)},
          {"hubbard", make_hubbard_job({.time_step = 0.1, .step_count = 5}, 5e-4)},
          {"orbit_rounds", make_hubbard_job({.time_step = 0.1, .step_count = 5}, 3e-4), EnginePath::kOrbitRounds},
          {"streamed_orbits", make_hubbard_job({.size = 4, .time_step = 0.2, .step_count = 4}, 2e-3),
           EnginePath::kStreamedOrbits},
          {"gradient", make_random_job(gradient, 3)}};
}

}  // namespace paulimesh

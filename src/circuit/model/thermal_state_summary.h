#pragma once

#include <cstddef>

namespace paulimesh {

// Each Gibbs state of a job file is this many consecutive states of the job, one for each independent Markov chain.
inline constexpr size_t kThermalChainCount = 8;

// What a result reports of a Gibbs state.
struct ThermalStateSummary {
  double temperature = 0;
  double min_temperature = 0;  // The lowest at which the job would be accepted, unless the signs cancel.
  size_t sample_count = 0;     // Of all chains.
  size_t slice_count = 0;
  double mean_sign = 1;
  // What the spread of the chains does not show, for an observable whose 1-norm is 1.
  double systematic_error = 0;
};

}  // namespace paulimesh

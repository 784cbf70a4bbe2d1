#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "circuit/job_file/json_field.h"
#include "circuit/model/job.h"

namespace paulimesh {

// Steps that may differ from each other. A value after step k needs a propagation of its own, from k back to 0.
struct StepSequence {
  std::optional<double> time_step{};
  std::function<std::vector<std::vector<Gate>>(size_t step)> make_step;
  // If the steps lack their OpenQASM gates: an upper bound on those of one step, and a function that reads them.
  uint64_t max_omitted_byte_count = 0;
  std::function<void()> restore_gates{};
};

// Replaces the job's circuit by `preparation` and one step for each repetition. `field` is "circuit" or "model".
// Each of its "output_steps" multiplies the job's parameter points, with the further parameter "time" or "repetition".
void unroll_circuit(const JsonField& field, const StepSequence& steps, std::optional<Circuit> preparation,
                    bool has_gradient, Job& job);

}  // namespace paulimesh

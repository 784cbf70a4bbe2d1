#pragma once

#include <cstdint>

#include "compiler/program.h"

namespace paulimesh {

// A step of a run. Without a gradient the run is one forward pass over the program's steps. With one, it is a forward
// and a backward pass for each initial state; the backward pass inverts the steps, last first.
struct ScheduledStep {
  size_t program_step = 0;
  size_t state_index = 0;
  bool is_backward = false;
  bool ends_pass = false;
  uint64_t first_layer = 0;  // The layers of all passes that are complete before the step.
};

inline uint64_t count_passes(const Program& program) {
  return program.gradient ? 2 * program.initial_states.size() : 1;
}

// `step_index` may be the number of steps in all passes, which gives the final layer count.
inline ScheduledStep get_scheduled_step(const Program& program, uint64_t step_index) {
  const uint64_t step_count = program.steps.size();
  const uint64_t pass = step_index / step_count;
  const uint64_t position = step_index % step_count;
  const bool is_backward = program.gradient && pass % 2 == 1;
  const size_t program_step = is_backward ? step_count - 1 - position : position;
  const uint64_t layer_count = program.steps.back().end_layer;
  const uint64_t forward_layer = position == 0 ? 0 : program.steps[position - 1].end_layer;
  return {program_step, pass / 2, is_backward, position + 1 == step_count,
          pass * layer_count + (is_backward ? layer_count - program.steps[program_step].end_layer : forward_layer)};
}

}  // namespace paulimesh

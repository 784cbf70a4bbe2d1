#pragma once

#include <cstdint>

#include "compiler/program.h"

namespace paulimesh {

// A weight limit removes terms of any size, and the inverse of a noise channel amplifies truncation errors, so a
// backward pass could not restore the operator. The first pass then computes the values, and one further forward pass
// for each parameter has its exact derivative as the tangent.
inline bool has_forward_mode_gradient(const Program& program) {
  return program.has_noisy_gradient ||
         (program.gradient && program.truncation.limits.has_limit() && program.arithmetic_version >= 5);
}

inline bool has_backward_passes(const Program& program) {
  return program.gradient && !has_forward_mode_gradient(program);
}

// A step of a run. Without a gradient the run is one forward pass over the program's steps. With has_backward_passes,
// it is a forward and a backward pass for each initial state; the backward pass inverts the steps, last first.
struct ScheduledStep {
  size_t program_step = 0;
  size_t state_index =
      0;  // The number of earlier forward passes. With backward passes, the index of the initial state.
  bool is_backward = false;
  bool ends_pass = false;
  uint64_t first_layer = 0;  // The layers of all passes that are complete before the step.
};

inline uint64_t count_passes(const Program& program) {
  if (has_forward_mode_gradient(program)) return uint64_t{1} + program.parameter_count;
  return program.gradient ? 2 * program.initial_states.size() : 1;
}

// `step_index` may be the number of steps in all passes, which gives the final layer count.
inline ScheduledStep get_scheduled_step(const Program& program, uint64_t step_index) {
  const uint64_t step_count = program.steps.size();
  const uint64_t pass = step_index / step_count;
  const uint64_t position = step_index % step_count;
  const bool is_backward = has_backward_passes(program) && pass % 2 == 1;
  const size_t program_step = is_backward ? step_count - 1 - position : position;
  const uint64_t layer_count = program.steps.back().end_layer;
  const uint64_t forward_layer = position == 0 ? 0 : program.steps[position - 1].end_layer;
  return {program_step, has_backward_passes(program) ? pass / 2 : pass, is_backward, position + 1 == step_count,
          pass * layer_count + (is_backward ? layer_count - program.steps[program_step].end_layer : forward_layer)};
}

}  // namespace paulimesh

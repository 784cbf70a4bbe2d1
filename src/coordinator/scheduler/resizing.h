#pragma once

// Changes to running attempts. They are exceptions: a run normally ends on the workers on which it started.

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

// Only a drain, a straggler or a lack of memory resizes an attempt more often.
inline constexpr uint32_t kMaxResizeCount = 4;

// Adapts each attempt's reservation to its corrected forecast. Moves or suspends those that lack memory, and takes
// draining workers and stragglers out of them.
void maintain_attempts(Plan& plan);
// Gives idle workers to the runs that end last, and takes workers from runs that have far more than their size.
void resize_attempts(Plan& plan);

}  // namespace paulimesh

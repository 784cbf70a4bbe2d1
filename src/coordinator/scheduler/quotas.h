#pragma once

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

// The margin of a run's threads over those that end it at the horizon, since its forecast may be too low.
inline constexpr double kPaceFactor = 1.25;

// Computes the plan's horizon, and for each run the workers and threads with which it ends by then. A run gets them as
// its quota, as far as ControlOptions::critical_thread_fraction or its user's fair share covers them.
void assign_quotas(Plan& plan);

}  // namespace paulimesh

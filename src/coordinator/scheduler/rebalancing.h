#pragma once

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

// Brings the running attempts to their planned workers where that repays the move, takes stragglers out of them, and
// clears the workers of spread runs.
void rebalance_attempts(Plan& plan);

}  // namespace paulimesh

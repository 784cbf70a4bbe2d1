#pragma once

#include <vector>

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

// When no thread is free: starts extra runs, and suspends others, for those of `users` whose turn it is.
void preempt_runs(Plan& plan, const std::vector<UserPlan*>& users);

}  // namespace paulimesh

#pragma once

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

// Divides all threads anew: first by the runs' quotas, then between the users. Starts runs on the free ones.
void plan_threads(Plan& plan);

// Returns the run that the job starts next in its user's turn, if it has one that is ready.
RunPlan* find_next_run(Plan& plan, JobPlan& job);
// Starts the run, unless that would leave its worker with more than `extra_run_limit` runs for each four threads beyond
// its thread count. Otherwise sets the job's `wait_reason`.
bool try_start_run(Plan& plan, RunPlan& run, int32_t extra_run_limit);

// A shorter run would leave its thread idle for much of the time, while the leader learns of its end and sends the
// next. A shorter job delays the others on a full worker less than it would wait.
inline constexpr double kShortRunSeconds = 0.15;
// An attempt is not suspended, or treated as longer than expected, before it is this old.
inline constexpr double kMinTimeSliceSeconds = 3;

}  // namespace paulimesh

#pragma once

// Long runs of different users that do not fit in memory together take turns. A time slice is long enough to repay the
// save and the restore of the larger of two such runs.

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

// Whether `run` has been blocked for the shortest time slice.
bool is_overdue(const Plan& plan, const RunPlan& run);
// Whether `run` was overdue when it started, and `successor`, of another user, has to wait for the end of its slice.
bool is_in_time_slice(const Plan& plan, const RunPlan& run, const RunPlan& successor);
// Whether `run` was overdue when it started, and its slice has not ended for any successor.
bool has_time_slice_left(const Plan& plan, const RunPlan& run);
// Whether the running `run` has to leave its memory to `successor`, an overdue run of a user with less usage.
bool has_used_time_slice(const Plan& plan, const RunPlan& run, const RunPlan& successor);

}  // namespace paulimesh

#pragma once

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

// Gives each free thread to the user with the least usage, for a waiting run or else for a running one. When none is
// free, starts extra runs and suspends others for the users whose turn it is.
void share_threads(Plan& plan);
// Sends the members their thread counts, after dividing each worker's idle or missing threads among them.
void apply_thread_counts(Plan& plan);
// Updates and stores the users' average thread counts, so that a new leader continues with them.
void update_usage(Plan& plan);

}  // namespace paulimesh

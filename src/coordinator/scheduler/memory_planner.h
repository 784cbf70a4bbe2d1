#pragma once

#include "coordinator/scheduler/placement.h"

namespace paulimesh {

// Gives memory to the runs that have started, in a fixed order of precedence. A run that does not fit is moved or
// spread, or else suspended; a waiting run that fits is restarted. The first run in that order can always take the
// whole cluster, so growing jobs cannot deadlock and a large job cannot starve.
void plan_memory(ClusterState& state, ClusterLoad& load);

// Adds part of each worker's free memory to its attempts' limits, so that they seldom have to ask.
void grant_headroom(ClusterState& state, ClusterLoad& load);

// Whether the run waits, and nothing but resources keeps it from starting.
bool is_ready(const ClusterState& state, const ActiveJob& job, const ActiveRun& run);
bool can_start_runs(const ActiveJob& job);

}  // namespace paulimesh

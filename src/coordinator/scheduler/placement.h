#pragma once

// The choice of workers for a run.

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

struct PlacementRequest {
  RunPlan* run = nullptr;  // If it has an attempt, the attempt's own memory counts as free.
  uint32_t min_worker_count = 1;
  uint32_t worker_count = 1;  // Of mean speed. More are taken if memory requires them.
  double max_seconds = 0;     // Fewer workers are taken if they end the run within this time.
  // A run on one worker needs one with more free threads than this many for every four of its threads.
  double min_free_thread_count = -HUGE_VAL;
  bool ignores_speed = false;  // Whether `worker_count` applies to workers of any speed.
};

// Returns a placement that disturbs no other run; empty if there is none.
Placement find_free_placement(Plan& plan, const PlacementRequest& request);

struct Acquisition {
  Placement placement;    // Empty if runs with precedence hold or claim the resources.
  bool is_ready = false;  // Otherwise the run has claimed the placement, from which other runs have yet to leave.
};

// Evicts the runs that may be evicted, if no free placement exists.
Acquisition acquire_placement(Plan& plan, const PlacementRequest& request);
// Starts the run at its size. If it lacks memory or workers, it claims those that are free first, and from then on goes
// before the other waiting runs. `extra_run_limit` allows that many runs beyond a worker's threads, for every four.
bool try_start_run(Plan& plan, RunPlan& run, double extra_run_limit);

// Returns the reservation on `worker` for a member that is forecast to peak at `peak_bytes`.
double compute_reservation(const WorkerPlan& worker, const RunPlan& run, double peak_bytes);

}  // namespace paulimesh

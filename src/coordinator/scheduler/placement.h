#pragma once

// The choice of workers for a run.

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

// The other runs whose resources count as available. kDeferred adds to kPermitted those that an attempt may evict once
// it waits for memory and they have resumed.
enum class Eviction : uint8_t { kNone, kPermitted, kDeferred, kAll };

struct PlacementRequest {
  RunPlan* run = nullptr;  // If it has an attempt, the attempt's own memory counts as free.
  uint32_t min_worker_count = 1;
  uint32_t worker_count = 1;  // More are taken if memory requires them.
  Eviction eviction = Eviction::kPermitted;
  bool is_optional = false;  // A spread run then shares no worker with a run that stays for long.
  // A run on one worker needs one with more free threads than this many for every four of its threads.
  double min_free_thread_count = -HUGE_VAL;
  bool discards_paused_runs = false;  // See is_paused_at_final_write.
};

// See PlacementRequest::min_free_thread_count.
bool has_free_thread(const WorkerPlan& worker, double min_free_thread_count);
// Whether the run is paused because a disk rejects its final write. It can neither end nor be suspended, so only
// discarding it releases its memory.
bool is_paused_at_final_write(const RunPlan& run);

// Whether `worker` can index `share` of the run's terms at their peak, with a margin for an uneven map.
bool fits_index_ceiling(const WorkerState& worker, double share, const RunCost& cost);

// Returns the placement that disturbs other runs least; empty if runs with precedence hold or claim the resources.
Placement find_placement(Plan& plan, const PlacementRequest& request);
// Evicts runs from `placement` as far as necessary. Returns false, after claiming it, if they have yet to leave.
bool acquire_placement(Plan& plan, const RunPlan& run, const Placement& placement);
// Starts the run at its size. If it lacks memory or workers, it claims those that are free first, and from then on goes
// before the other waiting runs. `extra_run_limit` allows that many runs beyond a worker's threads, for every four.
bool try_start_run(Plan& plan, RunPlan& run, double extra_run_limit);

// Returns the reservation on `worker` for a member that is forecast to peak at `peak_bytes`.
double compute_reservation(const WorkerPlan& worker, const RunPlan& run, double peak_bytes);

}  // namespace paulimesh

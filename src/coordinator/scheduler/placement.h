#pragma once

// The choice of workers for a run.

#include <set>

#include "coordinator/scheduler/plan.h"

namespace paulimesh {

// A run is placed where this many times its memory is available.
inline constexpr double kMemorySlack = 1.25;
// The factor by which a resize must shorten a run; smaller gains are within the errors of the cost model.
inline constexpr double kMinResizeGain = 1.2;
inline constexpr uint32_t kMaxResizeCount = 4;

struct PlacementRequest {
  const RunPlan* run = nullptr;  // If it has an attempt, the attempt's own memory and threads count as free.
  uint64_t memory_bytes = 0;
  uint32_t worker_count = 1;  // Fewer if no more are available, and more if `memory_bytes` needs them.
  std::set<const WorkerState*> preferred_workers{};  // Present members, or holders of the checkpoint.
  bool leaves_margin = true;  // Whether the runs that are earlier in precedence keep room to grow.
  bool may_displace = false;  // Whether to count the memory and the workers of runs that are later in precedence.
};

// Returns the least loaded workers that can hold `memory_bytes`, with some slack if possible; empty if there are none.
Placement find_placement(Plan& plan, const PlacementRequest& request);
// Returns the request for the next attempt of a run that waits or has never started.
PlacementRequest make_start_request(Plan& plan, const RunPlan& run);
// Returns the request with which the run's attempt would keep its workers.
PlacementRequest make_resize_request(const RunPlan& run);

// Returns the threads of the worker that no other run's quota covers.
double count_unreserved_threads(const WorkerPlan& worker, const RunPlan& run);
// Returns the fewest workers that the next resize may have, if `resize_count` resizes are to reach `final_count`.
uint32_t get_min_growth(const ActiveAttempt& attempt, uint32_t final_count, uint32_t resize_count);

}  // namespace paulimesh

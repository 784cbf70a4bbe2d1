#pragma once

// One scheduling pass's accounts of the workers' resources, and the choice of workers for a run.

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "coordinator/state/attempts.h"

namespace paulimesh {

// A run is placed where this many times its memory is available.
inline constexpr double kMemorySlack = 1.25;

struct RunningAttempt {
  ActiveJob* job = nullptr;
  ActiveRun* run = nullptr;
  ActiveAttempt* attempt = nullptr;
};

struct WorkerLoad {
  WorkerState* worker = nullptr;
  bool is_usable = false;
  int64_t free_bytes = 0;       // Neither in use nor promised to an attempt.
  int64_t unclaimed_bytes = 0;  // Not needed by the runs that the memory planner has handled so far.
  int32_t free_thread_count = 0;
  int32_t spare_thread_count = 0;  // Those that no attempt can use efficiently.
  double capacity = 1;             // Work per second, of all threads.
  double backlog_work = 0;         // What remains of its members' work.
  std::vector<std::pair<RunningAttempt, MemberState*>> members;

  // The time until it has finished its members and `added_work`.
  [[nodiscard]] double get_backlog_seconds(double added_work = 0) const {
    return (backlog_work + added_work) / capacity;
  }
};

class ClusterLoad {
 public:
  explicit ClusterLoad(ClusterState& state);
  // Enters an attempt that has just started, or whose members have changed, with one thread for each member.
  void add_attempt(const RunningAttempt& running);
  void remove_attempt(const RunningAttempt& running);
  // Whether one thread would need a quarter of the drain time for `work`.
  [[nodiscard]] bool is_long(double work) const { return 4 * work > drain_seconds; }
  WorkerLoad& get_load(const WorkerState* worker) { return workers[indices_.at(worker)]; }

  std::vector<WorkerLoad> workers;
  // Of the usable workers.
  uint32_t thread_count = 0;
  double capacity = 0;
  // The time in which the cluster would finish all active jobs if every thread were busy.
  double drain_seconds = 0;

 private:
  std::unordered_map<const WorkerState*, size_t> indices_;
};

struct PlacementRequest {
  const JobRecord* record = nullptr;
  uint64_t memory_bytes = 0;
  uint32_t min_worker_count = 1;
  double work = 0;
  bool is_long = false;  // The workers' backlogs then matter more than which of them has a free thread now.
  const ActiveAttempt* attempt = nullptr;            // If it is to be resized; its own memory then counts as free.
  std::set<const WorkerState*> preferred_workers{};  // Present members, or holders of the checkpoint.
  bool leaves_margin = true;  // Whether the runs that are earlier in precedence keep room to grow.
  bool may_displace = false;  // Whether to count the memory of runs that are later in precedence.
};

// Returns as few workers as can hold `memory_bytes`, with some slack if possible; empty if they cannot.
Placement find_placement(const ClusterState& state, ClusterLoad& load, const PlacementRequest& request);
// Returns the request for the next attempt of a run that waits or has never started.
PlacementRequest make_start_request(const ClusterState& state, ClusterLoad& load, const ActiveJob& job,
                                    uint32_t run_index);
// Starts the attempt, and enters it in `load`.
RunningAttempt start_run(ClusterState& state, ClusterLoad& load, ActiveJob& job, uint32_t run_index,
                         const Placement& placement);
// Resizes the attempt, and updates `load`.
void move_attempt(ClusterState& state, ClusterLoad& load, const RunningAttempt& running, const Placement& placement,
                  const std::string& reason);

// A long run may exceed the worker's threads by half, since the shorter runs there end soon.
bool has_thread_for(const WorkerLoad& load, const PlacementRequest& request);
// Whether the attempt may be resized onto the worker.
bool can_join(const WorkerLoad& load, const JobRecord& record, const ActiveAttempt* attempt);
// What the member uses, or may use without asking.
int64_t get_reserved_bytes(const ActiveAttempt& attempt, const MemberState& member);
// The threads that the run can use without losing efficiency.
double get_efficient_thread_count(const ActiveRun& run);

}  // namespace paulimesh

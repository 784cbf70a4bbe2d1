#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

namespace paulimesh {

enum class IsolationCause : uint8_t { kPeerLinks, kLeaderLink, kCrashes, kFullDisk, kDiskFault };

struct Isolation {
  double ends_at = 0;
  std::string reason;  // Follows "NAME is".
};

struct WorkerHealth {
  std::map<IsolationCause, Isolation> isolations;
  std::string isolation_reason;  // Of the one that ends last.
  // Its links with these workers had failed when it was last isolated for kPeerLinks.
  std::set<std::string> failed_peer_names;
  // The free space with which its disk rejected a final write. The isolation ends once there is much more.
  std::optional<uint64_t> insufficient_disk_bytes;
  std::optional<double> write_paused_at{};  // When a run was last paused at a final write that its disk rejects.
};

// What the leader knows of a worker's links in its present session.
struct WorkerLinks {
  std::map<std::string, double> unreachable_times;  // By peer: when the worker last reported it as unreachable.
  uint64_t acknowledged_version = 0;                // The last desired state that has reached the worker.
  std::optional<double> unacknowledged_since;       // When the leader first sent a later one.
  bool has_earlier_session = false;                 // Its process has had orders before.
  bool has_failed_probe = false;                    // Before its registration with a new leader.
  double silent_since = 0;  // The last heartbeat's time, plus the time in which the leader could receive none.
  bool has_restarted_timeout = false;  // Since that heartbeat, a stall of the leader has reset `silent_since`.
};

// What disk_pressure.h knows of a worker.
struct DiskPressure {
  bool is_full = false;                 // For one of its attempts. Saved layers then move to other disks.
  std::optional<double> relieved_at{};  // When a file was last being moved off the disk or given up.
};

// What unstable_workers.h knows of a worker.
struct WorkerStability {
  std::deque<double> loss_times;  // The latest ends of its sessions, other than by a planned stop or a job's crash.
  double excluded_until = 0;      // Until then it gets no attempts.
};

// What planned_stops.h knows. A worker's progress through a stop lasts for one session.
enum class StopPhase : uint8_t { kNone, kSaving, kReleased };

struct PendingSaves {
  // By job id and run index: the name of the state file that has to be committed, once the run's attempt has ended.
  std::map<std::pair<std::string, uint32_t>, std::string> runs;
  uint64_t write_count = 0;  // The completed saves are durable with this many writes.
  std::string request_id;    // Of the last call of save_all_runs.
  std::string failure;       // Why a run was not saved since that call.
};

// What stalls.h knows of a job.
struct JobStall {
  uint32_t inherited_seconds = 0;  // JobRecord::stall_seconds of the earlier leaders, until the stall ends.
  std::optional<double> observed_at;
  double job_file_sent_at = 0;  // When a long transfer of the job file to a worker last advanced.
};

// An attempt or pilot that a worker had when its session ended.
struct LostTask {
  std::string job_id;
  uint64_t job_revision = 0;
  uint64_t attempt_id = 0;  // 0 for a pilot.
  uint32_t run_index = 0;
  uint64_t max_step_index = 0;
  double started_at = 0;
};

// The crashes of one run that no other job can have caused, whether they have counted or not.
struct RunCrashes {
  std::set<uint64_t> attempt_ids;
  std::set<std::string> machines;
};

// What crashes.h knows of a job. It is reset once all of `step_indices` are passed.
struct CrashHistory {
  std::map<uint32_t, uint64_t> step_indices;  // By run: the highest step that it had reached at its last crash.
  std::set<uint64_t> shared_attempt_ids;      // Another job may have caused their crashes.
  std::set<uint64_t> attempt_ids;             // No other job can have.
  std::set<std::string> machines;             // Of `attempt_ids`.
  std::map<uint32_t, RunCrashes> runs;        // Bound `attempt_ids` and `machines` once another run has advanced.
  std::string last_crash;                     // For a message.
  bool needs_exclusive_workers = false;
  // On this leader's clock; not stored.
  double exclusive_since = 0;  // When `shared_attempt_ids` last grew, until it sufficed for exclusive workers.
  double counted_at = 0;       // When `attempt_ids` last grew.
};

// What stalls.h knows of a run.
struct RunRecovery {
  double progressed_at = 0;  // The last time that an attempt completed a step or kept computing.
  uint64_t step_index = 0;   // At that time.
  std::optional<double> steady_since;
  double first_interrupted_at = 0;      // Since the run last saved a layer.
  uint32_t capacity_restart_count = 0;  // From the saved step `capacity_restart_step_index`.
  uint64_t capacity_restart_step_index = 0;
  std::string last_interruption;                   // Its cause.
  std::optional<double> failure_interval_seconds;  // See AttemptPlan.
  std::optional<double> unreadable_since;          // No attempt has been able to read its checkpoint since.
  std::optional<double> blocked_since;             // A member's disk has rejected the final write since.
  std::string stall_reason;             // Unless it is empty the run counts as paused, although it keeps trying.
  bool awaits_delivery = false;         // `stall_reason` is that a member lacks its order or the job file.
  bool has_completed_delivery = false;  // This leader has seen an attempt whose members all had both.
  size_t fetching_member_count = 0;     // The members that were waiting for the job file in the last update.
  double job_file_received_at = 0;      // When that number last fell.
  std::string suspect_worker;           // The member that lacks one, if the cause is likely to be its link.
};

}  // namespace paulimesh

#pragma once

// The leader's view of the cluster. The functions that change it do no I/O and read no clock: they take the time from
// `now`, and queue their effects in `writes`, `events` and `changed_workers`.

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "coordinator/metadata/records.h"
#include "coordinator/state/catalog_state.h"
#include "coordinator/state/copy_state.h"
#include "coordinator/state/health.h"
#include "coordinator/state/job_results.h"
#include "coordinator/state/scheduler_state.h"
#include "job/job_result.h"
#include "protocol/messages.h"

namespace paulimesh {

enum class SchedulingPolicy : uint8_t { kFairShare, kFirstInFirstOut };

struct ControlOptions {
  SchedulingPolicy policy = SchedulingPolicy::kFairShare;
  // The part of the threads that one user's critical runs may take ahead of the other users' turns.
  double critical_thread_fraction = 0.5;
  double worker_timeout_seconds = 3;
  // Above this total, the blobs of the oldest finished jobs move from etcd to the workers.
  uint64_t archive_threshold_bytes = uint64_t{16} << 20;
  std::string leader_url{};
};

struct WorkerState {
  WorkerRecord record;
  bool is_up = false;
  std::string incarnation;
  uint64_t sequence_number = 0;
  std::deque<std::pair<std::string, uint64_t>> ended_sessions;  // Their incarnations and last sequence numbers.
  std::vector<LostTask> lost_tasks;                             // Of the last one, until the worker registers.
  double registered_at = 0;
  double heartbeat_at = 0;
  WorkerReport report;  // Without the attempts.
  std::set<uint64_t> reported_attempt_ids;
  // By attempt id: the jobs of the attempts that the leader has removed, and that the worker may still be running.
  std::map<uint64_t, std::string> removed_attempt_jobs;
  double isolated_until = 0;  // Until then it is left out: the latest end in `health.isolations`.
  uint32_t isolation_count = 0;
  WorkerHealth health;
  WorkerLinks links;
  WorkerStability stability;
  DiskPressure disk_pressure;
  StopPhase stop_phase = StopPhase::kNone;
  std::set<std::string> file_names;
  WorkerCopies copies;

  // The desired state.
  uint64_t version = 1;
  std::set<uint64_t> attempt_ids;
  std::map<std::string, FileLocation> files_to_copy;
  std::set<std::string> files_to_delete;
  std::set<ForecastOrder> pilots;

  [[nodiscard]] const WorkerIdentity& get_identity() const { return record.identity; }
  [[nodiscard]] const std::string& get_name() const { return record.identity.worker.name; }
};

struct MemberState {
  WorkerState* worker = nullptr;
  double share = 1;  // The shares of an attempt add up to 1.
  bool is_joining = false;
  uint32_t thread_count = 1;
  uint64_t memory_bytes = 0;            // The reservation.
  std::optional<AttemptReport> report;  // Without the result.
};

struct ActiveAttempt {
  std::shared_ptr<const AttemptPlan> plan;
  std::vector<MemberState> members;  // Those of the plan that have not left.
  Directive directive = Directive::kRun;
  bool ignore_memory_estimate = false;
  bool is_short = false;     // It was started to share a thread with other runs of its job.
  bool is_probe = false;     // See scheduler/fair_share.cc.
  bool saves_early = false;  // It has been critical; see scheduler/sizing.h.
  double started_at = 0;
  double epoch_started_at = 0;
  std::optional<double> steady_at;  // When all members had first started to compute.
  // The step from which it started, if the run had been suspended or discarded.
  std::optional<uint64_t> resumed_step_index;
  std::optional<uint64_t> resized_step_index;
  std::optional<double> interrupted_at;
  std::string lost_worker;  // A member that was evicted or has restarted.

  // Saves.
  std::map<uint64_t, std::map<uint32_t, SavedPart>> parts;  // By step and part index, until all have arrived.
  std::optional<uint64_t> collected_step_index;
  uint64_t closed_step_index = 0;
  std::optional<double> saves_resume_at;  // Until then the collected step stays open; see disk_pressure.h.
  std::set<std::string> reported_files;   // Other files with the attempt's prefix may belong to a save in progress.
};

// The latest steps for which a run has used up the fallbacks of one set of workers.
struct FallbackHistory {
  uint64_t restored_step_index = 0;  // Step 0 has nothing to restore.
  std::optional<uint64_t> failed_step_index;
};

// A fallback whose live workers have failed while a larger one is down or draining.
struct DeferredFallback {
  uint32_t worker_count = 0;
  uint64_t insufficient_memory_bytes = 0;
};

// The ways in which a run may still fit after it has failed with all the memory that its job can have. Only a failure
// with all the memory that a fallback can have uses it up.
struct MemoryFallbacks {
  // The furthest failure, which is the refusal unless a fallback passes its step, and the workers and the map of
  // its attempt.
  std::optional<CapacityError> error;
  std::optional<uint32_t> error_worker_count;
  bool error_has_uniform_map = false;
  bool is_restore_error = false;

  // The run saves this step and restarts from it, which frees the memory that earlier steps have left allocated.
  std::optional<uint64_t> stop_step_index;
  // The run takes only this many of the largest workers, since each member also needs memory for messages and plans.
  std::optional<uint32_t> worker_count;
  std::optional<DeferredFallback> deferred;  // Meanwhile `worker_count` is unset, so that the run can spread.
  bool ignores_checkpoint = false;           // A restore can need more memory than the run did.
  bool has_uniform_map = false;              // A planned map can put far more than its share on one member.

  // By JobCapacity::full_memory_bytes and `has_uniform_map`.
  std::map<std::pair<uint64_t, bool>, FallbackHistory> histories;
  bool has_tried_recomputation = false;
};

// A run that has started and has no outcome yet.
struct ActiveRun {
  uint64_t attempt_id = 0;                  // 0 while it waits.
  AttemptReport progress;                   // From the first member of the present or last attempt.
  std::shared_ptr<const RunResult> result;  // The repetitions so far.
  uint64_t result_attempt_id = 0;
  std::shared_ptr<const RunResult> saved_result;       // The value of `result` that is in the run's manifest.
  std::optional<CheckpointRecord> pending_checkpoint;  // Complete, but still without enough copies.
  double pending_since = 0;
  std::optional<RunOutcome> pending_outcome;  // Waits for `pending_checkpoint`.
  std::optional<CapacityError> refusal;       // The next attempt replays the run up to this error's step.

  // What the next attempt needs.
  uint64_t memory_bytes = 0;
  uint64_t min_memory_bytes = 0;  // After running out of memory; applies until the run passes `limiting_step_index`.
  uint64_t limiting_step_index = 0;
  uint32_t min_worker_count = 1;
  // The largest plannable memory of members that have lacked memory or indices. The run is given more from then on.
  uint64_t outgrown_bytes = 0;
  uint64_t insufficient_memory_bytes = 0;  // All live workers together had this much, and it was too little.
  uint64_t table_bytes = 0;                // The forecast of what each member needs besides its terms.
  bool has_failed_on_all_workers = false;  // For lack of memory, with or without other runs beside it.
  MemoryFallbacks fallbacks;

  bool is_requeued = false;    // It restarts in fair-share order, like a new run, and not as soon as memory allows.
  bool is_recovering = false;  // Its attempt was lost, and the next one has not had to wait for memory.
  double waiting_since = 0;
  double retry_at = 0;
  uint32_t interruption_count = 0;  // Since the run last saved a layer.
  uint64_t max_step_index = 0;
  uint32_t failure_count = 0;
  uint32_t unsaved_refusal_count = 0;   // The replays that ended without a saved operator.
  bool has_abandoned_operator = false;  // It was recomputed since it could not be copied; that happens once.
  RunRecovery recovery;
  std::optional<double> data_missing_since;
  std::string pause_reason;  // Why it cannot run on the present workers; the job is then paused.
  std::string message;
};

enum class WaitReason : uint8_t { kThreads, kMemory, kEarlierJobs, kIdenticalRun, kForecast };

struct ActiveJob {
  JobRecord* record = nullptr;
  std::shared_ptr<const Job> description;  // The parsed job without its gates and terms, once it is needed.
  std::map<uint32_t, ActiveRun> runs;
  std::map<uint32_t, std::shared_ptr<const RunOutcome>> outcomes;
  uint32_t next_run_index = 0;  // All lower ones are in `runs` or `outcomes`.
  uint32_t end_run_index = 0;   // No run from this one on starts: the run count, or the first refused run.
  uint32_t refused_run_count = 0;
  std::vector<std::string> run_digests;  // Of a new job, until the scheduler takes them; see identical_runs.h.
  JobListing listing = JobListing::kUnlisted;
  std::optional<BacklogEntry> backlog_entry;
  std::optional<double> estimated_end_at;
  double waiting_since = 0;
  WaitReason wait_reason = WaitReason::kThreads;
  std::string pause_reason;
  CrashHistory crashes;
  JobStall stall;

  JobResults results;
  bool has_loaded_outcomes = true;
  std::vector<uint32_t> unsaved_outcomes;
  uint32_t saved_run_count = 0;  // The outcomes of all lower run indices are in the record's batches.
  double outcomes_saved_at = 0;
  bool has_task = false;  // A background task is reading or writing its blobs.
  double task_queued_at = 0;
  double task_retry_at = 0;
  std::string task_error;
};

struct JobEntry {
  JobRecord record;
  uint64_t write_count = 0;  // The job is durable once ClusterState::durable_write_count reaches this.
};

struct FileState {
  std::vector<WorkerState*> holders;           // Live workers only.
  std::map<WorkerState*, double> copy_orders;  // Target and deadline.
  std::set<WorkerState*> failed_targets;
  std::map<std::string, std::string> copy_failures;  // By target: the cause, until any target receives bytes.
  bool is_unknown = false;                           // It has neither a record nor a tombstone, and is kept.
  std::optional<std::string> awaited_target;  // Of a copy that cannot be ordered yet; empty if no worker is suitable.
  std::optional<double> reported_at;          // When this leader first saw it in an inventory.
  std::optional<double> surplus_since;        // It has had more copies than its job requires since then.
};

// A put, or without a value a deletion. Writes are applied in order.
struct MetadataWrite {
  std::string key;
  std::shared_ptr<const std::string> value;
  bool is_atomic_with_next = false;
  uint64_t catalog_write_count = 0;  // Its CatalogVersion::write_count; 0 for the cluster's and the workers' records.
};

struct ControlEvent {
  std::string name;
  nlohmann::json fields;
};

struct ClusterState {
  ControlOptions options;
  ClusterRecord cluster;
  CatalogState catalog;
  double now = 0;
  double updated_at = 0;
  std::optional<double> quorum_confirmed_at;  // When the response to a read from etcd's quorum last arrived.
  // While it is set, the leader adopts the workers' attempts and decides nothing.
  std::optional<double> adoption_deadline;
  bool has_lost_worker = false;  // During the adoption: a worker has restarted or is missing.
  bool has_loaded_finished_jobs = true;
  std::set<std::string> deleted_job_ids;  // While that is false.
  uint64_t number_count = 0;              // Of create_unique_number in this term.

  std::map<std::string, WorkerState> workers;
  std::map<uint64_t, ActiveAttempt> attempts;
  std::unordered_map<std::string, JobEntry> jobs;
  std::map<std::string, ActiveJob> active_jobs;
  std::map<std::string, ActiveJob*> listed_jobs;    // Those that an update visits; see backlogs.h.
  std::map<std::string, size_t> active_job_counts;  // By user.
  std::map<uint64_t, const JobEntry*> jobs_by_sequence;
  std::map<std::string, std::map<uint64_t, const JobEntry*>> jobs_by_user;
  std::map<std::string, std::map<uint32_t, CheckpointRecord>> checkpoints;  // By job and run.
  std::map<std::string, TokenRecord> tokens;                                // By SHA-256.
  std::set<std::string> revoked_token_digests;
  SchedulerState scheduler;
  PendingSaves pending_saves;

  std::map<std::string, std::shared_ptr<const std::string>> cached_blobs;  // The inline blobs written in this term.
  std::map<uint64_t, std::string> archive_queue;  // Finished jobs that may have inline blobs, by sequence number.
  uint64_t inline_blob_bytes = 0;
  std::unordered_map<std::string, std::map<std::string, FileState>> files;  // By job and name.
  std::set<std::string> pinned_files;                                       // Uploads that no record names yet.
  std::set<std::string> jobs_with_changed_files;
  std::set<std::string> jobs_with_missing_copies;
  std::set<std::string> under_replicated_jobs;  // Those of them that the loss of a disk endangers.
  std::set<std::string> single_domain_jobs;     // Those of them that the loss of a declared failure domain endangers.
  bool has_counted_copies = false;              // Whether these sets are complete.
  std::string repair_cursor;
  double repaired_at = 0;

  std::deque<MetadataWrite> writes;
  uint64_t write_count = 0;
  uint64_t durable_write_count = 0;
  std::string write_error;            // While etcd rejects the next write.
  uint64_t deletion_write_count = 0;  // As JobEntry::write_count, for all deleted jobs, tokens and workers.
  std::vector<ControlEvent> events;
  std::set<const WorkerState*> changed_workers;
};

void queue_put(ClusterState& state, std::string key, std::string value);
void queue_deletion(ClusterState& state, std::string key);
// Defers what depends on the job's present state, such as its status and file deletions, until the queued writes are
// durable.
void mark_job_written(ClusterState& state, const std::string& job_id);
void store_job(ClusterState& state, const JobRecord& record);
void store_worker(ClusterState& state, const WorkerState& worker);
void mark_worker_changed(ClusterState& state, WorkerState& worker);
void add_event(ClusterState& state, std::string name, nlohmann::json fields);

// Whether the worker may get new attempts and files.
bool is_usable(const ClusterState& state, const WorkerState& worker);
// Returns why a live worker is isolated or excluded, to follow "NAME is"; empty if it is not.
std::string describe_isolation(const ClusterState& state, const WorkerState& worker);
// Returns, for a message, the workers that are down, isolated or draining; empty if there are none.
std::string describe_missing_workers(const ClusterState& state);

}  // namespace paulimesh

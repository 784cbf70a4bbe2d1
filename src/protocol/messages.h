#pragma once

// The control protocol is declarative: a worker reports its state, and the leader answers with the desired state.
// Both are complete, so a lost or repeated message changes nothing. See docs/formats.md.

#include <chrono>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "engine/state/run_result.h"
#include "forecast/run_forecast.h"
#include "protocol/file_reference.h"

namespace paulimesh {

inline constexpr uint32_t kControlProtocolVersion = 1;
// The fraction of WorkerIdentity::memory_bytes that the leader reserves for attempts.
inline constexpr double kPlannableFraction = 0.85;
// The fraction that an attempt with AttemptOrder::ignore_memory_estimate leaves unreserved, for small runs.
inline constexpr double kSmallRunReserveFraction = 0.05;
// After SIGTERM, a worker waits at most this long for the saves of its runs.
inline constexpr std::chrono::seconds kWorkerStopTimeout{45};

struct WorkerAddress {
  std::string name;
  std::string address;  // "host:port" of the data plane.
  bool operator==(const WorkerAddress&) const = default;
};

// Files are immutable, and a name is never used for other contents. Names match [a-z0-9.-]+.
struct FileLocation {
  FileReference file;
  std::vector<WorkerAddress> holders;  // Live workers that have a copy.
};

// The records of a file that start at an offset in [begin, end).
struct FileSlice {
  FileLocation location;
  uint64_t begin = 0;
  uint64_t end = 0;
};

struct CheckpointSource {
  uint64_t step_index = 0;
  FileLocation state_file;
  std::vector<FileLocation> term_files;  // One for each member that saved. The new members divide them.
  // Set if the leader has divided them. Only the first member then has `term_files`.
  std::optional<std::vector<FileSlice>> own_slices{};
};

struct Member {
  WorkerAddress worker;
  double share = 1;         // Relative. 0: the member hands over its terms and ends in AttemptPhase::kLeft.
  bool is_joining = false;  // New in a resize; it receives the engine state from members[0], which never joins.
};

// The constant part of one epoch of an attempt; equal on all members. A new `attempt_id` starts from `checkpoint` or
// from layer 0. The same `attempt_id` with a higher `epoch` is a resize at a step boundary, without a restart. The
// leader starts a resize only after all members have reported the previous epoch.
struct AttemptPlan {
  uint64_t attempt_id = 0;  // Its first epoch. Epochs are unique in the cluster.
  uint64_t epoch = 0;
  std::string job_id;
  uint64_t job_revision = 0;  // Identifies the job's text. See WorkerSession::fetch_job.
  uint32_t run_index = 0;     // Into list_runs.
  std::vector<Member> members;
  std::optional<CheckpointSource> checkpoint;
  // Without `checkpoint`: the final state of the same run with another or the same `accuracy`. If it can be read, the
  // attempt reuses its levels.
  std::optional<FileLocation> series_state{};
  // The attempt's file names start with this, and also contain the epoch, the step and the rank.
  std::string file_prefix;
  // Advance to this step, save, and end in kStopped. With `refusal`, also set the result's operator_digest.
  std::optional<uint64_t> stop_step_index;
  std::optional<CapacityError> refusal;  // Also for a new leader.
  uint32_t resize_count = 0;             // Of the attempt, up to this epoch.
  // For how long the run's last interrupted attempt had computed. It shortens the default save interval.
  std::optional<double> failure_interval_seconds{};
  bool has_uniform_map = false;  // The members place all terms by a random hash, instead of planning a map.
  // Only in messages; see compact_plans.h.
  std::string packed_members;
  bool is_abbreviated = false;
};

enum class Directive : uint8_t {
  kRun,  // Save at the job's checkpoint interval, and at the end if checkpoint.keep_operator is set.
  // Save at the next step boundary and end in kStopped. While a member's save fails, the run goes on and tries again.
  // Never reverts to kRun.
  kSuspend,
};

// What one worker is to do for one attempt. Everything but `plan` may change within an epoch.
struct AttemptOrder {
  AttemptPlan plan;
  Directive directive = Directive::kRun;
  uint32_t thread_count = 1;
  // The reservation: other attempts cannot take it. The member extends it in place from the worker's unreserved
  // memory, unless it is 0. If its estimate for the next step exceeds both, it waits in kWaitingForMemory until there
  // is room, `ignore_memory_estimate` is set, or it is resized or suspended.
  uint64_t memory_bytes = 0;
  bool ignore_memory_estimate = false;
  // The last step of this attempt whose checkpoint was committed or abandoned. A periodic save starts only when the
  // previous one is settled.
  uint64_t closed_step_index = 0;
  bool is_short = false;     // It shares a thread with other short runs of its job, so it gets a low priority.
  bool saves_early = false;  // Repeating its work would delay the whole queue, so its default save interval is shorter.
  // The same on all members, and it may arrive late. They correct it as the run advances; see AttemptReport.
  std::optional<RunForecast> forecast{};
};

// A pilot runs a job at coarser cutoffs, only to forecast its cost.
struct ForecastOrder {
  std::string job_id;
  uint64_t job_revision = 0;
  auto operator<=>(const ForecastOrder&) const = default;
};

struct ForecastReport {
  ForecastOrder order;
  JobForecast forecast{};
};

struct VerificationOrder {
  FileReference file;
  uint64_t number = 0;  // Unique in the cluster. A worker verifies the file with the lowest one first.
};

struct DesiredState {
  // A worker aborts and forgets each attempt that is not listed. It never restarts one that has ended.
  std::vector<AttemptOrder> attempts;
  // Fetch from one of the holders, verify, sync, and call WorkerSession::add_file. Repeated until the file is reported.
  // This makes the second copy of a new checkpoint file too: a member only writes to its own disk.
  std::vector<FileLocation> files_to_copy;
  std::vector<std::string> files_to_delete;
  std::vector<ForecastOrder> pilots{};
  uint32_t background_copy_count = 0;  // The last ones of `files_to_copy`, for which no run waits.
  // Read and check the whole copy, after all deletions of earlier desired states have ended or been dropped.
  std::vector<VerificationOrder> files_to_verify{};
};

enum class AttemptPhase : uint8_t {
  kStarting,  // Fetching, compiling, connecting, restoring or waiting to join.
  kRunning,
  kWaitingForMemory,
  // In the following phases the attempt has ended: it holds no memory, and its last save is synced or has failed.
  kFinished,
  kStopped,
  kLeft,
  kCapacityExceeded,  // With `capacity_error`. The leader restarts the run with more memory, or refuses it.
  kInterrupted,       // A peer, the job's text or a file was unavailable. The leader restarts the run.
  kInvalidInput,      // The compiler rejected the job.
  kFailed,            // An accounting violation or an internal error.
};

[[nodiscard]] inline bool has_ended(AttemptPhase phase) { return phase >= AttemptPhase::kFinished; }

// One member's files of one checkpoint, synced on its own disk and already passed to WorkerSession::add_file.
struct SavedPart {
  uint64_t epoch = 0;
  uint64_t step_index = 0;
  uint64_t layer = 0;
  uint64_t term_count = 0;  // Of all members.
  uint32_t part_index = 0;
  uint32_t part_count = 1;
  FileReference term_file;       // Its name is empty if the save failed; `AttemptReport::message` then says why.
  FileReference state_file;      // Only in part 0.
  bool is_series_state = false;  // The only part of a finished run with `accuracy`, without `term_file`.
};

// A result that is too long for a heartbeat, as a synced file of its member with encode_run_result's bytes.
struct ResultFile {
  FileReference file;
  uint64_t content_bytes = 0;
  uint64_t term_count = 0;  // After the last repetition.
  bool is_final = false;
};

// What keeps an attempt from going on, where the leader has to tell the causes apart.
enum class StallCause : uint8_t {
  kNone,
  kFinalWrite,        // While running: the disk rejects the final operator or result, and the member tries again.
  kUnreadableFile,    // With kInterrupted: no copy of a checkpoint's file could be read.
  kJobExceedsWorker,  // With kCapacityExceeded: the parsed and compiled job, which each member needs whole, is too
                      // large.
  kSync,              // While running: the member cannot go on until a file is synced.
  kJobFile            // While starting: the member waits for the job file from the leader.
};

// The members that one has tried to connect to after a link failed.
struct LinkProbe {
  std::vector<std::string> reachable_peers;
  std::vector<std::string> unreachable_peers;
};

struct AttemptReport {
  uint64_t attempt_id = 0;
  uint64_t epoch = 0;  // The last one that this member has entered; after a resize, once the terms have moved.
  AttemptPhase phase = AttemptPhase::kStarting;
  std::string message;  // Why the attempt ended, or why a save is delayed.
  uint64_t step_index = 0;
  uint64_t step_count = 0;
  uint64_t layer = 0;
  uint64_t layer_count = 0;
  uint64_t term_count = 0;  // Of all members.
  uint64_t stored_term_count = 0;
  uint64_t memory_bytes = 0;
  // This member's estimate of its peak in the next step, with a save and without the engine's cache.
  uint64_t required_memory_bytes = 0;
  uint64_t reserved_memory_bytes = 0;  // AttemptOrder::memory_bytes plus the member's extension in place.
  // The corrected forecast of this member's largest required memory from now on.
  uint64_t forecast_memory_bytes = 0;
  bool uses_forecast = false;  // That and `remaining_thread_seconds` rest on AttemptOrder::forecast.
  // Of the last step and of the later ones, in the unit of RunForecast::thread_seconds.
  double step_thread_seconds = 0;
  double remaining_thread_seconds = 0;
  double step_seconds = 0;              // Wall time of the last step, without moving terms.
  std::string straggler;                // A member that stays several times slower than the others.
  std::optional<SavedPart> saved_part;  // The latest.
  std::optional<CapacityError> capacity_error;
  bool has_exclusive_worker = false;  // No other attempt has been on the worker since the latest step began.
  // Only from the first member with a positive share: the repetitions so far. WorkerSession limits how often it is
  // sent.
  std::optional<RunResult> result;
  std::optional<ResultFile> result_file;    // Supersedes `result`, which then has only the first repetitions.
  StallCause obstacle = StallCause::kNone;  // The name is that of the field in messages.
  RunStatistics statistics;
  std::optional<LinkProbe> link_probe{};
  bool lacks_disk_space = false;               // A write of this attempt has found the disk full.
  bool has_other_later_program = false;        // With kJobExceedsWorker: a later run of the job may fit.
  std::optional<BudgetProgress> budget{};      // Set if the next step has a term budget.
  std::optional<double> completed_fraction{};  // Of the run's time; set if its steps do not measure that.
};

// Identifies the state of the jobs, manifests and tokens in etcd by their last change.
struct CatalogVersion {
  uint64_t leader_term = 0;
  uint64_t write_count = 0;  // Of that leader, up to the change.
  bool operator==(const CatalogVersion&) const = default;
};
using CatalogVersions = std::map<std::string, CatalogVersion>;  // By store id.

// Constant while the worker process runs.
struct WorkerIdentity {
  WorkerAddress worker;
  std::string machine;              // Copies on workers with equal values count as one.
  std::string disk_id;              // Random, and stored in the data directory.
  uint32_t arithmetic_version = 0;  // A worker whose version is not the leader's only stores files.
  uint32_t thread_count = 1;
  uint64_t memory_bytes = 0;  // Available to attempts.
  // Of the sources that define the messages between members. All members of an attempt have the same.
  std::string source_digest{};
  double machine_speed = 1;             // Of one thread, measured at the start; see forecast/machine_speed.h.
  std::string failure_domain{};         // Workers with equal values can fail together. Empty if it is unknown.
  uint64_t index_ceiling = UINT32_MAX;  // The most terms of one run that it can store.
};

// How the worker's previous process ended, if a job may have caused that.
struct CrashReport {
  std::string cause;          // For a message.
  std::string job_id_prefix;  // Of the job whose thread received the signal; may be empty.
  bool is_pilot = false;      // That thread ran a pilot.
};

struct WorkerReport {
  std::vector<AttemptReport> attempts;  // Ended attempts too, until the desired state omits them.
  std::vector<ForecastReport> pilots;   // The finished ones, until the desired state omits them.
  uint64_t memory_used_bytes = 0;
  uint64_t machine_available_bytes = 0;  // The kernel's MemAvailable. The leader logs it when it evicts the worker.
  uint64_t disk_free_bytes = 0;
  std::string disk_error;                      // Not empty while writes fail; copies then go elsewhere.
  std::vector<std::string> unreachable_peers;  // Workers whose link timed out or failed in the last few seconds.
  bool is_disk_hung = false;                   // With `disk_error`: reads or writes do not return.
  bool is_disk_failed = false;         // With `disk_error`: a probe or a listing fails, and not for lack of space.
  uint64_t unverified_file_count = 0;  // Reported files that may be damaged.
  uint64_t unreadable_file_count = 0;  // Files on the disk that are not reported.
  // By name: the ordered copies that are queued or running. One that has failed is omitted until it receives a record.
  std::map<std::string, uint64_t> copied_bytes{};
  std::map<std::string, uint64_t> verified_files{};  // By name: the number of each VerificationOrder that has passed.
  std::optional<CrashReport> previous_crash{};
  bool is_stopping = false;  // It has received SIGTERM, and exits once HeartbeatReply::delays_stop is false.
};

}  // namespace paulimesh

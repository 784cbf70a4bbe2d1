#pragma once

// What the leader stores in etcd. Each value but a blob is a JSON object with "version"; see docs/formats.md.

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

#include "protocol/messages.h"

namespace paulimesh {

// A leader's first write stores kClusterKey with this version, and no coordinator with a lower one leads afterwards.
// Raise it in each release whose jobs or results an earlier coordinator would mishandle.
inline constexpr uint32_t kRecordVersion = 9;

inline constexpr const char* kKeyPrefix = "paulimesh/";
inline constexpr const char* kLeaderKey = "paulimesh/leader";
inline constexpr const char* kTransactionKey = "paulimesh/transaction";
inline constexpr const char* kRepairKey = "paulimesh/repair";
inline constexpr const char* kClusterKey = "paulimesh/cluster";
inline constexpr const char* kCatalogKey = "paulimesh/catalog";  // A CatalogVersion.
inline constexpr const char* kActiveJobPrefix = "paulimesh/active/";
inline constexpr const char* kFinishedJobPrefix = "paulimesh/finished/";
inline constexpr const char* kCheckpointPrefix = "paulimesh/checkpoints/";
inline constexpr const char* kBlobPrefix = "paulimesh/blobs/";
inline constexpr const char* kWorkerPrefix = "paulimesh/workers/";
inline constexpr const char* kTokenPrefix = "paulimesh/tokens/";
inline constexpr const char* kRevokedTokenPrefix = "paulimesh/revoked/";
inline constexpr const char* kTombstonePrefix = "paulimesh/tombstones/";

// The leader's transactions are conditional on these keys, so nothing else may rewrite them.
[[nodiscard]] inline bool is_fencing_key(std::string_view key) { return key == kLeaderKey || key == kTransactionKey; }

// Ends the name of a blob that is in etcd, under kBlobPrefix. Every other blob is a file on the workers.
inline constexpr const char* kInlineSuffix = ".etcd";

inline constexpr size_t kMaxInlineBytes = size_t{512} << 10;
[[nodiscard]] inline bool is_inline(const FileReference& blob) { return blob.name.ends_with(kInlineSuffix); }

enum class JobState : uint8_t { kQueued, kRunning, kPaused, kRefused, kSucceeded, kFailed, kCancelled };

[[nodiscard]] inline bool is_active(JobState state) { return state <= JobState::kPaused; }
std::string format_job_state(JobState state);
std::optional<JobState> parse_job_state(std::string_view name);

struct ClusterRecord {
  // Starts every file name, so that a leader with another etcd database never deletes this one's files.
  std::string store_id;
  uint64_t leader_term = 0;
  std::map<std::string, double> recent_thread_counts{};  // By user: the moving average that fair share uses.
  uint64_t reserved_term = 0;  // The last term whose numbers a leader may have used; see unique_numbers.h.

  // See catalog_versions.h.
  std::string etcd_cluster_id{};
  std::map<uint64_t, uint64_t> final_write_counts{};  // The last CatalogVersion of each of the latest terms.
  uint64_t accepted_term = 0;    // Missing writes of this and earlier terms do not stop the cluster.
  uint64_t incomplete_term = 0;  // If not 0, a worker has seen a missing write of this or an earlier term.
};

// The target of a job with `accuracy`; see AccuracyTarget.
struct AccuracySettings {
  double tolerance = 0;
  std::optional<uint64_t> max_term_count{};  // Absent for the default limits.
  std::optional<double> max_work{};
  std::optional<double> max_seconds{};  // The time limit that gave `max_term_count`. The stored text has only that.
  std::optional<uint64_t> requested_term_count{};  // The term limit of the refinement that gave `max_seconds`.
};

// What the control plane needs of a job's text.
struct JobSettings {
  std::string name;
  uint32_t run_count = 1;
  uint64_t repeat = 1;
  bool has_gradient = false;
  std::optional<uint32_t> worker_count;
  std::optional<uint64_t> partition_capacity;
  uint32_t copy_count = 2;
  std::optional<double> restart_timeout_seconds;
  bool keep_operator = false;
  uint32_t point_count = 0;  // Of `run_count`, the runs that are points of the result. 0 before version 7.
  std::optional<AccuracySettings> accuracy{};  // Absent before version 7.
};

struct JobRecord {
  std::string id;
  std::string user;
  std::string input_digest;      // Of the submitted text.
  uint64_t sequence_number = 0;  // Orders submissions.
  // Identifies the job's text. Each submission, resumption and extension gets a new one, also if it is never durable.
  uint64_t revision = 1;
  // Tells the job from a deleted one with the same id. 0 for a job that was submitted before version 4.
  uint64_t first_revision = 0;
  uint32_t refinement_count = 0;  // How often `refine` has changed the job's text.
  uint32_t arithmetic_version = 0;
  std::optional<uint32_t> recomputed_from_arithmetic_version;  // The version with which the job had started before.
  // `settings.run_count` is that of an earlier arithmetic version, so no run may start; see job_tasks.cc.
  bool has_outdated_run_count = false;
  int32_t priority = 0;
  std::set<std::string> tags;
  JobSettings settings;
  JobState state = JobState::kQueued;  // kQueued for every active job: running and paused are not stored.
  double submitted_at = 0;
  std::optional<double> started_at;
  std::optional<double> finished_at;
  bool is_computing = false;  // It has started and is not suspended, so a lost worker may have had an attempt.
  uint64_t recovery_count = 0;
  uint64_t layer_count = 0;
  nlohmann::json crashes{};    // The CrashHistory of an active job, or null if that is empty.
  uint32_t stall_seconds = 0;  // How long a fault has stalled a run of an active job, over all leaders; see stalls.h.

  // Blobs, which are compressed texts.
  FileReference input;
  std::optional<FileReference> result;
  std::vector<FileReference> outcome_batches;  // Finished runs of a job that has not succeeded yet.

  // The final status.
  uint64_t layer = 0;
  uint64_t term_count = 0;
  uint32_t finished_run_count = 0;
  std::optional<uint64_t> saved_layer;
  nlohmann::json error;
  std::string accuracy_summary{};  // Of a succeeded job; empty without error bars.

  // The job as it was before each restart, oldest first, until it succeeds; see previous_result.h.
  std::vector<JobRecord> previous;

  // Not stored. Marks the failed job that stands for a record without an intact copy. Its files are all kept.
  bool is_damaged = false;
};

// The manifest of one run's saved layer.
struct CheckpointRecord {
  std::string job_id;
  uint32_t run_index = 0;
  uint64_t step_index = 0;
  uint64_t layer = 0;
  uint64_t term_count = 0;
  bool is_replicated = false;        // False only on a cluster of one machine.
  std::vector<FileReference> files;  // The state file, then the term files.
  uint32_t arithmetic_version = 0;   // 0 in records of version 1.
  uint64_t final_repeat = 0;         // If it holds the run's final operator: the JobSettings::repeat of that run.
  uint64_t first_revision = 0;       // Of the job that saved it.
  std::optional<uint64_t> partition_capacity{};  // No step up to the saved layer has exceeded it.
  uint64_t refused_revision = 0;  // If it holds a refused run's operator: the JobRecord::revision of the refusal.
  // ActiveRun::result, from encode_run_result and in Base64. Empty if it is unknown, and for a final operator.
  std::string partial_result{};
  std::optional<ResultFile> partial_file{};  // Supersedes that, until the run or its job ends.
  uint32_t refinement_count = 0;             // Of the job that saved it.
  bool is_series_state = false;              // It has only the state file; see series_states.h.
};

struct WorkerRecord {
  WorkerIdentity identity;
  bool is_draining = false;
  bool was_up = true;  // A new leader waits for such workers before it decides anything.
};

struct TokenRecord {
  std::string id;
  std::string user;
  std::string sha256;
  double created_at = 0;
};

// Permits the deletion of a job's files once no record refers to them; see tombstones.h.
struct TombstoneRecord {
  std::string job_id{};
  uint64_t number = 0;          // From create_unique_number.
  bool is_job_deleted = false;  // It covers all of the job's files with a lower number.
  std::set<std::string> file_names{};
};

// Throws std::runtime_error for a later version.
nlohmann::json parse_record(std::string_view text);

// Defined for the record types above.
template <typename Record>
std::string encode_record(const Record& record);
template <typename Record>
Record decode_record(std::string_view text);

}  // namespace paulimesh

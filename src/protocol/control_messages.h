#pragma once

// The wire form of messages.h: JSON over HTTP, between WorkerSession and the leader.

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "logging/json_text.h"
#include "protocol/messages.h"

namespace paulimesh {

inline constexpr const char* kHeartbeatPath = "/control/v1/heartbeat";
inline constexpr const char* kPollPath = "/control/v1/poll";
inline constexpr const char* kJobTextPath = "/control/v1/job";
// With this header a follower forwards a control request, for a worker that cannot reach the leader.
inline constexpr const char* kForwardHeader = "paulimesh-forward";
inline constexpr double kPollSeconds = 20;

// The leader ignores a request whose `leader_term` is not its own. So when it acts on a worker's report, that worker
// already rejects the orders of earlier leaders.
struct SessionKey {
  std::string name;
  std::string incarnation;  // Random for each start of the worker process.
  uint64_t leader_term = 0;
};

struct EndedAttempt {
  AttemptOrder order;
  AttemptReport report;
};

// Opens a session. `orders` and `ended_attempts` let a new leader continue where the last one stopped.
struct Registration {
  uint32_t protocol_version = kControlProtocolVersion;
  WorkerIdentity identity;
  std::vector<std::string> file_names;
  std::vector<AttemptOrder> orders{};
  std::vector<EndedAttempt> ended_attempts{};  // No longer in `orders`, but their outcomes may not be durable.
  bool has_applied_state = false;              // Otherwise the process is new, and may have lost attempts.
  CatalogVersions catalog_versions{};          // The last HeartbeatReply::catalog_version of each store.
};

struct Heartbeat {
  SessionKey key;
  uint64_t sequence_number = 0;  // The leader ignores a heartbeat that a later one has overtaken.
  std::optional<Registration> registration;
  std::map<std::string, bool> file_changes;  // By name: whether the file is present.
  WorkerReport report;
  std::vector<std::string> unsaved_job_ids;  // The jobs of which the worker keeps an EndedAttempt.
  // By job: the ascending run indices of those attempts. Frequent heartbeats omit them.
  std::map<std::string, std::vector<uint32_t>> unsaved_runs;
  bool requests_outcome_save = false;  // The worker has little memory left for those attempts.
};

struct HeartbeatReply {
  uint64_t leader_term = 0;
  bool needs_registration = false;
  double interval_seconds = 0;
  double timeout_seconds = 0;  // After which the worker tries the next coordinator.
  // By job of `unsaved_job_ids`: the outcomes of all lower run indices are durable. An omitted job has ended durably.
  std::map<std::string, uint32_t> saved_run_counts{};
  bool awaits_plan = false;  // With `needs_registration`: no member has sent one of the abbreviated plans whole yet.
  std::string store_id{};
  std::optional<CatalogVersion> catalog_version{};  // Durable. Only for a registered worker.
  bool delays_stop = false;                         // With WorkerReport::is_stopping: a save still needs the worker.
  // By job: the ascending indices of those Heartbeat::unsaved_runs whose outcomes are durable.
  std::map<std::string, std::vector<uint32_t>> saved_runs{};
};

struct PollRequest {
  SessionKey key;
  uint64_t version = 0;                // The leader answers when its version differs.
  std::vector<uint64_t> known_epochs;  // Their plans are abbreviated to `epoch`, since a plan lists every member.
};

struct PollReply {
  uint64_t version = 0;
  std::optional<DesiredState> state;  // Empty if the session is unknown or nothing has changed.
};

struct JobTextRequest {
  std::string job_id;
  uint64_t job_revision = 0;
};

// Missing fields take their defaults and unknown ones are ignored, so that versions can be mixed during an upgrade.
// NOLINTNEXTLINE(cppcoreguidelines-macro-usage)
#define PAULIMESH_JSON_FIELDS NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT

PAULIMESH_JSON_FIELDS(FileReference, name, size, checksum)
PAULIMESH_JSON_FIELDS(WorkerAddress, name, address)
PAULIMESH_JSON_FIELDS(FileLocation, file, holders)
PAULIMESH_JSON_FIELDS(FileSlice, location, begin, end)
PAULIMESH_JSON_FIELDS(CheckpointSource, step_index, state_file, term_files, own_slices)
PAULIMESH_JSON_FIELDS(Member, worker, share, is_joining)
PAULIMESH_JSON_FIELDS(AttemptPlan, attempt_id, epoch, job_id, job_revision, run_index, members, checkpoint, file_prefix,
                      stop_step_index, refusal, resize_count, packed_members, is_abbreviated, series_state,
                      failure_interval_seconds, has_uniform_map)
PAULIMESH_JSON_FIELDS(AttemptOrder, plan, directive, thread_count, memory_bytes, ignore_memory_estimate,
                      closed_step_index, is_short, saves_early, forecast)
PAULIMESH_JSON_FIELDS(ForecastOrder, job_id, job_revision)
PAULIMESH_JSON_FIELDS(ForecastReport, order, forecast)
PAULIMESH_JSON_FIELDS(VerificationOrder, file, number)
PAULIMESH_JSON_FIELDS(DesiredState, attempts, files_to_copy, files_to_delete, pilots, background_copy_count,
                      files_to_verify)
PAULIMESH_JSON_FIELDS(SavedPart, epoch, step_index, layer, term_count, part_index, part_count, term_file, state_file,
                      is_series_state)
PAULIMESH_JSON_FIELDS(ResultFile, file, content_bytes, term_count, is_final)
PAULIMESH_JSON_FIELDS(LinkProbe, reachable_peers, unreachable_peers)
PAULIMESH_JSON_FIELDS(AttemptReport, attempt_id, epoch, phase, message, step_index, step_count, layer, layer_count,
                      term_count, stored_term_count, memory_bytes, required_memory_bytes, reserved_memory_bytes,
                      forecast_memory_bytes, uses_forecast, step_thread_seconds, remaining_thread_seconds, step_seconds,
                      straggler, saved_part, capacity_error, has_exclusive_worker, result, result_file, obstacle,
                      statistics, link_probe, lacks_disk_space, has_other_later_program, budget, completed_fraction)
PAULIMESH_JSON_FIELDS(WorkerIdentity, worker, machine, disk_id, arithmetic_version, thread_count, memory_bytes,
                      source_digest, machine_speed, failure_domain, index_ceiling)
PAULIMESH_JSON_FIELDS(CrashReport, cause, job_id_prefix, is_pilot)
PAULIMESH_JSON_FIELDS(WorkerReport, attempts, pilots, memory_used_bytes, machine_available_bytes, disk_free_bytes,
                      disk_error, unreachable_peers, is_disk_hung, is_disk_failed, unverified_file_count,
                      unreadable_file_count, copied_bytes, verified_files, previous_crash, is_stopping)
PAULIMESH_JSON_FIELDS(CatalogVersion, leader_term, write_count)
PAULIMESH_JSON_FIELDS(SessionKey, name, incarnation, leader_term)
PAULIMESH_JSON_FIELDS(EndedAttempt, order, report)
PAULIMESH_JSON_FIELDS(Registration, protocol_version, identity, file_names, orders, ended_attempts, has_applied_state,
                      catalog_versions)
PAULIMESH_JSON_FIELDS(Heartbeat, key, sequence_number, registration, file_changes, report, unsaved_job_ids,
                      unsaved_runs, requests_outcome_save)
PAULIMESH_JSON_FIELDS(HeartbeatReply, leader_term, needs_registration, interval_seconds, timeout_seconds,
                      saved_run_counts, awaits_plan, store_id, catalog_version, delays_stop, saved_runs)
PAULIMESH_JSON_FIELDS(PollRequest, key, version, known_epochs)
PAULIMESH_JSON_FIELDS(PollReply, version, state)
PAULIMESH_JSON_FIELDS(JobTextRequest, job_id, job_revision)

// JSON has no infinity or NaN. An attempt with one is reported as failed, so that the other attempts' reports arrive.
nlohmann::json encode_heartbeat(const Heartbeat& heartbeat);
// Returns the text of encode_heartbeat, and consumes Registration::ended_attempts. It builds the JSON tree of only one
// of them at a time, since a tree takes about six times the memory of its text.
std::string dump_heartbeat(Heartbeat& heartbeat);

}  // namespace paulimesh

#include "coordinator/metadata/records.h"

#include <algorithm>
#include <array>
#include <stdexcept>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "protocol/control_messages.h"

// docs/formats.md lists the keys. Each value ends with an XXH3 of its key and contents: a record in `record_checksum`,
// and a blob in a skippable zstd frame. These keys have further rules, or fields that earlier versions lack:
// - `catalog`: since version 7, the catalog version: the term and write count of the last write other than of `cluster`
//   and `workers/`, in its transaction; see protocol/write_counts.h. `cluster` has the `final_write_counts` of 200
//   earlier terms, the `accepted_term` up to which missing writes stop nothing, and the `incomplete_term` up to which a
//   worker has seen one. A change of its `etcd_cluster_id` accepts all earlier terms, unless only the hosts have
//   changed.
// - `history`: A transaction id is the leader key's revision, a count and, since 0.4.0, the leader's random `nonce`.
// - `repair`: the last key that was rewritten from an intact copy.
// - `active/ID`, `finished/ID`: a job's record; `previous` nests those of its previous results, with the ids
//   `ID.previous`, `ID.previous.1` and so on. Since version 4, `crashes` has the worker crashes that count against an
//   active job, and since version 6 also those of each run. Since version 5, `stall_seconds` has the duration of its
//   present stall, in steps of 5 up to 20. Since version 7, `settings.point_count` lets an export check its point
//   without the job file, `settings.accuracy` and `refinement_count` follow `refine`, and `has_outdated_run_count`
//   delays an upgraded job until its file is parsed again.
// - `checkpoints/ID/RUN`: a manifest: step, layer, `arithmetic_version`, `final_repeat` and the files' references.
//   Since version 4 also the job's `first_revision` and `partition_capacity`, which a reader checks,
//   `refused_revision`, and the repetitions so far as `partial_result` and `partial_file`. Since version 7 also the
//   job's `refinement_count`, and `is_series_state` for the final state file of a run with `accuracy`, which has no
//   terms and outlasts the job's success.
// - `revoked/ID`: since version 6, the record of a revoked token, which cannot be issued again.
//
// Epochs and the jobs' sequence numbers are the leader's term times 2^20 plus a counter, and each term exceeds the last
// one and its `reserved_term`. A job's `revision` is a hash of such a number and the reference of its job file.
// Attempts, pilots, workers' caches and batches name it. Before version 4, sequence numbers were microseconds and
// revisions counted up.

namespace paulimesh {
namespace {

static_assert(kArithmeticVersion <= kRecordVersion + 1, "a new kArithmeticVersion needs a new kRecordVersion");

constexpr std::array<std::string_view, 7> kJobStateNames = {"queued",    "running", "paused",   "refused",
                                                            "succeeded", "failed",  "cancelled"};

}  // namespace

std::string format_job_state(JobState state) { return std::string(kJobStateNames.at(static_cast<size_t>(state))); }

std::optional<JobState> parse_job_state(std::string_view name) {
  const auto* entry = std::ranges::find(kJobStateNames, name);
  if (entry == kJobStateNames.end()) return std::nullopt;
  return static_cast<JobState>(entry - kJobStateNames.begin());
}

void to_json(nlohmann::json& json, JobState state) { json = format_job_state(state); }
void from_json(const nlohmann::json& json, JobState& state) {
  state = parse_job_state(json.get<std::string>()).value();
}

PAULIMESH_JSON_FIELDS(ClusterRecord, store_id, leader_term, recent_thread_counts, reserved_term, etcd_cluster_id,
                      final_write_counts, accepted_term, incomplete_term)
PAULIMESH_JSON_FIELDS(AccuracySettings, tolerance, max_term_count, max_work, max_seconds, requested_term_count)
PAULIMESH_JSON_FIELDS(JobSettings, name, run_count, repeat, has_gradient, worker_count, partition_capacity, copy_count,
                      restart_timeout_seconds, keep_operator, point_count, accuracy)
PAULIMESH_JSON_FIELDS(JobRecord, id, user, input_digest, sequence_number, revision, arithmetic_version, priority, tags,
                      settings, state, submitted_at, started_at, finished_at, is_computing, recovery_count, layer_count,
                      input, result, outcome_batches, layer, term_count, finished_run_count, saved_layer, error,
                      accuracy_summary, recomputed_from_arithmetic_version, previous, first_revision, crashes,
                      stall_seconds, refinement_count, has_outdated_run_count)
PAULIMESH_JSON_FIELDS(CheckpointRecord, job_id, run_index, step_index, layer, term_count, is_replicated, files,
                      arithmetic_version, final_repeat, first_revision, partition_capacity, refused_revision,
                      partial_result, partial_file, refinement_count, is_series_state)
PAULIMESH_JSON_FIELDS(WorkerRecord, identity, is_draining, was_up)
PAULIMESH_JSON_FIELDS(TokenRecord, id, user, sha256, created_at)
PAULIMESH_JSON_FIELDS(TombstoneRecord, job_id, number, is_job_deleted, file_names)

nlohmann::json parse_record(std::string_view text) {
  nlohmann::json json = nlohmann::json::parse(text);
  if (const uint32_t version = json.at("version"); version > kRecordVersion) {
    throw std::runtime_error(
        fmt::format("a stored record has version {}, but this coordinator reads up to {}", version, kRecordVersion));
  }
  return json;
}

template <typename Record>
std::string encode_record(const Record& record) {
  nlohmann::json json = record;
  json["version"] = kRecordVersion;
  return dump_json(json);
}

template <typename Record>
Record decode_record(std::string_view text) {
  return parse_record(text).get<Record>();
}

#define PAULIMESH_INSTANTIATE_RECORD(Record)         \
  template std::string encode_record(const Record&); \
  template Record decode_record<Record>(std::string_view);  // NOLINT(bugprone-macro-parentheses): Record is a type.

PAULIMESH_INSTANTIATE_RECORD(ClusterRecord)
PAULIMESH_INSTANTIATE_RECORD(JobRecord)
PAULIMESH_INSTANTIATE_RECORD(CheckpointRecord)
PAULIMESH_INSTANTIATE_RECORD(WorkerRecord)
PAULIMESH_INSTANTIATE_RECORD(TokenRecord)
PAULIMESH_INSTANTIATE_RECORD(TombstoneRecord)
PAULIMESH_INSTANTIATE_RECORD(CatalogVersion)

}  // namespace paulimesh

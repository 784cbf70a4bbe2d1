#include "coordinator/metadata/records.h"

#include <algorithm>
#include <array>
#include <stdexcept>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "protocol/control_messages.h"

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

PAULIMESH_JSON_FIELDS(ClusterRecord, store_id, leader_term, recent_thread_counts, reserved_term, skipped_terms)
PAULIMESH_JSON_FIELDS(JobSettings, name, run_count, repeat, has_gradient, worker_count, partition_capacity, copy_count,
                      restart_timeout_seconds, keep_operator)
PAULIMESH_JSON_FIELDS(JobRecord, id, user, input_digest, sequence_number, revision, arithmetic_version, priority, tags,
                      settings, state, submitted_at, started_at, finished_at, is_computing, recovery_count, layer_count,
                      input, result, outcome_batches, layer, term_count, finished_run_count, saved_layer, error,
                      accuracy_summary, recomputed_from_arithmetic_version, previous, first_revision, crashes,
                      stall_seconds)
PAULIMESH_JSON_FIELDS(CheckpointRecord, job_id, run_index, step_index, layer, term_count, is_replicated, files,
                      arithmetic_version, final_repeat, first_revision, partition_capacity, refused_revision,
                      partial_result, partial_file)
PAULIMESH_JSON_FIELDS(WorkerRecord, identity, is_draining, was_up)
PAULIMESH_JSON_FIELDS(TokenRecord, id, user, sha256, created_at)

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

}  // namespace paulimesh

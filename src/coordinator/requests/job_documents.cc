#include "coordinator/requests/job_documents.h"

#include <fmt/format.h>

#include "circuit/job_file/job_reader.h"
#include "coordinator/requests/job_queries.h"
#include "coordinator/runtime/job_parser.h"
#include "coordinator/runtime/job_tasks.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/job_status.h"
#include "coordinator/state/lost_data.h"
#include "coordinator/state/previous_result.h"
#include "coordinator/state/request_error.h"
#include "coordinator/state/stalls.h"
#include "protocol/random_id.h"
#include "worker/operator_export.h"

namespace paulimesh {
namespace {

constexpr uint64_t kReadingBytes = 512 << 20;
constexpr uint64_t kStreamBytes = 16 << 20;  // A slice of a file, and the buffers behind it.
// Shorter than a worker's timeout for a response.
constexpr std::chrono::seconds kJobTextAdmissionTimeout{4};
// More transfers would exceed a holder's limit, and share the link so that each slice takes longer than that timeout.
constexpr uint64_t kRelayedJobFileCount = 6;
// Socket buffers accept less than this, so a longer response has been arriving at its worker.
constexpr uint64_t kMaxUndeliveredBytes = 8 << 20;
constexpr uint64_t kUsualExportBytes = 128 << 20;
constexpr uint64_t kExportingBytes = 6 * kUsualExportBytes;
constexpr uint64_t kWaitingExportBytes = 256 << 20;

MemoryGate& get_reading_gate() {
  static MemoryGate gate("sending documents", kReadingBytes);
  return gate;
}

JobRecord read_durable_record(Leader& leader, const Principal& principal, const std::string& job_id) {
  auto state = leader.get_shared_state().lock_as_leader();
  const JobEntry& job = get_accessible_job(*state, principal, job_id);
  JobRecord record = job.record;
  state.wait_until_durable(job.write_count);
  return record;
}

const JobRecord& get_previous_record(const JobRecord& record, PreviousSelection selection) {
  if (record.previous.empty()) {
    throw RequestError(RequestErrorKind::kConflict,
                       fmt::format("job {} has no previous result: one is kept from the time when a job is extended, "
                                   "resumed or recomputed until it succeeds",
                                   record.id));
  }
  if (selection.index >= record.previous.size()) {
    throw InvalidInput(
        fmt::format("previous_index: expected 0 to {}, got {}", record.previous.size() - 1, *selection.index));
  }
  return selection.index ? record.previous[*selection.index] : *find_default_previous_result(record);
}

// Returns the finished runs of a job that has ended without a result, except those that no live worker holds.
OutcomeSnapshot read_stored_snapshot(Leader& leader, const JobRecord& record) {
  const auto is_omitted = [&](const FileReference& batch) {
    const auto state = leader.get_shared_state().lock_as_leader();
    // A new leader has yet to learn its workers' files.
    return !state->adoption_deadline && is_file_unavailable(*state, batch);
  };
  OutcomeSnapshot snapshot;
  for (uint32_t batch_index = 0; batch_index < record.outcome_batches.size(); ++batch_index) {
    snapshot.batches.push_back({record.outcome_batches[batch_index], nullptr});
    snapshot.batch_indices.resize(record.settings.run_count, kNoBatch);
    if (is_omitted(record.outcome_batches[batch_index])) continue;
    for (const OutcomeSummary& summary : summarize_outcome_batch(leader.get_blob_streams(), record, batch_index)) {
      snapshot.batch_indices.at(summary.run_index) = batch_index;
    }
  }
  return snapshot;
}

void write_blob(Leader& leader, const FileReference& blob, const TextSink& sink) {
  constexpr uint64_t kBufferBytes = 1 << 20;
  check_blob_exists(*leader.get_shared_state().lock_as_leader(), blob);
  const auto ticket = get_reading_gate().acquire_ticket(std::min(blob.size + kBufferBytes, kStreamBytes));
  leader.get_blob_streams().read_blob(blob, sink);
}

// Returns false if the job has ended or restarted since `record` was read.
bool write_partial_document(Leader& leader, const JobRecord& record, const TextSink& sink) {
  SharedState& shared = leader.get_shared_state();
  uint64_t byte_count = MemoryGate::kOversizeBytes;  // Without a cached description, whose size is unknown.
  {
    auto state = shared.lock_as_leader();
    if (state->active_jobs.contains(record.id)) wait_for_adoption(state);
    wait_for_outcomes(state, record.id);
    const auto job = state->active_jobs.find(record.id);
    if (job == state->active_jobs.end() || !job->second.description) check_blob_exists(*state, record.input);
    if (job != state->active_jobs.end() && job->second.description) {
      byte_count = kStreamBytes + estimate_writer_bytes(*job->second.description) +
                   OutcomeReader::estimate_peak_bytes(job->second.results, job->second.description->truncations.size());
    }
  }
  const auto ticket = get_reading_gate().acquire_ticket(byte_count);
  const auto description = load_job_description(shared, leader.get_blob_streams(), record);
  OutcomeSnapshot snapshot;
  const std::string reader_id = generate_random_id(8);
  const std::shared_ptr<void> pins(
      nullptr, [&](void* /*unused*/) { set_snapshot_pins(*shared.lock_state(), snapshot, reader_id, false); });
  JobState job_state = record.state;
  double now = 0;
  {
    const auto state = shared.lock_as_leader();
    now = record.finished_at.value_or(state->now);
    if (const auto job = state->active_jobs.find(record.id); job != state->active_jobs.end()) {
      if (job->second.record->revision != record.revision) return false;
      job_state = get_job_state(*state, *job->second.record);
      snapshot = take_outcome_snapshot(*state, job->second);
      omit_unavailable_runs(*state, snapshot);
      set_snapshot_pins(*state, snapshot, reader_id, true);
    } else if (is_active(record.state)) {
      return false;
    }
  }
  if (!is_active(job_state)) snapshot = read_stored_snapshot(leader, record);
  OutcomeReader reader(leader.get_blob_streams(), snapshot, description->truncations.size());
  make_result_writer(*description, record, job_state, reader, now).write_document(sink);
  return true;
}

void check_point_index(uint32_t point_index, size_t point_count) {
  if (point_index >= point_count) {
    throw InvalidInput(fmt::format("point: expected 0 to {}, got {}", point_count - 1, point_index));
  }
}

[[noreturn]] void throw_missing_operator(const JobRecord& record, uint32_t point_index) {
  throw RequestError(RequestErrorKind::kConflict,
                     fmt::format("job {} has no operator for point {}: one is kept after a refusal, and after "
                                 "success with checkpoint.keep_operator",
                                 record.id, point_index));
}

// Returns the point's own run, or else the refused run that is its half-step run if the job has `trotter_error`. Those
// follow the runs of all points. Only the job's text tells whether it has.
uint32_t select_exported_run(const ClusterState& state, const JobRecord& record, uint32_t point_index) {
  const uint32_t half_step_index = point_index + record.settings.run_count / 2;
  if (record.state != JobState::kRefused || record.settings.run_count % 2 != 0) return point_index;
  if (record.error.contains("half_time_step") && record.error.at("point") == point_index) return half_step_index;
  const CheckpointRecord* half_step_operator = find_kept_operator(state, record, half_step_index);
  const bool is_refused = half_step_operator != nullptr && half_step_operator->refused_revision == record.revision;
  return is_refused && find_kept_operator(state, record, point_index) == nullptr ? half_step_index : point_index;
}

CheckpointSource locate_kept_operator(const ClusterState& state, const JobRecord& record, uint32_t point_index,
                                      uint32_t run_index) {
  const CheckpointRecord* checkpoint = find_kept_operator(state, record, run_index);
  if (checkpoint == nullptr) throw_missing_operator(record, point_index);
  for (const FileReference& file : checkpoint->files) {
    if (is_file_lost(state, file)) throw_data_lost(state, get_owning_job_id(record.id), file.name);
  }
  if (const std::string missing = describe_missing_files(state, *checkpoint); !missing.empty()) {
    throw RequestError(RequestErrorKind::kUnavailable, missing);
  }
  return locate_checkpoint(state, *checkpoint);
}

void check_exported_point(const JobRecord& record, uint32_t point_index, uint32_t run_index, size_t point_count) {
  if (record.error.contains("run")) return;
  check_point_index(point_index, point_count);
  if (run_index % point_count != point_index) throw_missing_operator(record, point_index);
}

std::optional<uint32_t> find_kept_qubit_count(Leader& leader, const CheckpointSource& checkpoint) {
  try {
    return find_saved_qubit_count(leader.get_tls_context(), checkpoint);
  } catch (const Interrupted& error) {
    throw RequestError(RequestErrorKind::kUnavailable, error.what());
  }
}

void write_previous_record(Leader& leader, const JobRecord& previous, const TextSink& sink) {
  if (previous.result) return write_blob(leader, *previous.result, sink);
  write_partial_document(leader, previous, sink);
}

// Returns a sink that forwards a result document with `state` in its first field of that name, which is the job's.
TextSink replace_job_state(JobState state, const TextSink& sink) {
  return [state, &sink, header = std::optional<std::string>(std::in_place)](std::string_view text) mutable {
    if (!header) return sink(text);
    constexpr std::string_view kKey = R"("state":)";
    const size_t key_offset = header->append(text).find(kKey);
    const size_t value_end = header->find(',', key_offset);
    if (value_end == std::string::npos) return;
    const size_t value_offset = key_offset + kKey.size();
    sink(header->replace(value_offset, value_end - value_offset, nlohmann::json(format_job_state(state)).dump()));
    header.reset();
  };
}

}  // namespace

void write_job_input(Leader& leader, const Principal& principal, const std::string& job_id, const TextSink& sink) {
  write_blob(leader, read_durable_record(leader, principal, job_id).input, sink);
}

void write_job_text(Leader& leader, const JobTextRequest& request, const TextSink& sink) {
  // Users' downloads must not delay the start of a job.
  static MemoryGate inline_gate("sending jobs to workers", kReadingBytes);
  static MemoryGate relay_gate("relaying job files to workers", kRelayedJobFileCount * kStreamBytes);
  FileReference input;
  {
    const auto state = leader.get_shared_state().lock_as_leader();
    const auto job = state->active_jobs.find(request.job_id);
    if (job == state->active_jobs.end() || job->second.record->revision != request.job_revision) {
      throw RequestError(RequestErrorKind::kNotFound,
                         fmt::format("revision {} of job {} is not active", request.job_revision, request.job_id));
    }
    input = job->second.record->input;
  }
  MemoryGate::Ticket ticket;
  try {
    ticket = is_inline(input) ? inline_gate.acquire_ticket(input.size, kJobTextAdmissionTimeout)
                              : relay_gate.acquire_ticket(kStreamBytes, kJobTextAdmissionTimeout);
  } catch (const RequestError& error) {
    // Other transfers are advancing, or time out. After this status, the worker asks again.
    throw RequestError(RequestErrorKind::kTooManyJobs, error.what());
  }
  uint64_t sent_bytes = 0;
  auto report_time = SharedState::Clock::now();
  leader.get_blob_streams().read_blob(input, [&](std::string_view text) {
    sink(text);
    sent_bytes += text.size();
    if (sent_bytes <= kMaxUndeliveredBytes || SharedState::Clock::now() < report_time) return;
    report_time = SharedState::Clock::now() + std::chrono::seconds(1);
    record_job_file_progress(*leader.get_shared_state().lock_state(), request.job_id);
  });
}

void write_job_progress(Leader& leader, const Principal& principal, const std::string& job_id, const TextSink& sink) {
  const JobRecord record = read_durable_record(leader, principal, job_id);
  if (record.result) return write_blob(leader, *record.result, sink);
  if (!is_active(record.state) && record.outcome_batches.empty() && !record.previous.empty()) {
    return write_previous_record(leader, get_previous_record(record, {}), replace_job_state(record.state, sink));
  }
  bool has_written = false;
  try {
    const auto write_text = [&](std::string_view text) {
      has_written = true;
      sink(text);
    };
    if (write_partial_document(leader, record, write_text)) return;
  } catch (const RequestError&) {
    // The job's batches in etcd are deleted when it ends.
    if (has_written || read_durable_record(leader, principal, job_id).state == record.state) throw;
  }
  write_job_progress(leader, principal, job_id, sink);
}

void write_job_result(Leader& leader, const Principal& principal, const std::string& job_id, const TextSink& sink) {
  const JobRecord record = read_durable_record(leader, principal, job_id);
  if (!record.result) throw RequestError(RequestErrorKind::kUnavailable, fmt::format("job {} has restarted", job_id));
  write_blob(leader, *record.result, sink);
}

void write_previous_result(Leader& leader, const Principal& principal, const std::string& job_id,
                           PreviousSelection previous, const TextSink& sink) {
  write_previous_record(leader, get_previous_record(read_durable_record(leader, principal, job_id), previous), sink);
}

KeptOperator load_kept_operator(Leader& leader, const Principal& principal, const std::string& job_id,
                                uint32_t point_index, std::optional<PreviousSelection> previous,
                                bool holds_many_terms) {
  static MemoryGate gate("exporting operators", kExportingBytes);
  JobRecord record;
  KeptOperator kept;
  uint32_t run_index = 0;
  {
    auto state = leader.get_shared_state().lock_as_leader();
    const JobEntry& job = get_accessible_job(*state, principal, job_id);
    if (!previous && !job.record.result && !job.record.previous.empty()) {
      throw RequestError(RequestErrorKind::kConflict,
                         fmt::format("job {} is {} and has no new result since it was extended, resumed or recomputed; "
                                     "`export --previous` gives the earlier operator",
                                     job_id, format_job_state(get_job_state(*state, job.record))));
    }
    record = previous ? get_previous_record(job.record, *previous) : job.record;
    if (record.error.contains("run")) {
      // The sites of a map share runs, and only the error relates one of them to its point.
      if (record.error.at("point") != point_index) throw_missing_operator(record, point_index);
      run_index = record.error.at("run");
    } else {
      check_point_index(point_index, record.settings.run_count);
      run_index = select_exported_run(*state, record, point_index);
    }
    kept.checkpoint = locate_kept_operator(*state, record, point_index, run_index);
    state.wait_until_durable(job.write_count);
  }
  const uint64_t ticket_bytes = holds_many_terms ? MemoryGate::kOversizeBytes : kUsualExportBytes;
  if (record.settings.point_count != 0) {
    check_exported_point(record, point_index, run_index, record.settings.point_count);
    MemoryGate::Ticket ticket = gate.acquire_ticket(ticket_bytes);
    if (const std::optional<uint32_t> qubit_count = find_kept_qubit_count(leader, kept.checkpoint))
      return {std::move(ticket), *qubit_count, nullptr, std::move(kept.checkpoint)};
  }
  // The record or the checkpoint is of a release before 0.7.0, so only the compiled job describes the terms.
  check_blob_exists(*leader.get_shared_state().lock_as_leader(), record.input);
  static MemoryGate text_gate("reading jobs for exports", kWaitingExportBytes);
  const auto text_ticket = text_gate.acquire_ticket(std::min(record.input.size, kStreamBytes) + 2 * kMaxShortTextBytes);
  const JobText input = read_job_text(leader.get_blob_streams(), record);
  const auto compile_job = [&] {
    const Job job = parse_job(input.text, job_id, {.arithmetic_version = record.arithmetic_version});
    check_exported_point(record, point_index, run_index, count_points(job));
    kept.qubit_count = job.qubit_count;
    kept.program = std::make_shared<const Program>(compile_program(job, list_runs(job).at(run_index)));
  };
  uint64_t program_bytes = 0;
  kept.ticket = gate.run_limited(ticket_bytes, get_max_parsing_bytes(input.text), compile_job, program_bytes);
  return kept;
}

}  // namespace paulimesh

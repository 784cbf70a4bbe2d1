#include "coordinator/requests/job_commands.h"

#include <algorithm>

#include <fmt/format.h>

#include "circuit/job_file/json_edit.h"
#include "coordinator/requests/cluster_limits.h"
#include "coordinator/requests/job_queries.h"
#include "coordinator/requests/submission_lock.h"
#include "coordinator/runtime/job_parser.h"
#include "coordinator/runtime/job_tasks.h"
#include "coordinator/runtime/request_scope.h"
#include "coordinator/scheduler/identical_runs.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/previous_result.h"
#include "coordinator/state/request_error.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

constexpr double kStallWaitSeconds = 1;
constexpr size_t kMaxActiveJobCountPerUser = 10'000;
constexpr uint64_t kEditingBytes = 512 << 20;
// A short text, its edited copy and the JSON parser's index, or the blob that they come from.
constexpr uint64_t kBytesPerEdit = 12 * kMaxShortTextBytes;

[[noreturn]] void throw_conflict(const JobRecord& record, std::string_view reason) {
  const std::string state = is_active(record.state) ? "active" : format_job_state(record.state);
  throw RequestError(RequestErrorKind::kConflict, fmt::format("job {} is {}: {}", record.id, state, reason));
}

JobEntry& get_changeable_job(ClusterState& state, const Principal& principal, const std::string& job_id) {
  JobEntry& job = get_accessible_job(state, principal, job_id);
  if (job.record.is_damaged) throw_conflict(job.record, "its record is damaged, so it can only be deleted");
  return job;
}

bool has_restarted(const JobRecord& record) {
  if (record.first_revision != 0) return record.revision != record.first_revision;
  // Before record version 4, the first revision was 1 or the sequence number.
  return record.revision > 1 && record.revision != record.sequence_number;
}

void check_active_job_count(const ClusterState& state, const std::string& user) {
  if (state.active_jobs.size() < kMaxActiveJobCountPerUser) return;
  const size_t count =
      std::ranges::count_if(state.active_jobs, [&](auto& job) { return job.second.record->user == user; });
  if (count >= kMaxActiveJobCountPerUser) {
    throw RequestError(RequestErrorKind::kTooManyJobs, fmt::format("user '{}' has {} active jobs", user, count));
  }
}

// Releases `description`, which no memory limit counts.
std::vector<std::string> compute_limited_run_digests(std::string_view text, std::shared_ptr<const Job> description) {
  constexpr uint64_t kTreeBytesPerTextByte = 40;
  static MemoryGate gate("comparing jobs", 256 << 20);
  const std::shared_ptr<const Job> job = std::move(description);
  if (!has_run_digests(text, *job)) return {};
  const MemoryGate::Ticket ticket = gate.acquire_ticket(kTreeBytesPerTextByte * text.size());
  return compute_run_digests(text, *job);
}

JobStatus commit_job(SharedState::Lock& state, const JobEntry& job) {
  state.request_update();
  return get_durable_status(state, job);
}

// Whether the job was stalled under an earlier leader, and has neither paused nor computed under this one.
bool has_unresolved_stall(const ClusterState& state, const std::string& job_id) {
  const auto job = state.active_jobs.find(job_id);
  const auto is_computing = [](const auto& entry) {
    return entry.second.recovery.steady_since && !entry.second.recovery.blocked_since;
  };
  return job != state.active_jobs.end() && job->second.stall.inherited_seconds > 0 &&
         get_job_state(state, *job->second.record) != JobState::kPaused &&
         std::ranges::none_of(job->second.runs, is_computing);
}

// Waits until the leader knows whether the job is paused, and which of its final operators are available.
void wait_for_job_files(Leader& leader, const Principal& principal, const std::string& job_id) {
  auto state = leader.get_shared_state().lock_as_leader();
  get_changeable_job(*state, principal, job_id);
  wait_for_adoption(state);
  wait_for_outcomes(state, job_id);
  if (!state.wait_for_commit(kStallWaitSeconds, [&] { return !has_unresolved_stall(*state, job_id); })) {
    throw RequestError(RequestErrorKind::kUnavailable, "a new leader is checking whether the job is still stalled");
  }
}

using TextEdit = std::function<std::string(std::string_view text)>;

const JobEntry& get_unchanged_job(ClusterState& state, const Principal& principal, const JobRecord& observed) {
  const JobEntry& job = get_accessible_job(state, principal, observed.id);
  if (job.record.revision != observed.revision || job.record.state != observed.state ||
      job.record.input != observed.input) {
    throw RequestError(RequestErrorKind::kUnavailable, fmt::format("job {} has changed meanwhile", observed.id));
  }
  return job;
}

// Restarts the job whose record was `observed`, with its text edited if `edit_text` is set.
JobStatus restart_with_text(Leader& leader, const Principal& principal, const JobRecord& observed,
                            const TextEdit& edit_text, bool from_start) {
  if (observed.result && observed.previous.size() >= kMaxPreviousResultCount) {
    throw_conflict(observed, fmt::format("it has the limit of {} previous results; submit its job file again",
                                         kMaxPreviousResultCount));
  }
  std::shared_ptr<const StagedBlob> input;
  JobSettings settings = observed.settings;
  if (edit_text || observed.arithmetic_version != kArithmeticVersion) {
    static MemoryGate gate("editing jobs", kEditingBytes);
    const MemoryGate::Ticket ticket = gate.acquire_ticket(kBytesPerEdit);
    get_unchanged_job(*leader.get_shared_state().lock_as_leader(), principal, observed);
    JobText stored = read_job_text(leader.get_blob_streams(), observed);
    if (edit_text) stored.text = edit_text(stored.text);
    settings = parse_job_text(stored.text).settings;
    if (edit_text) input = leader.get_blob_store().stage_blob(observed.id, "input", stored.text, settings.copy_count);
    RequestScope::confirm_change();
  }
  auto state = leader.get_shared_state().lock_as_leader();
  const JobEntry& job = get_unchanged_job(*state, principal, observed);
  if (!is_active(job.record.state)) check_active_job_count(*state, job.record.user);
  // From the current record, whose other fields may have changed while the lock was released.
  JobRecord updated = job.record;
  updated.layer_count = updated.layer_count / updated.settings.repeat * settings.repeat;
  updated.settings = settings;
  if (input) updated.input = add_blob(*state, *input);
  restart_job(*state, std::move(updated), from_start);
  return commit_job(state, job);
}

}  // namespace

JobStatus submit_job(Leader& leader, const Submission& submission) {
  check_label("user", submission.user);
  JobRecord record;
  const std::string request_id = submission.request_id.empty() ? generate_random_id(16) : submission.request_id;
  record.id = compute_sha256(fmt::format("{}\n{}", submission.user, request_id)).substr(0, kJobIdLength);
  record.input_digest = compute_sha256(submission.text).substr(0, kJobIdLength);
  record.user = submission.user;
  record.tags = submission.tags;
  const auto confirm_job = [&](SharedState::Lock& state) {
    const JobEntry& job = state->jobs.at(record.id);
    if (job.record.input_digest != record.input_digest || job.record.user != record.user) {
      throw RequestError(RequestErrorKind::kConflict,
                         fmt::format("request_id '{}' was used for another job", request_id));
    }
    return commit_job(state, job);
  };
  leader.preload_job(record.id, true);
  const SubmissionLock submission_lock(record.id);
  if (auto state = leader.get_shared_state().lock_as_leader(); state->jobs.contains(record.id)) {
    return confirm_job(state);
  }
  ParsedJob parsed = parse_job_text(submission.text);
  check_cluster_limits(*parsed.description, "job");
  record.settings = parsed.settings;
  record.layer_count = parsed.layer_count;
  record.priority = submission.priority.value_or(parsed.priority);
  std::vector<std::string> run_digests = compute_limited_run_digests(submission.text, std::move(parsed.description));
  const auto input =
      leader.get_blob_store().stage_blob(record.id, "input", submission.text, record.settings.copy_count);

  RequestScope::confirm_change();
  auto state = leader.get_shared_state().lock_as_leader();
  if (!state->jobs.contains(record.id)) {
    check_active_job_count(*state, record.user);
    record.arithmetic_version = kArithmeticVersion;
    record.input = add_blob(*state, *input);
    ActiveJob& active_job = add_job(*state, record);
    active_job.description = parsed.cacheable_description;
    active_job.run_digests = std::move(run_digests);
  }
  return confirm_job(state);
}

JobStatus cancel_job(Leader& leader, const Principal& principal, const std::string& job_id) {
  auto state = leader.get_shared_state().lock_as_leader();
  const JobEntry& job = get_accessible_job(*state, principal, job_id);
  if (is_active(job.record.state)) finish_job(*state, state->active_jobs.at(job_id), JobState::kCancelled, nullptr);
  const JobRecord record = job.record;
  JobStatus status = commit_job(state, job);
  if (record.state != JobState::kCancelled) throw_conflict(record, "only an active job can be cancelled");
  return status;
}

JobStatus resume_job(Leader& leader, const Principal& principal, const std::string& job_id,
                     std::optional<uint64_t> partition_capacity, bool from_start) {
  if (from_start) {
    wait_for_job_files(leader, principal, job_id);
    RequestScope::confirm_change();
  }
  JobRecord record;
  {
    auto state = leader.get_shared_state().lock_as_leader();
    const JobEntry& job = get_changeable_job(*state, principal, job_id);
    record = job.record;
    // A repeated request must not restart the job again.
    from_start &= !is_active(record.state) || get_job_state(*state, record) == JobState::kPaused;
    if (partition_capacity == record.settings.partition_capacity) partition_capacity.reset();
    if (is_active(record.state) && !from_start && !partition_capacity) return commit_job(state, job);
    // The job may have succeeded between a request and its retry.
    if (record.state == JobState::kSucceeded && has_restarted(record) && !partition_capacity)
      return commit_job(state, job);
  }
  if (record.state == JobState::kSucceeded) throw_conflict(record, "there is nothing to resume");
  const TextEdit set_capacity = [&](std::string_view text) {
    return set_json_member(text, "resources", "partition_capacity", std::to_string(*partition_capacity));
  };
  return restart_with_text(leader, principal, record, partition_capacity ? set_capacity : nullptr, from_start);
}

JobStatus extend_job(Leader& leader, const Principal& principal, const std::string& job_id, uint64_t repeat) {
  JobRecord record;
  {
    auto state = leader.get_shared_state().lock_as_leader();
    const JobEntry& job = get_accessible_job(*state, principal, job_id);
    if (has_restarted(job.record) && job.record.settings.repeat == repeat) return commit_job(state, job);
    record = job.record;
  }
  // After a cancelled extension, the next one starts from the previous result.
  const JobRecord* success = record.state == JobState::kCancelled ? find_previous_success(record) : nullptr;
  const JobRecord& base = success != nullptr ? *success : record;
  if (base.state != JobState::kSucceeded || !base.settings.keep_operator) {
    throw_conflict(record, "only a job that has succeeded with checkpoint.keep_operator can be extended");
  }
  if (repeat <= base.settings.repeat) {
    throw InvalidInput(fmt::format("repeat: expected more than the job's {}, got {}", base.settings.repeat, repeat));
  }
  const TextEdit set_repeat = [&](std::string_view text) {
    const bool has_model = has_json_member(text, "model");
    return set_json_member(text, has_model ? "model" : "circuit", has_model ? "steps" : "repeat",
                           std::to_string(repeat));
  };
  return restart_with_text(leader, principal, record, set_repeat, false);
}

JobStatus set_job_priority(Leader& leader, const Principal& principal, const std::string& job_id, int32_t priority) {
  auto state = leader.get_shared_state().lock_as_leader();
  JobEntry& job = get_changeable_job(*state, principal, job_id);
  // A repeated request waits for the same write, which a slow disk then has more time for.
  if (std::exchange(job.record.priority, priority) != priority) store_job(*state, job.record);
  return commit_job(state, job);
}

void delete_job(Leader& leader, const Principal& principal, const std::string& job_id) {
  auto state = leader.get_shared_state().lock_as_leader();
  const JobRecord& record = get_accessible_job(*state, principal, job_id).record;
  if (is_active(record.state)) throw_conflict(record, "cancel it before deleting it");
  if (record.is_damaged) queue_deletion(*state, kActiveJobPrefix + job_id);
  delete_job(*state, job_id);
  state.wait_until_durable(state->write_count);
}

}  // namespace paulimesh

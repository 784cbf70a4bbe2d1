#include "coordinator/requests/job_commands.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/sha256.h"
#include "circuit/job_file/json_edit.h"
#include "coordinator/requests/cluster_limits.h"
#include "coordinator/requests/job_queries.h"
#include "coordinator/requests/submission_lock.h"
#include "coordinator/runtime/job_parser.h"
#include "coordinator/runtime/job_tasks.h"
#include "coordinator/runtime/request_scope.h"
#include "coordinator/scheduler/identical_runs.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/lost_data.h"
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
  const auto entry = state.active_job_counts.find(user);
  const size_t count = entry != state.active_job_counts.end() ? entry->second : 0;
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

// Whether the job would be left as it is unless it has lost data, which a new leader does not know yet.
bool may_have_lost_data(Leader& leader, const Principal& principal, const std::string& job_id) {
  auto state = leader.get_shared_state().lock_as_leader();
  const JobState job_state = get_changeable_job(*state, principal, job_id).record.state;
  return state->adoption_deadline && (is_active(job_state) || job_state == JobState::kSucceeded);
}

using TextEdit = std::function<std::string(std::string_view text)>;

std::string set_partition_capacity(std::string_view text, uint64_t partition_capacity) {
  return set_json_member(text, "resources", "partition_capacity", std::to_string(partition_capacity));
}

std::string set_repeat(std::string_view text, uint64_t repeat) {
  const bool has_model = has_json_member(text, "model");
  return set_json_member(text, has_model ? "model" : "circuit", has_model ? "steps" : "repeat", std::to_string(repeat));
}

MemoryGate::Ticket acquire_editing_ticket() {
  static MemoryGate gate("editing jobs", kEditingBytes);
  return gate.acquire_ticket(kBytesPerEdit);
}

JobEntry& get_unchanged_job(ClusterState& state, const Principal& principal, const JobRecord& observed) {
  JobEntry& job = get_accessible_job(state, principal, observed.id);
  if (job.record.revision != observed.revision || job.record.state != observed.state ||
      job.record.input != observed.input) {
    throw RequestError(RequestErrorKind::kUnavailable, fmt::format("job {} has changed meanwhile", observed.id));
  }
  return job;
}

// Restarts the job whose record was `observed`, with its text edited if `edit_text` is set. `refined` is the target
// that the edit sets, if it changes that.
JobStatus restart_with_text(Leader& leader, const Principal& principal, const JobRecord& observed,
                            const TextEdit& edit_text, bool from_start,
                            const std::optional<AccuracySettings>& refined = std::nullopt, bool is_extension = false) {
  if (observed.result && observed.previous.size() >= kMaxPreviousResultCount) {
    throw_conflict(observed, fmt::format("it has the limit of {} previous results; submit its job file again",
                                         kMaxPreviousResultCount));
  }
  check_blob_exists(*leader.get_shared_state().lock_as_leader(), observed.input);
  std::shared_ptr<const StagedBlob> input;
  JobSettings settings = observed.settings;
  if (edit_text || observed.arithmetic_version != kArithmeticVersion) {
    const MemoryGate::Ticket ticket = acquire_editing_ticket();
    get_unchanged_job(*leader.get_shared_state().lock_as_leader(), principal, observed);
    JobText stored = read_job_text(leader.get_blob_streams(), observed);
    if (edit_text) stored.text = edit_text(stored.text);
    settings = parse_job_text(stored.text).settings;
    // The text lacks the time limit.
    if (refined || observed.settings.accuracy) settings.accuracy = refined ? refined : observed.settings.accuracy;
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
  if (refined) ++updated.refinement_count;
  if (input) updated.input = add_blob(*state, *input);
  restart_job(*state, std::move(updated), from_start, is_extension);
  return commit_job(state, job);
}

// Stores `submitted_text` in place of the lost input of the job whose record was `observed`, with the edits that
// its submission, `resume`, `extend` and `refine` have made.
void restore_input(Leader& leader, const JobRecord& observed, std::string_view submitted_text) {
  const JobSettings submitted = parse_job_text(submitted_text, observed.arithmetic_version).settings;
  const JobSettings& settings = observed.settings;
  const MemoryGate::Ticket ticket = acquire_editing_ticket();
  std::string edited_text;
  std::string_view text = submitted_text;
  if (settings.repeat != submitted.repeat) text = edited_text = set_repeat(text, settings.repeat);
  if (settings.partition_capacity && settings.partition_capacity != submitted.partition_capacity) {
    text = edited_text = set_partition_capacity(text, *settings.partition_capacity);
  }
  if (settings.accuracy && (settings.accuracy->max_seconds || observed.refinement_count > 0))
    text = edited_text = set_accuracy(text, *settings.accuracy);
  const auto input = leader.get_blob_store().stage_blob(observed.id, "input", text, settings.copy_count);
  RequestScope::confirm_change();
  auto state = leader.get_shared_state().lock_as_leader();
  JobRecord& record = get_unchanged_job(*state, {observed.user, false}, observed).record;
  JobRecord updated = record;
  const FileReference reference = add_blob(*state, *input);
  for (FileReference* blob : list_blobs(updated)) {
    if (*blob == observed.input) *blob = reference;
  }
  replace_record(*state, record, std::move(updated));
}

AccuracySettings resolve_accuracy(Leader& leader, const std::string& user, const Job& job,
                                  const CircuitProfile& circuit, const RefinementRequest& request) {
  ExpectedResources resources;
  if (request.max_seconds || job.accuracy.value().max_seconds)
    resources = get_expected_resources(*leader.get_shared_state().lock_as_leader(), user, job.resources.workers);
  return apply_refinement(job, circuit, request, resources);
}

// Returns the record of the job that `submitted` repeats, if its input is lost.
std::optional<JobRecord> find_job_with_lost_input(const ClusterState& state, const JobRecord& submitted) {
  const auto job = state.jobs.find(submitted.id);
  if (job == state.jobs.end()) return std::nullopt;
  const JobRecord& record = job->second.record;
  const bool is_same_job = record.input_digest == submitted.input_digest && record.user == submitted.user;
  return is_same_job && find_lost_data(state, record).has_lost_input ? std::optional(record) : std::nullopt;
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
  const std::optional<JobRecord> observed =
      find_job_with_lost_input(*leader.get_shared_state().lock_as_leader(), record);
  if (observed) restore_input(leader, *observed, submission.text);
  if (auto state = leader.get_shared_state().lock_as_leader(); state->jobs.contains(record.id)) {
    return confirm_job(state);
  }
  ParsedJob parsed = parse_job_text(submission.text);
  check_cluster_limits(*parsed.description, "job");
  std::string edited_text;
  std::string_view text = submission.text;
  if (parsed.settings.accuracy && parsed.settings.accuracy->max_seconds) {
    const AccuracySettings accuracy =
        resolve_accuracy(leader, record.user, *parsed.description, profile_job_text(text), {});
    const MemoryGate::Ticket ticket = acquire_editing_ticket();
    text = edited_text = set_accuracy(text, accuracy);
    parsed = parse_job_text(text);
    parsed.settings.accuracy = accuracy;
  }
  record.settings = parsed.settings;
  record.layer_count = parsed.layer_count;
  record.priority = submission.priority.value_or(parsed.priority);
  std::vector<std::string> run_digests = compute_limited_run_digests(text, std::move(parsed.description));
  const auto input = leader.get_blob_store().stage_blob(record.id, "input", text, record.settings.copy_count);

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
  if (from_start || may_have_lost_data(leader, principal, job_id)) {
    wait_for_job_files(leader, principal, job_id);
    RequestScope::confirm_change();
  }
  JobRecord record;
  bool has_lost_data = false;
  {
    auto state = leader.get_shared_state().lock_as_leader();
    JobEntry& job = get_changeable_job(*state, principal, job_id);
    record = job.record;
    // A repeated request must not restart the job again.
    from_start &= !is_active(record.state) || get_job_state(*state, record) == JobState::kPaused;
    if (partition_capacity == record.settings.partition_capacity) partition_capacity.reset();
    check_blob_exists(*state, record.input);
    const LostData lost = find_lost_data(*state, record);
    has_lost_data = !lost.is_empty();
    if (is_active(record.state) && !from_start && !partition_capacity) {
      for (const uint32_t run_index : lost.run_indices) delete_checkpoint(*state, job_id, run_index);
      remove_lost_results(*state, job.record);
      return commit_job(state, job);
    }
    // The job may have succeeded between a request and its retry.
    if (record.state == JobState::kSucceeded && has_restarted(record) && !partition_capacity && !has_lost_data)
      return commit_job(state, job);
  }
  if (record.state == JobState::kSucceeded && !has_lost_data) throw_conflict(record, "there is nothing to resume");
  const TextEdit set_capacity = [&](std::string_view text) {
    return set_partition_capacity(text, *partition_capacity);
  };
  return restart_with_text(leader, principal, record, partition_capacity ? set_capacity : nullptr, from_start);
}

JobStatus extend_job(Leader& leader, const Principal& principal, const std::string& job_id, uint64_t repeat,
                     std::optional<double> cancelled_at) {
  JobRecord record;
  {
    auto state = leader.get_shared_state().lock_as_leader();
    const JobEntry& job = get_accessible_job(*state, principal, job_id);
    // A request that names the cancellation is no retry of the one before that.
    const bool follows_cancellation =
        job.record.state == JobState::kCancelled && cancelled_at && cancelled_at == job.record.finished_at;
    if (has_restarted(job.record) && job.record.settings.repeat == repeat && !follows_cancellation)
      return commit_job(state, job);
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
  const TextEdit extend_text = [&](std::string_view text) { return set_repeat(text, repeat); };
  return restart_with_text(leader, principal, record, extend_text, false, std::nullopt, true);
}

JobStatus refine_job(Leader& leader, const Principal& principal, const std::string& job_id,
                     const RefinementRequest& request) {
  if (!request.tolerance && !request.max_term_count && !request.max_work && !request.max_seconds)
    throw InvalidInput("expected at least one of tolerance, max_terms, max_work and max_seconds");
  JobRecord record;
  {
    auto state = leader.get_shared_state().lock_as_leader();
    const JobEntry& job = get_changeable_job(*state, principal, job_id);
    record = job.record;
    // A repeated request must not restart the job again.
    if (record.refinement_count > 0 && record.state != JobState::kCancelled &&
        is_refinement_applied(record.settings.accuracy.value(), request)) {
      return commit_job(state, job);
    }
    if (is_active(record.state)) throw_conflict(record, "only a job that has ended can be refined");
    check_blob_exists(*state, record.input);
  }
  const auto [parsed, circuit] = [&] {
    const MemoryGate::Ticket ticket = acquire_editing_ticket();
    const JobText stored = read_job_text(leader.get_blob_streams(), record);
    return std::pair(parse_job_text(stored.text),
                     request.max_seconds ? profile_job_text(stored.text) : CircuitProfile());
  }();
  if (!parsed.settings.accuracy) throw_conflict(record, "only a job with \"accuracy\" can be refined");
  const AccuracySettings refined = resolve_accuracy(leader, record.user, *parsed.description, circuit, request);
  // A job that has never succeeded, as after a refusal, may also ask for less.
  if (record.state == JobState::kSucceeded) check_refinement(*parsed.settings.accuracy, refined);
  if (const JobRecord* success = find_previous_success(record); success != nullptr && success->settings.accuracy)
    check_refinement(*success->settings.accuracy, refined);
  const TextEdit refine_text = [&](std::string_view text) { return set_accuracy(text, refined); };
  return restart_with_text(leader, principal, record, refine_text, false, refined);
}

JobStatus set_job_priority(Leader& leader, const Principal& principal, const std::string& job_id, int32_t priority) {
  auto state = leader.get_shared_state().lock_as_leader();
  JobEntry& job = get_changeable_job(*state, principal, job_id);
  // A repeated request waits for the same write, which a slow disk then has more time for.
  if (job.record.priority != priority) change_job_priority(*state, job.record, priority);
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

#include "coordinator/state/checkpoints.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/base64.h"
#include "coordinator/state/attempts.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/tombstones.h"
#include "engine/state/result_codec.h"

namespace paulimesh {
namespace {

// A member that has left reports to no later leader, so a save from before a resize may never become complete.
constexpr double kIncompleteSaveTimeoutSeconds = 120;

std::string make_checkpoint_key(const std::string& job_id, uint32_t run_index) {
  return fmt::format("{}{}/{}", kCheckpointPrefix, job_id, run_index);
}

// Returns nothing unless every part was saved.
std::optional<CheckpointRecord> assemble_checkpoint(const AttemptPlan& plan,
                                                    const std::map<uint32_t, SavedPart>& parts) {
  const SavedPart& first_part = parts.begin()->second;
  CheckpointRecord checkpoint{.job_id = plan.job_id,
                              .run_index = plan.run_index,
                              .step_index = first_part.step_index,
                              .layer = first_part.layer,
                              .term_count = first_part.term_count,
                              .files = {first_part.state_file},
                              .arithmetic_version = kArithmeticVersion,
                              .is_series_state = first_part.is_series_state};
  for (const auto& [index, part] : parts) {
    if (part.epoch != first_part.epoch || index >= first_part.part_count) return std::nullopt;
    if (!part.is_series_state) checkpoint.files.push_back(part.term_file);
  }
  const bool has_all_files =
      parts.size() == first_part.part_count &&
      std::ranges::none_of(checkpoint.files, [](const FileReference& file) { return file.name.empty(); });
  return has_all_files ? std::optional(std::move(checkpoint)) : std::nullopt;
}

// The leader holds only short results; see ResultFile.
std::string encode_partial_result(const RunResult& result) {
  return result.steps.empty() ? "" : convert_to_base64(encode_run_result(result));
}

// All manifests are in the leader's memory, so only a few of a job's hold the result of their refusal.
bool has_room_for_refused_result(const ClusterState& state, const std::string& job_id, uint32_t run_index) {
  constexpr size_t kMaxRefusedResultCount = 16;
  size_t count = 0;
  for (const auto& [index, checkpoint] : state.checkpoints.at(job_id)) {
    if (index == run_index || checkpoint.refused_revision == 0 || checkpoint.partial_result.empty()) continue;
    if (++count == kMaxRefusedResultCount) return false;
  }
  return true;
}

// Returns the file of the partial result that the attempt has published before its save.
std::optional<ResultFile> find_partial_file(const ClusterState& state, const AttemptPlan& plan) {
  const auto& files = state.active_jobs.at(plan.job_id).results.partial_files;
  const auto file = files.find(plan.run_index);
  if (file == files.end() || !file->second.file.name.starts_with(plan.file_prefix)) return std::nullopt;
  return file->second;
}

// Another attempt's checkpoint of the same step may have lost files. Members report the parts of their own attempt's
// checkpoint again to a new leader, which may not know the holders yet.
bool supersedes_part(const ClusterState& state, const CheckpointRecord& committed, const AttemptPlan& plan,
                     const SavedPart& part) {
  if (committed.step_index != part.step_index) return committed.step_index > part.step_index;
  return committed.files.front().name.starts_with(plan.file_prefix) || describe_missing_files(state, committed).empty();
}

}  // namespace

void close_checkpoint_step(ClusterState& state, ActiveAttempt& attempt, uint64_t step_index) {
  state.jobs_with_changed_files.insert(attempt.plan->job_id);
  if (step_index <= attempt.closed_step_index) return;
  attempt.closed_step_index = step_index;
  mark_members_changed(state, attempt);
}

void collect_saved_part(ClusterState& state, ActiveAttempt& attempt, ActiveRun& run, const SavedPart& part) {
  if (attempt.collected_step_index >= part.step_index) return;
  const AttemptPlan& plan = *attempt.plan;
  auto& parts = attempt.parts[part.step_index];
  if (parts.try_emplace(part.part_index, part).second) {
    attempt.reported_files.insert({part.term_file.name, part.state_file.name});
    state.jobs_with_changed_files.insert(plan.job_id);
  }
  const CheckpointRecord* committed = find_checkpoint(state, plan.job_id, plan.run_index);
  const bool is_obsolete = committed != nullptr && supersedes_part(state, *committed, plan, part);
  const bool has_timed_out = part.epoch < plan.epoch && is_steady(attempt) &&
                             state.now > attempt.epoch_started_at + kIncompleteSaveTimeoutSeconds;
  if (parts.size() < part.part_count && !is_obsolete && !has_timed_out) return;
  std::optional<CheckpointRecord> checkpoint = assemble_checkpoint(plan, parts);
  attempt.collected_step_index = part.step_index;
  attempt.parts.erase(attempt.parts.begin(), attempt.parts.upper_bound(part.step_index));
  if (checkpoint && !is_obsolete) {
    if (!checkpoint->is_series_state) checkpoint->partial_file = find_partial_file(state, plan);
    run.pending_checkpoint = std::move(checkpoint);
    run.pending_since = state.now;
  } else {
    close_checkpoint_step(state, attempt, part.step_index);
  }
}

void resolve_pending_checkpoint(ClusterState& state, const JobRecord& record, ActiveRun& run) {
  if (!run.pending_checkpoint) return;
  CheckpointRecord& checkpoint = *run.pending_checkpoint;
  uint32_t copy_count = UINT32_MAX;
  for (const FileReference& file : checkpoint.files) copy_count = std::min(copy_count, count_copies(state, file.name));
  const uint32_t required_count = get_required_copy_count(state, record.settings.copy_count);
  if (copy_count > 0 && copy_count < required_count) return;
  std::optional<ResultFile>& partial_file = checkpoint.partial_file;
  if (!partial_file || count_copies(state, partial_file->file.name) < required_count) {
    // A partial result that cannot be copied delays no save.
    if (copy_count > 0 && partial_file && count_copies(state, partial_file->file.name) > 0 &&
        is_being_copied(state, partial_file->file.name)) {
      return;
    }
    const CheckpointRecord* committed = find_checkpoint(state, record.id, checkpoint.run_index);
    partial_file = committed != nullptr && !checkpoint.is_series_state ? committed->partial_file : std::nullopt;
  }
  if (const auto attempt = state.attempts.find(run.attempt_id); attempt != state.attempts.end()) {
    close_checkpoint_step(state, attempt->second, checkpoint.step_index);
  }
  add_event(state, copy_count > 0 ? "checkpoint_committed" : "checkpoint_abandoned",
            {{"job", record.id}, {"run", checkpoint.run_index}, {"layer", checkpoint.layer}, {"copies", copy_count}});
  if (copy_count > 0) {
    checkpoint.is_replicated = copy_count >= 2;
    checkpoint.first_revision = record.first_revision;
    checkpoint.partition_capacity = record.settings.partition_capacity;
    checkpoint.refinement_count = record.refinement_count;
    run.saved_result = run.result;
    run.interruption_count = 0;
    if (run.result && !run.pending_outcome && !checkpoint.is_series_state)
      checkpoint.partial_result = encode_partial_result(*run.result);
    store_checkpoint(state, checkpoint);
  } else if (!checkpoint.is_series_state) {
    run.pending_outcome.reset();
  }
  mark_job_written(state, record.id);
  run.pending_checkpoint.reset();
}

void store_partial_result(ClusterState& state, const JobRecord& record, uint32_t run_index, ActiveRun& run) {
  if (std::exchange(run.saved_result, run.result) == run.result || !run.result) return;
  const CheckpointRecord* committed = find_checkpoint(state, record.id, run_index);
  if (committed == nullptr || committed->refused_revision != 0 || committed->is_series_state) return;
  CheckpointRecord checkpoint = *committed;
  checkpoint.partial_result = encode_partial_result(*run.result);
  if (checkpoint.partial_result != committed->partial_result) store_checkpoint(state, std::move(checkpoint));
}

void mark_kept_operator(ClusterState& state, const JobRecord& record, uint32_t run_index, RunOutcome& outcome) {
  const CheckpointRecord* committed = find_checkpoint(state, record.id, run_index);
  if (committed == nullptr || committed->is_series_state) return;
  if (outcome.error ? committed->step_index != outcome.error->step_index : !record.settings.keep_operator) return;
  CheckpointRecord checkpoint = *committed;
  if (!outcome.error) {
    checkpoint.final_repeat = record.settings.repeat;
    checkpoint.refused_revision = 0;
    checkpoint.partial_result.clear();
  } else {
    if (checkpoint.refused_revision != 0 && outcome.result.operator_digest.empty()) {
      outcome.result = decode_partial_result(checkpoint).value_or(outcome.result);
    }
    checkpoint.refused_revision = record.revision;
    checkpoint.partial_result =
        has_room_for_refused_result(state, record.id, run_index) ? encode_partial_result(outcome.result) : "";
  }
  store_checkpoint(state, std::move(checkpoint));
}

std::optional<RunResult> decode_partial_result(const CheckpointRecord& checkpoint) {
  if (checkpoint.partial_result.empty()) return std::nullopt;
  return decode_run_result(convert_from_base64(checkpoint.partial_result));
}

void store_checkpoint(ClusterState& state, CheckpointRecord checkpoint) {
  if (const CheckpointRecord* previous = find_checkpoint(state, checkpoint.job_id, checkpoint.run_index)) {
    add_checkpoint_tombstone(state, *previous, &checkpoint);
  }
  queue_put(state, make_checkpoint_key(checkpoint.job_id, checkpoint.run_index), encode_record(checkpoint));
  mark_job_written(state, checkpoint.job_id);
  CheckpointRecord& stored = state.checkpoints[checkpoint.job_id][checkpoint.run_index];
  stored = std::move(checkpoint);
}

void delete_checkpoint(ClusterState& state, const std::string& job_id, uint32_t run_index) {
  const auto checkpoints = state.checkpoints.find(job_id);
  if (checkpoints == state.checkpoints.end() || !checkpoints->second.contains(run_index)) return;
  add_checkpoint_tombstone(state, checkpoints->second.extract(run_index).mapped(), nullptr);
  queue_deletion(state, make_checkpoint_key(job_id, run_index));
  mark_job_written(state, job_id);
  if (checkpoints->second.empty()) state.checkpoints.erase(checkpoints);
}

void delete_checkpoints(ClusterState& state, const std::string& job_id) {
  for (const uint32_t run_index : list_checkpointed_runs(state, job_id)) delete_checkpoint(state, job_id, run_index);
}

std::vector<uint32_t> list_checkpointed_runs(const ClusterState& state, const std::string& job_id) {
  std::vector<uint32_t> run_indices;
  if (const auto checkpoints = state.checkpoints.find(job_id); checkpoints != state.checkpoints.end()) {
    for (const auto& [run_index, checkpoint] : checkpoints->second) run_indices.push_back(run_index);
  }
  return run_indices;
}

const CheckpointRecord* find_checkpoint(const ClusterState& state, const std::string& job_id, uint32_t run_index) {
  const auto checkpoints = state.checkpoints.find(job_id);
  if (checkpoints == state.checkpoints.end()) return nullptr;
  const auto checkpoint = checkpoints->second.find(run_index);
  return checkpoint == checkpoints->second.end() ? nullptr : &checkpoint->second;
}

bool has_series_state(const ClusterState& state, const std::string& job_id, uint32_t run_index) {
  const CheckpointRecord* checkpoint = find_checkpoint(state, job_id, run_index);
  return checkpoint != nullptr && checkpoint->is_series_state;
}

const CheckpointRecord* find_latest_checkpoint(const ClusterState& state, const ActiveJob& job, uint32_t run_index) {
  const auto run = job.runs.find(run_index);
  if (run != job.runs.end() && run->second.pending_checkpoint) return &*run->second.pending_checkpoint;
  return find_checkpoint(state, job.record->id, run_index);
}

const CheckpointRecord* find_kept_operator(const ClusterState& state, const JobRecord& record, uint32_t run_index) {
  const CheckpointRecord* checkpoint = find_checkpoint(state, record.id, run_index);
  if (checkpoint == nullptr || checkpoint->first_revision != record.first_revision || checkpoint->is_series_state)
    return nullptr;
  const bool is_refused = record.state == JobState::kRefused;
  if (is_refused && checkpoint->refused_revision == record.revision) return checkpoint;
  // Records before version 4 have no `refused_revision`, and keep only the first refused operator.
  if (is_refused && record.error.at("point") == run_index && !record.error.contains("half_time_step"))
    return checkpoint->layer == record.layer ? checkpoint : nullptr;
  // Records of version 1 have no `final_repeat`.
  const bool is_final =
      checkpoint->arithmetic_version == 0
          ? record.state == JobState::kSucceeded || (is_refused && checkpoint->layer == record.layer_count)
          : checkpoint->final_repeat == record.settings.repeat;
  return record.settings.keep_operator && is_final ? checkpoint : nullptr;
}

CheckpointSource locate_checkpoint(const ClusterState& state, const CheckpointRecord& checkpoint) {
  CheckpointSource source{checkpoint.step_index, locate_file(state, checkpoint.files.front()), {}};
  for (size_t index = 1; index < checkpoint.files.size(); ++index) {
    source.term_files.push_back(locate_file(state, checkpoint.files[index]));
  }
  return source;
}

std::string describe_missing_files(const ClusterState& state, const CheckpointRecord& checkpoint) {
  const auto is_missing = [&](const FileReference& file) { return count_copies(state, file.name) == 0; };
  const auto missing_count = std::ranges::count_if(checkpoint.files, is_missing);
  if (missing_count == 0) return {};
  return fmt::format("{} of the {} files of saved layer {} are missing from every live worker, among them {}",
                     missing_count, checkpoint.files.size(), checkpoint.layer,
                     std::ranges::find_if(checkpoint.files, is_missing)->name);
}

}  // namespace paulimesh

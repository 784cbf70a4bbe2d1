#include "coordinator/state/run_outcomes.h"

#include <algorithm>

#include "coordinator/state/attempts.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "engine/state/result_codec.h"

namespace paulimesh {
namespace {

constexpr double kMinOutcomeIntervalSeconds = 1;
constexpr double kMaxOutcomeIntervalSeconds = 20;
constexpr double kMaxUnsavedRunSeconds = 60;

void set_save_deadline(const ClusterState& state, ActiveJob& job, uint32_t run_index) {
  const auto run = job.runs.find(run_index);
  if (run == job.runs.end()) return;
  const auto attempt = state.attempts.find(run->second.attempt_id);
  if (attempt == state.attempts.end()) return;
  const double deadline = attempt->second.started_at + kMaxUnsavedRunSeconds;
  if (deadline < state.now + kMaxOutcomeIntervalSeconds) job.results.save_deadlines[run_index] = deadline;
}

void erase_run(ClusterState& state, ActiveJob& job, uint32_t run_index) {
  const auto node = job.runs.extract(run_index);
  if (!node.empty()) remove_attempt(state, node.mapped().attempt_id);
  job.results.partial_files.erase(run_index);
}

uint32_t get_batch_index(const JobResults& results, uint32_t run_index) {
  return run_index < results.batch_indices.size() ? results.batch_indices[run_index] : kNoBatch;
}

UnsavedRun get_unsaved_run(const ActiveJob& job, uint32_t run_index) {
  const auto& outcome = job.outcomes.at(run_index);
  const auto file = job.results.final_files.find(run_index);
  return {.result = {outcome, &outcome->result},
          .file = file == job.results.final_files.end() ? std::nullopt : std::optional(file->second),
          .statistics = outcome->statistics,
          .error = outcome->error};
}

uint64_t count_run_bytes(const UnsavedRun& run) {
  return sizeof(RunOutcome) + (run.file ? run.file->content_bytes : count_result_bytes(*run.result));
}

void count_result(JobResults& results, uint64_t byte_count) {
  results.total_bytes += byte_count;
  results.max_run_bytes = std::max(results.max_run_bytes, byte_count);
}

// Removes the runs that satisfy `predicate` from the unsaved ones.
template <typename Predicate>
void erase_unsaved_runs(ActiveJob& job, const Predicate& predicate) {
  std::erase_if(job.unsaved_outcomes, [&](uint32_t run_index) {
    if (!predicate(run_index)) return false;
    job.results.unsaved_bytes -= count_run_bytes(get_unsaved_run(job, run_index));
    job.results.final_files.erase(run_index);
    job.results.save_deadlines.erase(run_index);
    return true;
  });
}

void update_saved_run_count(ActiveJob& job) {
  while (get_batch_index(job.results, job.saved_run_count) != kNoBatch) ++job.saved_run_count;
}

void put_outcome(ActiveJob& job, uint32_t run_index, std::shared_ptr<const RunOutcome> outcome) {
  auto& slot = job.outcomes[run_index];
  if (slot && slot->error) --job.refused_run_count;
  if (outcome->error) {
    ++job.refused_run_count;
    job.results.first_refused_run = std::min(run_index, job.results.first_refused_run.value_or(run_index));
  }
  slot = std::move(outcome);
}

// Removes the outcomes that satisfy `predicate`, so that their runs can start again. Returns whether there are any.
template <typename Predicate>
bool erase_outcomes(ActiveJob& job, const Predicate& predicate) {
  std::set<uint32_t> erased_runs;
  for (const auto& [run_index, outcome] : job.outcomes) {
    if (predicate(run_index)) erased_runs.insert(run_index);
  }
  erase_unsaved_runs(job, [&](uint32_t run_index) { return erased_runs.contains(run_index); });
  for (const uint32_t run_index : erased_runs) {
    job.refused_run_count -= job.outcomes.extract(run_index).mapped()->error.has_value();
    if (run_index < job.results.batch_indices.size()) job.results.batch_indices[run_index] = kNoBatch;
    job.next_run_index = std::min(job.next_run_index, run_index);
    job.saved_run_count = std::min(job.saved_run_count, run_index);
  }
  const auto refused = std::ranges::find_if(job.outcomes, [](auto& entry) { return entry.second->error.has_value(); });
  job.results.first_refused_run = refused == job.outcomes.end() ? std::nullopt : std::optional(refused->first);
  return !erased_runs.empty();
}

// Only the status reads a saved outcome, and only a refused or the last one. The others share one object.
void put_summary(ActiveJob& job, const OutcomeSummary& summary) {
  static const auto empty_outcome = std::make_shared<const RunOutcome>();
  std::shared_ptr<const RunOutcome> outcome = empty_outcome;
  if (summary.error || summary.run_index + 1 == job.record->settings.run_count) {
    RunOutcome last_step{.result = {}, .statistics = {}, .error = summary.error};
    last_step.result.steps.push_back({.term_count = summary.term_count});
    outcome = std::make_shared<const RunOutcome>(std::move(last_step));
  }
  put_outcome(job, summary.run_index, std::move(outcome));
  std::vector<uint32_t>& batch_indices = job.results.batch_indices;
  if (summary.run_index >= batch_indices.size()) batch_indices.resize(summary.run_index + 1, kNoBatch);
  batch_indices[summary.run_index] = summary.batch_index;
}

// Returns the file of the run's latest partial result, or the one in its manifest if no live worker has that.
std::optional<ResultFile> find_available_partial_file(const ClusterState& state, const ActiveJob& job,
                                                      uint32_t run_index) {
  const auto latest = job.results.partial_files.find(run_index);
  if (latest == job.results.partial_files.end()) return std::nullopt;
  const CheckpointRecord* committed = find_checkpoint(state, job.record->id, run_index);
  if (committed != nullptr && committed->partial_file && count_copies(state, latest->second.file.name) == 0)
    return committed->partial_file;
  return latest->second;
}

}  // namespace

uint64_t get_term_count(const UnsavedRun& run) {
  if (run.file) return run.file->term_count;
  return run.result->steps.empty() ? 0 : run.result->steps.back().term_count;
}

bool has_all_outcomes(const ActiveJob& job) {
  return job.runs.empty() && job.outcomes.size() >= std::min(job.end_run_index + 1, job.record->settings.run_count);
}

void add_outcome(ClusterState& state, ActiveJob& job, uint32_t run_index, RunOutcome outcome) {
  job.waiting_since = state.now;
  set_save_deadline(state, job, run_index);
  erase_run(state, job, run_index);
  mark_kept_operator(state, *job.record, run_index, outcome);
  put_outcome(job, run_index, std::make_shared<const RunOutcome>(std::move(outcome)));
  job.unsaved_outcomes.push_back(run_index);
  const uint64_t byte_count = count_run_bytes(get_unsaved_run(job, run_index));
  job.results.unsaved_bytes += byte_count;
  count_result(job.results, byte_count);
}

void refuse_remaining_runs(ClusterState& state, ActiveJob& job, uint32_t run_index, const CapacityError& error) {
  job.end_run_index = run_index;
  while (!job.runs.empty() && job.runs.rbegin()->first >= run_index) erase_run(state, job, job.runs.rbegin()->first);
  erase_outcomes(job, [&](uint32_t index) { return index >= run_index; });
  job.results.final_files.erase(job.results.final_files.lower_bound(run_index), job.results.final_files.end());
  put_outcome(job, run_index, std::make_shared<const RunOutcome>(RunOutcome{{}, {}, error}));
}

void add_loaded_outcomes(ClusterState& state, ActiveJob& job, std::vector<OutcomeSummary> summaries) {
  // A run that has lost its final operator is computed again.
  std::erase_if(summaries, [&](const OutcomeSummary& summary) {
    return job.record->settings.keep_operator && !summary.error &&
           find_kept_operator(state, *job.record, summary.run_index) == nullptr;
  });
  // Workers may have reported some of them again meanwhile.
  std::set<uint32_t> repeated_runs;
  for (const OutcomeSummary& summary : summaries) {
    if (job.outcomes.contains(summary.run_index)) repeated_runs.insert(summary.run_index);
  }
  erase_unsaved_runs(job, [&](uint32_t run_index) { return repeated_runs.contains(run_index); });
  for (const OutcomeSummary& summary : summaries) {
    if (summary.run_index >= job.end_run_index) continue;
    erase_run(state, job, summary.run_index);
    put_summary(job, summary);
    count_result(job.results, summary.result_bytes);
  }
  job.has_loaded_outcomes = true;
  update_saved_run_count(job);
}

void store_partial_files(ClusterState& state) {
  for (const auto& [job_id, job] : state.listed_jobs) {
    for (const auto& [run_index, result] : job->results.partial_files) {
      const CheckpointRecord* committed = find_checkpoint(state, job_id, run_index);
      if (committed == nullptr || committed->is_series_state ||
          (committed->partial_file && committed->partial_file->file == result.file))
        continue;
      if (committed->partial_file &&
          count_copies(state, result.file.name) < get_required_copy_count(state, job->record->settings.copy_count)) {
        continue;
      }
      CheckpointRecord checkpoint = *committed;
      checkpoint.partial_file = result;
      store_checkpoint(state, std::move(checkpoint));
    }
  }
}

UnsavedRuns select_batch_runs(const ActiveJob& job) {
  UnsavedRuns runs;
  uint64_t byte_count = 0;
  for (const uint32_t run_index : job.unsaved_outcomes) {
    if (byte_count >= kBatchBytes) break;
    byte_count += count_run_bytes(runs[run_index] = get_unsaved_run(job, run_index));
  }
  return runs;
}

bool should_extend_last_batch(const ActiveJob& job) {
  const JobResults& results = job.results;
  const std::vector<FileReference>& batches = job.record->outcome_batches;
  // A batch that outgrows etcd is unreadable while its two workers are down.
  if (!batches.empty() && is_inline(batches.back()) && batches.back().size > kMaxInlineBytes / 2) return false;
  return get_outcome_interval_seconds(job) >= kMaxOutcomeIntervalSeconds && results.last_batch_bytes &&
         *results.last_batch_bytes + results.unsaved_bytes <= kBatchBytes;
}

void add_outcome_batch(ClusterState& state, ActiveJob& job, const StagedBlob& batch, const UnsavedRuns& runs,
                       bool extends_last_batch) {
  JobRecord& record = *job.record;
  JobRecord updated = record;
  if (extends_last_batch) updated.outcome_batches.pop_back();
  const auto batch_index = static_cast<uint32_t>(updated.outcome_batches.size());
  updated.outcome_batches.push_back(add_blob(state, batch));
  replace_record(state, record, std::move(updated));
  job.results.batch_write_count = state.write_count;
  uint64_t byte_count = extends_last_batch ? job.results.last_batch_bytes.value_or(0) : 0;
  for (const auto& [run_index, run] : runs) byte_count += count_run_bytes(run);
  job.results.last_batch_bytes = byte_count;
  job.outcomes_saved_at = state.now;
  erase_unsaved_runs(job, [&](uint32_t run_index) { return runs.contains(run_index); });
  for (const auto& [run_index, run] : runs) {
    if (run_index >= job.end_run_index) continue;
    put_summary(job, {run_index, batch_index, 0, get_term_count(run), run.error});
    if (!record.settings.keep_operator && !run.error && !has_series_state(state, record.id, run_index))
      delete_checkpoint(state, record.id, run_index);
  }
  update_saved_run_count(job);
}

OutcomeSnapshot take_outcome_snapshot(const ClusterState& state, const ActiveJob& job) {
  OutcomeSnapshot snapshot{{}, job.results.batch_indices, {}};
  for (const FileReference& batch : job.record->outcome_batches) {
    const auto cached = state.cached_blobs.find(batch.name);
    snapshot.batches.push_back({batch, cached == state.cached_blobs.end() ? nullptr : cached->second});
  }
  UnsavedRuns& runs = snapshot.unsaved_runs;
  for (const uint32_t run_index : job.unsaved_outcomes) runs[run_index] = get_unsaved_run(job, run_index);
  if (job.outcomes.contains(job.end_run_index)) runs[job.end_run_index] = get_unsaved_run(job, job.end_run_index);
  for (const auto& [run_index, run] : job.runs) {
    const std::optional<ResultFile> file = find_available_partial_file(state, job, run_index);
    if (!run.result && !file) continue;
    runs[run_index] = {.result = run.result ? run.result : std::make_shared<const RunResult>(),
                       .file = file,
                       .statistics = run.progress.statistics,
                       .error = std::nullopt,
                       .has_ended = false};
  }
  return snapshot;
}

bool is_file_unavailable(const ClusterState& state, const FileReference& file) {
  return !is_inline(file) && locate_file(state, file).holders.empty();
}

void omit_unavailable_runs(const ClusterState& state, OutcomeSnapshot& snapshot) {
  std::set<uint32_t> omitted_indices;
  for (uint32_t index = 0; index < snapshot.batches.size(); ++index) {
    const auto& [reference, cached_contents] = snapshot.batches[index];
    if (!cached_contents && is_file_unavailable(state, reference)) omitted_indices.insert(index);
  }
  std::ranges::replace_if(
      snapshot.batch_indices, [&](uint32_t index) { return omitted_indices.contains(index); }, kNoBatch);
  std::erase_if(snapshot.unsaved_runs, [&](const auto& entry) {
    const std::optional<ResultFile>& file = entry.second.file;
    return entry.second.has_ended && file && is_file_unavailable(state, file->file);
  });
}

void set_snapshot_pins(ClusterState& state, const OutcomeSnapshot& snapshot, const std::string& reader_id,
                       bool is_set) {
  for (const StagedBlob& batch : snapshot.batches) {
    if (!is_inline(batch.reference)) set_read_pin(state, batch.reference.name, reader_id, is_set);
  }
  for (const auto& [run_index, run] : snapshot.unsaved_runs) {
    if (run.file) set_read_pin(state, run.file->file.name, reader_id, is_set);
  }
}

bool drop_lost_outcomes(const ClusterState& state, ActiveJob& job, bool includes_batches) {
  const auto is_lost = [&](const FileReference& file) {
    return !is_inline(file) && count_copies(state, file.name) == 0;
  };
  std::set<uint32_t> lost_batches;
  for (uint32_t index = 0; includes_batches && index < job.record->outcome_batches.size(); ++index) {
    if (is_lost(job.record->outcome_batches[index])) lost_batches.insert(index);
  }
  job.results.missing_batches.insert(lost_batches.begin(), lost_batches.end());
  return erase_outcomes(job, [&](uint32_t run_index) {
    const auto file = job.results.final_files.find(run_index);
    return file != job.results.final_files.end() ? is_lost(file->second.file)
                                                 : lost_batches.contains(get_batch_index(job.results, run_index));
  });
}

void acknowledge_saved_runs(ClusterState& state, const Heartbeat& heartbeat, HeartbeatReply& reply) {
  for (const std::string& job_id : heartbeat.unsaved_job_ids) {
    const auto entry = state.jobs.find(job_id);
    if (entry == state.jobs.end()) continue;
    const auto active_entry = state.active_jobs.find(job_id);
    if (active_entry == state.active_jobs.end()) {
      if (entry->second.write_count > state.durable_write_count) reply.saved_run_counts[job_id] = 0;
      continue;
    }
    ActiveJob& job = active_entry->second;
    // A job that saves an operator for each run almost always has a later write that is not durable.
    const bool has_durable_batches =
        job.results.batch_write_count.value_or(entry->second.write_count) <= state.durable_write_count;
    reply.saved_run_counts[job_id] = has_durable_batches ? job.saved_run_count : 0;
    const auto runs = heartbeat.unsaved_runs.find(job_id);
    if (!has_durable_batches || runs == heartbeat.unsaved_runs.end()) continue;
    const auto is_saved = [&](uint32_t run_index) { return get_batch_index(job.results, run_index) != kNoBatch; };
    std::vector<uint32_t>& saved_runs = reply.saved_runs[job_id];
    std::ranges::copy_if(runs->second, std::back_inserter(saved_runs), is_saved);
    // The worker has counted `saved_runs` too, so its request may be obsolete.
    if (heartbeat.requests_outcome_save && saved_runs.empty() && !job.unsaved_outcomes.empty())
      job.results.save_deadlines[job.unsaved_outcomes.front()] = state.now;
  }
}

uint64_t count_unsaved_bytes(const ActiveJob& job) {
  uint64_t byte_count = job.results.unsaved_bytes;
  for (const auto& [run_index, run] : job.runs) {
    if (!run.pending_outcome) continue;
    byte_count += sizeof(ActiveRun) + count_result_bytes(run.pending_outcome->result);
    if (run.result) byte_count += count_result_bytes(*run.result);
  }
  return byte_count;
}

double get_outcome_interval_seconds(const ActiveJob& job) {
  return std::min(kMinOutcomeIntervalSeconds + 0.5 * static_cast<double>(job.record->outcome_batches.size()),
                  kMaxOutcomeIntervalSeconds);
}

bool is_outcome_batch_due(const ClusterState& state, const ActiveJob& job) {
  if (job.unsaved_outcomes.empty() || state.now <= job.outcomes_saved_at + kMinOutcomeIntervalSeconds) return false;
  return state.now > job.outcomes_saved_at + get_outcome_interval_seconds(job) ||
         std::ranges::any_of(job.results.save_deadlines, [&](const auto& entry) { return entry.second <= state.now; });
}

}  // namespace paulimesh

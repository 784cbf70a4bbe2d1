#include "coordinator/runtime/job_tasks.h"

#include <algorithm>
#include <numeric>

#include "circuit/model/correlator.h"
#include "circuit/model/input_limits.h"
#include "coordinator/runtime/job_parser.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/request_error.h"

namespace paulimesh {
namespace {

constexpr double kRetrySeconds = 1;
// After this time, the runs of a missing batch are recomputed.
constexpr double kBatchTimeoutSeconds = 10;
constexpr uint64_t kLargeResultBytes = 2 * kBatchBytes;

// Applies a task's result, unless the job has ended or restarted meanwhile.
using Completion = std::function<void(ClusterState& state, ActiveJob& job)>;
using TaskBody = std::function<Completion(const JobRecord& record)>;

ActiveJob* find_job(ClusterState& state, const JobRecord& record) {
  const auto job = state.active_jobs.find(record.id);
  return job != state.active_jobs.end() && job->second.record->revision == record.revision ? &job->second : nullptr;
}

TaskBody prepare_save(const ActiveJob& job, const BlobStreams& streams) {
  return [&streams, runs = select_batch_runs(job),
          extends_last_batch = should_extend_last_batch(job)](const JobRecord& record) -> Completion {
    const auto batch = stage_outcome_batch(streams, record, runs, extends_last_batch);
    return [batch, runs, extends_last_batch](ClusterState& state, ActiveJob& active_job) {
      add_outcome_batch(state, active_job, *batch, runs, extends_last_batch);
    };
  };
}

struct LoadedBatches {
  std::vector<OutcomeSummary> summaries;
  std::set<uint32_t> missing_indices;
};

LoadedBatches load_batches(const BlobStreams& streams, const JobRecord& record, const std::vector<uint32_t>& indices,
                           bool skips_missing_batches) {
  LoadedBatches loaded;
  for (const uint32_t index : indices) {
    try {
      std::ranges::move(summarize_outcome_batch(streams, record, index), std::back_inserter(loaded.summaries));
    } catch (const RequestError&) {
      if (!skips_missing_batches) throw;
      loaded.missing_indices.insert(index);
    }
  }
  return loaded;
}

TaskBody prepare_load(const BlobStreams& streams, bool skips_missing_batches) {
  return [&streams, skips_missing_batches](const JobRecord& record) -> Completion {
    std::vector<uint32_t> indices(record.outcome_batches.size());
    std::iota(indices.begin(), indices.end(), 0);
    return
        [loaded = load_batches(streams, record, indices, skips_missing_batches)](ClusterState& state, ActiveJob& job) {
          job.results.missing_batches = loaded.missing_indices;
          add_loaded_outcomes(state, job, loaded.summaries);
        };
  };
}

// Restarts the job with the run count that its text has under this arithmetic version.
TaskBody prepare_recount(const BlobStreams& streams) {
  return [&streams](const JobRecord& record) -> Completion {
    JobSettings settings = record.settings;
    try {
      settings = parse_job_text(read_job_text(streams, record).text).settings;
    } catch (const InvalidInput&) {  // NOLINT(bugprone-empty-catch)
      // The first worker that reads the text fails the job.
    }
    return [settings](ClusterState& state, ActiveJob& job) {
      JobRecord updated = *job.record;
      updated.settings = settings;
      updated.has_outdated_run_count = false;
      restart_job(state, std::move(updated));
    };
  };
}

std::vector<uint32_t> list_returned_batches(const ClusterState& state, const ActiveJob& job) {
  std::vector<uint32_t> indices;
  if (state.now < job.results.batch_reload_at) return indices;
  for (const uint32_t index : job.results.missing_batches) {
    const FileReference& batch = job.record->outcome_batches.at(index);
    if (is_inline(batch) || count_copies(state, batch.name) > 0) indices.push_back(index);
  }
  return indices;
}

// Loads those runs of returned batches that have not been recomputed yet.
TaskBody prepare_reload(const BlobStreams& streams, std::vector<uint32_t> indices, double start_time) {
  return [&streams, start_time, indices = std::move(indices)](const JobRecord& record) -> Completion {
    return [loaded = load_batches(streams, record, indices, true), indices, start_time](ClusterState& state,
                                                                                        ActiveJob& job) mutable {
      for (const uint32_t index : indices) job.results.missing_batches.erase(index);
      // Reads that time out must leave time for the job's saves.
      if (!loaded.missing_indices.empty())
        job.results.batch_reload_at = state.now + std::max(kRetrySeconds, state.now - start_time);
      job.results.missing_batches.merge(loaded.missing_indices);
      // The recomputation of a refused run may have replaced its operator.
      std::erase_if(loaded.summaries, [&](const OutcomeSummary& summary) {
        return summary.error || job.outcomes.contains(summary.run_index);
      });
      add_loaded_outcomes(state, job, loaded.summaries);
    };
  };
}

TaskBody prepare_result(const ClusterState& cluster, const ActiveJob& job, SharedState& shared,
                        const BlobStreams& streams) {
  const JobState final_state = job.refused_run_count > 0 ? JobState::kRefused : JobState::kSucceeded;
  // A refused job can be resumed.
  UnsavedRuns kept_runs = final_state == JobState::kRefused ? select_batch_runs(job) : UnsavedRuns();
  return [&shared, &streams, now = cluster.now, final_state, kept_runs = std::move(kept_runs),
          snapshot = take_outcome_snapshot(cluster, job)](const JobRecord& record) -> Completion {
    const auto description = load_job_description(shared, streams, record);
    OutcomeReader reader(streams, snapshot, description->truncations.size());
    const ResultWriter writer = make_result_writer(*description, record, final_state, reader, now);
    const auto result =
        streams.stage_blob(record, "result", [&](const TextSink& sink) { writer.write_document(sink); });
    const auto batch = kept_runs.empty() ? nullptr : stage_outcome_batch(streams, record, kept_runs);
    const nlohmann::json error =
        final_state == JobState::kRefused ? nlohmann::json(writer.get_header().at("error")) : nlohmann::json();
    const std::string accuracy_summary = final_state == JobState::kSucceeded ? writer.describe_accuracy() : "";
    return [=](ClusterState& state, ActiveJob& active_job) {
      active_job.record->accuracy_summary = accuracy_summary;
      if (batch) add_outcome_batch(state, active_job, *batch, kept_runs);
      finish_job(state, active_job, final_state, error, *result);
    };
  };
}

bool has_large_result(const ActiveJob& job) {
  constexpr uint64_t kLargeWriterBytes = 64 << 20;
  // Up to this, the rows that are padded to `repeat` elements stay below that size for any number of initial states.
  constexpr uint64_t kMaxSmallRepeat = kLargeWriterBytes / (sizeof(double) * kMaxInitialStateCount);
  return job.results.total_bytes > kLargeResultBytes ||
         (job.description ? estimate_writer_bytes(*job.description) > kLargeWriterBytes
                          : job.record->settings.repeat > kMaxSmallRepeat);
}

// The size of the next blob is estimated.
bool has_only_inline_blobs(const ActiveJob& job) {
  return job.results.final_files.empty() && job.results.total_bytes <= kMaxInlineBytes &&
         is_inline(job.record->input) &&
         std::ranges::all_of(job.record->outcome_batches, [](const FileReference& batch) { return is_inline(batch); });
}

std::set<std::string> list_source_workers(const ClusterState& state, const ActiveJob& job, bool reads_batches) {
  std::set<std::string> worker_names;
  const auto add_holder = [&](const FileReference& file) {
    if (is_inline(file)) return;
    const std::vector<WorkerAddress> holders = locate_file(state, file).holders;
    if (!holders.empty()) worker_names.insert(holders.front().name);
  };
  for (const auto& [run_index, result] : job.results.final_files) add_holder(result.file);
  if (reads_batches) std::ranges::for_each(job.record->outcome_batches, add_holder);
  return worker_names;
}

void record_failure(ClusterState& state, ActiveJob& job, const std::string& message) {
  job.results.last_batch_bytes.reset();  // It may be unreadable.
  if (!job.results.failing_since) job.results.failing_since = state.now;
  const bool has_dropped =
      drop_lost_outcomes(state, job, state.now > *job.results.failing_since + kBatchTimeoutSeconds);
  job.task_error = has_dropped ? "" : message;
  job.task_retry_at = state.now + kRetrySeconds;
  if (has_dropped) job.results.failing_since.reset();
}

void run_task(SharedState& shared, const JobRecord& record, const TaskBody& body) {
  Completion complete_task;
  std::string message;
  try {
    complete_task = body(record);
  } catch (const std::exception& error) {
    message = error.what();
  }
  auto state = shared.lock_state();
  ActiveJob* job = find_job(*state, record);
  if (job == nullptr) return;
  job->has_task = false;
  if (!complete_task) return record_failure(*state, *job, message);
  job->task_error.clear();
  job->results.failing_since.reset();
  complete_task(*state, *job);
  state.request_update();
  state.notify_commit();
}

}  // namespace

std::vector<JobTask> take_job_tasks(ClusterState& state, SharedState& shared, const BlobStreams& streams) {
  std::vector<JobTask> tasks;
  const bool may_write = !state.adoption_deadline && !state.catalog.is_behind();
  for (const auto& [job_id, listed_job] : state.listed_jobs) {
    ActiveJob& job = *listed_job;
    if (job.has_task || job.task_retry_at > state.now || (job.has_loaded_outcomes && !may_write)) continue;
    const bool is_complete = has_all_outcomes(job);
    const bool is_save_due =
        job.results.unsaved_bytes >= kBatchBytes || (!is_complete && is_outcome_batch_due(state, job));
    TaskBody body;
    bool is_large = false;
    if (job.record->has_outdated_run_count) {
      body = prepare_recount(streams);
    } else if (!job.has_loaded_outcomes) {
      body = prepare_load(streams, state.now > job.waiting_since + kBatchTimeoutSeconds);
    } else if (is_save_due) {
      body = prepare_save(job, streams);
    } else if (is_complete) {
      body = prepare_result(state, job, shared, streams);
      is_large = has_large_result(job);
    } else if (auto indices = list_returned_batches(state, job); !indices.empty()) {
      body = prepare_reload(streams, std::move(indices), state.now);
    } else {
      continue;
    }
    job.has_task = true;
    job.task_queued_at = state.now;
    auto run_queued_task = [&shared, record = *job.record, body = std::move(body),
                            queue_time = TransferTimeouts::Clock::now()](TransferTimeouts::TransferObserver observer) {
      const TransferTimeouts::TaskScope scope(TransferTimeouts::Clock::now() - queue_time, std::move(observer));
      run_task(shared, record, body);
    };
    tasks.push_back({std::move(run_queued_task), list_source_workers(state, job, !is_save_due), is_large,
                     has_only_inline_blobs(job)});
  }
  return tasks;
}

JobText read_job_text(const BlobStreams& streams, const JobRecord& record) {
  static MemoryGate gate("reading long jobs", kMaxInputBytes);
  JobText job;
  streams.read_blob(record.input, [&](std::string_view piece) {
    if (!job.ticket && job.text.size() > kMaxShortTextBytes) job.ticket = gate.acquire_ticket(kMaxInputBytes);
    job.text += piece;
  });
  return job;
}

std::shared_ptr<const Job> load_job_description(SharedState& shared, const BlobStreams& streams,
                                                const JobRecord& record) {
  {
    const auto state = shared.lock_as_leader();
    const ActiveJob* job = find_job(*state, record);
    if (job != nullptr && job->description && job->description->arithmetic_version == record.arithmetic_version) {
      return job->description;
    }
  }
  const ParsedJob parsed = parse_job_text(read_job_text(streams, record).text, record.arithmetic_version);
  const auto state = shared.lock_as_leader();
  if (ActiveJob* job = find_job(*state, record)) job->description = parsed.cacheable_description;
  return parsed.description;
}

uint64_t estimate_writer_bytes(const Job& description) {
  constexpr uint64_t kElementBytes = 64;  // Of a JSON value in a growing array, and of its text.
  const uint64_t state_count = description.initial_states.size();
  const uint64_t repeat = description.circuit.repeat;
  // The times and one row, the initial values, the empty rows, the echoed fields, and one object of parameters.
  uint64_t element_count = 2 * repeat + (description.observables.size() + 2) * state_count +
                           (description.model_text.size() + description.metadata_text.size()) / 2;
  // The expanded observables, and the cached runs of those that give several points.
  uint64_t expansion_bytes = 0;
  const uint64_t row_bytes = 5 * sizeof(double) * repeat * description.truncations.size();
  for (const Observable& observable : description.observables) {
    if (observable.site_class) {
      expansion_bytes += observable.site_class->members.size() * (512 + state_count * kElementBytes) +
                         count_evaluated_states(description, observable) * 3 * row_bytes;
    } else if (observable.correlator) {
      expansion_bytes += count_outputs(observable) *
                         (512 + state_count * (kElementBytes + row_bytes * description.parameter_points.size()));
    }
  }
  for (const std::string& name : description.parameter_names) element_count += 2 + name.size() / 8;
  const uint64_t padding_bytes = description.accuracy ? state_count * repeat * sizeof(double) : 0;
  return element_count * kElementBytes + padding_bytes + expansion_bytes;
}

ResultWriter make_result_writer(const Job& description, const JobRecord& record, JobState state, OutcomeReader& reader,
                                double now) {
  ResultSummary summary{.state = format_job_state(state),
                        .seconds = now - record.started_at.value_or(now),
                        .recovery_count = record.recovery_count,
                        .recomputed_from_arithmetic_version = record.recomputed_from_arithmetic_version};
  return {description, std::move(summary), [&reader](size_t run_index) { return reader.load_run(run_index); }};
}

}  // namespace paulimesh

#include "coordinator/runtime/job_tasks.h"

#include "circuit/job_file/job_reader.h"
#include "coordinator/requests/request_error.h"

namespace paulimesh {
namespace {

constexpr double kRetrySeconds = 1;
constexpr double kLoadTimeoutSeconds = 10;

// What a task knows of its job. The task's result is dropped if the job has ended or restarted meanwhile.
struct TaskInput {
  JobRecord record;
  RunOutcomes outcomes;
  std::vector<uint32_t> unsaved_outcomes;
  double now = 0;
  double waiting_seconds = 0;
};

using Completion = std::function<void(ClusterState& state, ActiveJob& job)>;

ActiveJob* find_job(ClusterState& state, const JobRecord& record) {
  const auto job = state.active_jobs.find(record.id);
  return job != state.active_jobs.end() && job->second.record->revision == record.revision ? &job->second : nullptr;
}

std::shared_ptr<const StagedBlob> stage_outcomes(BlobStore& blobs, const TaskInput& input) {
  nlohmann::json batch = {{"version", kRecordVersion}, {"runs", nlohmann::json::array()}};
  for (const uint32_t run_index : input.unsaved_outcomes) {
    const RunOutcome& outcome = *input.outcomes.at(run_index);
    batch["runs"].push_back({{"index", run_index}, {"result", outcome.result}, {"statistics", outcome.statistics}});
  }
  return blobs.stage_blob(input.record.id, "outcomes", batch.dump(), input.record.settings.copy_count);
}

Completion save_outcomes(BlobStore& blobs, const TaskInput& input) {
  return [batch = stage_outcomes(blobs, input), count = input.unsaved_outcomes.size()](
             ClusterState& state, ActiveJob& job) { add_outcome_batch(state, job, *batch, count); };
}

Completion load_outcomes(BlobStore& blobs, const TaskInput& input) {
  RunOutcomes outcomes;
  for (const FileReference& reference : input.record.outcome_batches) {
    try {
      const nlohmann::json batch = parse_record(blobs.read_blob(reference));
      for (const nlohmann::json& run : batch.at("runs")) {
        outcomes[run.at("index")] =
            std::make_shared<const RunOutcome>(RunOutcome{run.at("result"), run.at("statistics"), std::nullopt});
      }
    } catch (const RequestError&) {
      // After the timeout, the runs of a missing batch are recomputed.
      if (input.waiting_seconds < kLoadTimeoutSeconds) throw;
    }
  }
  return [outcomes = std::move(outcomes)](ClusterState& state, ActiveJob& job) {
    add_loaded_outcomes(state, job, outcomes);
  };
}

Completion store_result(SharedState& shared, BlobStore& blobs, const TaskInput& input) {
  const bool is_refused =
      std::ranges::any_of(input.outcomes, [](auto& entry) { return entry.second->error.has_value(); });
  const JobState final_state = is_refused ? JobState::kRefused : JobState::kSucceeded;
  const nlohmann::ordered_json document = build_job_document(*load_job_description(shared, blobs, input.record),
                                                             input.record, final_state, input.outcomes, input.now);
  const auto result = blobs.stage_blob(input.record.id, "result", document.dump(), input.record.settings.copy_count);
  const auto batch = is_refused && !input.unsaved_outcomes.empty() ? stage_outcomes(blobs, input) : nullptr;
  const nlohmann::json error = is_refused ? nlohmann::json(document.at("error")) : nlohmann::json();
  return [=](ClusterState& state, ActiveJob& job) {
    finish_job(state, job, final_state, error, *result, batch ? std::optional(*batch) : std::nullopt);
  };
}

void run_task(SharedState& shared, const JobRecord& record, const std::function<Completion()>& task) {
  Completion complete_task;
  std::string message;
  try {
    complete_task = task();
  } catch (const std::exception& error) {
    message = error.what();
  }
  auto state = shared.lock_state();
  ActiveJob* job = find_job(*state, record);
  if (job == nullptr) return;
  job->has_task = false;
  job->task_error = message;
  if (complete_task) {
    complete_task(*state, *job);
    state.request_update();
    state.notify_commit();
  } else {
    job->task_retry_at = state->now + kRetrySeconds;
  }
}

}  // namespace

std::vector<std::function<void()>> take_job_tasks(ClusterState& state, SharedState& shared, BlobStore& blobs) {
  std::vector<std::function<void()>> tasks;
  for (auto& [job_id, job] : state.active_jobs) {
    if (job.has_task || job.task_retry_at > state.now) continue;
    const bool is_complete = job.runs.empty() && !find_new_run(job);
    const bool is_save_due =
        !job.unsaved_outcomes.empty() && state.now > job.outcomes_saved_at + get_outcome_interval_seconds(job);
    if (job.has_loaded_outcomes && (state.adoption_deadline || !(is_complete || is_save_due))) continue;
    job.has_task = true;
    TaskInput input{*job.record, job.outcomes, job.unsaved_outcomes, state.now, state.now - job.waiting_since};
    tasks.emplace_back([&shared, &blobs, input = std::move(input), is_complete, is_loaded = job.has_loaded_outcomes] {
      run_task(shared, input.record, [&] {
        if (!is_loaded) return load_outcomes(blobs, input);
        return is_complete ? store_result(shared, blobs, input) : save_outcomes(blobs, input);
      });
    });
  }
  return tasks;
}

std::shared_ptr<const Job> make_job_description(Job job) {
  job.circuit.layers = std::vector<std::vector<Gate>>();
  for (Observable& observable : job.observables) observable.terms = std::vector<ObservableTerm>();
  return std::make_shared<const Job>(std::move(job));
}

std::shared_ptr<const Job> load_job_description(SharedState& shared, BlobStore& blobs, const JobRecord& record) {
  {
    const auto state = shared.lock_as_leader();
    if (const ActiveJob* job = find_job(*state, record);
        job != nullptr && job->description && job->description->arithmetic_version == record.arithmetic_version) {
      return job->description;
    }
  }
  Job parsed = parse_job(blobs.read_blob(record.input), record.id);
  parsed.arithmetic_version = record.arithmetic_version;
  auto description = make_job_description(std::move(parsed));
  const auto state = shared.lock_as_leader();
  if (ActiveJob* job = find_job(*state, record)) job->description = description;
  return description;
}

nlohmann::ordered_json build_job_document(const Job& description, const JobRecord& record, JobState state,
                                          const RunOutcomes& outcomes, double now) {
  JobOutcome outcome{.state = format_job_state(state),
                     .runs = std::vector<std::optional<RunOutcome>>(record.settings.run_count),
                     .seconds = now - record.started_at.value_or(now),
                     .recovery_count = record.recovery_count};
  for (const auto& [run_index, run] : outcomes) outcome.runs.at(run_index) = *run;
  return build_result_document(description, outcome);
}

}  // namespace paulimesh

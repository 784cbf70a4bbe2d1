#include "coordinator/state/job_status.h"

#include <algorithm>

#include <fmt/format.h>

#include "coordinator/state/attempts.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/disk_pressure.h"
#include "coordinator/state/drain_messages.h"
#include "coordinator/state/isolation.h"
#include "coordinator/state/lost_data.h"
#include "coordinator/state/replication.h"
#include "coordinator/state/run_outcomes.h"
#include "coordinator/state/stalls.h"
#include "logging/json_text.h"

namespace paulimesh {
namespace {

const std::string& get_pause_reason(const ActiveJob& job) {
  const auto run = std::ranges::find_if(job.runs, [](const auto& entry) {
    return !entry.second.pause_reason.empty() || !entry.second.recovery.stall_reason.empty();
  });
  if (!job.pause_reason.empty() || run == job.runs.end()) return job.pause_reason;
  return run->second.pause_reason.empty() ? run->second.recovery.stall_reason : run->second.pause_reason;
}

JobState get_active_state(const ClusterState& state, const ActiveJob& job) {
  if (state.adoption_deadline && job.record->is_computing) return JobState::kRunning;
  const auto is_advancing = [](const auto& entry) {
    return entry.second.attempt_id != 0 && entry.second.recovery.stall_reason.empty();
  };
  if (std::ranges::any_of(job.runs, is_advancing)) return JobState::kRunning;
  if (!job.task_error.empty() || (!get_pause_reason(job).empty() && job.record->started_at)) return JobState::kPaused;
  // A recovery, and the storing of the result, are part of running. A requeued run waits for its turn instead.
  const auto is_run_in_transit = [](const ActiveRun& run) {
    return (run.is_recovering && !run.is_requeued) || run.pending_outcome.has_value();
  };
  const bool is_in_transit = job.runs.empty() ? has_all_outcomes(job) || job.results.unsaved_bytes >= kBatchBytes
                                              : is_run_in_transit(job.runs.begin()->second);
  return is_in_transit ? JobState::kRunning : JobState::kQueued;
}

std::string describe_wait(const ActiveJob& job) {
  switch (job.wait_reason) {
    case WaitReason::kMemory:
      return "waiting for memory that jobs which started earlier are using";
    case WaitReason::kEarlierJobs:
      return "waiting for earlier jobs to finish";
    case WaitReason::kIdenticalRun:
      return "waiting for the result of an identical run of the same user";
    case WaitReason::kForecast:
      return "waiting for the pilots that forecast the sizes of the new jobs";
    case WaitReason::kThreads:
      break;
  }
  return "waiting for a free thread; users take turns, and a user's jobs start in order of priority and submission";
}

std::string describe_save_delay(const ClusterState& state, const JobRecord& record,
                                const CheckpointRecord& checkpoint) {
  return fmt::format("layer {} is not saved until another machine has a copy ({})", checkpoint.layer,
                     describe_copy_failure(state, record, checkpoint).value_or("copying is in progress"));
}

// Returns a suffix for the message of a run that goes on because the save of its suspension has failed.
std::string describe_delayed_suspension(const ClusterState& state, const ActiveRun& run) {
  if (run.attempt_id == 0 || state.attempts.at(run.attempt_id).directive != Directive::kSuspend) return {};
  for (const MemberState& member : state.attempts.at(run.attempt_id).members) {
    if (member.report && !member.report->message.empty()) return " once it has saved; " + member.report->message;
  }
  return {};
}

std::string describe_job(const ClusterState& state, const ActiveJob& job, JobState job_state) {
  constexpr double kSaveDelaySeconds = 2;
  constexpr double kStartDelaySeconds = 10;
  constexpr uint32_t kMinReportedInterruptionCount = 3;
  if (!job.task_error.empty()) return job.task_error;
  if (!get_pause_reason(job).empty()) return get_pause_reason(job);
  if (job.has_task && has_all_outcomes(job)) {
    if (state.now > job.task_queued_at + kStartDelaySeconds && !job.results.final_files.empty())
      return "storing the result; transfers between the leader and the workers are slow, or wait for other results";
    if (job.results.total_bytes >= kBatchBytes) return "storing the result";
  }
  if (state.adoption_deadline) return "a new leader is waiting for the workers to report";
  for (const auto& [run_index, run] : job.runs) {
    if (job_state == JobState::kQueued && !run.message.empty()) return run.message + "; " + describe_wait(job);
    if (!run.message.empty()) return run.message + describe_delayed_suspension(state, run);
    if (run.pending_checkpoint && state.now > run.pending_since + kSaveDelaySeconds) {
      return describe_save_delay(state, *job.record, *run.pending_checkpoint);
    }
    if (run.attempt_id == 0) continue;
    for (const MemberState& member : state.attempts.at(run.attempt_id).members) {
      if (!member.report) continue;
      const std::string& name = member.worker->get_name();
      if (!member.report->message.empty()) return name + ": " + member.report->message;
      if (lacks_desired_state(state, *member.worker))
        return name +
               " does not receive the leader's messages, so no layer is saved; check the network links and MTU of both";
      if (member.report->phase == AttemptPhase::kWaitingForMemory) return "waiting for more memory on " + name;
      if (member.report->phase == AttemptPhase::kStarting &&
          state.now > state.attempts.at(run.attempt_id).epoch_started_at + kStartDelaySeconds) {
        return name + " is compiling the job, connecting to its peers or receiving terms";
      }
    }
    if (run.interruption_count >= kMinReportedInterruptionCount)
      return describe_interruptions(run.interruption_count, run.recovery.last_interruption);
  }
  std::string shortage = describe_disk_shortage(state, job);
  if (job_state != JobState::kQueued) return shortage;
  return describe_wait(job) + (shortage.empty() ? "" : "; ") + shortage;
}

double get_completed_fraction(const AttemptReport& progress) {
  if (progress.completed_fraction) return *progress.completed_fraction;
  return progress.step_count > 0 ? static_cast<double>(progress.step_index) / static_cast<double>(progress.step_count)
                                 : 0;
}

void add_active_status(const ClusterState& state, const ActiveJob& job, JobStatus& status) {
  status.state = get_active_state(state, job);
  status.message = describe_job(state, job, status.state);
  status.finished_run_count = job.outcomes.size() - job.refused_run_count;
  double completed_run_count = status.finished_run_count;
  std::set<std::string> workers;
  status.term_count = 0;
  for (const auto& [index, run] : job.runs) {
    completed_run_count += get_completed_fraction(run.progress);
    status.term_count += run.progress.term_count;
    if (run.attempt_id == 0) continue;
    for (const MemberState& member : state.attempts.at(run.attempt_id).members) {
      if (member.worker->is_up) workers.insert(member.worker->get_name());
      status.thread_count += member.thread_count;
      status.memory_bytes += member.report ? member.report->memory_bytes : 0;
    }
  }
  status.workers.assign(workers.begin(), workers.end());
  status.progress = completed_run_count / status.run_count;
  if (job.estimated_end_at && status.state != JobState::kPaused) {
    status.estimated_end_at = std::max(*job.estimated_end_at, state.now);
  }
  uint32_t run_index = job.runs.empty() ? job.next_run_index : std::min(job.next_run_index, job.runs.begin()->first);
  while (run_index < job.end_run_index && job.outcomes.contains(run_index)) ++run_index;
  if (run_index >= job.end_run_index) run_index = job.results.first_refused_run.value_or(status.run_count - 1);
  status.layer = 0;
  if (const auto run = job.runs.find(run_index); run != job.runs.end()) {
    status.layer = run->second.progress.layer;
  } else if (const auto outcome = job.outcomes.find(run_index); outcome != job.outcomes.end()) {
    const std::vector<StepRecord>& steps = outcome->second->result.steps;
    status.layer = outcome->second->error ? outcome->second->error->layer : status.layer_count;
    status.term_count = steps.empty() ? 0 : steps.back().term_count;
    if (const auto file = job.results.final_files.find(run_index); file != job.results.final_files.end()) {
      status.term_count = file->second.term_count;
    }
  }
  const CheckpointRecord* checkpoint = find_checkpoint(state, status.id, run_index);
  status.saved_layer =
      checkpoint != nullptr && checkpoint->is_replicated ? std::optional(checkpoint->layer) : std::nullopt;
}

void add_restart_notes(const JobRecord& record, std::string& message) {
  const auto add_note = [&](const std::string& note) { message += (message.empty() ? "" : "; ") + note; };
  if (record.recomputed_from_arithmetic_version) {
    add_note(fmt::format("recomputed from the job file, since it started with arithmetic version {} and now has {}",
                         *record.recomputed_from_arithmetic_version, record.arithmetic_version));
  }
  if (!record.previous.empty() && !is_active(record.state))
    add_note("`result --previous` gives the job's previous result");
}

const char* get_worker_state_name(const ClusterState& state, const WorkerState& worker) {
  if (!worker.is_up) return "down";
  if (worker.report.is_stopping) return "stopping";
  if (worker.record.is_draining) return is_drained(state, worker) ? "drained" : "draining";
  return worker.isolated_until > state.now ? "isolated" : "up";
}

std::string describe_worker(const ClusterState& state, const WorkerState& worker) {
  const std::string fault =
      worker.is_up && worker.report.disk_error.empty() ? describe_isolation(state, worker) : worker.report.disk_error;
  const std::string drain = describe_drain(state, worker);
  return fault + (fault.empty() || drain.empty() ? "" : "; ") + drain;
}

}  // namespace

JobState get_job_state(const ClusterState& state, const JobRecord& record) {
  return is_active(record.state) ? get_active_state(state, state.active_jobs.at(record.id)) : record.state;
}

JobStatus build_job_status(const ClusterState& state, const JobRecord& record) {
  JobStatus status;
  status.id = record.id;
  status.name = record.settings.name;
  status.user = record.user;
  status.priority = record.priority;
  status.tags = record.tags;
  status.state = record.state;
  status.repeat = record.settings.repeat;
  status.layer = record.layer;
  status.layer_count = record.layer_count;
  status.saved_layer = record.saved_layer;
  status.term_count = record.term_count;
  status.run_count = record.settings.run_count;
  status.finished_run_count = record.finished_run_count;
  status.progress = static_cast<double>(record.finished_run_count) / status.run_count;
  status.recovery_count = record.recovery_count;
  status.submitted_at = record.submitted_at;
  status.started_at = record.started_at;
  status.finished_at = record.finished_at;
  status.error = record.error;
  status.message = record.error.is_object() ? record.error.value("message", "") : record.accuracy_summary;
  if (is_active(record.state)) add_active_status(state, state.active_jobs.at(record.id), status);
  status.arithmetic_version = record.arithmetic_version;
  status.recomputed_from_arithmetic_version = record.recomputed_from_arithmetic_version;
  status.accuracy = record.settings.accuracy;
  status.refinement_count = record.refinement_count;
  status.previous_result_count = record.previous.size();
  add_restart_notes(record, status.message);
  if (const LostData lost = find_lost_data(state, record); !lost.is_empty()) {
    status.lost_data = lost.list_kinds();
    status.message = describe_lost_data(lost) + (status.message.empty() ? "" : "; ") + status.message;
  }
  return status;
}

nlohmann::json build_cluster_status(const ClusterState& state) {
  std::map<std::string, size_t> job_counts{{"queued", 0}, {"running", 0}, {"paused", 0}};
  std::map<const WorkerState*, std::pair<uint32_t, uint32_t>> attempt_and_thread_counts;
  for (const auto& [job_id, job] : state.active_jobs) {
    ++job_counts[format_job_state(get_active_state(state, job))];
    for (const auto& [run_index, run] : job.runs) {
      if (run.attempt_id == 0) continue;
      for (const MemberState& member : state.attempts.at(run.attempt_id).members) {
        ++attempt_and_thread_counts[member.worker].first;
        attempt_and_thread_counts[member.worker].second += member.thread_count;
      }
    }
  }
  nlohmann::json workers = nlohmann::json::array();
  for (const auto& [name, worker] : state.workers) {
    const WorkerIdentity& identity = worker.get_identity();
    nlohmann::json& entry = workers.emplace_back();
    entry["name"] = name;
    entry["address"] = identity.worker.address;
    entry["machine"] = identity.machine;
    entry["failure_domain"] = identity.failure_domain;
    entry["incarnation"] = worker.incarnation;
    entry["arithmetic_version"] = identity.arithmetic_version;
    entry["state"] = get_worker_state_name(state, worker);
    entry["message"] = describe_worker(state, worker);
    entry["thread_count"] = identity.thread_count;
    entry["used_thread_count"] = attempt_and_thread_counts[&worker].second;
    entry["memory_bytes"] = identity.memory_bytes;
    entry["memory_used_bytes"] = worker.report.memory_used_bytes;
    entry["disk_free_bytes"] = worker.report.disk_free_bytes;
    entry["attempt_count"] = attempt_and_thread_counts[&worker].first;
    entry["file_count"] = worker.file_names.size();
    entry["unverified_file_count"] = worker.report.unverified_file_count;
  }
  nlohmann::json status = {{"policy", state.options.policy == SchedulingPolicy::kFairShare ? "fair" : "fifo"},
                           {"arithmetic_version", kArithmeticVersion},
                           {"job_counts", job_counts},
                           {"under_replicated_job_count", nullptr},
                           {"single_domain_job_count", nullptr}};
  if (const auto count = count_under_replicated_jobs(state)) {
    status["under_replicated_job_count"] = *count;
    status["single_domain_job_count"] = state.single_domain_jobs.size();
  }
  status["message"] = state.catalog.rollback_message;
  status["unknown_job_count"] = state.catalog.jobs_with_unknown_files.size();
  status["workers"] = std::move(workers);
  return status;
}

void to_json(nlohmann::json& json, const JobStatus& status) {
  json["id"] = status.id;
  json["name"] = status.name;
  json["user"] = status.user;
  json["priority"] = status.priority;
  json["tags"] = status.tags;
  json["state"] = format_job_state(status.state);
  json["message"] = status.message;
  json["layer"] = status.layer;
  json["layer_count"] = status.layer_count;
  json["saved_layer"] = status.saved_layer;
  json["term_count"] = status.term_count;
  json["workers"] = status.workers;
  json["thread_count"] = status.thread_count;
  json["memory_bytes"] = status.memory_bytes;
  json["run_count"] = status.run_count;
  json["finished_run_count"] = status.finished_run_count;
  json["progress"] = status.progress;
  json["recovery_count"] = status.recovery_count;
  json["submitted_at"] = status.submitted_at;
  json["repeat"] = status.repeat;
  json["started_at"] = status.started_at;
  json["finished_at"] = status.finished_at;
  json["estimated_end_at"] = status.estimated_end_at;
  json["error"] = status.error;
  json["arithmetic_version"] = status.arithmetic_version;
  json["recomputed_from_arithmetic_version"] = status.recomputed_from_arithmetic_version;
  json["accuracy"] = nullptr;
  if (const auto& accuracy = status.accuracy) {
    json["accuracy"] = {{"tolerance", accuracy->tolerance > 0 ? std::optional(accuracy->tolerance) : std::nullopt},
                        {"max_terms", accuracy->max_term_count},
                        {"max_work", accuracy->max_work},
                        {"max_seconds", accuracy->max_seconds}};
  }
  json["refinement_count"] = status.refinement_count;
  json["has_previous_result"] = status.previous_result_count > 0;
  json["previous_result_count"] = status.previous_result_count;
  json["lost_data"] = status.lost_data;
}

}  // namespace paulimesh

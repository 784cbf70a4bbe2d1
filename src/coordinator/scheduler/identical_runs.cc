#include "coordinator/scheduler/identical_runs.h"

#include <fmt/format.h>

#include "base/sha256.h"
#include "coordinator/state/accounts.h"
#include "coordinator/state/backlogs.h"
#include "coordinator/state/run_outcomes.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxTextBytes = size_t{1} << 20;
constexpr size_t kMaxRunCount = 10'000;
constexpr size_t kMaxTotalRunCount = 200'000;  // Each takes about 400 bytes of the leader's memory.

}  // namespace

bool has_run_digests(std::string_view text, const Job& job) {
  return text.size() <= kMaxTextBytes && count_runs(job) <= kMaxRunCount && job.point_layer_counts.empty();
}

std::vector<std::string> compute_run_digests(std::string_view text, const Job& job) {
  if (!has_run_digests(text, job)) return {};
  const std::vector<RunSelection> runs = list_runs(job);
  nlohmann::json document = nlohmann::json::parse(text, nullptr, false);
  if (!document.is_object() || document.contains("resources") || document.contains("checkpoint")) return {};
  // Every field counts unless it is listed here, so that a new field cannot make different runs equal.
  for (const char* field : {"name", "priority", "parameters"}) document.erase(field);
  if (const auto truncation = document.find("truncation"); truncation != document.end() && truncation->is_object()) {
    for (const char* field : {"cutoff", "branch_cutoff", "tolerance"}) truncation->erase(field);
  }
  const std::string job_digest =
      compute_sha256(nlohmann::json::array({document, job.parameter_names, job.computes_corrections}).dump());
  std::vector<std::string> digests;
  digests.reserve(runs.size());
  for (const RunSelection& run : runs) {
    const Truncation& truncation = job.truncations[run.truncation];
    digests.push_back(compute_sha256(fmt::format("{} {} {} {} {} {}", job_digest, run.observable, run.halves_time_step,
                                                 truncation.cutoff, truncation.branch_cutoff,
                                                 fmt::join(job.parameter_points[run.parameter_point], " "))));
  }
  return digests;
}

void add_identical_runs(SchedulerState& scheduler, ActiveJob& job, JobHistory& history) {
  const JobRecord& record = *job.record;
  const std::vector<std::string> digests = std::exchange(job.run_digests, {});
  if (scheduler.identical_run_count + digests.size() > kMaxTotalRunCount) return;
  scheduler.identical_run_count += digests.size();
  for (const std::string& digest : digests) {
    auto& group = *scheduler.identical_runs.try_emplace(fmt::format("{} {}", digest, record.user)).first;
    group.second.runs.insert({record.id, static_cast<uint32_t>(history.run_groups.size())});
    history.run_groups.push_back(&group);
  }
}

void remove_identical_runs(SchedulerState& scheduler, const std::string& job_id, const JobHistory& history) {
  scheduler.identical_run_count -= history.run_groups.size();
  for (uint32_t run_index = 0; run_index < history.run_groups.size(); ++run_index) {
    const auto group = scheduler.identical_runs.find(history.run_groups[run_index]->first);
    group->second.runs.erase({job_id, run_index});
    if (group->second.runs.empty()) scheduler.identical_runs.erase(group);
  }
}

bool is_computed_elsewhere(const ClusterState& state, const JobHistory& history, uint32_t run_index) {
  if (history.run_groups.empty()) return false;
  const IdenticalRuns& group = history.run_groups[run_index]->second;
  if (!group.source || !group.runs.contains(*group.source)) return false;
  const ActiveJob& job = state.active_jobs.at(group.source->job_id);
  const auto entry = job.runs.find(group.source->run_index);
  if (entry == job.runs.end()) return false;
  const ActiveRun& run = entry->second;
  // A paused source may never resume, and one that waits for threads may have a lower priority than this run.
  const bool is_paused = !job.pause_reason.empty() || !run.pause_reason.empty() || !run.recovery.stall_reason.empty();
  return !is_paused && (run.attempt_id != 0 || run.is_recovering);
}

void record_source_run(const ActiveJob& job, const JobHistory& history, uint32_t run_index) {
  if (history.run_groups.empty()) return;
  history.run_groups[run_index]->second.source = {job.record->id, run_index};
}

void share_outcome(ClusterState& state, const ActiveJob& job, const JobHistory& history, uint32_t run_index) {
  const std::shared_ptr<const RunOutcome> outcome = job.outcomes.at(run_index);
  // A refusal depends on the memory at the time. The leader holds no result that is saved, or in a worker's file.
  if (history.run_groups.empty() || outcome->error || outcome->result.operator_digest.empty()) return;
  for (const RunReference& run : history.run_groups[run_index]->second.runs) {
    ActiveJob& other = state.active_jobs.at(run.job_id);
    if (run.run_index >= other.end_run_index || other.outcomes.contains(run.run_index)) continue;
    remove_from_backlog(state, other);
    other.results.final_files.erase(run.run_index);
    if (!other.record->started_at) {
      other.record->started_at = state.now;
      other.record->layer_count = job.record->layer_count;
    }
    add_outcome(state, other, run.run_index, *outcome);
    add_event(state, "run_reused", {{"job", run.job_id}, {"run", run.run_index}, {"source_job", job.record->id}});
  }
}

}  // namespace paulimesh

#include "coordinator/state/desired_state.h"

#include <algorithm>
#include <tuple>

#include "coordinator/state/attempts.h"
#include "coordinator/state/file_catalog.h"
#include "protocol/compact_plans.h"

namespace paulimesh {
namespace {

struct AwaitedCopy {
  const FileLocation* location = nullptr;
  const std::string* user = nullptr;
  double pending_since = 0;
  size_t job_copy_count = 0;
  size_t turn_index = 0;
};

// Returns the worker's copies of the job's pending saves, oldest first, and of its partial results.
std::vector<AwaitedCopy> list_awaited_copies(const ClusterState& state, const WorkerState& worker,
                                             const ActiveJob& job) {
  std::vector<AwaitedCopy> copies;
  const auto add_copy = [&](const FileReference& file, double pending_since) {
    const auto order = worker.files_to_copy.find(file.name);
    if (order != worker.files_to_copy.end()) copies.push_back({&order->second, &job.record->user, pending_since});
  };
  for (const auto& [run_index, run] : job.runs) {
    if (!run.pending_checkpoint) continue;
    for (const FileReference& file : run.pending_checkpoint->files) add_copy(file, run.pending_since);
  }
  for (const auto& [run_index, result] : job.results.partial_files) add_copy(result.file, state.now);
  std::ranges::stable_sort(copies, {}, &AwaitedCopy::pending_since);
  for (size_t index = 0; index < copies.size(); ++index) {
    copies[index].job_copy_count = copies.size();
    copies[index].turn_index = index;
  }
  return copies;
}

// A worker starts its copies in this order. Users take turns, and so do a user's jobs, with the shortest queue first
// within a turn. Repairs come last.
void add_copy_orders(const ClusterState& state, const WorkerState& worker, DesiredState& desired) {
  std::set<std::string> job_ids;
  for (const auto& [name, location] : worker.files_to_copy) job_ids.insert(get_file_job_id(state, name));
  std::vector<AwaitedCopy> copies;
  for (const std::string& job_id : job_ids) {
    if (const auto job = state.active_jobs.find(job_id); job != state.active_jobs.end())
      std::ranges::copy(list_awaited_copies(state, worker, job->second), std::back_inserter(copies));
  }
  const auto get_order_key = [](const AwaitedCopy& copy) {
    return std::tuple(copy.turn_index, copy.job_copy_count, copy.pending_since);
  };
  std::ranges::stable_sort(copies, {}, get_order_key);
  std::map<std::string_view, size_t> counts_by_user;
  for (AwaitedCopy& copy : copies) copy.turn_index = counts_by_user[*copy.user]++;
  std::ranges::stable_sort(copies, {}, get_order_key);
  std::set<const FileLocation*> awaited_locations;
  for (const AwaitedCopy& copy : copies) {
    if (awaited_locations.insert(copy.location).second) desired.files_to_copy.push_back(*copy.location);
  }
  for (const auto& [name, location] : worker.files_to_copy) {
    if (!awaited_locations.contains(&location)) desired.files_to_copy.push_back(location);
  }
  desired.background_copy_count = desired.files_to_copy.size() - awaited_locations.size();
}

}  // namespace

DesiredState build_desired_state(ClusterState& state, const WorkerState& worker,
                                 const std::vector<uint64_t>& known_epochs, LargePlans* large_plans) {
  constexpr size_t kMaxDeletionCount = 1000;
  DesiredState desired;
  for (const uint64_t attempt_id : worker.attempt_ids) {
    ActiveAttempt& attempt = state.attempts.at(attempt_id);
    if (!attempt.lost_worker.empty()) continue;
    const MemberState& member = *find_member(attempt, worker);
    // The worker would start an adopted EndedAttempt again.
    if (member.report && has_ended(member.report->phase) && !worker.reported_attempt_ids.contains(attempt_id)) continue;
    const AttemptPlan& plan = *attempt.plan;
    const bool is_known = std::ranges::count(known_epochs, plan.epoch) > 0;
    // A plan that was adopted from another than the first member lacks the files, so the attempt has to restart.
    if (!is_known && plan.checkpoint && plan.checkpoint->own_slices && plan.checkpoint->term_files.empty()) continue;
    AttemptOrder& order = desired.attempts.emplace_back();
    order.plan.epoch = plan.epoch;
    if (!is_known && large_plans != nullptr && plan.members.size() > kMaxPlainMemberCount) {
      (*large_plans)[plan.epoch] = attempt.plan;
    } else if (!is_known) {
      order.plan = plan;
      if (plan.checkpoint) order.plan.checkpoint->own_slices.reset();
    }
    order.directive = attempt.directive;
    order.thread_count = member.thread_count;
    order.memory_bytes = member.memory_bytes;
    order.ignore_memory_estimate = attempt.ignore_memory_estimate;
    order.closed_step_index = attempt.closed_step_index;
    order.is_short = attempt.is_short;
    order.saves_early = attempt.saves_early;
    if (const auto history = state.scheduler.jobs.find(plan.job_id);
        history != state.scheduler.jobs.end() && !attempt.is_short) {
      if (const RunForecast* forecast = history->second.find_forecast(plan.run_index)) order.forecast = *forecast;
    }
  }
  for (const ForecastOrder& pilot : worker.pilots) {
    if (state.jobs.contains(pilot.job_id)) desired.pilots.push_back(pilot);
  }
  add_copy_orders(state, worker, desired);
  for (const auto& [name, verification] : worker.copies.verifications)
    desired.files_to_verify.push_back(verification.order);
  std::ranges::copy_n(worker.files_to_delete.begin(), std::min(worker.files_to_delete.size(), kMaxDeletionCount),
                      std::back_inserter(desired.files_to_delete));
  return desired;
}

}  // namespace paulimesh

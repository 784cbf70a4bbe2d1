#include "coordinator/state/desired_state.h"

#include <algorithm>

#include "coordinator/state/attempts.h"
#include "coordinator/state/file_catalog.h"
#include "protocol/compact_plans.h"

namespace paulimesh {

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
  for (const auto& [name, location] : worker.files_to_copy) desired.files_to_copy.push_back(location);
  const auto is_for_active_job = [&](const FileLocation& location) {
    return state.active_jobs.contains(get_file_job_id(state, location.file.name));
  };
  desired.background_copy_count = std::ranges::stable_partition(desired.files_to_copy, is_for_active_job).size();
  std::ranges::copy_n(worker.files_to_delete.begin(), std::min(worker.files_to_delete.size(), kMaxDeletionCount),
                      std::back_inserter(desired.files_to_delete));
  return desired;
}

}  // namespace paulimesh

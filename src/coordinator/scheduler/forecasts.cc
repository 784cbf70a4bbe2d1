#include "coordinator/scheduler/forecasts.h"

#include <algorithm>

#include "coordinator/scheduler/thread_planner.h"

namespace paulimesh {
namespace {

// Returns the job's history if the job still needs the pilot.
JobHistory* find_history(ClusterState& state, const ForecastOrder& order) {
  const auto job = state.scheduler.jobs.find(order.job_id);
  const bool is_current = job != state.scheduler.jobs.end() && job->second.revision == order.job_revision;
  return is_current && !job->second.forecast ? &job->second : nullptr;
}

// A run that has claimed all of a worker's memory may be refused if a pilot takes some of it.
bool can_run_pilots(const ClusterState& state, const WorkerState& worker) {
  return is_usable(state, worker) && std::ranges::none_of(worker.attempt_ids, [&](uint64_t attempt_id) {
           return state.attempts.at(attempt_id).ignore_memory_estimate;
         });
}

}  // namespace

// A job file that is too large for etcd takes longer to parse and compile than a pilot may.
bool has_final_forecast(const JobPlan& job) { return job.history->forecast || !is_inline(job.get_record().input); }

void apply_forecast_reports(ClusterState& state) {
  for (auto& [name, worker] : state.workers) {
    for (ForecastReport& report : std::exchange(worker.report.pilots, {})) {
      if (JobHistory* history = find_history(state, report.order)) history->forecast = std::move(report);
    }
    const auto is_obsolete = [&, can_run = can_run_pilots(state, worker)](const ForecastOrder& order) {
      return !can_run || find_history(state, order) == nullptr;
    };
    if (std::erase_if(worker.pilots, is_obsolete) > 0) mark_worker_changed(state, worker);
  }
}

void order_forecasts(Plan& plan) {
  ClusterState& state = plan.state;
  std::set<std::string_view> ordered_job_ids;
  // A pilot delays every member of a spread run, so its workers come last.
  std::multimap<std::pair<bool, double>, WorkerPlan*> workers;
  const auto add_worker = [&](WorkerPlan& worker) {
    const double pilot_load = static_cast<double>(worker.worker->pilots.size()) / worker.thread_count;
    // For each thread, one pilot runs while another's order or report is in transit.
    if (pilot_load < 2 && can_run_pilots(state, *worker.worker)) {
      workers.emplace(std::pair(worker.owner != nullptr, pilot_load), &worker);
    }
  };
  for (WorkerPlan& worker : plan.workers) {
    for (const ForecastOrder& order : worker.worker->pilots) ordered_job_ids.insert(order.job_id);
    add_worker(worker);
  }
  for (const JobPlan& job : plan.jobs) {
    const JobRecord& record = job.get_record();
    const bool may_end_soon = job.new_run_count == 0 && state.now < record.submitted_at + kShortRunSeconds;
    if (has_final_forecast(job) || may_end_soon || ordered_job_ids.contains(record.id)) continue;
    const auto entry = std::ranges::find_if(workers, [&](const auto& item) {
      return supports_arithmetic_version(item.second->worker->get_identity(), record.arithmetic_version);
    });
    if (entry == workers.end()) continue;
    WorkerPlan& worker = *workers.extract(entry).mapped();
    worker.worker->pilots.insert({record.id, record.revision});
    mark_worker_changed(state, *worker.worker);
    add_worker(worker);
  }
}

}  // namespace paulimesh

#include "coordinator/scheduler/forecasts.h"

#include <algorithm>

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
           const ActiveAttempt& attempt = state.attempts.at(attempt_id);
           return attempt.ignore_memory_estimate || state.active_jobs.at(attempt.plan->job_id)
                                                        .runs.at(attempt.plan->run_index)
                                                        .fallbacks.error.has_value();
         });
}

// A forecast far above the memory of all workers is either wrong or that of a job that will be refused. Neither is a
// reason to empty the cluster for the job, so it runs without a forecast.
void set_forecast(ClusterState& state, const ActiveJob& job, JobForecast forecast, JobHistory& history) {
  double max_bytes = 0;
  for (const auto& [name, worker] : state.workers)
    max_bytes += 3 * static_cast<double>(worker.get_identity().memory_bytes);
  const auto is_too_large = [&](const TruncationForecast& truncation) {
    return truncation.largest_run.operator_bytes > max_bytes;
  };
  if (std::ranges::any_of(forecast.truncations, is_too_large)) forecast.truncations.clear();
  record_forecast(state, forecast);
  history.forecast = std::move(forecast);
  history.forecast_at = state.now;
  add_event(state, "forecast_received",
            {{"job", job.record->id},
             {"mean_thread_seconds", history.find_forecast(0) != nullptr ? estimate_mean_thread_seconds(history) : 0}});
  for (auto& [run_index, run] : history.runs) {
    if (const RunForecast* run_forecast = history.find_forecast(run_index)) {
      run.operator_bytes = std::max(run.operator_bytes.value_or(0), run_forecast->operator_bytes);
      run.calibrations = {};  // Their unit was not that of the forecast.
    }
  }
  for (const auto& [run_index, run] : job.runs) {
    if (run.attempt_id != 0) mark_members_changed(state, state.attempts.at(run.attempt_id));
  }
}

// Returns the jobs whose pilots are still to be ordered. The users take turns, so that each has equally many pilots in
// progress. In each round, the user whose last forecast is oldest goes first.
std::vector<const JobRecord*> list_pilot_jobs(const Plan& plan, const std::set<std::string_view>& ordered_job_ids) {
  std::map<std::tuple<size_t, double, uint64_t>, const JobRecord*> records;
  for (const auto& [name, user] : plan.users) {
    size_t pilot_count = 0;
    double forecast_at = -HUGE_VAL;
    for (const JobPlan* job : user.jobs) {
      pilot_count += ordered_job_ids.count(job->get_record().id);
      if (job->history->forecast) forecast_at = std::max(forecast_at, job->history->forecast_at);
    }
    for (const JobPlan* job : user.jobs) {
      const JobRecord& record = job->get_record();
      const bool may_end_soon =
          job->job->runs.size() == job->runs.size() && plan.state.now < record.submitted_at + kShortRunSeconds;
      if (job->awaits_pilot && !may_end_soon && !ordered_job_ids.contains(record.id))
        records[{pilot_count++, forecast_at, record.sequence_number}] = &record;
    }
  }
  std::vector<const JobRecord*> jobs;
  jobs.reserve(records.size());
  for (const auto& [order, record] : records) jobs.push_back(record);
  return jobs;
}

}  // namespace

void apply_forecast_reports(ClusterState& state) {
  for (auto& [name, worker] : state.workers) {
    for (ForecastReport& report : std::exchange(worker.report.pilots, {})) {
      if (JobHistory* history = find_history(state, report.order))
        set_forecast(state, state.active_jobs.at(report.order.job_id), std::move(report.forecast), *history);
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
  if (workers.empty()) return;
  for (const JobRecord* record : list_pilot_jobs(plan, ordered_job_ids)) {
    const auto entry = std::ranges::find_if(workers, [&](const auto& item) {
      return item.second->worker->get_identity().arithmetic_version == kArithmeticVersion;
    });
    if (entry == workers.end()) return;
    WorkerPlan& worker = *workers.extract(entry).mapped();
    worker.worker->pilots.insert({record->id, record->revision});
    mark_worker_changed(state, *worker.worker);
    add_worker(worker);
  }
}

}  // namespace paulimesh

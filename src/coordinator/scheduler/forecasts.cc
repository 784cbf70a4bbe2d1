#include "coordinator/scheduler/forecasts.h"

#include <algorithm>

#include "coordinator/scheduler/work_estimates.h"
#include "engine/work_forecaster.h"

namespace paulimesh {
namespace {

constexpr size_t kPilotsPerThread = 2;  // One runs while the other's order or report is in transit.
constexpr double kSpeedDecayFactor = 0.97;

// Returns the job if it still needs the pilot.
ActiveJob* find_job(ClusterState& state, const ForecastOrder& order) {
  const auto job = state.active_jobs.find(order.job_id);
  const bool is_current = job != state.active_jobs.end() && job->second.record->revision == order.job_revision;
  return is_current && !job->second.pilot && count_new_runs(job->second) > 0 ? &job->second : nullptr;
}

// A run that has claimed all of a worker's memory may be refused if a pilot takes some of it.
bool can_run_pilots(const ClusterState& state, const WorkerState& worker) {
  return is_usable(state, worker) && std::ranges::none_of(worker.attempt_ids, [&](uint64_t attempt_id) {
           return state.attempts.at(attempt_id).ignore_memory_estimate;
         });
}

}  // namespace

void apply_forecast_reports(ClusterState& state) {
  for (auto& [name, worker] : state.workers) {
    for (const ForecastReport& report : std::exchange(worker.report.pilots, {})) {
      ActiveJob* job = find_job(state, report.order);
      if (job == nullptr) continue;
      job->pilot = report;
      if (report.completed_work <= 0 || report.processor_seconds <= 0) continue;
      // Each pilot has the same weight, whatever its length.
      const double weight = kMinForecastWork / std::max(kMinForecastWork, report.completed_work);
      worker.pilot_work = kSpeedDecayFactor * worker.pilot_work + weight * report.completed_work;
      worker.pilot_seconds = kSpeedDecayFactor * worker.pilot_seconds + weight * report.processor_seconds;
    }
    const auto is_obsolete = [&, can_run = can_run_pilots(state, worker)](const ForecastOrder& order) {
      return !can_run || find_job(state, order) == nullptr;
    };
    if (std::erase_if(worker.pilots, is_obsolete) > 0) mark_worker_changed(state, worker);
  }
}

void order_forecasts(ClusterState& state) {
  std::set<std::string_view> ordered_job_ids;
  std::multimap<double, WorkerState*> workers;  // By pilots for each thread.
  const auto add_worker = [&](WorkerState& worker) {
    const double pilot_load = static_cast<double>(worker.pilots.size()) / worker.get_identity().thread_count;
    if (pilot_load < kPilotsPerThread && can_run_pilots(state, worker)) workers.emplace(pilot_load, &worker);
  };
  for (auto& [name, worker] : state.workers) {
    for (const ForecastOrder& order : worker.pilots) ordered_job_ids.insert(order.job_id);
    add_worker(worker);
  }
  for (ActiveJob* job : state.planned_jobs) {
    if (workers.empty()) return;
    // A job file that is too large for etcd takes longer to parse and compile than a pilot may.
    if (job->pilot || count_new_runs(*job) == 0 || !is_inline(job->record->input) ||
        ordered_job_ids.contains(job->record->id))
      continue;
    WorkerState& worker = *workers.extract(workers.begin()).mapped();
    worker.pilots.insert({job->record->id, job->record->revision});
    mark_worker_changed(state, worker);
    add_worker(worker);
  }
}

}  // namespace paulimesh

#pragma once

#include <atomic>
#include <future>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "engine/distributed/balance_policy.h"
#include "engine/distributed/pilot_run.h"

namespace paulimesh {

// What the workers know about the rest of a run. The members are as in PlanRequest and OperatorForecast::list_samples.
struct MapRequest {
  PartitionMap current_map;
  OperatorSample sample;
  std::vector<size_t> later_step_indices;
  double growth = 1;
  std::vector<double> shares;
  uint32_t thread_count = 1;
  std::vector<double> busy_times{};
  bool is_large_operator = false;
};

struct PlannedMap {
  PlanSummary summary;
  PartitionMap map;
};

// Runs the pilot and plans maps on rank 0, without messages. It has its own threads, so it can overlap the steps.
class MapPlanner {
 public:
  MapPlanner(const Program& program, const EngineOptions& options, MemoryBudget& budget)
      : program_(program), options_(options), budget_(budget), forecast_reservation_(budget_) {}
  ~MapPlanner() { stop_source_.request_stop(); }
  MapPlanner(const MapPlanner&) = delete;
  MapPlanner& operator=(const MapPlanner&) = delete;

  // Reserves the memory of a plan. Returns the largest useful sample size for which that succeeds.
  size_t reserve_sample(size_t worker_count, Reservation& reservation) const;
  // Runs the pilot or waits for it, unless it has ended.
  const OperatorForecast& prepare_forecast(size_t worker_count, uint32_t thread_count);
  // Whether prepare_forecast would wait for the pilot of the background plan.
  [[nodiscard]] bool is_pilot_running() const { return background_plan_.valid() && !has_background_pilot_ended_; }
  // Returns the random map if the process lacks the memory for a plan.
  PlannedMap plan_map(MapRequest request);

  // Replaces the background plan with one for `request`.
  void start_background_plan(MapRequest request);
  // Waits for that plan and removes it. Returns nothing if none was started, or without a pilot or memory.
  std::optional<PlannedMap> take_background_plan();

 private:
  PlannedMap optimize_map(MapRequest request);
  [[nodiscard]] TaskRunner make_task_runner(uint32_t thread_count) const;

  const Program& program_;
  const EngineOptions& options_;
  MemoryBudget& budget_;
  std::stop_source stop_source_;
  std::mutex forecast_mutex_;  // Guards the creation of the forecast.
  Reservation forecast_reservation_;
  std::optional<OperatorForecast> forecast_;
  std::atomic<bool> has_background_pilot_ended_ = false;
  std::future<std::optional<PlannedMap>> background_plan_;  // Last, since its destructor waits for its thread.
};

}  // namespace paulimesh

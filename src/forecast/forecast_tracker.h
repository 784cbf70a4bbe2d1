#pragma once

#include <optional>

#include "engine/propagation.h"
#include "forecast/growth_extrapolator.h"
#include "forecast/run_forecast.h"

namespace paulimesh {

// What remains of a run.
struct RemainingCost {
  double last_step_work = 0;
  double work = 0;
  double seconds_per_work = 1;  // As in RunForecast.
  double next_growth = 1;       // Of the operator's memory in the next step.
  // With a forecast: the corrected peak of the stored terms.
  std::optional<double> peak_stored_term_count;
  std::optional<double> next_step_work{};  // Known under a term budget.
};

// Of one member, without caches.
struct MemoryEstimate {
  uint64_t next_step_bytes = 0;
  uint64_t peak_bytes = 0;  // From now to the end of the run.
};

// Corrects the forecast of a run with the counts of its steps so far, which are equal on all workers.
class ForecastTracker {
 public:
  // `progress` and `statistics` are those before the first recorded step.
  ForecastTracker(const Program& program, const Progress& progress, const RunStatistics& statistics);

  void record_step(const Progress& progress, const RunStatistics& statistics);
  [[nodiscard]] RemainingCost predict_remaining_cost(const std::optional<RunForecast>& forecast) const;
  [[nodiscard]] double get_last_step_work() const { return present_.work - previous_.work; }

 private:
  struct Counts {
    uint64_t step_index = 0;
    double term_count = 1;
    double peak_term_count = 1;
    double work = 0;
  };

  static Counts read_counts(const Progress& progress, const RunStatistics& statistics);
  void apply_profile(const RunForecast& forecast, RemainingCost& cost) const;
  void apply_register_limit(RemainingCost& cost) const;

  const Program& program_;
  GrowthExtrapolator extrapolator_;
  Counts previous_;
  Counts present_;
};

}  // namespace paulimesh

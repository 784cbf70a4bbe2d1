#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "accuracy/refinement/error_estimate.h"
#include "circuit/model/job.h"
#include "forecast/pilot.h"

namespace paulimesh {

// Extrapolates the error bars of one run's pilots at descending cutoffs to the cutoff that a tolerance needs.
class ToleranceForecaster {
 public:
  ToleranceForecaster(const AccuracyTarget& target, const ErrorModel& model) : target_(target), model_(model) {}

  void record_pilot(const CutoffCost& cost, RunResult result);

  // The following require a pilot. Returns the last pilot's cutoff if that met the tolerance at all repetitions.
  [[nodiscard]] double predict_cutoff() const;
  // Returns the number of repetitions that are expected to meet the tolerance within the target's term limit.
  [[nodiscard]] uint64_t predict_trusted_count() const;

 private:
  struct Level {
    double cutoff = 0;
    RunResult result;
    // [repetition]; maxima over the states and the repetitions so far.
    std::vector<double> errors{};
    std::vector<double> stored_term_counts{};
  };

  [[nodiscard]] double predict_cutoff_ratio(size_t repetition) const;

  AccuracyTarget target_;
  ErrorModel model_;
  std::deque<Level> pilots_;  // Finest first.
};

}  // namespace paulimesh

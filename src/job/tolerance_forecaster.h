#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "job/job_result.h"

namespace paulimesh {

// Extrapolates the error bars of pilots at descending cutoffs to the cutoff that a tolerance needs.
class ToleranceForecaster {
 public:
  explicit ToleranceForecaster(const AccuracyTarget& target) : target_(target) {}

  // `outcome` is that of `job`, which has the single cutoff `cutoff`, and whose runs are the same for all pilots.
  void record_pilot(const Job& job, double cutoff, JobOutcome outcome);

  // The following require a pilot. Returns the last pilot's cutoff if that met the tolerance at all repetitions.
  [[nodiscard]] double predict_cutoff() const;
  // Returns the number of repetitions that are expected to meet the tolerance within the target's term limit.
  [[nodiscard]] uint64_t predict_trusted_count() const;

 private:
  struct Pilot {
    double cutoff = 0;
    JobOutcome outcome;
    // [repetition]; maxima over the runs, the states and the repetitions so far.
    std::vector<double> errors;
    std::vector<double> stored_term_counts;
  };

  [[nodiscard]] double predict_cutoff_ratio(size_t repetition) const;

  AccuracyTarget target_;
  std::deque<Pilot> pilots_;  // Finest first.
};

}  // namespace paulimesh

#pragma once

#include <memory>
#include <vector>

#include "accuracy/refinement/error_estimate.h"
#include "job/job_result.h"
#include "job/json_writer.h"

namespace paulimesh {

inline constexpr double kDefaultConvergenceTolerance = 1e-3;

// Returns the error up to which a repetition of `job` counts as trusted.
double get_tolerance(const Job& job);

ErrorModel make_error_model(const Job& job, size_t observable, size_t parameter_point);

// The runs of one observable and parameter point, in the order of the job's cutoffs. `job` must outlive it.
class CutoffGroup {
 public:
  CutoffGroup(const Job& job, size_t observable, std::vector<size_t> point_indices,
              std::vector<std::shared_ptr<const RunOutcome>> runs);

  // Returns the estimates of the run with the job's cutoff number `truncation`.
  [[nodiscard]] ErrorEstimates estimate_errors(size_t truncation) const;
  // Writes a table for each initial state, over the repetitions that all runs completed.
  void write_convergence_tables(JsonWriter& writer) const;

 private:
  const Job* job_;
  std::vector<size_t> point_indices_;
  std::vector<std::shared_ptr<const RunOutcome>> runs_;
  std::vector<ComparedRun> sorted_runs_;
  std::vector<size_t> sorted_truncations_;  // Parallel to `sorted_runs_`.
  ErrorModel model_;
};

}  // namespace paulimesh

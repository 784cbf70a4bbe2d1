#pragma once

#include <memory>
#include <vector>

#include "job/job_result.h"
#include "job/site_expansion.h"

namespace paulimesh {

// A job evaluates each Gibbs state as one state for each Markov chain. This presents it as a job with their means. It
// is not thread-safe.
class ChainAveraging {
 public:
  // `sites` must outlive the object.
  explicit ChainAveraging(const SiteExpansion& sites);

  // It may lack the gates and the observables' terms.
  [[nodiscard]] const Job& get_job() const { return averaged_job_ ? *averaged_job_ : sites_.get_job(); }
  // With Gibbs states, the outcome has `state_errors`, which the error bars of `accuracy` include. Never null.
  [[nodiscard]] std::shared_ptr<const RunOutcome> load_outcome(size_t run_index) const;

 private:
  const SiteExpansion& sites_;
  std::unique_ptr<Job> averaged_job_;  // Null without Gibbs states.
};

// The `stop_reason` of a point that misses the tolerance, although its truncation has met its half.
inline constexpr std::string_view kSamplesStopReason = "samples";

// Widens the error bars of the truncation by `state_errors`, which may be empty.
void add_state_errors(const std::vector<std::vector<double>>& state_errors, ErrorEstimates& estimates);

}  // namespace paulimesh

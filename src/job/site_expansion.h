#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "circuit/sites/site_class.h"
#include "job/job_result.h"

namespace paulimesh {

// Returns the run with an index into list_runs, or null if it has not started. A run may be loaded several times.
using RunLoader = std::function<std::shared_ptr<const RunOutcome>(size_t run_index)>;

// Presents a job with classes of sites as the job that propagates each site. It is not thread-safe.
class SiteExpansion {
 public:
  // `job` must outlive the expansion.
  SiteExpansion(const Job& job, RunLoader load_run);

  // It may lack the gates and the observables' terms.
  [[nodiscard]] const Job& get_job() const { return expanded_job_ ? *expanded_job_ : job_; }
  [[nodiscard]] bool has_site_classes() const { return expanded_job_ != nullptr; }
  // `run_index` is that of get_job. The statistics of a run belong to its first site. Never null.
  [[nodiscard]] std::shared_ptr<const RunOutcome> load_outcome(size_t run_index) const;
  // Returns the index in the original job of the run that computes the run `run_index` of get_job.
  [[nodiscard]] size_t find_original_run(size_t run_index) const;

 private:
  struct Origin {
    size_t observable = 0;
    const SiteClass::Member* member = nullptr;
  };

  const Job& job_;
  RunLoader load_run_;
  std::unique_ptr<Job> expanded_job_;  // Null without a class.
  std::vector<Origin> origins_;        // For each of its observables.
  // Recently loaded runs of classes, by their original index.
  mutable std::map<size_t, std::shared_ptr<const RunOutcome>> cached_runs_;
};

// A run of several points continues until all meet the tolerance. Corrects the stop reason of a point that does.
void update_point_stop_reason(const Job& job, bool halves_time_step, RunResult& result);

}  // namespace paulimesh

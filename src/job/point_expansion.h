#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "job/chain_averaging.h"
#include "job/job_result.h"
#include "job/json_writer.h"
#include "job/site_expansion.h"

namespace paulimesh {

// Presents a job whose runs give several points each as a job with one run for each point. It is not thread-safe.
class PointExpansion {
 public:
  // Writes rows that are indexed by state and repetition.
  using SeriesWriter = std::function<void(std::string_view key, const std::vector<std::vector<double>>& rows)>;

  // `original_job` must outlive the expansion.
  PointExpansion(const Job& original_job, RunLoader load_run);

  // Has an observable for each site and each output of a correlator. It may lack the gates and the observables' terms.
  [[nodiscard]] const Job& get_job() const { return expanded_job_ ? *expanded_job_ : job_; }
  // `run_index` is that of get_job. The statistics of a run belong to its first point. Never null.
  [[nodiscard]] std::shared_ptr<const RunOutcome> load_outcome(size_t run_index) const;
  [[nodiscard]] const SiteExpansion& get_sites() const { return sites_; }
  // Returns the index in the job of get_sites of the run that computes the run `run_index` of get_job.
  [[nodiscard]] size_t find_original_run(size_t run_index) const;
  // Writes the fields that only the point of a correlator has.
  void write_correlator_fields(size_t point_index, JsonWriter& writer, const SeriesWriter& write_series) const;

 private:
  struct Origin {
    size_t observable = 0;
    size_t output = 0;
  };

  [[nodiscard]] Origin get_origin(size_t run_index) const;
  [[nodiscard]] std::shared_ptr<const RunOutcome> load_original_run(size_t run_index) const;
  void write_sum_rule(size_t point_index, JsonWriter& writer, const SeriesWriter& write_series) const;

  SiteExpansion sites_;
  ChainAveraging chains_;
  const Job& job_;                     // That of chains_.
  std::unique_ptr<Job> expanded_job_;  // Null without a correlator.
  std::vector<Origin> origins_;        // For each of its observables.
  // The runs of one observable with several outputs, by their original index.
  mutable size_t cached_observable_ = 0;
  mutable std::map<size_t, std::shared_ptr<const RunOutcome>> cached_runs_;
};

}  // namespace paulimesh

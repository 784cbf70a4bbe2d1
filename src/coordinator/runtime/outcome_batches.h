#pragma once

// The blobs that hold the finished runs of an unfinished job; see outcome_batches.cc. Functions throw RequestError.

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "coordinator/runtime/blob_streams.h"
#include "coordinator/state/run_outcomes.h"

namespace paulimesh {

std::shared_ptr<const StagedBlob> stage_outcome_batch(const BlobStreams& streams, const JobRecord& record,
                                                      const UnsavedRuns& runs, bool extends_last_batch = false);
// Omits the refusals of earlier revisions, whose runs are resumed.
std::vector<OutcomeSummary> summarize_outcome_batch(const BlobStreams& streams, const JobRecord& record,
                                                    uint32_t batch_index);

// Loads the runs of a snapshot on demand.
class OutcomeReader {
 public:
  // It keeps the batches of `cutoff_count` runs that are read in turn.
  OutcomeReader(const BlobStreams& streams, const OutcomeSnapshot& snapshot, size_t cutoff_count)
      : streams_(streams), snapshot_(snapshot), max_cached_count_(count_cached_files(cutoff_count)) {}

  // Returns the memory that a reader of the job's runs may take.
  static uint64_t estimate_peak_bytes(const JobResults& results, size_t cutoff_count);

  // Returns null for a run that has not started.
  std::shared_ptr<const RunOutcome> load_run(uint32_t run_index);

 private:
  using Outcomes = std::map<uint32_t, std::shared_ptr<const RunOutcome>>;

  // Runs end out of order, so those of one cutoff alternate between neighboring batches.
  static size_t count_cached_files(size_t cutoff_count) { return 3 * (cutoff_count + 1); }
  const Outcomes& load_file(const std::string& name, const std::function<Outcomes()>& read_outcomes);
  [[nodiscard]] std::shared_ptr<const RunOutcome> read_unsaved_run(const UnsavedRun& run) const;

  const BlobStreams& streams_;
  const OutcomeSnapshot& snapshot_;
  size_t max_cached_count_;
  std::list<std::pair<std::string, Outcomes>> cache_;  // By file name; the last used comes first.
};

}  // namespace paulimesh

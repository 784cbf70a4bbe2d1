#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/messages.h"

namespace paulimesh {

inline constexpr uint32_t kNoBatch = UINT32_MAX;

// A batch is saved as soon as the unsaved results have this size, and takes no further outcome beyond it.
inline constexpr uint64_t kBatchBytes = 4 << 20;
// No new run starts while the unsaved results, with those that wait for a copy of their operator, have this size.
inline constexpr uint64_t kMaxUnsavedBytes = 8 * kBatchBytes;

// Where the results of an active job's runs are. The leader holds only short ones, and only until they are in a batch.
struct JobResults {
  std::map<uint32_t, ResultFile> final_files;    // Of the outcomes that are in no batch yet.
  std::map<uint32_t, ResultFile> partial_files;  // Of the unfinished runs.
  std::vector<uint32_t> batch_indices;           // By run: into JobRecord::outcome_batches, or kNoBatch.
  std::set<uint32_t> missing_batches;            // Their runs are recomputed until the batch can be read again.
  double batch_reload_at = 0;
  // The size of the results in the last batch, if this leader has written it and no task has failed since.
  std::optional<uint64_t> last_batch_bytes;
  // By run, for the outcomes in no batch that may have to be saved before the regular interval ends.
  std::map<uint32_t, double> save_deadlines;
  // The batches are durable once ClusterState::durable_write_count reaches this, if this leader has written one.
  std::optional<uint64_t> batch_write_count;
  std::optional<uint32_t> first_refused_run;
  uint64_t unsaved_bytes = 0;
  uint64_t total_bytes = 0;
  uint64_t max_run_bytes = 0;
  uint64_t insufficient_worker_bytes = 0;  // A worker with this much memory could not compile a run.
  std::optional<double> failing_since;     // While the job's tasks fail.
};

}  // namespace paulimesh

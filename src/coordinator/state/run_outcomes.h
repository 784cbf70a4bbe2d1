#pragma once

// The outcomes of an active job's runs, from their arrival until they are in a durable batch.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/state/job_lifecycle.h"
#include "protocol/control_messages.h"

namespace paulimesh {

// What the leader keeps of an outcome that is in a batch.
struct OutcomeSummary {
  uint32_t run_index = 0;
  uint32_t batch_index = 0;
  uint64_t result_bytes = 0;
  uint64_t term_count = 0;
  std::optional<CapacityError> error;
};

// A run that is in no batch. If it has a `file`, `result` is at most its first repetitions.
struct UnsavedRun {
  std::shared_ptr<const RunResult> result;
  std::optional<ResultFile> file;
  RunStatistics statistics;
  std::optional<CapacityError> error;
  bool has_ended = true;
};
using UnsavedRuns = std::map<uint32_t, UnsavedRun>;

// Returns the term count after the last repetition.
uint64_t get_term_count(const UnsavedRun& run);

// Everything that is needed to read the job's runs without the state's lock.
struct OutcomeSnapshot {
  std::vector<StagedBlob> batches;  // With the contents of those that the leader has cached.
  std::vector<uint32_t> batch_indices;
  UnsavedRuns unsaved_runs;
};

bool has_all_outcomes(const ActiveJob& job);

// Ends the run. If JobResults::final_files has it, that file is its result.
void add_outcome(ClusterState& state, ActiveJob& job, uint32_t run_index, RunOutcome outcome);
// Refuses a run that cannot even start, and discards all later runs, which are the same circuit.
void refuse_remaining_runs(ClusterState& state, ActiveJob& job, uint32_t run_index, const CapacityError& error);
void add_loaded_outcomes(ClusterState& state, ActiveJob& job, std::vector<OutcomeSummary> summaries);

// Makes each run's manifest name the present file of its partial result, so that a new leader keeps that file. It
// replaces an earlier one only once it has all required copies.
void store_partial_files(ClusterState& state);

// Returns the outcomes for the next batch.
UnsavedRuns select_batch_runs(const ActiveJob& job);
// Whether the next batch has to begin with the contents of the last one and replace it, so that the record stays small.
bool should_extend_last_batch(const ActiveJob& job);
void add_outcome_batch(ClusterState& state, ActiveJob& job, const StagedBlob& batch, const UnsavedRuns& runs,
                       bool extends_last_batch = false);
OutcomeSnapshot take_outcome_snapshot(const ClusterState& state, const ActiveJob& job);
// Whether `file` is neither in etcd nor on a live worker.
bool is_file_unavailable(const ClusterState& state, const FileReference& file);
// Removes the finished runs whose results are in files that no live worker holds.
void omit_unavailable_runs(const ClusterState& state, OutcomeSnapshot& snapshot);
// Keeps the snapshot's files from deletion, or ends that.
void set_snapshot_pins(ClusterState& state, const OutcomeSnapshot& snapshot, const std::string& reader_id, bool is_set);
// Makes the runs start again whose result file, or with `includes_batches` whose batch, is on no live worker. Returns
// whether there are any.
bool drop_lost_outcomes(const ClusterState& state, ActiveJob& job, bool includes_batches);

// Adds to `reply` which of the worker's ended attempts have a durable outcome. If the worker requests a save, the batch
// of the others becomes due.
void acknowledge_saved_runs(ClusterState& state, const Heartbeat& heartbeat, HeartbeatReply& reply);
// Returns the size of the outcomes that are in no batch, including those that wait for a copy of their operator.
uint64_t count_unsaved_bytes(const ActiveJob& job);
// The interval grows with the number of batches up to a limit, from which on batches are extended.
double get_outcome_interval_seconds(const ActiveJob& job);
// Whether that interval has ended, or an unsaved outcome's attempt started 60 s ago. Batches are at least 1 s apart.
bool is_outcome_batch_due(const ClusterState& state, const ActiveJob& job);

}  // namespace paulimesh

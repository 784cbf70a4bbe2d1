#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace paulimesh {

struct Progress {
  uint64_t step_index = 0;  // Growth steps completed. Backward passes of a gradient count, here and in `layer`.
  uint64_t step_count = 0;
  uint64_t layer = 0;
  uint64_t layer_count = 0;
  uint64_t term_count = 0;         // Of the full operator.
  uint64_t stored_term_count = 0;  // One for each symmetry orbit; memory and work follow this count.
  uint64_t cache_bytes = 0;        // This worker's memory that the engine releases when a step needs it.
  bool has_spare_memory = false;   // The job has round groups, and each worker uses less than a third of its memory.
  // By rank, for the last step. Equal on all workers.
  std::vector<uint64_t> worker_term_counts;
  std::vector<double> worker_busy_seconds;  // Time outside the Communicator.
  double move_seconds = 0;                  // The time that this worker spent on moving terms in the last step.

  // With Program::accuracy, the counts above end with the present level, and these describe the rest of the run.
  std::optional<double> completed_fraction;  // The predicted share of the run's processor time that has been spent.
  uint64_t next_term_budget = 0;             // That of the next step; 0 if it has a cutoff.
  uint64_t final_term_budget = 0;            // The largest one that is predicted; 0 if none is.
  // A small level runs on this many of the first ranks, in the last step and in the next one; 0 for all ranks.
  uint32_t subgroup_size = 0;
  uint32_t next_subgroup_size = 0;
};

}  // namespace paulimesh

#pragma once

#include <cstdint>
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
};

}  // namespace paulimesh

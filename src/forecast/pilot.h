#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "engine/propagation.h"

namespace paulimesh {

// The cost of a run at one cutoff, measured or predicted.
struct CutoffCost {
  double cutoff = 0;          // In the job's units.
  double term_count = 0;      // Stored terms at the peak.
  double required_bytes = 0;  // At the peak, without the program.
  double cache_bytes = 0;     // At their peak.
  double work = 0;            // As in work.h.
  double thread_seconds = 0;
  double orbit_size = 1;  // Terms of the full operator for each stored term.
  double truncated_norm_squared = 0;
  // For equal segments of the steps: the work, the peak of the stored terms so far, and the most required memory.
  std::vector<double> segment_works{};
  std::vector<double> segment_term_counts{};
  std::vector<double> segment_bytes{};
};

struct Pilot {
  CutoffCost cost;  // Without `cutoff`.
  RunResult result;
};

// Returns the processor time of the calling thread.
double read_thread_seconds();
double read_wall_seconds();

// Runs `program` on this machine. Throws what Propagation and `before_step` throw.
Pilot measure_pilot(Program program, const EngineOptions& options, MemoryBudget& parent_budget,
                    const std::function<void(const Progress&)>& before_step);

}  // namespace paulimesh

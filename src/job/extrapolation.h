#pragma once

#include <span>

namespace paulimesh {

// The cost of a job at one cutoff, measured or predicted. Terms and memory are those of its largest point.
struct JobCost {
  double cutoff = 0;
  double term_count = 0;  // Stored terms, one for each symmetry orbit.
  double memory_bytes = 0;
  double work = 0;  // In branches; a swept term counts as a fraction of one.
  double seconds = 0;
  double speedup = 1;     // Of its threads over one thread.
  double orbit_size = 1;  // Terms of the full operator for each stored term.
};

// In both functions `pilots` is not empty and is sorted by descending, positive cutoff.

// Returns p of the power law term_count ~ cutoff^-p that the last pilots follow; 0 for a single pilot.
double fit_term_exponent(std::span<const JobCost> pilots);

// Continues the power laws of terms and work to a positive `cutoff`, and derives memory from terms.
// Growth stops at `max_term_count`. The time is left at 0.
JobCost extrapolate_size(std::span<const JobCost> pilots, double cutoff, double max_term_count);

// Returns the time for `work` at `speedup`: the fastest pilot's time as a fixed part, and the last pilot's rate.
double extrapolate_seconds(std::span<const JobCost> pilots, double work, double speedup);

// Returns the expected speedup of `thread_count` threads for `run_count` runs of `term_count` terms each.
double predict_speedup(double thread_count, double run_count, double term_count);

}  // namespace paulimesh

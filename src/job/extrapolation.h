#pragma once

#include <span>

namespace paulimesh {

// The cost of a job at one cutoff, measured or predicted. Terms and memory are those of its largest point.
struct JobCost {
  double cutoff = 0;
  double term_count = 0;
  double memory_bytes = 0;
  double work = 0;  // In branches; a swept term counts as a fraction of one.
  double seconds = 0;
};

// In both functions `pilots` is not empty and is sorted by descending, positive cutoff.

// Returns p of the power law term_count ~ cutoff^-p that the last pilots follow; 0 for a single pilot.
double fit_term_exponent(std::span<const JobCost> pilots);

// Continues the power laws of terms and work to a positive `cutoff`, and derives memory from terms and time from work.
// Growth stops at `max_term_count`.
JobCost extrapolate_cost(std::span<const JobCost> pilots, double cutoff, double max_term_count);

}  // namespace paulimesh

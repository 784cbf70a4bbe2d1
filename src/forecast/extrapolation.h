#pragma once

// In all functions `pilots` is not empty and is sorted by descending cutoff. journal/forecast.md has the calibration.

#include <cmath>
#include <span>

#include "forecast/pilot.h"

namespace paulimesh {

// Returns p of the power law term_count ~ cutoff^-p that the last pilots follow; 0 for a single pilot.
double fit_term_exponent(std::span<const CutoffCost> pilots);

// Returns the part of a pilot's time that does not depend on the terms.
double get_fixed_seconds(std::span<const CutoffCost> pilots);

// Continues the pilots that are at least as coarse as `cutoff`, which is positive or that of a pilot. Growth stops at
// `max_term_count`.
CutoffCost extrapolate_cost(std::span<const CutoffCost> pilots, double cutoff, double max_term_count = HUGE_VAL);

}  // namespace paulimesh

#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

#include <nlohmann/json.hpp>

#include "compiler/program.h"
#include "engine/state/run_result.h"

namespace paulimesh {

// Identifies a level: one propagation of a run with Program::accuracy.
struct LevelKey {
  int32_t exponent = 0;      // The program's cutoffs are multiplied by 2^-exponent.
  uint64_t term_budget = 0;  // If not 0, it replaces the cutoffs.
  bool operator==(const LevelKey&) const = default;
};

// The state of a level after a growth step.
struct LevelStep {
  uint64_t stored_term_count = 0;
  uint64_t repetition_count = 0;
  bool is_last = false;
  bool ends_corrected_repetition = false;  // The step ends a repetition, and all corrections so far are known.
  uint64_t evaluation_work = 0;            // Of the step; see RunStatistics.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LevelKey, exponent, term_budget)

inline uint64_t count_repetitions(const Program& program) {
  return std::ranges::count(program.steps, true, &GrowthStep::ends_repetition);
}

inline double count_possible_strings(const Program& program) {
  return std::ldexp(1.0, static_cast<int>(program.initial_basis->modes.size()));
}

// Returns the largest error bar of `repetition` over the states.
inline double find_max_error(const ErrorEstimates& estimates, size_t repetition) {
  double max_error = 0;
  for (const auto& errors : estimates.errors) max_error = std::max(max_error, errors.at(repetition));
  return max_error;
}

// Replaces the estimates of `state` from `first_repetition` on by those of `source`, as far as that has any.
inline void replace_later_estimates(const ErrorEstimates& source, size_t state, size_t first_repetition,
                                    ErrorEstimates& output) {
  for (const auto field : {&ErrorEstimates::estimates, &ErrorEstimates::errors}) {
    const std::vector<double>& source_row = (source.*field).at(state);
    std::vector<double>& row = (output.*field).at(state);
    row.resize(std::max(row.size(), source_row.size()));
    for (size_t index = first_repetition; index < source_row.size(); ++index) row[index] = source_row[index];
  }
}

}  // namespace paulimesh

#pragma once

#include <algorithm>
#include <cmath>

#include "compiler/program.h"
#include "engine/state/run_state.h"
#include "engine/state/truncation_rule.h"

// When orbit rounds apply AddendRounding, and how much that changes the squared norm. Cutoffs are scaled.
namespace paulimesh {

inline constexpr double kMaxRelativeAddendError = 1.0 / 32;  // AddendRounding::kMaxRelativeError.

// Returns the largest change of the squared norm, to first order, if `string_count` strings have one addend error each.
inline double bound_rounding_gain(const NormBalance& balance, double cutoff, double string_count) {
  return 2 * kMaxRelativeAddendError * cutoff * std::sqrt(convert_to_double(balance.retained_norm) * string_count);
}

// Returns whether the scaling span after `balance` rounds its addends. This belongs to kArithmeticVersion.
//
// Rounding is negligible only beside skipped branches, of which an operator that fills its space may have few. Their
// squared norm is of second order in the cutoff, but an error in a large coefficient changes the squared norm in first
// order. The errors of different orbits mostly cancel, and the strings of one orbit have the same error. But
// with a small sine the errors of all scaling spans have one sign, so each span must skip more than they gain.
inline bool is_rounding_due(const NormBalance& balance, double cutoff, const Program& program) {
  constexpr double kMinSkippedToGainRatio = 16;
  if (program.round_path != RoundPath::kOrbitRounds || cutoff <= 0 || balance.term_count < kMinRoundedTermCount)
    return false;
  const double skipped_norm = convert_to_double(balance.skipped_norm);
  return skipped_norm > static_cast<double>(balance.term_count) * std::max(cutoff * cutoff / 4, kFixedPointUnit) &&
         balance.span_skipped_norm >
             kMinSkippedToGainRatio * bound_rounding_gain(balance, cutoff, program.symmetry.get_order());
}

}  // namespace paulimesh

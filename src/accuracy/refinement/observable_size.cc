#include "accuracy/refinement/observable_size.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {

double compute_l1_norm(std::span<const MagnitudeClass> magnitudes) {
  double l1_norm = 0;
  for (const auto& [magnitude, term_count] : magnitudes) l1_norm += magnitude * static_cast<double>(term_count);
  return l1_norm;
}

double solve_term_loss(std::span<const MagnitudeClass> magnitudes, double truncated_norm) {
  if (magnitudes.empty() || truncated_norm <= 0) return 0;
  double remaining_count = 0;
  for (const MagnitudeClass& magnitude_class : magnitudes)
    remaining_count += static_cast<double>(magnitude_class.term_count);
  double remaining_share = 1;  // Of the squared `truncated_norm`, whose square could underflow.
  for (const auto& [magnitude, term_count] : magnitudes) {
    const double loss = truncated_norm * std::sqrt(remaining_share / remaining_count);
    if (loss <= magnitude) return loss;
    const double ratio = magnitude / truncated_norm;
    remaining_share = std::max(remaining_share - ratio * ratio * static_cast<double>(term_count), 0.0);
    remaining_count -= static_cast<double>(term_count);
  }
  return magnitudes.back().mean_magnitude;
}

double bound_truncated_size(std::span<const MagnitudeClass> magnitudes, double truncated_norm) {
  const double loss = solve_term_loss(magnitudes, truncated_norm);
  double size = 0;
  for (const auto& [magnitude, term_count] : magnitudes)
    size += std::min(magnitude, loss) * static_cast<double>(term_count);
  return size;
}

}  // namespace paulimesh

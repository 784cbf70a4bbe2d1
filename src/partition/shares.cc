#include "partition/shares.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <stdexcept>

#include <fmt/format.h>

namespace paulimesh {

std::vector<double> normalize_shares(std::span<const double> shares) {
  const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
  if (!std::isfinite(total) || total <= 0 || std::ranges::min(shares) < 0) {
    throw std::invalid_argument(
        fmt::format("shares must be non-negative with a finite, positive sum, but are [{}]", fmt::join(shares, ", ")));
  }
  std::vector<double> fractions(shares.begin(), shares.end());
  for (double& fraction : fractions) fraction /= total;
  return fractions;
}

}  // namespace paulimesh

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

std::vector<double> cap_shares(std::vector<double> shares, std::span<const double> limits) {
  if (std::reduce(limits.begin(), limits.end()) <= 1) return normalize_shares(limits);
  std::vector<size_t> ranks(shares.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::sort(ranks, {}, [&](size_t rank) { return limits[rank] / shares[rank]; });
  double remaining_total = 1;
  double remaining_weight = std::reduce(shares.begin(), shares.end());
  for (const size_t rank : ranks) {
    const double weight = shares[rank];
    shares[rank] = std::min(limits[rank], remaining_total * weight / remaining_weight);
    remaining_total -= shares[rank];
    remaining_weight -= weight;
  }
  return shares;
}

}  // namespace paulimesh

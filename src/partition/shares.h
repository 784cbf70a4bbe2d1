#pragma once

#include <span>
#include <vector>

namespace paulimesh {

// A share's terms may fill this fraction of a worker's index ceiling, since a planned map exceeds shares by a quarter.
inline constexpr double kIndexFillFraction = 0.75;

// Returns `shares` scaled to sum to 1. Throws std::invalid_argument unless all are non-negative and one is positive.
std::vector<double> normalize_shares(std::span<const double> shares);

// Returns shares that sum to 1, and are proportional to the positive `shares` except where `limits` cap them. If the
// limits sum to less than 1, the result is proportional to them.
std::vector<double> cap_shares(std::vector<double> shares, std::span<const double> limits);

}  // namespace paulimesh

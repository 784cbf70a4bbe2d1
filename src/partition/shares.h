#pragma once

#include <span>
#include <vector>

namespace paulimesh {

// Returns `shares` scaled to sum to 1. Throws std::invalid_argument unless all are non-negative and one is positive.
std::vector<double> normalize_shares(std::span<const double> shares);

}  // namespace paulimesh

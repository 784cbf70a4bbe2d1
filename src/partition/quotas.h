#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace paulimesh {

// How many of the sampled terms of one tree node a worker should get.
struct Quota {
  uint16_t rank = 0;
  double term_count = 0;
  double slack = 0;  // The worker may get this many more.
};

using SideCounts = std::array<double, 2>;

struct QuotaDivision {
  std::array<std::vector<Quota>, 2> sides;
  double stationary_count = 0;  // An upper bound on the terms that can stay with their present owners.
};

// Divides `quotas` between two children with `side_counts` terms, both positive, whose sum is that of the quotas.
// At most one worker is on both sides, and none if the slack allows. Workers go to the side that holds their present
// terms, which `owned_counts` gives for each quota.
QuotaDivision divide_quotas(std::span<const Quota> quotas, std::span<const SideCounts> owned_counts,
                            const SideCounts& side_counts);

// Returns the bits needed to name the owners of all terms: the term count times the entropy of the quotas.
double compute_owner_information(std::span<const Quota> quotas);

}  // namespace paulimesh

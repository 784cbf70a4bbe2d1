#include "partition/quotas.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace paulimesh {
namespace {

double sum_field(std::span<const Quota> quotas, double Quota::*field) {
  double sum = 0;
  for (const Quota& quota : quotas) sum += quota.*field;
  return sum;
}

// Many workers get only part of their slack, which leaves the rest for the levels below.
bool can_absorb_terms(std::span<const Quota> quotas, double added_count) {
  return !quotas.empty() && added_count * std::sqrt(quotas.size()) <= sum_field(quotas, &Quota::slack);
}

// Added terms go to the workers that have slack left.
void scale_quotas(std::span<Quota> quotas, double term_count) {
  const double added_count = term_count - sum_field(quotas, &Quota::term_count);
  double Quota::*const weight =
      added_count > 0 && sum_field(quotas, &Quota::slack) > 0 ? &Quota::slack : &Quota::term_count;
  const double total_weight = sum_field(quotas, weight);
  for (Quota& quota : quotas) {
    const double change = added_count * quota.*weight / total_weight;
    quota.term_count += change;
    quota.slack = std::max(0.0, quota.slack - change);
  }
}

}  // namespace

QuotaDivision divide_quotas(std::span<const Quota> quotas, std::span<const SideCounts> owned_counts,
                            const SideCounts& side_counts) {
  std::vector<size_t> order(quotas.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) {
    return (owned_counts[index][1] - owned_counts[index][0]) / (owned_counts[index][0] + owned_counts[index][1] + 1);
  });

  size_t boundary = 0;
  double first_part = side_counts[0];
  while (boundary + 1 < order.size() && quotas[order[boundary]].term_count < first_part) {
    first_part -= quotas[order[boundary++]].term_count;
  }
  QuotaDivision division;
  std::array<std::vector<double>, 2> side_owned_counts;
  const auto add_quota = [&](size_t side, size_t index, const Quota& quota) {
    division.sides[side].push_back(quota);
    side_owned_counts[side].push_back(owned_counts[index][side]);
  };
  for (size_t position = 0; position < order.size(); ++position) {
    if (position != boundary) add_quota(position < boundary ? 0 : 1, order[position], quotas[order[position]]);
  }
  const Quota& shared = quotas[order[boundary]];
  const double second_part = shared.term_count - first_part;
  const bool fits_second = can_absorb_terms(division.sides[0], first_part);
  const bool fits_first = can_absorb_terms(division.sides[1], second_part);
  if (fits_first || fits_second) {
    add_quota(fits_second && (!fits_first || first_part < second_part) ? 1 : 0, order[boundary], shared);
  } else {
    add_quota(0, order[boundary], {shared.rank, first_part, shared.slack / 2});
    add_quota(1, order[boundary], {shared.rank, second_part, shared.slack / 2});
  }

  for (size_t side = 0; side < 2; ++side) {
    scale_quotas(division.sides[side], side_counts[side]);
    for (size_t index = 0; index < division.sides[side].size(); ++index) {
      division.stationary_count += std::min(division.sides[side][index].term_count, side_owned_counts[side][index]);
    }
  }
  return division;
}

double compute_owner_information(std::span<const Quota> quotas) {
  const double term_count = sum_field(quotas, &Quota::term_count);
  double information = 0;
  for (const Quota& quota : quotas) {
    if (quota.term_count > 0) information += quota.term_count * std::log2(term_count / quota.term_count);
  }
  return information;
}

}  // namespace paulimesh

#include "job/extrapolation.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {
namespace {

// Exponents drift with the size, so fits use only the pilots within about this factor of the last one's terms.
constexpr double kFitRange = 5;
// Bounds the effect of timing noise and of stepwise table growth on a marginal cost.
constexpr double kMinMarginalShare = 0.25;

const JobCost& select_reference_pilot(std::span<const JobCost> pilots) {
  constexpr size_t kMaxDistance = 3;
  size_t index = pilots.size() - 1;
  while (index > 0 && pilots.size() - index <= kMaxDistance &&
         pilots[index].term_count * kFitRange > pilots.back().term_count) {
    --index;
  }
  return pilots[index];
}

double fit_exponent(std::span<const JobCost> pilots, double JobCost::*quantity) {
  const JobCost& reference = select_reference_pilot(pilots);
  const JobCost& last = pilots.back();
  if (reference.*quantity <= 0 || last.*quantity <= reference.*quantity) return 0;
  return std::log(last.*quantity / reference.*quantity) / std::log(reference.cutoff / last.cutoff);
}

// Returns `cost` at `target_size` as a fixed part plus a marginal cost for each unit of `size`.
double extrapolate_linearly(std::span<const JobCost> pilots, double JobCost::*cost, double JobCost::*size,
                            double target_size) {
  const JobCost& reference = select_reference_pilot(pilots);
  const JobCost& last = pilots.back();
  if (last.*size <= reference.*size) return last.*cost;
  const double mean_cost = last.*cost / last.*size;
  const double marginal_cost = (last.*cost - reference.*cost) / (last.*size - reference.*size);
  return last.*cost + std::clamp(marginal_cost, kMinMarginalShare * mean_cost, mean_cost) * (target_size - last.*size);
}

}  // namespace

double fit_term_exponent(std::span<const JobCost> pilots) {
  // The peak oscillates around its trend. The work sums over all steps and is smooth, and the peak cannot outgrow it.
  return std::min(fit_exponent(pilots, &JobCost::term_count), fit_exponent(pilots, &JobCost::work));
}

JobCost extrapolate_cost(std::span<const JobCost> pilots, double cutoff, double max_term_count) {
  const JobCost& last = pilots.back();
  const double term_exponent = fit_term_exponent(pilots);
  double cutoff_ratio = last.cutoff / cutoff;
  if (term_exponent > 0) {
    cutoff_ratio = std::min(cutoff_ratio, std::pow(max_term_count / last.term_count, 1 / term_exponent));
  }
  JobCost cost = {.cutoff = cutoff,
                  .term_count = last.term_count * std::pow(cutoff_ratio, term_exponent),
                  .work = last.work * std::pow(cutoff_ratio, fit_exponent(pilots, &JobCost::work))};
  cost.memory_bytes = extrapolate_linearly(pilots, &JobCost::memory_bytes, &JobCost::term_count, cost.term_count);
  cost.seconds = extrapolate_linearly(pilots, &JobCost::seconds, &JobCost::work, cost.work);
  return cost;
}

}  // namespace paulimesh

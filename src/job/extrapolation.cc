#include "job/extrapolation.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {
namespace {

// Exponents drift with the size, so fits use only the pilots within about this factor of the last one's terms.
constexpr double kFitRange = 5;
// Buffers add this share to the memory of a small operator, and stop growing at about this term count.
constexpr double kBufferShare = 0.7;
constexpr double kBufferTermCount = 1e6;
// With this many terms for each thread, barriers take as long as the work between them.
constexpr double kBarrierTermCount = 20'000;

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

double compute_relative_memory(double term_count) {
  return (term_count + 1) * (1 + kBufferShare / (1 + term_count / kBufferTermCount));
}

}  // namespace

double fit_term_exponent(std::span<const JobCost> pilots) {
  // The peak oscillates around its trend. The work sums over all steps and is smooth, and the peak cannot outgrow it.
  return std::min(fit_exponent(pilots, &JobCost::term_count), fit_exponent(pilots, &JobCost::work));
}

JobCost extrapolate_size(std::span<const JobCost> pilots, double cutoff, double max_term_count) {
  const JobCost& last = pilots.back();
  const double term_exponent = fit_term_exponent(pilots);
  double cutoff_ratio = last.cutoff / cutoff;
  if (term_exponent > 0) {
    cutoff_ratio = std::min(cutoff_ratio, std::pow(max_term_count / last.term_count, 1 / term_exponent));
  }
  JobCost cost = {.cutoff = cutoff,
                  .term_count = last.term_count * std::pow(cutoff_ratio, term_exponent),
                  .work = last.work * std::pow(cutoff_ratio, fit_exponent(pilots, &JobCost::work)),
                  .orbit_size = last.orbit_size};
  cost.memory_bytes =
      last.memory_bytes * (compute_relative_memory(cost.term_count) / compute_relative_memory(last.term_count));
  return cost;
}

double extrapolate_seconds(std::span<const JobCost> pilots, double work, double speedup) {
  const JobCost& last = pilots.back();
  const double fixed_seconds = std::ranges::min(pilots, {}, &JobCost::seconds).seconds;
  if (last.work <= 0) return fixed_seconds;
  return fixed_seconds + (last.seconds - fixed_seconds) * (work / last.work) * (last.speedup / speedup);
}

double predict_speedup(double thread_count, double run_count, double term_count) {
  if (thread_count <= run_count) return thread_count;
  const double threads_per_run = thread_count / run_count;
  return thread_count / (1 + (threads_per_run - 1) * kBarrierTermCount / (term_count + kBarrierTermCount));
}

}  // namespace paulimesh

#include "forecast/extrapolation.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace paulimesh {
namespace {

using Pilots = std::span<const CutoffCost>;

// Counts oscillate around their trend, which drifts, so fits use the pilots within this factor of the last one's terms.
constexpr double kFitRange = 12;
constexpr size_t kMaxFitPilotCount = 4;
// An exponent that stays this far below the norm's bound shows that a weight limit or the register confines the
// operator. It decays at this rate, for each unit of the further deficit and of the logarithm of the cutoff.
constexpr double kMaxSteadyDeficit = 0.2;
constexpr double kExponentDecay = 0.25;
// Buffers and spare slots add this share to the memory of a small operator, and half of it at this term count.
constexpr double kBufferShare = 0.3;
constexpr double kBufferTermCount = 2e6;
constexpr double kMinAveragedTermCount = 30'000;
// Misses of the caches and of address translation add this share to the time of a huge operator, and half of it at this
// size.
constexpr double kCacheMissShare = 1.3;
constexpr double kCacheMissBytes = 1e9;

Pilots select_fitted_pilots(Pilots pilots) {
  size_t count = std::min<size_t>(pilots.size(), 2);
  while (count < std::min(pilots.size(), kMaxFitPilotCount) &&
         pilots[pilots.size() - count - 1].term_count * kFitRange >= pilots.back().term_count) {
    ++count;
  }
  return pilots.last(count);
}

// Returns the least-squares slope of log(quantity) over -log(cutoff), or 0 if it is not positive.
template <typename Quantity>
double fit_exponent(Pilots pilots, const Quantity& quantity) {
  if (pilots.size() < 2) return 0;
  const Pilots fitted = select_fitted_pilots(pilots);
  double mean = 0;
  for (const CutoffCost& pilot : fitted) mean += std::log(pilot.cutoff) / static_cast<double>(fitted.size());
  double covariance = 0;
  double variance = 0;
  for (const CutoffCost& pilot : fitted) {
    const double deviation = mean - std::log(pilot.cutoff);
    covariance += deviation * std::log(std::invoke(quantity, pilot) / std::invoke(quantity, pilots.back()));
    variance += deviation * deviation;
  }
  return std::max(covariance / variance, 0.0);
}

// The terms near the cutoff have about the squared norm that truncation removes, so their number cannot keep growing
// faster than truncated_norm_squared / cutoff^2. That bound is much smoother than the counts of small pilots.
double fit_max_exponent(Pilots pilots) {
  const auto get_inverse_norm = [](const CutoffCost& pilot) { return 1 / (pilot.truncated_norm_squared + 1e-150); };
  return std::max(2 - fit_exponent(pilots, get_inverse_norm), 0.0);
}

// Returns the distance to `cutoff` in the logarithm of the cutoff, shortened by the decay of the fitted exponents.
double compute_effective_distance(Pilots pilots, double cutoff) {
  const double distance = std::log(pilots.back().cutoff / cutoff);
  const double rate = kExponentDecay * (fit_max_exponent(pilots) - fit_term_exponent(pilots) - kMaxSteadyDeficit);
  if (rate <= 0) return distance;
  const double fit_distance = std::log(select_fitted_pilots(pilots).front().cutoff / pilots.back().cutoff) / 2;
  return -std::exp(-rate * fit_distance) * std::expm1(-rate * distance) / rate;
}

// Early steps grow more slowly than late ones, so each segment follows its own power law.
std::vector<double> extrapolate_segments(Pilots pilots, std::vector<double> CutoffCost::*segments, double distance,
                                         double max_exponent) {
  std::vector<double> values = pilots.back().*segments;
  for (size_t index = 0; index < values.size(); ++index) {
    const double exponent = fit_exponent(pilots, [&](const CutoffCost& pilot) { return (pilot.*segments)[index]; });
    values[index] *= std::exp(std::min(exponent, max_exponent) * distance);
  }
  return values;
}

void scale_values(std::vector<double>& values, double factor) {
  for (double& value : values) value *= factor;
}

double compute_relative_memory(double term_count) {
  return term_count * (1 + kBufferShare / (1 + term_count / kBufferTermCount));
}

// The first pilot has the memory that does not depend on the terms.
double scale_last_bytes(Pilots pilots, double CutoffCost::*bytes, double term_count) {
  const double fixed_bytes = std::min(pilots.front().*bytes, pilots.back().*bytes);
  return fixed_bytes + (pilots.back().*bytes - fixed_bytes) * compute_relative_memory(term_count) /
                           compute_relative_memory(pilots.back().term_count);
}

// An index grows in steps, so the bytes per term of a single pilot are off by up to a third.
double extrapolate_bytes(Pilots pilots, double CutoffCost::*bytes, double term_count) {
  const double byte_count = scale_last_bytes(pilots, bytes, term_count);
  const Pilots earlier = pilots.first(pilots.size() - 1);
  if (earlier.size() < 2 || earlier.back().term_count < kMinAveragedTermCount) return byte_count;
  return std::max(std::midpoint(byte_count, scale_last_bytes(earlier, bytes, term_count)), pilots.back().*bytes);
}

double compute_relative_time(const CutoffCost& cost) {
  return cost.work * (1 + kCacheMissShare / (1 + kCacheMissBytes / (cost.required_bytes + cost.cache_bytes)));
}

// Small pilots have costs that grow more slowly than their work, so the rate is that of the last pilots' difference.
double extrapolate_seconds(Pilots pilots, const CutoffCost& cost) {
  const CutoffCost& last = pilots.back();
  const CutoffCost& reference = select_fitted_pilots(pilots).front();
  const double last_time = compute_relative_time(last);
  double rate = (last.thread_seconds - get_fixed_seconds(pilots)) / last_time;
  if (const double difference = last_time - compute_relative_time(reference); difference > last_time / 2)
    rate = std::max((last.thread_seconds - reference.thread_seconds) / difference, rate / 2);
  return last.thread_seconds + rate * (compute_relative_time(cost) - last_time);
}

}  // namespace

double fit_term_exponent(Pilots pilots) { return fit_exponent(pilots, &CutoffCost::term_count); }

double get_fixed_seconds(Pilots pilots) {
  return std::ranges::min_element(pilots, {}, &CutoffCost::thread_seconds)->thread_seconds;
}

CutoffCost extrapolate_cost(Pilots pilots, double cutoff, double max_term_count) {
  while (pilots.size() > 1 && pilots.back().cutoff < cutoff) pilots = pilots.first(pilots.size() - 1);
  CutoffCost cost = pilots.back();
  if (cost.cutoff <= cutoff) return cost;
  const double max_exponent = fit_max_exponent(pilots);
  const double term_exponent = std::min(fit_term_exponent(pilots), max_exponent);
  const double work_exponent = std::min(fit_exponent(pilots, &CutoffCost::work), max_exponent);
  double distance = compute_effective_distance(pilots, cutoff);
  if (term_exponent > 0)
    distance = std::clamp(std::log(max_term_count / cost.term_count) / term_exponent, 0.0, distance);
  cost.cutoff = cutoff;
  cost.term_count *= std::exp(term_exponent * distance);
  cost.work *= std::exp(work_exponent * distance);
  cost.required_bytes = extrapolate_bytes(pilots, &CutoffCost::required_bytes, cost.term_count);
  cost.cache_bytes = extrapolate_bytes(pilots, &CutoffCost::cache_bytes, cost.term_count);
  cost.thread_seconds = extrapolate_seconds(pilots, cost);
  if (cost.segment_works.empty()) return cost;
  // The steps after the peak grow faster than the whole run.
  constexpr double kMaxSegmentExponentRatio = 1.1;
  cost.segment_works =
      extrapolate_segments(pilots, &CutoffCost::segment_works, distance, kMaxSegmentExponentRatio * work_exponent);
  scale_values(cost.segment_works, cost.work / std::reduce(cost.segment_works.begin(), cost.segment_works.end()));
  std::vector<double>& counts = cost.segment_term_counts;
  counts = extrapolate_segments(pilots, &CutoffCost::segment_term_counts, distance, term_exponent);
  std::inclusive_scan(counts.begin(), counts.end(), counts.begin(), std::ranges::max);
  return cost;
}

}  // namespace paulimesh

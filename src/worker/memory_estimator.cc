#include "worker/memory_estimator.h"

#include <algorithm>

namespace paulimesh {
namespace {

// The memory that does not grow with the operator is at least about that of this many terms.
constexpr double kFixedMemoryTermCount = 200'000;
// For the buffers of a step or a save, and for the steps in which an index grows, as a fraction of the operator.
constexpr double kMinTransientFraction = 0.1;
constexpr double kMaxTransientFraction = 1;
// From this many terms on, a member's own bytes per term are more accurate than the pilots'.
constexpr uint64_t kMinMeasuredTermCount = 2'000'000;
// They include buffers that grow more slowly than the operator, so they are extrapolated by at most this factor.
constexpr double kMaxMeasuredGrowth = 25;

uint64_t round_bytes(double byte_count) { return static_cast<uint64_t>(std::min(byte_count, 0x1p60)); }

}  // namespace

MemoryEstimate estimate_member_memory(const MemberMemory& member, const RemainingCost& cost,
                                      const std::optional<RunForecast>& forecast) {
  const auto required_bytes = static_cast<double>(member.required_bytes);
  const auto term_count = static_cast<double>(member.term_count);
  const double fixed_bytes =
      std::clamp(forecast ? forecast->table_bytes : 0,
                 required_bytes * (kFixedMemoryTermCount / (term_count + kFixedMemoryTermCount)), required_bytes);
  const double operator_bytes = required_bytes - fixed_bytes;
  const double step_bytes =
      operator_bytes + std::clamp(static_cast<double>(member.transient_bytes), kMinTransientFraction * operator_bytes,
                                  kMaxTransientFraction * operator_bytes);
  const double next_step_bytes = fixed_bytes + cost.next_growth * step_bytes;
  double peak_bytes = 0;
  if (forecast && cost.peak_stored_term_count) {
    const double peak_count = *cost.peak_stored_term_count;
    const double growth = peak_count / std::max(static_cast<double>(member.peak_term_count), 1.0);
    peak_bytes = (member.term_count >= kMinMeasuredTermCount && growth <= kMaxMeasuredGrowth) || growth <= 1
                     ? fixed_bytes + growth * step_bytes
                     : forecast->table_bytes + member.share * forecast->operator_bytes * peak_count /
                                                   std::max(forecast->peak_stored_term_count, 1.0);
  }
  return {round_bytes(next_step_bytes), round_bytes(std::max(peak_bytes, next_step_bytes))};
}

}  // namespace paulimesh

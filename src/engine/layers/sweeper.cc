#include "engine/layers/sweeper.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/peers/phase_timer.h"

namespace paulimesh::layers {
namespace {

inline ValueTotals measure_block(const Value* values, uint64_t orbit_size) {
  uint32_t count = 0;
  ValueTotals totals;
  for (uint32_t index = 0; index < kBlockSize; ++index) {
    const auto magnitude = static_cast<uint32_t>(std::abs(values[index]));
    count += magnitude != 0 ? 1 : 0;
    totals.norm += uint64_t{magnitude} * magnitude;
    totals.magnitude_sum += magnitude;
    totals.value_sum += values[index];
  }
  return {count * orbit_size, count, totals.norm * orbit_size, totals.magnitude_sum * orbit_size, totals.value_sum};
}

}  // namespace

ValueTotals measure_values(const LayerContext& context) {
  const SlotStore& store = *context.store;
  matrix::PerThread<ValueTotals> totals(context.pool);
  visit_blocks(context, 0, store.get_block_count(), [&](Slot first_slot, uint32_t thread_index) {
    totals[thread_index] += measure_block(&store.get_value(first_slot),
                                          store.get_orbit_sizes().get_size(store.get_block(first_slot).orbit_code));
  });
  return totals.compute_sum();
}

Sweeper::ThreadState::ThreadState(const LayerContext& context, size_t state_count)
    : modes(context.get_mode_count()),
      sums(state_count),
      evaluated_slots(context.budget),
      expectations(context.budget) {}

Sweeper::Sweeper(const LayerContext& context, const Evaluator& evaluator)
    : context_(context), evaluator_(evaluator), checks_(evaluator.get_checks_by_mode()) {
  std::ranges::sort(checks_);
  checks_.erase(std::ranges::unique(checks_).begin(), checks_.end());
}

SweepTotals Sweeper::sweep_terms(uint64_t period_index) {
  // Multiples of the golden ratio are evenly distributed, so a value's rounding errors cancel over the periods.
  constexpr uint64_t kOffsetIncrement = 40503;
  const Phase phase("sweep", uint64_t{context_.store->get_block_count()} * kBlockSize);
  while (threads_.size() < context_.pool.get_thread_count())
    threads_.emplace_back(context_, evaluator_.get_state_count());
  const auto rounding_offset = static_cast<uint16_t>(period_index * kOffsetIncrement);
  visit_blocks(context_, 0, context_.store->get_block_count(), [&](Slot first_slot, uint32_t thread_index) {
    sweep_block(first_slot, rounding_offset, threads_[thread_index]);
  });
  SweepTotals totals;
  for (ThreadState& thread : threads_) totals += std::exchange(thread.totals, {});
  return totals;
}

void Sweeper::sweep_block(Slot first_slot, uint32_t rounding_offset, ThreadState& thread) const {
  const SlotStore& store = *context_.store;
  Value* __restrict const values = &store.get_value(first_slot);
  const uint16_t* const decays = &store.get_decay(first_slot);
  const uint64_t orbit_size = store.get_orbit_sizes().get_size(store.get_block(first_slot).orbit_code);
  const auto cutoff = static_cast<uint32_t>(context_.plan.cutoff);
  thread.totals.before += measure_block(values, orbit_size);

  alignas(64) std::array<uint32_t, kBlockSize> magnitudes;
  alignas(64) std::array<uint8_t, kBlockSize> needs_key;
  for (uint32_t index = 0; index < kBlockSize; ++index) {
    const auto magnitude = static_cast<uint32_t>(std::abs(values[index]));
    magnitudes[index] = magnitude > cutoff ? (magnitude * decays[index] + rounding_offset) >> 16 : magnitude;
    needs_key[index] = magnitude > (decays[index] == 0 ? cutoff : kMinLargeMagnitude - 1) ? 1 : 0;
  }
  for (uint32_t first = 0; first < kBlockSize; first += 8) {
    uint64_t marks = 0;
    std::memcpy(&marks, &needs_key[first], 8);
    if (marks != 0) prefetch_line(store.get_key(first_slot + std::min(first + 32, kBlockSize - 1)).bytes);
    if (marks != 0) prefetch_line(store.get_key(first_slot + std::min(first + 36, kBlockSize - 1)).bytes);
    for (; marks != 0; marks &= marks - 1) {
      const uint32_t index = first + std::countr_zero(marks) / 8;
      const auto magnitude = static_cast<uint32_t>(std::abs(values[index]));
      const double factor = analyze_term(first_slot + index, thread);
      magnitudes[index] = magnitude < kMinLargeMagnitude ? (magnitude * decays[index] + rounding_offset) >> 16
                                                         : matrix::round_to_integer(magnitude * factor);
      if (magnitude >= kMinLargeMagnitude)
        thread.totals.large_decayed_norm +=
            orbit_size * (magnitude - magnitudes[index]) * (magnitude + magnitudes[index]);
    }
  }
  uint64_t decayed_norm = 0;
  uint32_t removed_norm = 0;
  for (uint32_t index = 0; index < kBlockSize; ++index) {
    const auto old_magnitude = static_cast<uint32_t>(std::abs(values[index]));
    const uint32_t kept_magnitude = magnitudes[index] > cutoff ? magnitudes[index] : 0;
    decayed_norm += uint64_t{old_magnitude - magnitudes[index]} * (old_magnitude + magnitudes[index]);
    removed_norm += (magnitudes[index] - kept_magnitude) * (magnitudes[index] - kept_magnitude);
    values[index] = values[index] < 0 ? -static_cast<Value>(kept_magnitude) : static_cast<Value>(kept_magnitude);
  }
  thread.totals.decayed_norm += decayed_norm * orbit_size;
  thread.totals.removed_norm += removed_norm * orbit_size;
  thread.totals.after += measure_block(values, orbit_size);
}

double Sweeper::analyze_term(Slot slot, ThreadState& thread) const {
  const SlotStore& store = *context_.store;
  const std::span<const Mode> modes = store.get_packer().unpack_modes(store.get_key(slot), thread.modes.data());
  const double factor = compute_decay_factor(context_.period_decay.compute_attenuation(modes));
  uint16_t& decay = store.get_decay(slot);
  if (decay != 0) return factor;
  decay = std::clamp<int64_t>(matrix::round_to_integer(factor * 0x1p16), 1, UINT16_MAX);
  const auto passes_check = [&](const std::vector<uint64_t>& parities_by_mode) {
    uint64_t parities = 0;
    for (const Mode mode : modes) parities ^= parities_by_mode[mode];
    return parities == 0;
  };
  if (std::ranges::any_of(checks_, passes_check)) evaluate_term(slot, modes, thread);
  return factor;
}

__attribute__((noinline)) void Sweeper::evaluate_term(Slot slot, std::span<const Mode> modes,
                                                      ThreadState& thread) const {
  check_cancellation(context_.pool.get_cancellation_flag());
  std::ranges::fill(thread.sums, 0);
  evaluator_.add_image_expectations(modes, thread.product, thread.sums);
  if (std::ranges::all_of(thread.sums, [](double sum) { return sum == 0; })) return;
  // The elements reach each string of the orbit equally often.
  const SlotStore& store = *context_.store;
  const uint32_t stabilizer_order =
      context_.hasher.get_order() / store.get_orbit_sizes().get_size(store.get_block(slot).orbit_code);
  thread.evaluated_slots.push_back(slot);
  for (const double sum : thread.sums) thread.expectations.push_back(sum / stabilizer_order);
}

std::vector<WideFixedPoint> Sweeper::sum_values() const {
  constexpr size_t kMinRangeSize = 4096;
  const size_t state_count = evaluator_.get_state_count();
  matrix::PerThread<std::vector<WideFixedPoint>> thread_sums(context_.pool, state_count);
  for (const ThreadState& list : threads_) {
    context_.pool.run_ranges(
        list.evaluated_slots.size(), kMinRangeSize, [&](size_t begin, size_t end, uint32_t thread_index) {
          std::vector<WideFixedPoint> sums(state_count);
          const double* expectation = &list.expectations[begin * state_count];
          for (size_t index = begin; index < end; ++index) {
            const double value = context_.store->get_value(list.evaluated_slots[index]) / matrix::kMaxNorm;
            for (WideFixedPoint& sum : sums) sum += convert_to_wide_fixed_point(value * *expectation++);
          }
          std::ranges::transform(thread_sums[thread_index], sums, thread_sums[thread_index].begin(), std::plus());
        });
  }
  std::vector<WideFixedPoint> sums(state_count);
  for (size_t thread = 0; thread < thread_sums.size(); ++thread)
    std::ranges::transform(sums, thread_sums[thread], sums.begin(), std::plus());
  return sums;
}

}  // namespace paulimesh::layers

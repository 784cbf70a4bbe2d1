#include "engine/layers/sweeper.h"

#include <emmintrin.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/peers/phase_timer.h"

namespace paulimesh::layers {
namespace {

constexpr uint32_t kPrefetchBlockCount = 2;
constexpr size_t kChunkValueCount = 4096;

// Sums the 32-bit addends of a block exactly, but in 32-bit vector lanes.
struct BlockSum {
  void add_value(uint32_t addend) {
    low_sum += addend;
    high_sum += addend >> 16;
  }
  [[nodiscard]] uint64_t get_sum() const { return (uint64_t{high_sum} << 16) + (low_sum - (high_sum << 16)); }

  uint32_t low_sum = 0;  // Modulo 2^32.
  uint32_t high_sum = 0;
};

inline ValueTotals measure_block(const Value* values, uint64_t orbit_size) {
  uint32_t count = 0;
  uint32_t magnitude_bits = 0;
  uint32_t magnitude_sum = 0;
  uint32_t value_sum = 0;
  BlockSum norm;
  for (uint32_t index = 0; index < kBlockSize; ++index) {
    const auto magnitude = static_cast<uint32_t>(std::abs(values[index]));
    count += std::min(magnitude, 1U);
    magnitude_bits |= magnitude;
    magnitude_sum += magnitude;
    value_sum += values[index];
    norm.add_value(magnitude * magnitude);
  }
  ValueTotals totals{count * orbit_size, count, norm.get_sum(), magnitude_sum,
                     static_cast<uint64_t>(static_cast<Value>(value_sum))};
  if (magnitude_bits >= kMinLargeMagnitude) {
    totals.norm = totals.magnitude_sum = totals.value_sum = 0;
    for (uint32_t index = 0; index < kBlockSize; ++index) {
      const auto magnitude = static_cast<uint32_t>(std::abs(values[index]));
      totals.norm += uint64_t{magnitude} * magnitude;
      totals.magnitude_sum += magnitude;
      totals.value_sum += values[index];
    }
  }
  totals.norm *= orbit_size;
  totals.magnitude_sum *= orbit_size;
  return totals;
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
    : modes(context.budget), sums(state_count), evaluated_slots(context.budget) {}

Sweeper::Sweeper(const LayerContext& context, const Evaluator& evaluator)
    : context_(context),
      evaluator_(evaluator),
      checks_(evaluator.get_checks_by_mode()),
      chunk_term_count_(std::max<size_t>(kChunkValueCount / std::max<size_t>(evaluator.get_state_count(), 1), 1)),
      cache_(context.budget) {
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
  // The hardware prefetcher stops at the end of each page.
  const Slot later_slot = first_slot + kPrefetchBlockCount * kBlockSize;
  if (later_slot / kSlabSize == first_slot / kSlabSize) {
    for (uint32_t index = 0; index < kBlockSize; index += kCacheLineBytes / sizeof(Value))
      prefetch_for_writing(&store.get_value(later_slot + index));
    for (uint32_t index = 0; index < kBlockSize; index += kCacheLineBytes / sizeof(uint16_t))
      prefetch_line(&store.get_decay(later_slot + index));
  }
  thread.totals.before += measure_block(values, orbit_size);

  alignas(64) std::array<int8_t, kBlockSize> needs_key;
  int8_t needs_any_key = 0;
  for (uint32_t index = 0; index < kBlockSize; ++index) {
    const auto magnitude = static_cast<uint32_t>(std::abs(values[index]));
    needs_any_key |= needs_key[index] = magnitude > (decays[index] == 0 ? cutoff : kMinLargeMagnitude - 1) ? -1 : 0;
  }
  thread.large_terms.clear();
  if (needs_any_key != 0) {
    std::array<Slot, kBlockSize> slots;
    size_t count = 0;
    for (uint32_t first = 0; first < kBlockSize; first += 64) {
      uint64_t marks = 0;
      for (uint32_t part = 0; part < 64; part += 16) {
        const __m128i bytes = _mm_load_si128(reinterpret_cast<const __m128i*>(&needs_key[first + part]));
        marks |= static_cast<uint64_t>(_mm_movemask_epi8(bytes)) << part;
      }
      for (; marks != 0; marks &= marks - 1) slots[count++] = first_slot + first + std::countr_zero(marks);
    }
    for (const Slot slot : std::span(slots.data(), count)) prefetch_line(store.get_key(slot).bytes);
    for (size_t first = 0; first < count; first += DecayTable::kMaxBatchSize)
      analyze_terms({&slots[first], std::min(DecayTable::kMaxBatchSize, count - first)}, thread);
  }

  BlockSum decayed_norm;
  uint32_t removed_norm = 0;
  for (uint32_t index = 0; index < kBlockSize; ++index) {
    const auto old_magnitude = static_cast<uint32_t>(std::abs(values[index]));
    const uint32_t decay = decays[index] | (old_magnitude > cutoff ? 0 : 1 << 16);
    const uint32_t magnitude = (old_magnitude * std::min(decay, 1U << 16) + rounding_offset) >> 16;
    const uint32_t kept_magnitude = magnitude > cutoff ? magnitude : 0;
    decayed_norm.add_value((old_magnitude - magnitude) * (old_magnitude + magnitude));
    removed_norm += (magnitude - kept_magnitude) * (magnitude - kept_magnitude);
    values[index] = values[index] < 0 ? -static_cast<Value>(kept_magnitude) : static_cast<Value>(kept_magnitude);
  }
  for (const auto [slot, value, factor] : thread.large_terms) {
    const uint64_t old_magnitude = std::abs(value);
    const auto magnitude = static_cast<uint32_t>(matrix::round_to_integer(static_cast<double>(old_magnitude) * factor));
    const uint64_t norm = orbit_size * (old_magnitude - magnitude) * (old_magnitude + magnitude);
    thread.totals.large_decayed_norm += norm;
    thread.totals.decayed_norm += norm;
    const auto kept_magnitude = static_cast<Value>(magnitude > cutoff ? magnitude : 0);
    removed_norm += (magnitude - kept_magnitude) * (magnitude - kept_magnitude);
    values[slot - first_slot] = value < 0 ? -kept_magnitude : kept_magnitude;
  }
  thread.totals.decayed_norm += decayed_norm.get_sum() * orbit_size;
  thread.totals.removed_norm += removed_norm * orbit_size;
  thread.totals.after += measure_block(values, orbit_size);
}

void Sweeper::analyze_terms(std::span<const Slot> slots, ThreadState& thread) const {
  const SlotStore& store = *context_.store;
  const size_t count = slots.size();
  const size_t length = store.get_block(slots[0]).length;
  Mode* const modes = thread.modes.reset_size(count * length);
  for (size_t index = 0; index < count; ++index)
    store.get_packer().unpack_modes(store.get_key(slots[index]), modes + index * length);
  std::array<int64_t, DecayTable::kMaxBatchSize> attenuations;
  context_.period_decay.compute_attenuations(modes, length, {attenuations.data(), count});
  uint64_t passed_terms = 0;
  for (const std::vector<uint64_t>& parities_by_mode : checks_) {
    for (size_t index = 0; index < count; ++index) {
      uint64_t parities = 0;
#pragma GCC unroll 2
      for (const Mode mode : std::span(modes + index * length, length)) parities ^= parities_by_mode[mode];
      passed_terms |= uint64_t{parities == 0} << index;
    }
  }
  std::array<double, DecayTable::kMaxBatchSize> factors;
  for (size_t index = 0; index < count; ++index) factors[index] = compute_decay_factor(attenuations[index]);
  for (size_t index = 0; index < count; ++index) {
    const Slot slot = slots[index];
    if (Value& value = store.get_value(slot); static_cast<uint32_t>(std::abs(value)) >= kMinLargeMagnitude)
      thread.large_terms.push_back({slot, std::exchange(value, 0), factors[index]});
    uint16_t& decay = store.get_decay(slot);
    if (decay != 0) continue;
    decay = std::clamp<int64_t>(matrix::round_to_integer(factors[index] * 0x1p16), 1, UINT16_MAX);
    if ((passed_terms >> index & 1) != 0) evaluate_term(slot, {modes + index * length, length}, thread);
  }
}

void Sweeper::compute_expectations(Slot slot, std::span<const Mode> modes, ThreadState& thread) const {
  check_cancellation(context_.pool.get_cancellation_flag());
  std::ranges::fill(thread.sums, 0);
  evaluator_.add_image_expectations(modes, thread.product, thread.sums);
  // The elements reach each string of the orbit equally often.
  const SlotStore& store = *context_.store;
  const uint32_t stabilizer_order =
      context_.hasher.get_order() / store.get_orbit_sizes().get_size(store.get_block(slot).orbit_code);
  for (double& sum : thread.sums) sum /= stabilizer_order;
}

__attribute__((noinline)) void Sweeper::evaluate_term(Slot slot, std::span<const Mode> modes,
                                                      ThreadState& thread) const {
  compute_expectations(slot, modes, thread);
  if (std::ranges::all_of(thread.sums, [](double sum) { return sum == 0; })) return;
  const size_t row = thread.evaluated_slots.size() % chunk_term_count_;
  if (row == 0) thread.chunks.push_back(cache_.allocate_chunk(chunk_term_count_ * thread.sums.size()));
  thread.evaluated_slots.push_back(slot);
  if (const auto chunk = thread.chunks.back().lock())
    std::ranges::copy(thread.sums, &(*chunk)[row * thread.sums.size()]);
}

void Sweeper::sum_chunk(ThreadState& list, size_t chunk_index, ThreadState& thread,
                        std::span<WideFixedPoint> sums) const {
  const SlotStore& store = *context_.store;
  auto chunk = list.chunks[chunk_index].lock();
  const bool is_cached = chunk != nullptr;
  if (!is_cached) list.chunks[chunk_index] = chunk = cache_.allocate_chunk(chunk_term_count_ * sums.size());
  const size_t first_index = chunk_index * chunk_term_count_;
  const size_t row_count = std::min(chunk_term_count_, list.evaluated_slots.size() - first_index);
  for (size_t row = 0; row < row_count; ++row) {
    const Slot slot = list.evaluated_slots[first_index + row];
    const double value = store.get_value(slot) / matrix::kMaxNorm;
    if (!chunk && value == 0) continue;
    if (!is_cached) {
      const KeyView key = store.get_key(slot);
      Mode* const modes = thread.modes.reset_size(key.length);
      store.get_packer().unpack_modes(key, modes);
      compute_expectations(slot, {modes, key.length}, thread);
      if (chunk) std::ranges::copy(thread.sums, &(*chunk)[row * sums.size()]);
    }
    const double* expectation = chunk ? &(*chunk)[row * sums.size()] : thread.sums.data();
    for (WideFixedPoint& sum : sums) sum += convert_to_wide_fixed_point(value * *expectation++);
  }
}

std::vector<WideFixedPoint> Sweeper::sum_values() {
  const size_t state_count = evaluator_.get_state_count();
  matrix::PerThread<std::vector<WideFixedPoint>> thread_sums(context_.pool, state_count);
  std::vector<size_t> end_tasks;  // Of each list.
  end_tasks.reserve(threads_.size());
  for (const ThreadState& list : threads_)
    end_tasks.push_back((end_tasks.empty() ? 0 : end_tasks.back()) + list.chunks.size());
  context_.pool.run_ranges(end_tasks.back(), 1, [&](size_t begin, size_t end, uint32_t thread_index) {
    std::vector<WideFixedPoint> sums(state_count);
    for (size_t task = begin; task < end; ++task) {
      const size_t list_index = std::ranges::upper_bound(end_tasks, task) - end_tasks.begin();
      sum_chunk(threads_[list_index], end_tasks[list_index] - 1 - task, threads_[thread_index], sums);
    }
    std::ranges::transform(thread_sums[thread_index], sums, thread_sums[thread_index].begin(), std::plus());
  });
  std::vector<WideFixedPoint> sums(state_count);
  for (size_t thread = 0; thread < thread_sums.size(); ++thread)
    std::ranges::transform(sums, thread_sums[thread], sums.begin(), std::plus());
  return sums;
}

}  // namespace paulimesh::layers

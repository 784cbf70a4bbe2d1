#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "engine/kernels/evaluator.h"
#include "engine/layers/expectation_cache.h"
#include "engine/layers/layer_context.h"

namespace paulimesh::layers {

// Sums over a worker's values, modulo 2^64. All but `stored_count` and `value_sum` describe the full operator.
struct ValueTotals {
  uint64_t term_count = 0;
  uint64_t stored_count = 0;
  uint64_t norm = 0;  // Squared.
  uint64_t magnitude_sum = 0;
  uint64_t value_sum = 0;

  ValueTotals& operator+=(const ValueTotals& other) { return add_fields(*this, other); }
};

struct SweepTotals {
  ValueTotals before;
  ValueTotals after;
  uint64_t decayed_norm = 0;        // What the cosines have taken, or for a term within the cutoff nothing.
  uint64_t large_decayed_norm = 0;  // The part from kMinLargeMagnitude on.
  uint64_t removed_norm = 0;

  SweepTotals& operator+=(const SweepTotals& other) { return add_fields(*this, other); }
};

ValueTotals measure_values(const LayerContext& context);

// Ends a period: applies its cosines, removes the terms within the cutoff, and evaluates the others.
class Sweeper {
 public:
  // It refers to the context's slots, none of which may have a decay yet.
  Sweeper(const LayerContext& context, const Evaluator& evaluator);

  // `period_index` selects the offset with which small values are rounded. Returns this worker's totals.
  SweepTotals sweep_terms(uint64_t period_index);
  // Returns the value of this worker's terms in each state, over 2^30 units.
  [[nodiscard]] std::vector<WideFixedPoint> sum_values();
  [[nodiscard]] uint64_t get_cache_bytes() const { return cache_.get_byte_count(); }

 private:
  struct LargeTerm {
    Slot slot;
    Value value;
    double factor;  // The product of the period's cosines.
  };
  struct alignas(kCacheLineBytes) ThreadState {
    ThreadState(const LayerContext& context, size_t state_count);

    Buffer<Mode> modes;                  // Of a batch of terms.
    std::vector<LargeTerm> large_terms;  // Of a block.
    PauliString product;
    std::vector<double> sums;
    // The terms with a value in some state. Each `chunk_term_count_` of them have a chunk with [term][state] the value
    // of their whole orbits.
    Buffer<Slot> evaluated_slots;
    std::vector<std::weak_ptr<ExpectationCache::Chunk>> chunks;
    SweepTotals totals;
  };

  void sweep_block(Slot first_slot, uint32_t rounding_offset, ThreadState& thread) const;
  // Stores the decays of a batch of terms from one block. Moves the values of large ones to ThreadState::large_terms.
  void analyze_terms(std::span<const Slot> slots, ThreadState& thread) const;
  void evaluate_term(Slot slot, std::span<const Mode> modes, ThreadState& thread) const;
  // Sets ThreadState::sums to the values of the term's whole orbit.
  void compute_expectations(Slot slot, std::span<const Mode> modes, ThreadState& thread) const;
  // Adds the values of the terms of one chunk of `list` to `sums`, and caches them again if they were evicted.
  void sum_chunk(ThreadState& list, size_t chunk_index, ThreadState& thread, std::span<WideFixedPoint> sums) const;

  const LayerContext& context_;
  const Evaluator& evaluator_;
  std::vector<std::vector<uint64_t>> checks_;  // As in Evaluator::get_checks_by_mode, without repetitions.
  size_t chunk_term_count_;
  mutable ExpectationCache cache_;
  std::deque<ThreadState> threads_;
};

}  // namespace paulimesh::layers

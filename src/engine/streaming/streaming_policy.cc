#include "engine/streaming/streaming_policy.h"

#include <algorithm>

// Streamed rounds store orbits from the order 4 on, on up to 320 qubits. Without orbits, streaming needs AVX2, 4 MiB
// for each thread, no `partition_capacity`, no weight limit other than `max_weight` on spins without a gradient, and at
// most 640 modes and 512 gates in use in a round. Noise, basis changes and corrections restore the table.

namespace paulimesh {
namespace {

// A streamed round pays for every term, and one through the index mostly for its branches. From these numbers of
// branches for each term and round on, streaming is faster. See journal/streamed-rounds.md.
constexpr double kMinDensityWithLargeAngles = 0.1;
constexpr double kMinDensityWithSmallAngles = 0.4;
constexpr double kMinDensityWithLongKeys = 0.5;
constexpr double kMinDensityWithConvertedKeys = 2;  // If a correction reads the table after each step.
constexpr size_t kMinRoundsPerTableRead = 2;
// Each thread has a StreamWorkspace and partly filled chunks, which must not bring a refusal forward.
constexpr uint64_t kMinFreeBytesPerThread = 4 << 20;
// Buckets save at least this fraction of the memory of the table.
constexpr uint64_t kSavedBytesDivisor = 32;
constexpr size_t kMaxLocalObservableTermCount = 16;

bool is_round(const Operation& operation) { return std::holds_alternative<Round>(operation); }

}  // namespace

// With 65 to 128 modes, another order saves the second word of most keys if the operator grows from a local observable.
// It makes each conversion from and to the table slower.
bool StreamingPolicy::prefers_identity_order() const {
  const uint32_t mode_count = state_.format.get_mode_count();
  if (mode_count <= 64 || mode_count > 128) return mode_count <= 64;
  return state_.orbits || program_.observable.size() > kMaxLocalObservableTermCount ||
         !std::ranges::all_of(*program_.steps.front().operations, is_round);
}

// The wide keys of an observable that covers the register would take more memory than those of the table.
bool StreamingPolicy::accepts_key_width(const ModeOrder& order) const {
  return order.get_word_count() <= kMaxShortKeyWordCount || state_.orbits || options_.streams_rounds.value_or(false) ||
         program_.observable.size() <= kMaxLocalObservableTermCount;
}

void StreamingPolicy::start_step(const StepDescription& step) {
  if (!step_.operations.empty()) {
    branch_density_ = 2 * static_cast<double>(step.branch_count - step_.branch_count) /
                      static_cast<double>((step_.term_count + step.term_count + 1) * step_.operations.size());
  }
  step_ = step;
  is_table_read_ = std::exchange(has_table_request_, false) && program_.computes_corrections;
}

bool StreamingPolicy::supports_streaming() const {
  const bool has_unsupported_limit = std::ranges::any_of(step_.operations, [&](const Operation& operation) {
    const Round* round = std::get_if<Round>(&operation);
    return round != nullptr && round->weight_basis &&
           (program_.gradient || !state_.get_weight_table(*round->weight_basis).find_max_pair_count());
  });
  // A streamed scaling pass cannot evaluate the tangents.
  return state_.orbits || !(has_unsupported_limit || program_.has_noisy_gradient || options_.partition_capacity);
}

bool StreamingPolicy::prefers_streaming(const ScalingSpan& first_span, bool has_buckets) const {
  if (state_.orbits) return true;
  if (options_.streams_rounds) return *options_.streams_rounds;
  // Without byte shuffles, a NibbleMatrix is slow.
  if (std::min(options_.instruction_set, detect_instruction_set()) == InstructionSet::kBaseline) return false;
  const uint64_t spare_bytes =
      state_.context.budget.get_free_bytes() + state_.context.budget.get_used_bytes() / kSavedBytesDivisor;
  if (!has_buckets && spare_bytes / kMinFreeBytesPerThread < state_.context.pool.get_thread_count()) return false;
  if (step_.term_count >= rejected_term_count_ / 2) return false;
  const auto round_count = static_cast<size_t>(std::ranges::count_if(step_.operations, is_round));
  const size_t table_read_count = step_.operations.size() - round_count + (is_table_read_ ? 1 : 0);
  if (round_count < kMinRoundsPerTableRead * table_read_count) return false;
  const bool has_large_angles = first_span.rounds.size() == 1;
  if (prefers_identity_order())
    return branch_density_ >= (has_large_angles ? kMinDensityWithLargeAngles : kMinDensityWithSmallAngles);
  // Other keys are converted mode by mode, from the table and back.
  if (program_.gradient) return branch_density_ >= kMinDensityWithLongKeys;
  return has_large_angles && round_count == step_.operations.size() &&
         branch_density_ >= (is_table_read_ ? kMinDensityWithConvertedKeys : kMinDensityWithLongKeys);
}

}  // namespace paulimesh

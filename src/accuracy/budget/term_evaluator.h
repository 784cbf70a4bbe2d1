#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "accuracy/budget/reference_values.h"
#include "engine/matrix/snapshot_product.h"

namespace paulimesh {

// The number of periods that are evaluated together.
inline constexpr size_t kSnapshotCount = matrix::SnapshotProduct::kSnapshotCount;

// What determines the losses of one term in those periods, besides its string.
struct TermRates {
  // Both are multiplied by the orbit size.
  std::array<float, kSnapshotCount> coefficients{};
  std::array<float, kSnapshotCount> kept_rates{};
  float absorption_rate = 0;
  // Each has a bit for each snapshot.
  uint8_t nonzero_snapshots = 0;
  uint8_t residual_snapshots = 0;
  uint8_t exact_snapshots = 0;
};

// Sums the losses of terms in the references of all initial states. The sums are integers, so they depend on neither
// the threads nor the workers.
class TermEvaluator {
 public:
  using References = std::vector<std::unique_ptr<cumulants::ReferenceState>>;

  // Further states are evaluated again in each window, which bounds the memory of a term.
  static constexpr size_t kMaxStoredStateCount = 4;

  TermEvaluator(const matrix::MatrixContext& context, References references);

  [[nodiscard]] std::span<ReferenceValues> get_references() { return references_; }
  [[nodiscard]] std::span<const ReferenceValues> get_references() const { return references_; }
  [[nodiscard]] std::span<ReferenceValues> get_stored_references() {
    return get_references().first(std::min(references_.size(), kMaxStoredStateCount));
  }

  void reset_sums();
  // Collective. Returns the sums of all workers, as [state][snapshot][lane], and then those of `extra_words`.
  std::vector<uint64_t> sum_losses(size_t snapshot_count, std::span<const uint64_t> extra_words = {});
  // Returns this worker's part of RunStatistics::evaluation_work in the sums since the previous call.
  uint64_t take_evaluation_work() { return std::exchange(evaluation_work_, 0); }

  // The remaining methods are called concurrently.
  // Adds the value of `string_count` strings with the coefficient `value` to snapshot 0.
  void add_removal(size_t term, std::span<const Mode> modes, float value, float string_count, uint32_t thread_index);
  void add_term(size_t term, std::span<const Mode> modes, const TermRates& rates, uint32_t thread_index) {
    for (size_t state = 0; state < references_.size(); ++state) {
      ReferenceValues::Record unstored_record;
      ReferenceValues::Record* const record = references_[state].find_record(term);
      add_state_losses(state, record != nullptr ? *record : unstored_record, modes, rates, thread_index);
    }
  }

  // Returns the nanoseconds that add_term spends in the references.
  [[nodiscard]] uint64_t estimate_cost(size_t term, std::span<const Mode> modes, bool is_exact,
                                       bool has_residual) const {
    const size_t state_count = references_.size() - (is_exact ? 0 : count_stored_states(term, has_residual));
    return state_count == 0 ? 0 : state_count * references_.front().estimate_work(modes, is_exact || has_residual);
  }
  // A request asks another worker for the rounded values that add_term would compute, so `rates` has no exact snapshot.
  void append_request(size_t term, std::span<const Mode> modes, const TermRates& rates, std::string& request) const;
  std::string run_request(std::string_view request, uint32_t thread_index);
  // Like add_term, with the values of the term's request from `reply`.
  void add_replied_term(size_t term, std::span<const Mode> modes, const TermRates& rates, ByteReader& reply,
                        uint32_t thread_index) {
    const bool has_residual = rates.residual_snapshots != 0;
    const size_t stored_state_count = count_stored_states(term, has_residual);
    for (size_t state = 0; state < references_.size(); ++state) {
      ReferenceValues::Record unstored_record;
      ReferenceValues::Record* const stored_record = references_[state].find_record(term);
      ReferenceValues::Record& record = stored_record != nullptr ? *stored_record : unstored_record;
      if (state >= stored_state_count) {
        record.value = reply.read_value<PackedLanes>();
        if (has_residual) record.residual = reply.read_value<PackedLanes>();
      }
      add_state_losses(state, record, modes, rates, thread_index);
    }
  }

 private:
  using LaneSums = std::array<uint64_t, cumulants::kLaneCount>;
  struct alignas(kCacheLineBytes) StateSums {
    std::array<LaneSums, kSnapshotCount> sums{};
    uint64_t evaluation_work = 0;
  };
  // Whether a rounded value is stored depends on restores, so this many windows are assumed to share its evaluation.
  static constexpr uint64_t kRecordReuseCount = 4;

  // Returns the number of first states whose rounded values `term` has stored.
  [[nodiscard]] size_t count_stored_states(size_t term, bool has_residual) const {
    const ReferenceValues::Record* const record = references_.front().find_record(term);
    return record != nullptr && record->has_lanes(has_residual) ? std::min(references_.size(), kMaxStoredStateCount)
                                                                : 0;
  }

  static void add_rounded_lanes(LaneSums& sums, const cumulants::Lanes& addend) {
#pragma GCC unroll 1
    for (size_t lane = 0; lane < cumulants::kLaneCount; ++lane)
      sums[lane] += matrix::round_to_integer(addend.values[lane]);
  }

  void add_state_losses(size_t state, ReferenceValues::Record& record, std::span<const Mode> modes,
                        const TermRates& rates, uint32_t thread_index) {
    ReferenceValues& reference = references_[state];
    thread_sums_[thread_index][state].evaluation_work +=
        reference.estimate_work(modes, (rates.exact_snapshots | rates.residual_snapshots) != 0) /
        (rates.exact_snapshots != 0 ? 1 : kRecordReuseCount);
    const auto add_losses = [&](const StringValues& values, uint32_t snapshots) {
      cumulants::Lanes branch_sum = values.branch_sum;
      add_multiple(branch_sum, rates.absorption_rate, values.value);
      for (; snapshots != 0; snapshots &= snapshots - 1) {
        const int snapshot = std::countr_zero(snapshots);
        cumulants::Lanes loss;
        add_multiple(loss, rates.coefficients[snapshot], branch_sum);
        add_multiple(loss, -rates.kept_rates[snapshot], values.value);
        add_rounded_lanes(thread_sums_[thread_index][state].sums[snapshot], loss);
      }
    };
    // Each evaluation also stores what the later ones need.
    if (rates.exact_snapshots != 0)
      add_losses(reference.evaluate_exactly(record, modes, thread_index), rates.exact_snapshots);
    for (const bool has_residual : {true, false}) {
      const uint32_t snapshots = rates.nonzero_snapshots & ~rates.exact_snapshots &
                                 (has_residual ? rates.residual_snapshots : ~rates.residual_snapshots);
      if (snapshots != 0) add_losses(reference.evaluate_rounded(record, modes, has_residual, thread_index), snapshots);
    }
  }

  matrix::MatrixContext context_;
  std::vector<ReferenceValues> references_;
  std::vector<std::vector<StateSums>> thread_sums_;  // By thread and state.
  uint64_t evaluation_work_ = 0;
};

}  // namespace paulimesh

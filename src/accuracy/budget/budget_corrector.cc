#include "accuracy/budget/budget_corrector.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <functional>

#include "accuracy/budget/task_balancer.h"
#include "engine/matrix/key_codec.h"
#include "engine/matrix/prefetch_pipeline.h"

namespace paulimesh {
namespace {

// These constants belong to kArithmeticVersion.
// In a period in which a term reaches this multiple of the selection's threshold, it is evaluated without rounding. So
// the rounding errors vanish with the threshold.
constexpr double kExactThresholdMultiple = 4096;
constexpr double kMinExactMagnitude = 65'536;
// In units, and so about 2e-3 of the operator's norm. If the budget's strings would have at most this 2-norm with a
// term's magnitude, its residual is omitted. That covers the many long strings of the first windows, and vanishes with
// the threshold too. journal/late-errors.md has the measurements.
constexpr double kMaxNormWithoutResiduals = 0x1p20;
// A term above this multiple of the threshold always has its residual.
constexpr double kResidualThresholdMultiple = 256;

constexpr size_t kMinGroupRangeSize = 512;
// In nanoseconds. Another worker gets no cheaper evaluation, since its 64 bytes would take longer on the wire.
constexpr uint64_t kMinMovableCost = 3000;

// Strings of one length share their programs in the caches and in the branch predictor, and neighboring terms share
// cumulants. The low 32 bits are `index`.
uint64_t make_sort_key(size_t length, size_t index) { return uint64_t{length} << 32 | index; }

}  // namespace

BudgetCorrector::BudgetCorrector(const matrix::MatrixContext& context, const matrix::Period& period,
                                 const matrix::MatrixOperator& terms, References references, CorrectorState& state)
    : context_(context),
      period_(period),
      terms_(terms),
      state_(state),
      evaluator_(context, std::move(references)),
      snapshots_(context.budget) {
  for (const ReferenceValues& values : evaluator_.get_references().subspan(state.series.size()))
    state.series.emplace_back(values.get_lags(), values.list_lane_weights());
}

void BudgetCorrector::allocate_snapshots(size_t term_count) {
  snapshots_.assign_zeros((term_count + kGroupSize - 1) / kGroupSize);
}

size_t BudgetCorrector::bound_attachment_bytes() const {
  return kSnapshotCount * kMaxVarintBytes + TermEvaluator::kMaxStoredStateCount * ReferenceValues::kMaxRecordBytes;
}

// Each snapshot is stored as its difference from the next one, or from the term's value.
char* BudgetCorrector::write_attachment(size_t term, bool includes_caches, char* output) const {
  uint32_t later_value = terms_.get_terms().values[term];
  for (size_t snapshot = state_.snapshot_count; snapshot-- > 0;) {
    const uint32_t value = get_recorded_value(term, snapshot);
    output = matrix::write_signed_varint(output, static_cast<int32_t>(value - std::exchange(later_value, value)));
  }
  if (!includes_caches) return output;
  for (const ReferenceValues& reference : evaluator_.get_references()) output = reference.write_record(term, output);
  return output;
}

void BudgetCorrector::read_attachment(size_t term, matrix::Value term_value, ByteReader reader) {
  uint32_t value = term_value;
  for (size_t snapshot = state_.snapshot_count; snapshot-- > 0;) {
    value += matrix::read_signed_varint(reader);
    get_recorded_value(term, snapshot) = static_cast<matrix::Value>(value);
  }
  if (reader.is_at_end()) return;
  for (ReferenceValues& reference : evaluator_.get_references()) reference.read_record(term, reader);
}

void BudgetCorrector::begin_selection() {
  snapshots_.assign_zeros(0);
  evaluator_.reset_sums();
}

void BudgetCorrector::record_removal(const matrix::RemovedTerm& term, uint32_t thread_index) {
  evaluator_.add_removal(term.index, term.modes, static_cast<float>(term.value), static_cast<float>(term.orbit_size),
                         thread_index);
}

void BudgetCorrector::reorder_terms(std::span<const uint32_t> origins) {
  for (ReferenceValues& reference : evaluator_.get_references()) reference.reorder_terms(origins);
  reset_preparation(origins.size());
  const matrix::MappedArray<SnapshotGroup> previous =
      std::exchange(snapshots_, matrix::MappedArray<SnapshotGroup>(context_.budget));
  if (state_.snapshot_count == 0) return;
  allocate_snapshots(origins.size());
  context_.pool.run_ranges(origins.size(), kMinGroupRangeSize * kGroupSize, [&](size_t begin, size_t end, uint32_t) {
    for (size_t term = begin; term < end; ++term) {
      const size_t origin = origins[term];
      for (size_t snapshot = 0; origin != matrix::kNewTerm && snapshot < state_.snapshot_count; ++snapshot)
        get_recorded_value(term, snapshot) =
            previous[origin / kGroupSize].values[snapshot * kGroupSize + origin % kGroupSize];
    }
  });
}

void BudgetCorrector::end_selection() { add_losses(1, 2 * state_.evaluated_count); }

BudgetCorrector::PeriodWeights BudgetCorrector::compute_weights(const matrix::Window& window) const {
  const matrix::LayerMatrix& matrix = terms_.get_matrix();
  PeriodWeights result;
  for (const matrix::Segment& segment : window.segments)
    result.absorption_share += static_cast<float>(segment.absorption_share);
  const double angle_unit = matrix.choose_angle_unit(1.0 / window.repeat_count);
  std::vector<std::vector<double>> angles(matrix.get_layer_count());
  for (const matrix::Layer& layer : period_.layers) {
    std::vector<double>& sums = angles[matrix.find_layer(layer)];
    sums.resize(layer.angles.size());
    for (size_t index = 0; index < sums.size(); ++index) sums[index] += layer.angles[index];
  }
  for (const std::vector<double>& sums : angles) result.weights.push_back(matrix.list_weights(sums, angle_unit));
  result.rounding = terms_.get_operand_rounding();
  result.rate_unit = angle_unit * result.rounding.get_divisor();
  return result;
}

double BudgetCorrector::get_min_exact_magnitude() const {
  return std::max(kExactThresholdMultiple * terms_.get_state().threshold, kMinExactMagnitude);
}

double BudgetCorrector::get_min_residual_magnitude() const {
  const double string_count = static_cast<double>(terms_.get_rule().max_term_count) * context_.hasher.get_order();
  return std::min(kResidualThresholdMultiple * terms_.get_state().threshold,
                  kMaxNormWithoutResiduals / std::sqrt(string_count));
}

void BudgetCorrector::reset_preparation(size_t term_count) {
  unprepared_term_count_ = term_count;
  thread_terms_.clear();
}

bool BudgetCorrector::can_prepare_evaluations() const {
  // Without a threshold, the selection is probably closed, and then nothing is evaluated.
  return terms_.has_placed_terms() &&
         (terms_.has_matrix() ? !terms_.get_matrix().get_bounds().is_closed : terms_.get_state().threshold > 0) &&
         !(unprepared_term_count_ == 0 && std::ranges::all_of(thread_terms_, &std::vector<uint64_t>::empty));
}

void BudgetCorrector::prepare_evaluations() {
  using Clock = std::chrono::steady_clock;
  constexpr std::chrono::microseconds kPollInterval(50);
  // It bounds the delay if the stepping thread has no task, and that of a cancellation.
  constexpr std::chrono::milliseconds kMaxDuration(5);
  constexpr size_t kBatchTermCount = 1024;
  // A new term has no value yet, but its selection expects at least this multiple of the threshold.
  constexpr double kExpectedThresholdMultiple = 8;
  const matrix::TermList& terms = terms_.get_terms();
  const std::span references = evaluator_.get_stored_references();
  for (ReferenceValues& reference : references) reference.prepare_threads();
  const double max_magnitude = get_min_exact_magnitude();
  const double min_residual_magnitude = get_min_residual_magnitude();
  const bool expects_residuals = kExpectedThresholdMultiple * terms_.get_state().threshold >= min_residual_magnitude;
  // Nearly all sources that are too small for a residual need it in a later window. They come last, since terms are
  // listed in descending order.
  const auto needs_residual = [&](size_t term) {
    return expects_residuals || term < terms.source_count || std::abs(terms.values[term]) >= min_residual_magnitude;
  };
  std::atomic<ptrdiff_t> unlisted_count = static_cast<ptrdiff_t>(unprepared_term_count_);
  // Returns false if no term was left.
  const auto list_next_batch = [&](std::vector<uint64_t>& batch) {
    const size_t end = std::max<ptrdiff_t>(unlisted_count.fetch_sub(kBatchTermCount), 0);
    for (size_t term = end - std::min(end, kBatchTermCount); term < end; ++term) {
      const ReferenceValues::Record* const record = references.front().find_record(term);
      if (record != nullptr && !record->has_lanes(needs_residual(term)) && std::abs(terms.values[term]) < max_magnitude)
        batch.push_back(make_sort_key(terms.get_modes(term).size(), term));
    }
    std::ranges::sort(batch, std::greater());
    return end != 0;
  };
  // The stepping thread polls the connection, so all threads stop with it.
  std::atomic<bool> is_stopping = false;
  thread_terms_.resize(std::max<size_t>(thread_terms_.size(), context_.pool.get_thread_count()));
  // Threads take the unfinished batches first.
  std::ranges::partition(thread_terms_, std::not_fn(&std::vector<uint64_t>::empty));
  context_.pool.run_tasks(context_.pool.get_thread_count(), [&](size_t task, uint32_t thread_index) {
    std::vector<uint64_t> batch = std::move(thread_terms_[task]);
    Clock::time_point poll_time = Clock::now() + kPollInterval;
    const auto deadline = poll_time + kMaxDuration;
    while (!is_stopping && (!batch.empty() || list_next_batch(batch))) {
      if (!batch.empty()) {
        const auto term = static_cast<uint32_t>(batch.back());
        batch.pop_back();
        for (ReferenceValues& reference : references) {
          reference.prepare_record(*reference.find_record(term), terms.get_modes(term), needs_residual(term),
                                   thread_index);
        }
      }
      const Clock::time_point time = Clock::now();
      if (time < poll_time) continue;
      if (time > deadline || (thread_index == 0 && context_.workers.should_end_idle_task())) is_stopping = true;
      poll_time = time + kPollInterval;
    }
    if (thread_index == 0) is_stopping = true;
    thread_terms_[task] = std::move(batch);
  });
  unprepared_term_count_ = std::max<ptrdiff_t>(unlisted_count, 0);
}

void BudgetCorrector::record_first_values() {
  const matrix::TermList& terms = terms_.get_terms();
  if (snapshots_.size() == 0) allocate_snapshots(terms.size());
  ++state_.snapshot_count;
  context_.pool.run_ranges(snapshots_.size(), kMinGroupRangeSize, [&](size_t begin, size_t end, uint32_t) {
    for (size_t group = begin; group < end; ++group) {
      std::copy_n(&terms.values[group * kGroupSize], std::min(kGroupSize, terms.size() - group * kGroupSize),
                  &snapshots_[group].values[state_.recorded_count * kGroupSize]);
    }
  });
}

void BudgetCorrector::record_last_values() {
  const matrix::TermList& terms = terms_.get_terms();
  context_.pool.run_ranges(snapshots_.size(), kMinGroupRangeSize, [&](size_t begin, size_t end, uint32_t) {
    for (size_t group = begin; group < end; ++group) {
      matrix::Value* __restrict const snapshot = &snapshots_[group].values[state_.recorded_count * kGroupSize];
      const matrix::Value* const values = &terms.values[group * kGroupSize];
      const size_t count = std::min(kGroupSize, terms.size() - group * kGroupSize);
      for (size_t index = 0; index < count; ++index)
        snapshot[index] = snapshot[index] / 2 + (values[index] - values[index] / 2);
    }
  });
}

void BudgetCorrector::end_period(const matrix::Window& window, bool must_evaluate) {
  if (++state_.recorded_count == kSnapshotCount || must_evaluate) evaluate_periods(window);
}

void BudgetCorrector::transpose_snapshots() {
  context_.pool.run_ranges(snapshots_.size(), kMinGroupRangeSize, [&](size_t begin, size_t end, uint32_t) {
    matrix::run_vectorized(context_.instruction_set, [&] {
      for (size_t group = begin; group < end; ++group) {
        SnapshotGroup recorded{};
        std::copy_n(snapshots_[group].values.begin(), state_.recorded_count * kGroupSize, recorded.values.begin());
        for (size_t term = 0; term < kGroupSize; ++term) {
          for (size_t snapshot = 0; snapshot < kSnapshotCount; ++snapshot)
            snapshots_[group].values[term * kSnapshotCount + snapshot] = recorded.values[snapshot * kGroupSize + term];
        }
      }
    });
  });
}

// The evaluation of the recorded periods, with one task for each block of the matrix. The snapshots are transposed.
class BudgetCorrector::BlockTasks final : public MovableTasks {
 public:
  BlockTasks(BudgetCorrector& corrector, const PeriodWeights& weights, const matrix::SnapshotProduct& product)
      : corrector_(corrector),
        context_(corrector.context_),
        evaluator_(corrector.evaluator_),
        terms_(corrector.terms_.get_terms()),
        matrix_(corrector.terms_.get_matrix()),
        weights_(weights),
        product_(product),
        min_exact_magnitude_(corrector.get_min_exact_magnitude()),
        min_residual_magnitude_(corrector.get_min_residual_magnitude()),
        is_spread_(context_.workers.get_size() > 1),
        scratches_(context_.pool, context_.budget) {}

  MovableBatches run_task(size_t block_index, uint32_t thread_index) override {
    check_cancellation(context_.pool.get_cancellation_flag());
    const matrix::RowBlock& block = matrix_.get_blocks()[block_index];
    Scratch& scratch = scratches_[thread_index];
    const std::span rates(scratch.rates.reset_size(block.row_count), block.row_count);
    scratch.sort_keys.clear();
    MovableBatches batches;
    matrix::run_vectorized(context_.instruction_set, [&] {
      product_.multiply_block(block_index, rates);
      for (uint32_t row = 0; row < block.row_count; ++row) {
        const size_t term = block.first_row + row;
        const TermRates term_rates = make_term_rates(term, rates[row]);
        if (term_rates.nonzero_snapshots == 0) continue;
        const std::span<const Mode> modes = terms_.get_modes(term);
        if (estimate_cost(term, term_rates) == 0) {
          evaluator_.add_term(term, modes, term_rates, thread_index);
        } else {
          scratch.sort_keys.push_back(make_sort_key(modes.size(), row));
        }
      }
    });
    std::ranges::sort(scratch.sort_keys);
    const auto prefetch_terms = [&](std::span<const uint64_t> sort_keys) {
      for (const uint64_t sort_key : sort_keys) {
        const auto row = static_cast<uint32_t>(sort_key);
        prefetch_address(&rates[row]);
        prefetch_address(corrector_.get_snapshots(block.first_row + row));
        prefetch_term(block.first_row + row);
      }
    };
    uint64_t batch_cost = 0;
    const auto end_batch = [&] {
      batches.push_back(std::make_unique<TermBatch>(*this, scratch.batch_terms, std::exchange(batch_cost, 0)));
      scratch.batch_terms.clear();
    };
    matrix::run_vectorized(context_.instruction_set, [&] {
      matrix::visit_prefetched<1>(std::span(scratch.sort_keys), prefetch_terms, [&](uint64_t sort_key) {
        const auto row = static_cast<uint32_t>(sort_key);
        const size_t term = block.first_row + row;
        const TermRates term_rates = make_term_rates(term, rates[row]);
        const uint64_t cost = is_spread_ && term_rates.exact_snapshots == 0 ? estimate_cost(term, term_rates) : 0;
        if (cost < kMinMovableCost) return evaluator_.add_term(term, terms_.get_modes(term), term_rates, thread_index);
        scratch.batch_terms.push_back({term_rates, static_cast<uint32_t>(term)});
        batch_cost += cost;
        if (batch_cost >= kBatchCost) end_batch();
      });
    });
    if (batch_cost != 0) end_batch();
    return batches;
  }

  std::string run_request(std::string_view request, uint32_t thread_index) override {
    return evaluator_.run_request(request, thread_index);
  }

 private:
  // A term that needs the references.
  struct PendingTerm {
    TermRates rates;
    uint32_t term = 0;
  };
  struct Scratch {
    explicit Scratch(MemoryBudget& budget) : rates(budget), sort_keys(budget), batch_terms(budget) {}

    Buffer<RowRates> rates;
    Buffer<uint64_t> sort_keys;
    Buffer<PendingTerm> batch_terms;
  };

  class TermBatch final : public MovableBatch {
   public:
    TermBatch(const BlockTasks& tasks, std::span<const PendingTerm> terms, uint64_t cost)
        : tasks_(tasks), terms_(tasks.context_.budget), cost_(cost) {
      terms_.set_end(std::ranges::copy(terms, terms_.reserve_tight_tail(terms.size())).out);
    }

    [[nodiscard]] uint64_t get_cost() const override { return cost_; }
    [[nodiscard]] size_t get_item_count() const override { return terms_.size(); }
    void run_locally(uint32_t thread_index) override {
      visit_terms([&](const PendingTerm& pending, std::span<const Mode> modes) {
        tasks_.evaluator_.add_term(pending.term, modes, pending.rates, thread_index);
      });
    }
    [[nodiscard]] std::string make_request() const override {
      std::string request;
      visit_terms([&](const PendingTerm& pending, std::span<const Mode> modes) {
        tasks_.evaluator_.append_request(pending.term, modes, pending.rates, request);
      });
      return request;
    }
    void apply_reply(std::string_view reply, uint32_t thread_index) override {
      ByteReader reader(reply);
      visit_terms([&](const PendingTerm& pending, std::span<const Mode> modes) {
        tasks_.evaluator_.add_replied_term(pending.term, modes, pending.rates, reader, thread_index);
      });
    }

   private:
    template <typename Visitor>
    void visit_terms(const Visitor& visit_term) const {
      const auto prefetch_terms = [&](std::span<const PendingTerm> terms) {
        for (const PendingTerm& pending : terms) tasks_.prefetch_term(pending.term);
      };
      matrix::run_vectorized(tasks_.context_.instruction_set, [&] {
        matrix::visit_prefetched<4>(std::span(terms_), prefetch_terms, [&](const PendingTerm& pending) {
          visit_term(pending, tasks_.terms_.get_modes(pending.term));
        });
      });
    }

    const BlockTasks& tasks_;
    Buffer<PendingTerm> terms_;
    uint64_t cost_;
  };

  void prefetch_term(size_t term) const {
    prefetch_address(terms_.get_modes(term).data());
    prefetch_address(evaluator_.get_references().front().find_record(term));
  }

  [[nodiscard]] uint64_t estimate_cost(size_t term, const TermRates& rates) const {
    return evaluator_.estimate_cost(term, terms_.get_modes(term), rates.exact_snapshots != 0,
                                    rates.residual_snapshots != 0);
  }

  [[nodiscard]] TermRates make_term_rates(size_t term, const RowRates& row_rates) const {
    const uint16_t orbit_size = terms_.orbit_sizes[term];
    const auto min_exact_magnitude = static_cast<float>(min_exact_magnitude_ * orbit_size);
    const auto min_residual_magnitude = static_cast<float>(min_residual_magnitude_ * orbit_size);
    TermRates rates{.absorption_rate = matrix_.get_absorption_rates()[term] * weights_.absorption_share};
    const matrix::Value* const values = corrector_.get_snapshots(term);
    // The three masks share a word, so that the loop has vector instructions.
    static constexpr std::array<uint32_t, kSnapshotCount> kBits{1, 2, 4, 8, 16, 32, 64, 128};
    uint32_t masks = 0;
#pragma GCC unroll 1
    for (size_t snapshot = 0; snapshot < kSnapshotCount; ++snapshot) {
      rates.coefficients[snapshot] = static_cast<float>(values[snapshot]) * orbit_size;
      rates.kept_rates[snapshot] = static_cast<double>(static_cast<int64_t>(row_rates[snapshot])) * weights_.rate_unit;
      const float magnitude = std::abs(rates.coefficients[snapshot]) + std::abs(rates.kept_rates[snapshot]);
      const uint32_t bit = kBits[snapshot];
      masks |= (magnitude != 0 ? bit : 0) | (magnitude >= min_residual_magnitude ? bit << 8 : 0) |
               (magnitude >= min_exact_magnitude ? bit << 16 : 0);
    }
    rates.nonzero_snapshots = static_cast<uint8_t>(masks);
    rates.residual_snapshots = static_cast<uint8_t>(masks >> 8);
    rates.exact_snapshots = static_cast<uint8_t>(masks >> 16);
    return rates;
  }

  const BudgetCorrector& corrector_;
  const matrix::MatrixContext& context_;
  TermEvaluator& evaluator_;
  const matrix::TermList& terms_;
  const matrix::LayerMatrix& matrix_;
  const PeriodWeights& weights_;
  const matrix::SnapshotProduct& product_;
  double min_exact_magnitude_;
  double min_residual_magnitude_;
  bool is_spread_;
  matrix::PerThread<Scratch> scratches_;
};

void BudgetCorrector::evaluate_periods(const matrix::Window& window) {
  // A closed selection drops nothing.
  if (const matrix::LayerMatrix& matrix = terms_.get_matrix(); !matrix.get_bounds().is_closed) {
    const PeriodWeights weights = compute_weights(window);
    transpose_snapshots();
    const matrix::SnapshotProduct product(context_, matrix, weights.weights, weights.rounding,
                                          snapshots_.size() == 0 ? nullptr : get_snapshots(0), state_.recorded_count);
    // From here on, it would repeat the tasks that other workers have taken.
    reset_preparation(0);
    evaluator_.reset_sums();
    BlockTasks tasks(*this, weights, product);
    run_balanced_tasks(context_, matrix.get_blocks().size(), tasks);
    add_losses(state_.recorded_count, 2 * state_.evaluated_count + 1);
  }
  state_.evaluated_count += std::exchange(state_.recorded_count, 0);
  state_.snapshot_count = 0;
}

void BudgetCorrector::add_losses(size_t snapshot_count, size_t half_period_count) {
  const matrix::TermList& terms = terms_.get_terms();
  const std::array<uint64_t, 2> local_counts{terms.size(), terms.key_offsets[terms.size()]};
  const std::vector<uint64_t> sums = evaluator_.sum_losses(snapshot_count, local_counts);
  const uint64_t term_count = sums[sums.size() - 2];
  const uint64_t mode_count = sums.back();
  const bool has_lengths = context_.hasher.get_orbits().get_algebra() == Algebra::kMajorana && term_count > 0;
  const double mean_string_length = has_lengths ? static_cast<double>(mode_count) / static_cast<double>(term_count) : 0;
  const uint64_t* sum = sums.data();
  for (CorrectionSeries& series : state_.series) {
    for (size_t snapshot = 0; snapshot < snapshot_count; ++snapshot) {
      CorrectionSeries::LaneValues values{};
      for (double& value : values)
        value = std::ldexp(static_cast<double>(static_cast<int64_t>(*sum++)), terms_.get_state().unit_exponent);
      series.add_loss(half_period_count + 2 * snapshot, values, mean_string_length);
    }
  }
}

}  // namespace paulimesh

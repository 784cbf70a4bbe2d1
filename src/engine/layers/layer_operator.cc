#include "engine/layers/layer_operator.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <cstring>
#include <utility>

#include "engine/layers/slice_move.h"
#include "engine/layers/term_transfer.h"
#include "engine/peers/phase_timer.h"
#include "engine/state/run_errors.h"

namespace paulimesh::layers {

LayerOperator::LayerOperator(const matrix::MatrixContext& context, const LayerPlan& plan, const Evaluator& evaluator,
                             uint64_t index_ceiling)
    : context_(context, plan, index_ceiling), evaluator_(evaluator), planner_(context_) {}

template <typename Totals>
Totals LayerOperator::gather_totals(const Totals& totals, WorkerLoad load, std::span<const WideFixedPoint> value_sums) {
  const Phase phase("totals");
  constexpr size_t kLoadWordCount = sizeof(WorkerLoad) / sizeof(uint64_t);
  load.slot_count = get_slot_count();
  const bool has_spare_indices = get_slot_count() + get_slot_count() / 2 < context_.index_ceiling;
  const bool has_spare_bytes = context_.budget.get_free_bytes() > context_.budget.get_used_bytes() / 2;
  load.has_spare_memory = has_spare_indices && has_spare_bytes ? 1 : 0;
  load.needs_larger_index = get_slot_count() + new_slot_count_ >= context_.index.get_capacity() ? 1 : 0;
  load.moved_count = std::exchange(moved_count_, 0);
  load.move_nanoseconds = std::exchange(move_nanoseconds_, 0);
  load.peak_memory_bytes = context_.budget.get_peak_bytes();
  auto fields = std::bit_cast<std::array<uint64_t, sizeof(Totals) / sizeof(uint64_t)>>(totals);
  loads_.resize(context_.workers.get_size());
  const size_t first_value_word = kLoadWordCount * loads_.size();
  std::vector<uint64_t> words(first_value_word + kWideWordCount * value_sums.size());
  std::ranges::copy(std::bit_cast<std::array<uint64_t, kLoadWordCount>>(load),
                    &words[kLoadWordCount * context_.workers.get_rank()]);
  for (size_t state = 0; state < value_sums.size(); ++state)
    split_into_words(value_sums[state], &words[first_value_word + kWideWordCount * state]);
  words.insert(words.end(), fields.begin(), fields.end());
  context_.workers.sum_words(words);
  std::memcpy(static_cast<void*>(loads_.data()), words.data(), loads_.size() * sizeof(WorkerLoad));
  values_.resize(value_sums.size());
  for (size_t state = 0; state < values_.size(); ++state)
    values_[state] =
        convert_to_double(join_words(&words[first_value_word + kWideWordCount * state])) * matrix::kMaxNorm;
  std::copy(words.end() - fields.size(), words.end(), fields.begin());
  return std::bit_cast<Totals>(fields);
}

ValueTotals LayerOperator::join_workers(std::span<const double> shares) {
  const bool is_first_call = !stages_;
  release_tables();
  // Workers that have just joined have no map, and the others' ranks may have changed.
  context_.map.reset();
  if (context_.workers.get_size() > 1) {
    const Phase phase("map");
    rebuild_terms(planner_.plan_map(shares));
  } else if (!is_first_call) {
    rebuild_terms(std::nullopt);
  } else {
    stages_.emplace(context_);
    sweeper_.emplace(context_, evaluator_);
  }
  const ValueTotals own_totals = measure_values(context_);
  totals_ = gather_totals(own_totals, {.term_count = own_totals.stored_count});
  has_period_loads_ = false;
  policy_ = RebuildPolicy(shares);
  return totals_;
}

void LayerOperator::release_tables() {
  stages_.reset();
  sweeper_.reset();
  context_.index.release_memory();
  has_complete_lists_ = false;
}

void LayerOperator::rebuild_terms(std::optional<matrix::TermMap> map) {
  const Phase phase("move", get_slot_count());
  release_tables();
  moved_count_ += rebuild_store(context_, map);
  if (map) {
    context_.map = std::move(map);
    for (GroupTable& group : context_.groups) group.assign_labels(*context_.map);
  }
  stages_.emplace(context_);
  sweeper_.emplace(context_, evaluator_);
  has_period_loads_ = false;
}

bool LayerOperator::needs_compaction(uint64_t peak_term_count) const {
  constexpr uint64_t kMaxSlotsPerAbsentTerm = 10;
  const uint64_t slot_count = get_slot_count();
  if (kMaxSlotsPerAbsentTerm * (slot_count - peak_term_count) <= slot_count) return false;
  // The next period may grow faster than the last one, and ends before the next compaction.
  const uint64_t added_count = 2 * new_slot_count_;
  const MemoryBudget& budget = context_.budget;
  const uint64_t slot_bytes = budget.get_required_bytes() / slot_count;
  return slot_count + added_count > std::min<uint64_t>(context_.index_ceiling, UINT32_MAX) ||
         slot_bytes * added_count > budget.get_free_bytes() + get_cache_bytes();
}

bool LayerOperator::review_map(uint64_t remaining_period_count) {
  if (std::ranges::any_of(loads_, &WorkerLoad::needs_compaction) &&
      !(has_period_loads_ && policy_.is_rebuild_due(remaining_period_count, planner_.has_slices()))) {
    rebuild_terms(std::nullopt);
    return true;
  }
  if (!has_period_loads_) return false;
  const bool needs_labels = context_.map && policy_.has_outgrown_labels(remaining_period_count);
  if (!needs_labels && !policy_.is_rebuild_due(remaining_period_count, planner_.has_slices())) {
    return planner_.has_slices() && policy_.is_slice_move_due(remaining_period_count) &&
           shift_shares(policy_.start_slice_move());
  }
  const Phase phase("map");
  if (needs_labels) planner_.discard_labels();
  const std::vector<double> shares = needs_labels ? policy_.start_relabeling() : policy_.start_rebuild();
  rebuild_terms(context_.map
                    ? planner_.plan_map(shares, get_slot_count() - std::min(2 * new_slot_count_, get_slot_count()))
                    : std::nullopt);
  return true;
}

bool LayerOperator::shift_shares(std::span<const double> shares) {
  const Phase map_phase("map");
  const auto start_time = std::chrono::steady_clock::now();
  matrix::TermMap map = planner_.plan_slice_move(shares, list_loads(loads_, &WorkerLoad::work));
  if (map == context_.map) return false;
  const Phase move_phase("move", get_slot_count());
  moved_count_ += move_slices(context_, stages_.value(), std::move(map), loads_);
  move_nanoseconds_ = std::chrono::nanoseconds(std::chrono::steady_clock::now() - start_time).count();
  has_period_loads_ = false;
  has_complete_lists_ = false;
  return true;
}

// All workers wait for one that rebuilds its index within a stage, so they rebuild together and in advance.
void LayerOperator::reserve_growth() {
  constexpr double kEarlyRebuildLoad = 0.85;
  const uint64_t expected_count = get_slot_count() + new_slot_count_;
  const uint64_t capacity = context_.index.get_capacity();
  const bool is_due = expected_count >= capacity || std::ranges::any_of(loads_, &WorkerLoad::needs_larger_index);
  if (is_due && static_cast<double>(expected_count) >= kEarlyRebuildLoad * static_cast<double>(capacity))
    stages_.value().reserve_index(std::max(expected_count, capacity));
}

PeriodTotals LayerOperator::run_period(uint64_t period_index, bool computes_values,
                                       const std::function<void()>& check_growth) {
  // A smaller part of a stage would take less time than its messages.
  constexpr uint64_t kMinWaveTermCount = 1 << 22;
  constexpr uint64_t kMaxWaveCount = 4;
  const uint32_t worker_count = context_.workers.get_size();
  const uint64_t wave_count =
      worker_count == 1
          ? 1
          : std::clamp<uint64_t>(totals_.stored_count / worker_count / kMinWaveTermCount, 1, kMaxWaveCount);
  // The traffic of moves is no propagation traffic.
  context_.workers.take_sent_bytes();
  reserve_growth();
  const uint64_t initial_slot_count = get_slot_count();
  context_.workers.take_waiting_seconds();
  const auto start_time = std::chrono::steady_clock::now();
  PeriodTotals own_totals;
  own_totals.stages = stages_.value().run_period(std::bit_floor(wave_count));
  if (check_growth) check_growth();
  own_totals.sweep = sweeper_.value().sweep_terms(period_index);
  const std::vector<WideFixedPoint> value_sums =
      computes_values ? sweeper_.value().sum_values() : std::vector<WideFixedPoint>();
  new_slot_count_ = get_slot_count() - initial_slot_count;
  const uint64_t work =
      estimate_period_work(own_totals.stages, get_slot_count(), new_slot_count_, context_.period_layers.size());
  const double busy_seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count() -
                              context_.workers.take_waiting_seconds();
  const PeriodTotals totals =
      gather_totals(own_totals,
                    {.term_count = own_totals.sweep.after.stored_count,
                     .work = work,
                     .busy_nanoseconds = static_cast<uint64_t>(1e9 * std::max(busy_seconds, 0.0)),
                     .needs_compaction = needs_compaction(own_totals.sweep.before.stored_count) ? 1U : 0U,
                     .sent_bytes = context_.workers.take_sent_bytes()},
                    value_sums);
  // The first period after a move lists many sources again, so its loads are not typical.
  has_period_loads_ = std::exchange(has_complete_lists_, true);
  has_period_loads_ ? policy_.record_period(loads_) : policy_.record_move(loads_);

  if (totals.stages.message_balance != 0)
    throw AccountingError(
        fmt::format("the operands and replies of period {} differ between their senders and receivers", period_index));
  if (const uint64_t expected = totals_.value_sum + totals.stages.addend_sum;
      totals.sweep.before.value_sum != expected) {
    throw AccountingError(fmt::format("the values sum to {} after period {}; expected {}",
                                      static_cast<int64_t>(totals.sweep.before.value_sum), period_index,
                                      static_cast<int64_t>(expected)));
  }
  if (const uint64_t expected = totals.sweep.before.norm - totals.sweep.decayed_norm - totals.sweep.removed_norm;
      totals.sweep.after.norm != expected) {
    throw AccountingError(fmt::format("the squared norm is {} after the sweep of period {}; expected {}",
                                      totals.sweep.after.norm, period_index, expected));
  }
  totals_ = totals.sweep.after;
  return totals;
}

}  // namespace paulimesh::layers

#include "engine/layers/layer_operator.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <cstring>
#include <utility>

#include "engine/layers/term_transfer.h"
#include "engine/matrix/worker_exchange.h"
#include "engine/peers/phase_timer.h"
#include "engine/state/run_errors.h"

namespace paulimesh::layers {

LayerOperator::LayerOperator(const matrix::MatrixContext& context, const LayerPlan& plan, const Evaluator& evaluator,
                             uint64_t index_ceiling)
    : context_(context, plan, index_ceiling), evaluator_(evaluator), planner_(context_) {}

template <typename Totals>
Totals LayerOperator::gather_totals(const Totals& totals, const WorkerLoad& load) {
  const Phase phase("totals");
  constexpr size_t kLoadWordCount = sizeof(WorkerLoad) / sizeof(uint64_t);
  auto fields = std::bit_cast<std::array<uint64_t, sizeof(Totals) / sizeof(uint64_t)>>(totals);
  loads_.resize(context_.workers.get_size());
  std::vector<uint64_t> words(kLoadWordCount * loads_.size());
  std::ranges::copy(std::bit_cast<std::array<uint64_t, kLoadWordCount>>(load),
                    &words[kLoadWordCount * context_.workers.get_rank()]);
  words.insert(words.end(), fields.begin(), fields.end());
  context_.workers.sum_words(words);
  std::memcpy(static_cast<void*>(loads_.data()), words.data(), loads_.size() * sizeof(WorkerLoad));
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
  totals_ = gather_totals(own_totals, {own_totals.stored_count, get_slot_count(), 0});
  has_period_loads_ = false;
  policy_ = RebuildPolicy(shares);
  return totals_;
}

void LayerOperator::release_tables() {
  stages_.reset();
  sweeper_.reset();
  context_.index.release_memory();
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

bool LayerOperator::review_map(uint64_t remaining_period_count) {
  if (!has_period_loads_) return false;
  const bool needs_labels = context_.map && policy_.has_outgrown_labels(remaining_period_count);
  if (!needs_labels && !policy_.is_rebuild_due(remaining_period_count)) return false;
  const Phase phase("map");
  if (needs_labels) planner_.discard_labels();
  const std::vector<double> shares = needs_labels ? policy_.start_relabeling() : policy_.start_rebuild();
  rebuild_terms(context_.map
                    ? planner_.plan_map(shares, get_slot_count() - std::min(2 * new_slot_count_, get_slot_count()))
                    : std::nullopt);
  return true;
}

// All workers wait for one that rebuilds its index within a stage, so they rebuild together and in advance.
void LayerOperator::reserve_growth() {
  constexpr double kEarlyRebuildLoad = 0.85;
  const uint64_t expected_count = get_slot_count() + new_slot_count_;
  const uint64_t capacity = context_.index.get_capacity();
  const bool is_due = matrix::maximize_over_workers(context_.workers, expected_count >= capacity ? 1 : 0) != 0;
  if (is_due && static_cast<double>(expected_count) >= kEarlyRebuildLoad * static_cast<double>(capacity))
    stages_.value().reserve_index(std::max(expected_count, capacity));
}

PeriodTotals LayerOperator::run_period(uint64_t period_index) {
  // A smaller part of a stage would take less time than its messages.
  constexpr uint64_t kMinWaveTermCount = 1 << 22;
  constexpr uint64_t kMaxWaveCount = 4;
  const uint32_t worker_count = context_.workers.get_size();
  const uint64_t wave_count =
      worker_count == 1
          ? 1
          : std::clamp<uint64_t>(totals_.stored_count / worker_count / kMinWaveTermCount, 1, kMaxWaveCount);
  const bool has_lists = context_.index.get_capacity() != 0;
  reserve_growth();
  const uint64_t initial_slot_count = get_slot_count();
  const double earlier_waiting_seconds = context_.workers.take_waiting_seconds();
  const auto start_time = std::chrono::steady_clock::now();
  PeriodTotals own_totals;
  own_totals.stages = stages_.value().run_period(std::bit_floor(wave_count));
  own_totals.sweep = sweeper_.value().sweep_terms(period_index);
  new_slot_count_ = get_slot_count() - initial_slot_count;
  const uint64_t work =
      estimate_period_work(own_totals.stages, get_slot_count(), new_slot_count_, context_.period_layers.size());
  const double waiting_seconds = context_.workers.take_waiting_seconds();
  context_.workers.set_waiting_seconds(earlier_waiting_seconds + waiting_seconds);
  const double busy_seconds =
      std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count() - waiting_seconds;
  const bool has_spare_memory = context_.budget.get_free_bytes() > context_.budget.get_used_bytes() / 2;
  const PeriodTotals totals =
      gather_totals(own_totals, {own_totals.sweep.after.stored_count, get_slot_count(), work,
                                 static_cast<uint64_t>(1e9 * std::max(busy_seconds, 0.0)), has_spare_memory ? 1U : 0U});
  // The first period after a rebuild lists all sources.
  has_period_loads_ = has_lists;
  if (has_lists) policy_.record_period(loads_);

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

std::vector<double> LayerOperator::compute_values() {
  const Phase phase("totals");
  const std::vector<WideFixedPoint> sums = sweeper_.value().sum_values();
  std::vector<uint64_t> words(kWideWordCount * sums.size());
  for (size_t state = 0; state < sums.size(); ++state) split_into_words(sums[state], &words[kWideWordCount * state]);
  context_.workers.sum_words(words);
  std::vector<double> values(sums.size());
  for (size_t state = 0; state < sums.size(); ++state)
    values[state] = convert_to_double(join_words(&words[kWideWordCount * state])) * matrix::kMaxNorm;
  return values;
}

}  // namespace paulimesh::layers

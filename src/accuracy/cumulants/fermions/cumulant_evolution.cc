#include "accuracy/cumulants/fermions/cumulant_evolution.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <optional>

#include "accuracy/cumulants/fermions/block_selector.h"
#include "accuracy/cumulants/fermions/cumulant_stepper.h"

namespace paulimesh::cumulants::fermions {
namespace {

// A selection estimates magnitudes after this multiple of the periods until the next one.
constexpr float kLookaheadFactor = 1.25F;

// Returns the last lane for which the blocks are selected before `lane`, or nothing if the set stays as it is. Each
// selection derives all equations again, so late ones serve two lanes, and the lanes at which the correction fades get
// none. journal/correction-speed.md has the measurements.
std::optional<size_t> find_selected_lane(size_t lane, size_t lane_count) {
  constexpr size_t kFirstPairedLane = 6;
  constexpr size_t kLastSelectingLane = 12;
  // With fewer lanes, one period is already a long step.
  if (lane_count < kLaneCount || lane < kFirstPairedLane) return lane;
  if (lane % 2 != 0 || lane > kLastSelectingLane) return std::nullopt;
  return lane + 1;
}

void extend_with_zeros(Buffer<float>& values, size_t count) {
  const size_t added_count = count - values.size();
  values.set_end(std::fill_n(values.reserve_tight_tail(added_count), added_count, 0.0F));
}

void set_initial_values(std::span<const Cumulant> cumulants, const BlockSet& blocks, Buffer<float>& values,
                        MemoryBudget& budget) {
  extend_with_zeros(values, blocks.get_row_count());
  BlockBatch batch(budget);
  process_in_batches(
      blocks, {0, 0, cumulants.size()}, batch,
      [&](size_t index) { batch.add_block(cumulants[index].block, 0, cumulants[index].value); },
      [&](size_t index) {
        const SignedRow row = batch.rows[index];
        if (row / 2 != 0) values[row / 2] = row % 2 != 0 ? -batch.items[index].factor : batch.items[index].factor;
      });
}

void apply_layer(CumulantStepper& stepper, size_t layer, float duration, bool has_interactions) {
  stepper.apply_hops(layer, has_interactions ? duration / 2 : duration);
  if (!has_interactions) return;
  stepper.apply_interactions(layer, duration);
  stepper.apply_hops(layer, duration / 2);
}

void apply_time_steps(CumulantStepper& stepper, float period_count, double max_step_periods) {
  const auto step_count = static_cast<int>(std::ceil(period_count / max_step_periods));
  const float duration = period_count / static_cast<float>(step_count);
  stepper.apply_absorption(period_count / 2);
  stepper.apply_hops(0, duration / 2);
  for (int step = 0; step < step_count; ++step) {
    stepper.apply_interactions(0, duration);
    stepper.apply_hops(0, step + 1 < step_count ? duration : duration / 2);
  }
  stepper.apply_absorption(period_count / 2);
}

// Applies each layer of `period_count` periods, from one lane to the next. `is_first` is set if that is lane 0.
void apply_periods(const FermionModel& model, CumulantStepper& stepper, uint32_t period_count, bool is_first) {
  const auto apply_part = [&](size_t layer, float duration) {
    apply_layer(stepper, layer, duration, model.layers[layer].interaction_norm != 0);
  };
  const bool splits_last_layer = !model.is_palindromic;
  const size_t whole_count = model.layers.size() - (splits_last_layer ? 1 : 0);
  if (splits_last_layer && !is_first) apply_part(whole_count, 0.5F);
  for (uint32_t period = 0; period < period_count; ++period) {
    stepper.apply_absorption(0.5F);
    for (size_t layer = 0; layer < whole_count; ++layer) apply_part(layer, 1);
    stepper.apply_absorption(0.5F);
    if (splits_last_layer) apply_part(whole_count, period + 1 == period_count ? 0.5F : 1);
  }
}

}  // namespace

Buffer<Lanes> evolve_cumulants(const FermionModel& model, BlockSet& blocks, ThreadPool& pool, MemoryBudget& budget) {
  ChunkRunner runner(pool, budget);
  BlockSelector selector(blocks, model.period, model.mode_weights, runner, budget);
  Buffer<float> values(budget);
  const RowCounts& max_counts = model.max_row_counts;
  selector.add_initial_blocks(model.initial_cumulants, {max_counts.pairs, max_counts.quartets / 2});
  set_initial_values(model.initial_cumulants, blocks, values, budget);
  const RowCounts initial_counts = selector.get_row_counts();

  std::vector<Buffer<float>> lane_values;
  const auto record_lane = [&] {
    lane_values.emplace_back(budget).assign_zeros(values.size());
    std::ranges::copy(values, lane_values.back().begin());
  };
  record_lane();
  const auto select_blocks = [&](size_t lane, size_t selected_lane) {
    // The quartets, and half of the pairs, are added evenly over the lanes.
    const auto scale_count = [&](size_t count) { return count * selected_lane / (model.lags.size() - 1); };
    const auto duration = static_cast<float>(model.lags[selected_lane] - model.lags[lane - 1]);
    selector.add_growing_blocks({values.data(), values.size()}, kLookaheadFactor * duration,
                                {initial_counts.pairs + (max_counts.pairs + scale_count(max_counts.pairs)) / 2,
                                 initial_counts.quartets + scale_count(max_counts.quartets)});
    extend_with_zeros(values, blocks.get_row_count());
  };
  std::unique_ptr<CumulantStepper> stepper;
  for (size_t lane = 1; lane < model.lags.size(); ++lane) {
    if (const std::optional<size_t> selected_lane = find_selected_lane(lane, model.lags.size())) {
      stepper.reset();
      select_blocks(lane, *selected_lane);
      if (lane == 1 && model.last_layer) {
        // Continuous evolution matches periods that start in the middle of the last layer.
        CumulantStepper layer_stepper(blocks, values, model.period, {&*model.last_layer, 1}, runner, budget);
        apply_layer(layer_stepper, 0, -0.5F, true);
      }
      stepper = std::make_unique<CumulantStepper>(blocks, values, model.period, model.layers, runner, budget);
    }
    const uint32_t period_count = model.lags[lane] - model.lags[lane - 1];
    if (model.max_step_periods) {
      apply_time_steps(*stepper, static_cast<float>(period_count), *model.max_step_periods);
    } else {
      apply_periods(model, *stepper, period_count, lane == 1);
    }
    record_lane();
  }
  stepper.reset();

  Buffer<Lanes> history(budget);
  history.assign_zeros(values.size());
  runner.run_chunks(1, values.size(), [&](const ChunkRunner::Chunk& chunk, BlockBatch& /*batch*/) {
    for (size_t lane = 0; lane < lane_values.size(); ++lane) {
      for (size_t row = chunk.begin; row < std::min(chunk.end, lane_values[lane].size()); ++row)
        history[row].values[lane] = lane_values[lane][row];
    }
  });
  return history;
}

}  // namespace paulimesh::cumulants::fermions

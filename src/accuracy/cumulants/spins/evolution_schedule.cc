#include "accuracy/cumulants/spins/evolution_schedule.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "accuracy/cumulants/spins/partition_program.h"

namespace paulimesh::cumulants::spins {
namespace {

// These constants belong to kArithmeticVersion; journal/spin-reference.md has their measurements.
constexpr double kHorizonRotation = 5;
constexpr double kMaxStepPrecession = 0.2;  // For one step of the midpoint rule.
constexpr double kStrideRotation = 0.05;    // Below this, the order of the layers is negligible.
constexpr double kMaxStride = 1e6;
constexpr double kFactorWork = 16;  // Of a factor without gates in MomentEvaluator::add_branches.

EvolutionSchedule::Stage make_stage(const SpinGates& gates, double duration) {
  return {&gates, static_cast<float>(duration),
          static_cast<uint32_t>(std::ceil(duration * gates.compute_max_precession() / kMaxStepPrecession))};
}

// Returns the work that a gate adds to each anticommuting factor. Above weight 2, its branch is built and evaluated.
double compute_gate_work(uint32_t gate_weight) {
  if (gate_weight <= 2) return 2;
  const double branch_work = kFactorWork + 2.0 * gate_weight;
  if (gate_weight > kMaxProgramWeight) return branch_work;
  const uint32_t weight = std::min(gate_weight + 1, kMaxCorrelatedWeight);
  return branch_work + static_cast<double>(size_t{weight} * weight + get_string_program(weight).products.size());
}

}  // namespace

EvolutionSchedule::EvolutionSchedule(const matrix::Period& period, const SpinGates& period_gates, MemoryBudget& budget)
    : stride_(static_cast<uint32_t>(std::clamp(kStrideRotation / period.rotation, 1.0, kMaxStride))),
      max_stride_count_(static_cast<uint32_t>(std::ceil(kHorizonRotation / (period.rotation * stride_)))) {
  if (stride_ > 1) {
    stages_ = {make_stage(period_gates, stride_)};
    return;
  }
  layer_gates_.reserve(period.layers.size());
  for (const matrix::Layer& layer : std::views::reverse(period.layers)) {
    layer_gates_.emplace_back(period_gates.get_qubit_count(), std::span(&layer, 1), budget);
    stages_.push_back(make_stage(layer_gates_.back(), 1));
  }
  if (!period.is_palindromic) stages_.back() = deferred_stage_ = make_stage(layer_gates_.back(), 0.5);
}

double EvolutionSchedule::compute_qubit_work(uint32_t qubit) const {
  double stride_work = 0;
  const auto add_stage = [&](const Stage& stage) {
    if (stage.step_count == 0) return;
    double derivative_work = kLetterCount * kFactorWork;
    for (uint32_t letter = 0; letter < kLetterCount; ++letter) {
      for (const SpinGates::Entry& entry : stage.gates->get_entries(make_factor(qubit, letter)))
        derivative_work += compute_gate_work(entry.gate_weight);
    }
    stride_work += 2 * derivative_work * stage.step_count;
  };
  std::ranges::for_each(stages_, add_stage);
  add_stage(deferred_stage_);
  return stride_work * max_stride_count_;
}

}  // namespace paulimesh::cumulants::spins

#include "forecast/budget_cost.h"

#include <algorithm>
#include <cmath>

#include "engine/matrix/layer_schedule.h"
#include "engine/matrix/priority_rule.h"
#include "forecast/growth_extrapolator.h"

namespace paulimesh {
namespace {

// For each term.
constexpr double kSelectionSeconds = 1.5e-6;
constexpr double kLayerSeconds = 9e-8;
constexpr double kCorrectionSeconds = 2e-6;  // For each reference, at the end of a window.
constexpr double kBudgetBytesPerTerm = 230;
constexpr double kCorrectedBytesPerTerm = 42;  // Added for each reference.
// A reference grows with the square root of the budget, up to this one.
constexpr double kMaxReferenceBudget = 2e7;
constexpr double kReferenceSecondsPerRoot = 4e-3;
constexpr double kReferenceBytesPerRoot = 6e4;
constexpr double kBudgetBaseBytes = 8 << 20;
constexpr double kBudgetStepSeconds = 1e-4;
// Of a circuit without a period, the later windows are assumed to repeat these.
constexpr size_t kMaxSampledWindowCount = 32;

double get_reference_root(uint64_t term_budget) {
  return std::sqrt(std::min(static_cast<double>(term_budget), kMaxReferenceBudget));
}

}  // namespace

BudgetCostModel::BudgetCostModel(const Program& program)
    : step_count_(program.steps.size()), string_count_(count_register_strings(program)), prefix_seconds_{0} {
  matrix::LayerSchedule schedule(program);
  is_periodic_ = schedule.get_period().has_value();
  if (is_periodic_ && program.computes_corrections)
    reference_count_ = static_cast<double>(program.initial_states.size());
  const size_t repetition_step_count = get_first_repetition(program).size();
  double seconds = 0;
  for (size_t index = 0; index < (is_periodic_ ? 1 : kMaxSampledWindowCount); ++index) {
    const matrix::Window window = schedule.take_next_window();
    seconds += kSelectionSeconds;
    for (uint32_t repetition = 0; repetition < window.repeat_count; ++repetition) {
      for (const matrix::Segment& segment : window.segments) {
        seconds += kLayerSeconds * static_cast<double>(segment.layers.size());
        if (segment.ends_step) prefix_seconds_.push_back(seconds);
      }
    }
    if (get_cycle_step_count() >= repetition_step_count) break;
  }
  if (get_cycle_step_count() == 0) prefix_seconds_.push_back(seconds);
  prefix_seconds_.back() += reference_count_ * kCorrectionSeconds;
}

bool BudgetCostModel::fills_first_selection(double term_count) const {
  return is_periodic_ && term_count <= static_cast<double>(matrix::SelectionRule().max_unresolved_count);
}

double BudgetCostModel::count_terms(uint64_t term_budget) const {
  return std::min(static_cast<double>(term_budget), string_count_);
}

double BudgetCostModel::sum_term_seconds(uint64_t step_count) const {
  const uint64_t cycle_count = step_count / get_cycle_step_count();
  return static_cast<double>(cycle_count) * prefix_seconds_.back() +
         prefix_seconds_[step_count % get_cycle_step_count()];
}

double BudgetCostModel::predict_step_seconds(double term_count, uint64_t begin_step, uint64_t end_step) const {
  return term_count * (sum_term_seconds(end_step) - sum_term_seconds(begin_step)) +
         kBudgetStepSeconds * static_cast<double>(end_step - begin_step);
}

double BudgetCostModel::predict_operator_bytes(double term_count) const {
  return term_count * (kBudgetBytesPerTerm + reference_count_ * kCorrectedBytesPerTerm);
}

double BudgetCostModel::predict_reference_seconds(uint64_t term_budget) const {
  return reference_count_ * kReferenceSecondsPerRoot * get_reference_root(term_budget);
}

double BudgetCostModel::predict_table_bytes(uint64_t term_budget) const {
  return predict_budget_table_bytes(reference_count_, term_budget);
}

double predict_budget_table_bytes(double reference_count, uint64_t term_budget) {
  // Most of a reference's memory is released before the next one is computed.
  return kBudgetBaseBytes + std::sqrt(reference_count) * kReferenceBytesPerRoot * get_reference_root(term_budget);
}

}  // namespace paulimesh

#include "accuracy/cumulants/spins/cumulant_evolution.h"

#include <array>
#include <utility>

namespace paulimesh::cumulants::spins {
namespace {

constexpr size_t kMinRangeRowCount = 256;

}  // namespace

CumulantEvolution::CumulantEvolution(const EvolutionSchedule& schedule, const CumulantLayout& layout, ThreadPool& pool,
                                     MemoryBudget& budget)
    : schedule_(schedule), layout_(layout), pool_(pool), reservation_(budget) {
  reservation_.set_bytes(3 * layout.get_row_count() * sizeof(float));
  midpoint_.resize(layout.get_row_count());
  single_derivatives_.resize(layout.get_factor_count());
}

void CumulantEvolution::reset_cumulants(const std::vector<float>& cumulants) {
  cumulants_ = cumulants;
  has_advanced_ = false;
}

void CumulantEvolution::advance_stride() {
  if (std::exchange(has_advanced_, true)) apply_stage(schedule_.get_deferred_stage());
  for (const EvolutionSchedule::Stage& stage : schedule_.get_stages()) apply_stage(stage);
}

void CumulantEvolution::apply_stage(const EvolutionSchedule::Stage& stage) {
  for (uint32_t step = 0; step < stage.step_count; ++step) {
    const float duration = stage.duration / static_cast<float>(stage.step_count);
    add_derivative(*stage.gates, cumulants_, duration / 2, midpoint_);
    add_derivative(*stage.gates, midpoint_, duration, cumulants_);
  }
}

void CumulantEvolution::add_derivative(const SpinGates& gates, const std::vector<float>& point, float duration,
                                       std::vector<float>& output) {
  const auto visit_rows = [&](size_t first_row, size_t end_row, const auto& visit_row) {
    pool_.run_ranges(end_row - first_row, kMinRangeRowCount, [&](size_t begin, size_t end, uint32_t) {
      MomentEvaluator<float> evaluator(layout_);
      evaluator.set_table(point.data());
      for (size_t row = first_row + begin; row < first_row + end; ++row)
        output[row] = cumulants_[row] + duration * visit_row(row, evaluator);
    });
  };
  visit_rows(0, layout_.get_factor_count(), [&](size_t row, MomentEvaluator<float>& evaluator) {
    float derivative = 0;
    evaluator.add_branches(gates, std::array{static_cast<Factor>(row)}, 1, derivative);
    return single_derivatives_[row] = derivative;
  });
  visit_rows(layout_.get_first_pair_row(), point.size(), [&](size_t row, MomentEvaluator<float>& evaluator) {
    const auto factors = layout_.get_pair_factors(row);
    const auto [first, second] = factors;
    float derivative = -(single_derivatives_[first] * point[second] + point[first] * single_derivatives_[second]);
    evaluator.add_branches(gates, factors, 1, derivative);
    return derivative;
  });
}

}  // namespace paulimesh::cumulants::spins

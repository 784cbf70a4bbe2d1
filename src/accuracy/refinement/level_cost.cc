#include "accuracy/refinement/level_cost.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace paulimesh {
namespace {

constexpr double kStepCost = 3e-4;
constexpr double kModeStepCost = 2.5e-6;

constexpr double kCutoffTermCost = 2e-7;
// For each term of the sample of the unseen error.
constexpr double kSampledTermCost = 6.5e-7;
constexpr double kMaxCostedSampleSize = 8192;

constexpr double kBudgetTermCost = 1.6e-7;
// The reference and the first selection of a term.
constexpr double kNewBudgetTermCost = 8e-6;
constexpr double kBudgetEvaluationFactor = 1.2;
// Cache misses add this fraction of a budget's cost for each doubling beyond 2^kCachedBudgetBitCount terms.
constexpr double kCacheCostPerDoubling = 0.06;
constexpr int kCachedBudgetBitCount = 17;
constexpr size_t kMaxRecordedWindowCount = 32;

constexpr double kWorkCost = 1e-9;

double compute_cache_factor(uint64_t term_budget) {
  return 1 + kCacheCostPerDoubling * std::max(static_cast<int>(std::bit_width(term_budget)) - kCachedBudgetBitCount, 0);
}

}  // namespace

double compute_fixed_step_cost(const Program& program) {
  return kStepCost + kModeStepCost * static_cast<double>(program.initial_basis->modes.size());
}

double compute_cutoff_step_cost(const Program& program, double stored_term_count) {
  return compute_fixed_step_cost(program) + kCutoffTermCost * stored_term_count +
         kSampledTermCost * std::min(stored_term_count, kMaxCostedSampleSize);
}

double compute_cutoff_evaluation_cost(const LevelStep& step) {
  return kWorkCost * static_cast<double>(step.evaluation_work);
}

double BudgetLevelCost::record_step(const Program& program, const LevelStep& step) {
  const uint64_t new_term_count = step.stored_term_count - std::min(step.stored_term_count, peak_term_count_);
  peak_term_count_ += new_term_count;
  const double cache_factor = compute_cache_factor(term_budget_);
  const double operator_cost = cache_factor * (kBudgetTermCost * static_cast<double>(step.stored_term_count) +
                                               kNewBudgetTermCost * static_cast<double>(new_term_count));
  const double evaluation_cost =
      cache_factor * kBudgetEvaluationFactor * kWorkCost * static_cast<double>(step.evaluation_work);
  operator_cost_ += operator_cost;
  evaluation_cost_ += evaluation_cost;
  if (step.ends_corrected_repetition) {
    window_ends_.resize(std::min(window_ends_.size(), kMaxRecordedWindowCount - 1));
    window_costs_.resize(window_ends_.size());
    window_ends_.push_back(step.repetition_count);
    window_costs_.push_back(operator_cost_ + evaluation_cost_);
  }
  return compute_fixed_step_cost(program) + operator_cost + evaluation_cost;
}

double BudgetLevelCost::predict_cost(const Program& program, uint64_t term_budget, uint64_t repetition_count) const {
  const auto step_count = static_cast<double>(repetition_count * get_first_repetition(program).size());
  const double fixed_cost = step_count * compute_fixed_step_cost(program);
  const double scale = static_cast<double>(term_budget) * compute_cache_factor(term_budget);
  if (window_ends_.empty()) return fixed_cost + scale * (kNewBudgetTermCost + kBudgetTermCost * step_count);
  const size_t window = std::min<size_t>(
      std::ranges::lower_bound(window_ends_, repetition_count) - window_ends_.begin(), window_ends_.size() - 1);
  double cost = window_costs_[window];
  if (window > 0 && window + 1 == window_ends_.size()) {
    // The last entry may span many windows, and the repetitions after it cost the same.
    cost += (cost - window_costs_[window - 1]) *
            (static_cast<double>(repetition_count) - static_cast<double>(window_ends_[window])) /
            static_cast<double>(window_ends_[window] - window_ends_[window - 1]);
  }
  return fixed_cost + cost * scale / (static_cast<double>(term_budget_) * compute_cache_factor(term_budget_));
}

double BudgetLevelCost::get_evaluation_ratio() const {
  return operator_cost_ > 0 ? evaluation_cost_ / operator_cost_ : 0;
}

}  // namespace paulimesh

#include "forecast/budget_tracker.h"

#include <algorithm>
#include <utility>

namespace paulimesh {
namespace {

// The first selection starts without terms, so the later ones need more memory. Keys also get longer.
constexpr double kEarlyPeakMargin = 1.25;
constexpr double kLatePeakMargin = 1.05;
constexpr uint64_t kEarlyCycleCount = 2;
// An operator has its final size once it has this fraction of its budget, or grows by less in a cycle.
constexpr double kFilledFraction = 0.9;
// The memory of a later level is claimed only up to this multiple of the present budget, since a series may end early.
constexpr uint64_t kMaxClaimedBudgetRatio = 16;

}  // namespace

std::optional<BudgetPosition> find_budget_position(const Program& program, const Progress& progress) {
  if (const auto& term_budget = program.truncation.max_term_count)
    return BudgetPosition{*term_budget, progress.step_index, *term_budget};
  if (progress.next_term_budget == 0) return std::nullopt;
  const uint64_t remaining_count = std::min<uint64_t>(progress.step_count - progress.step_index, program.steps.size());
  return BudgetPosition{progress.next_term_budget, program.steps.size() - remaining_count,
                        std::max(progress.next_term_budget, progress.final_term_budget)};
}

void BudgetTracker::set_position(const BudgetPosition& position) {
  if (position.term_budget != position_.term_budget || position.step_index < position_.step_index) level_ = {};
  position_ = position;
}

double BudgetTracker::count_terms(uint64_t term_budget) const {
  return std::min(model_.count_terms(term_budget), max_term_count_);
}

void BudgetTracker::record_step(uint64_t peak_bytes, double share, uint64_t stored_term_count) {
  const uint64_t term_budget = position_.term_budget;
  ++level_.step_count;
  // The model's proportions divide the peak. Subtracting its tables instead would magnify their error by 1 / share.
  const double table_fraction = model_.predict_table_bytes(term_budget) / predict_bytes(term_budget, share);
  const auto bytes = static_cast<double>(peak_bytes);
  level_.table_bytes = std::max(level_.table_bytes, table_fraction * bytes);
  level_.operator_bytes = std::max(level_.operator_bytes, (1 - table_fraction) * bytes / share);
  const auto term_count = static_cast<double>(stored_term_count);
  level_.is_filled |= model_.fills_first_selection(count_terms(term_budget)) ||
                      term_count >= kFilledFraction * count_terms(term_budget);
  if (model_.is_periodic() && (position_.step_index + 1) % model_.get_cycle_step_count() == 0)
    level_.is_filled |= std::exchange(level_.cycle_term_count, term_count) >= kFilledFraction * term_count;
  level_.filled_step_count += level_.is_filled;
}

double BudgetTracker::predict_pending_reference_seconds() const {
  return has_measured_level() ? 0 : model_.predict_reference_seconds(position_.term_budget);
}

double BudgetTracker::predict_next_step_seconds() const {
  const uint64_t step_index = position_.step_index;
  return model_.predict_step_seconds(count_terms(position_.term_budget), step_index, step_index + 1);
}

double BudgetTracker::predict_remaining_seconds() const {
  return predict_pending_reference_seconds() +
         model_.predict_step_seconds(count_terms(position_.term_budget), position_.step_index, model_.get_step_count());
}

BudgetProgress BudgetTracker::get_budget_progress() const {
  const auto& [term_budget, step_index, final_term_budget] = position_;
  const double reference_seconds = predict_pending_reference_seconds();
  return {.term_count = count_terms(term_budget),
          .peak_term_count = count_terms(final_term_budget),
          .completed_thread_seconds = model_.predict_step_seconds(count_terms(term_budget), 0, step_index) +
                                      (step_index > 0 ? model_.predict_reference_seconds(term_budget) : 0),
          .next_step_thread_seconds = predict_next_step_seconds() + reference_seconds,
          .replicated_thread_seconds =
              reference_seconds +
              (final_term_budget > term_budget ? model_.predict_reference_seconds(final_term_budget) : 0)};
}

double BudgetTracker::predict_bytes(uint64_t term_budget, double share) const {
  return model_.predict_table_bytes(term_budget) + share * model_.predict_operator_bytes(count_terms(term_budget));
}

MemoryEstimate BudgetTracker::estimate_memory(double share, double final_share) const {
  const auto& [term_budget, step_index, final_term_budget] = position_;
  double next_step_bytes = predict_bytes(term_budget, share);
  if (has_measured_level()) {
    const bool is_late = level_.filled_step_count > kEarlyCycleCount * model_.get_cycle_step_count();
    const double measured_bytes =
        (is_late ? kLatePeakMargin : kEarlyPeakMargin) * (level_.table_bytes + share * level_.operator_bytes);
    // Any selection may fill the budget.
    next_step_bytes = level_.is_filled ? measured_bytes : std::max(measured_bytes, next_step_bytes);
  }
  double peak_bytes = next_step_bytes;
  if (final_term_budget > term_budget) {
    const uint64_t claimed_budget = std::min(final_term_budget, kMaxClaimedBudgetRatio * term_budget);
    peak_bytes = std::max(peak_bytes, predict_bytes(claimed_budget, final_share));
  }
  return {static_cast<uint64_t>(next_step_bytes), static_cast<uint64_t>(peak_bytes)};
}

}  // namespace paulimesh

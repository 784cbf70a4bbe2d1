#include "forecast/run_tracker.h"

#include <algorithm>
#include <numeric>

#include "base/heap_meter.h"
#include "compiler/passes/path_selection.h"
#include "forecast/work.h"

namespace paulimesh {
namespace {

// Before this fraction of a series of cutoffs, the pilots have seen more than the run itself.
constexpr double kMinTrustedFraction = 0.05;
constexpr double kMinCompletedFraction = 1e-9;
constexpr uint64_t kMaxRecentStepCount = 256;

}  // namespace

RunTracker::RunTracker(const Program& program, const Propagator& propagation, MemoryBudget& budget)
    : program_(program),
      propagation_(propagation),
      budget_(budget),
      cutoff_tracker_(program, propagation.get_progress(), propagation.get_statistics()),
      cutoff_work_(compute_work(propagation.get_statistics(), propagation.get_progress().step_index)) {
  update_budget_position();
}

void RunTracker::update_budget_position() {
  const std::optional<BudgetPosition> position = find_budget_position(program_, propagation_.get_progress());
  has_next_budget_step_ = position.has_value();
  if (!position) return;
  if (!budget_tracker_) {
    Reservation reservation(budget_);
    run_with_heap_meter(reservation, [&] {
      const std::optional<Program> level = program_.accuracy ? make_budget_program(program_) : std::nullopt;
      budget_tracker_.emplace(level ? *level : program_);
    });
  }
  budget_tracker_.value().set_position(*position);
}

void RunTracker::set_forecast(const std::optional<RunForecast>& forecast) {
  if (forecast == forecast_) return;
  forecast_ = forecast;
  if (budget_tracker_ && forecast && forecast->has_term_budget)
    budget_tracker_->set_max_term_count(forecast->peak_stored_term_count);
}

void RunTracker::record_budget_step(double seconds, uint64_t peak_bytes, double share) {
  const Progress& progress = propagation_.get_progress();
  BudgetTracker& tracker = budget_tracker_.value();
  const BudgetCostModel& model = tracker.get_model();
  const BudgetProgress step = tracker.get_budget_progress();
  const uint64_t cycle_step_count = model.get_cycle_step_count();
  const bool ends_cycle = (tracker.get_position().step_index + 1) % cycle_step_count == 0;
  budget_seconds_ += last_budget_step_seconds_ = step.next_step_thread_seconds;
  // A member's first step under a budget computes the reference, which says nothing about the rest. Nor does
  // the step of a subgroup about all members.
  if (tracker.has_typical_steps() && progress.subgroup_size == 0) {
    const std::vector<double>& busy_seconds = progress.worker_busy_seconds;
    const auto member_count = static_cast<double>(busy_seconds.size());
    recent_steps_.push_back(
        {1, step.next_step_thread_seconds, seconds,
         member_count > 1 ? std::reduce(busy_seconds.begin(), busy_seconds.end()) / member_count : seconds});
    if (recent_steps_.size() > std::min(cycle_step_count, kMaxRecentStepCount)) recent_steps_.pop_front();
  } else {
    recent_steps_.clear();
  }
  tracker.record_step(peak_bytes, share, progress.stored_term_count);
  cycle_timing_ = {cycle_step_count, ends_cycle};
  update_budget_position();
  cycle_timing_->remaining_cycle_count = predict_remaining_cost().work * get_seconds_per_work() /
                                         model.predict_step_seconds(step.term_count, 0, cycle_step_count);
}

void RunTracker::record_step(double seconds, uint64_t peak_bytes, double share) {
  cutoff_tracker_.record_step(propagation_.get_progress(), propagation_.get_statistics());
  if (has_next_budget_step_) return record_budget_step(seconds, peak_bytes, share);
  cutoff_work_ += cutoff_tracker_.get_last_step_work();
  cycle_timing_.reset();
  recent_steps_.clear();
  update_budget_position();
}

RemainingCost RunTracker::predict_remaining_cost() const {
  RemainingCost cost = cutoff_tracker_.predict_remaining_cost(forecast_);
  const Progress& progress = propagation_.get_progress();
  const double seconds_per_work = get_seconds_per_work();
  if (cycle_timing_) {
    cost.last_step_work = last_budget_step_seconds_ / seconds_per_work;
    cost.next_growth = 1;
  }
  if (has_next_budget_step_ && budget_tracker_.value().has_typical_steps())
    cost.next_step_work = budget_tracker_.value().predict_next_step_seconds() / seconds_per_work;
  const double level_work =
      has_next_budget_step_ ? budget_tracker_.value().predict_remaining_seconds() / seconds_per_work : 0;
  if (!program_.accuracy && has_next_budget_step_) cost.work = level_work;
  if (const std::optional<double>& fraction = progress.completed_fraction;
      fraction > kMinCompletedFraction && (fraction > kMinTrustedFraction || progress.final_term_budget > 0)) {
    cost.work = sum_spent_seconds() * (1 / *fraction - 1) / seconds_per_work;
  }
  cost.work = std::max(cost.work, level_work);
  return cost;
}

std::optional<double> RunTracker::get_completed_fraction() const {
  if (program_.accuracy || !budget_tracker_) return propagation_.get_progress().completed_fraction;
  const double completed_seconds = budget_tracker_->get_budget_progress().completed_thread_seconds;
  return completed_seconds / (completed_seconds + budget_tracker_->predict_remaining_seconds());
}

std::optional<BudgetProgress> RunTracker::get_budget_progress() const {
  if (!has_next_budget_step_) return std::nullopt;
  BudgetProgress progress = budget_tracker_.value().get_budget_progress();
  if (program_.accuracy) progress.completed_thread_seconds = sum_spent_seconds();
  for (const StepTimes& step : recent_steps_) {
    auto& [step_count, thread_seconds, wall_seconds, busy_seconds] = progress.recent_steps;
    step_count += step.step_count;
    thread_seconds += step.thread_seconds;
    wall_seconds += step.wall_seconds;
    busy_seconds += step.busy_seconds;
  }
  return progress;
}

std::optional<MemoryEstimate> RunTracker::estimate_budget_memory(double share, double final_share) const {
  if (!has_next_budget_step_) return std::nullopt;
  const BudgetTracker& tracker = budget_tracker_.value();
  // Only the forecast shows whether the operator of a plain budget can fill it.
  const bool is_known = forecast_ || program_.accuracy || tracker.has_measured_level();
  return is_known ? tracker.estimate_memory(share, final_share) : MemoryEstimate();
}

}  // namespace paulimesh

#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "accuracy/refinement/budget_refiner.h"
#include "accuracy/refinement/cutoff_refiner.h"
#include "engine/state/progress.h"

namespace paulimesh {

// Chooses the levels of a run with Program::accuracy from a series of cutoffs and a series of term budgets. The series
// with more trusted repetitions leads: it gets most of the time, and its result is reported. Every decision follows
// from values and term counts, so it is equal everywhere.
//
// For each level, call start_next_level, record_step until it returns true, and end_level.
class LevelScheduler {
 public:
  explicit LevelScheduler(std::shared_ptr<const Program> program);

  void start_next_level();
  [[nodiscard]] LevelKey get_level_key() const;
  [[nodiscard]] std::shared_ptr<const Program> make_level_program(const LevelKey& key) const;
  // Returns whether the level has to end.
  bool record_step(const LevelStep& step, const RunResult& result);
  // Throws InvalidInput if no cutoff completes a gradient within the term limit.
  void end_level(RunResult result);

  [[nodiscard]] bool has_level_ended() const { return state_.has_level_ended; }
  [[nodiscard]] bool is_finished() const { return !state_.stop_reason.empty(); }
  [[nodiscard]] bool has_further_budget() const { return budgets_ && !budgets_->is_finished(); }
  // That of the next step; 0 if it has a cutoff.
  [[nodiscard]] uint64_t get_next_term_budget() const;
  [[nodiscard]] uint64_t get_last_cutoff_term_count() const { return cutoffs_.get_last_peak_term_count(); }
  // The best result of the levels that have ended.
  [[nodiscard]] const RunResult& get_result() const { return result_; }
  // Sets the fields that describe the rest of the run.
  void write_forecast(Progress& progress) const;
  [[nodiscard]] uint64_t count_kept_result_bytes() const;

  void save_state(nlohmann::json& document) const;
  void restore_state(const nlohmann::json& document);

 private:
  // What a series had achieved at the end of a level.
  struct Milestone {
    uint64_t trusted_count = 0;
    double cost = 0;
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Milestone, trusted_count, cost)
  };
  struct State {
    bool has_level_ended = true;
    bool has_budget_level = false;  // Refers to the present level.
    bool is_budget_level_next = false;
    bool has_created_budgets = false;
    double work = 0;  // As for AccuracyTarget::max_work.
    double cutoff_cost = 0;
    double budget_cost = 0;
    std::vector<Milestone> budget_milestones;
    double predicted_cost = 0;  // Of the whole run.
    uint64_t predicted_budget = 0;
    std::string stop_reason;
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(State, has_level_ended, has_budget_level, is_budget_level_next, has_created_budgets,
                                   work, cutoff_cost, budget_cost, budget_milestones, predicted_cost, predicted_budget,
                                   stop_reason)
  };
  enum class Decision : uint8_t { kCutoff, kBudget, kStop };

  [[nodiscard]] bool is_work_exhausted() const;
  [[nodiscard]] bool has_budget_estimates() const { return budgets_ && budgets_->has_estimates(); }
  [[nodiscard]] ErrorEstimates complete_estimates(const RunResult& result) const;
  [[nodiscard]] bool do_budgets_lead() const;
  [[nodiscard]] bool can_cutoffs_take_lead() const;
  [[nodiscard]] bool are_cutoffs_expected_to_miss() const;
  // Returns the cost that trailing cutoffs may have, over that of the budgets.
  [[nodiscard]] double compute_cutoff_share() const;
  [[nodiscard]] size_t count_trusted(const RunResult& result) const;
  [[nodiscard]] Decision select_next_level();
  [[nodiscard]] std::string select_stop_reason() const;
  void update_result();
  void update_forecast();

  std::shared_ptr<const Program> program_;
  AccuracyTarget target_;
  uint64_t repetition_count_;
  State state_;
  CutoffRefiner cutoffs_;
  std::optional<BudgetRefiner> budgets_;  // Created once the cutoffs are expensive, since that searches for symmetries.
  RunResult result_;
};

}  // namespace paulimesh

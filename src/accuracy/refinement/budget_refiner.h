#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "accuracy/refinement/budget_error_estimate.h"
#include "accuracy/refinement/level_cost.h"

namespace paulimesh {

uint64_t get_max_budget(const AccuracyTarget& target);

// Chooses the ascending term budgets of a run with Program::accuracy. All but the last are from one fixed sequence, and
// where those end does not depend on the term limit, so a run with a higher limit can reuse them.
// Its methods correspond to those of CutoffRefiner.
class BudgetRefiner {
 public:
  // Returns nothing if `program` can have no term budget with corrections, or too few budgets fit its limit.
  static std::optional<BudgetRefiner> create_refiner(const Program& program);

  void start_next_level();
  [[nodiscard]] LevelKey get_level_key() const { return {.term_budget = state_.term_budget}; }
  [[nodiscard]] std::shared_ptr<const Program> make_level_program(const LevelKey& key) const;
  // Returns the cost of `step`, and precedes its record_step.
  double record_cost(const LevelStep& step) { return state_.cost.record_step(*program_, step); }
  // `result` may have more repetitions than `step`.
  bool record_step(const LevelStep& step, const RunResult& result, bool is_work_exhausted);
  void end_level(RunResult result, bool is_work_exhausted);

  // Whether enough levels have ended for error bars.
  [[nodiscard]] bool has_estimates() const;
  [[nodiscard]] bool is_finished() const { return !state_.stop_reason.empty(); }
  [[nodiscard]] const RunResult& get_result() const { return reported_result_; }
  [[nodiscard]] uint64_t get_next_budget() const { return select_next_budget(state_.term_budget); }
  [[nodiscard]] double predict_next_cost() const;

  struct Forecast {
    double cost = 0;
    uint64_t final_budget = 0;
    size_t trusted_count = 0;
  };
  // Predicts the levels after the one that has ended last. The argument serves until there are estimates.
  [[nodiscard]] Forecast predict_remaining_levels(size_t cutoff_trusted_count) const;
  [[nodiscard]] uint64_t count_kept_result_bytes() const;

  [[nodiscard]] nlohmann::json save_state() const;
  void restore_state(const nlohmann::json& document);

 private:
  struct Level {
    uint64_t term_budget = 0;
    RunResult result;
  };
  struct State {
    uint64_t term_budget = 0;            // Of the present level.
    uint64_t last_budget = 0;            // The term limit, or less if evaluations are expensive.
    BudgetLevelCost cost;                // Of the present level.
    uint64_t peak_term_count = 0;        // Of the present level.
    uint64_t min_repetition_count = 0;   // Of the present level; 0 while its errors are within the tolerance.
    uint32_t saturated_level_count = 0;  // Of the latest ones.
    std::string stop_reason;
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(State, term_budget, last_budget, cost, peak_term_count, min_repetition_count,
                                   saturated_level_count, stop_reason)
  };

  BudgetRefiner(std::shared_ptr<const Program> budget_program, const AccuracyTarget& target);

  [[nodiscard]] uint64_t select_next_budget(uint64_t term_budget) const;
  [[nodiscard]] uint64_t select_repetition_count(uint64_t term_budget, uint64_t trusted_count) const;
  [[nodiscard]] size_t predict_trusted_count(uint64_t term_budget) const;
  [[nodiscard]] double predict_level_cost(uint64_t term_budget, size_t trusted_count) const;
  void update_last_budget();
  // `present_result`, unless it is null, is that of a further level.
  [[nodiscard]] ErrorEstimates estimate_level_errors(const RunResult* present_result) const;
  void update_reported_result();

  std::shared_ptr<const Program> program_;
  double tolerance_;
  uint64_t max_budget_;
  BudgetErrorModel model_;
  uint64_t repetition_count_;
  State state_;
  std::vector<Level> levels_;  // Those that have ended with corrections, finest first.
  RunResult reported_result_;
};

}  // namespace paulimesh

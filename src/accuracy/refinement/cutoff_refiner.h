#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "accuracy/refinement/error_estimate.h"
#include "accuracy/refinement/level_step.h"
#include "compiler/program.h"
#include "engine/state/run_result.h"

namespace paulimesh {

// One cutoff of a run with Program::accuracy.
struct RefinementLevel {
  int32_t exponent = 0;  // The program's cutoffs are multiplied by 2^-exponent.
  RunResult result;
  std::vector<uint64_t> peak_term_counts;  // [repetition]: the most stored terms up to its end.
};

// It is equal on all workers, and part of a checkpoint's state.
struct RefinerState {
  RefinementLevel level;                         // The present one. Its result is set when it ends.
  std::vector<RefinementLevel> previous_levels;  // The latest few, finest first.
  bool has_level_ended = false;
  int32_t exponent_step = 1;
  uint64_t peak_term_count = 0;   // Of the present level.
  double evaluation_cost = 0;     // Of the present level.
  uint64_t repetition_limit = 0;  // Later repetitions are not expected to reach the tolerance within the term limit.
  uint64_t max_repetition_limit = 0;  // A level has exceeded the term limit by any later repetition.
  RunResult reported_result;
};

// Chooses the descending cutoffs of a run with Program::accuracy, for a LevelScheduler.
class CutoffRefiner {
 public:
  explicit CutoffRefiner(std::shared_ptr<const Program> program);

  void start_next_level();
  [[nodiscard]] LevelKey get_level_key() const { return {.exponent = state_.level.exponent}; }
  [[nodiscard]] std::shared_ptr<const Program> make_level_program(const LevelKey& key) const;
  // Records a step of the present level. Returns whether that level has to end.
  bool record_step(const LevelStep& step, bool is_work_exhausted);
  // Takes the result of the present level, and decides whether another one follows. Throws InvalidInput if no cutoff
  // completes a gradient within the term limit.
  void end_level(RunResult result, bool is_work_exhausted);

  [[nodiscard]] bool is_finished() const { return !state_.reported_result.refinement.stop_reason.empty(); }
  // The result of the best level that has ended.
  [[nodiscard]] const RunResult& get_result() const { return state_.reported_result; }
  [[nodiscard]] const ErrorModel& get_error_model() const { return model_; }
  // An optimistic forecast of the trusted repetitions within the term limit.
  [[nodiscard]] uint64_t get_repetition_limit() const { return state_.repetition_limit; }
  // Of the level that has ended last; 0 if none has.
  [[nodiscard]] uint64_t get_last_peak_term_count() const;
  // These two need a level that has ended. See level_cost.h.
  [[nodiscard]] double predict_next_cost() const;
  // Covers the levels that have more than `min_repetition_count` repetitions.
  [[nodiscard]] double predict_remaining_cost(size_t min_repetition_count = 0) const;
  // Of all levels that have ended, and of the reported result.
  [[nodiscard]] uint64_t count_kept_result_bytes() const;

  void save_state(nlohmann::json& document) const;
  void restore_state(const nlohmann::json& document);

 private:
  [[nodiscard]] bool defers_work_limit() const;
  [[nodiscard]] bool needs_coarser_level() const;
  [[nodiscard]] size_t count_trusted(const ErrorEstimates& estimates) const;
  [[nodiscard]] bool is_complete(const RunResult& result) const;
  [[nodiscard]] bool meets_tolerance(const RunResult& result, const ErrorEstimates& estimates) const;
  [[nodiscard]] double measure_growth(size_t repetition) const;
  [[nodiscard]] bool is_improvement_possible(size_t repetition) const;
  [[nodiscard]] bool may_drop_repetition(size_t repetition) const;
  void update_repetition_limit(const ErrorEstimates& estimates, size_t trusted_count);
  // Returns an empty string if another level follows.
  [[nodiscard]] std::string select_stop_reason(const ErrorEstimates& estimates, bool is_work_exhausted) const;
  // Returns the last level's cost of evaluations for each repetition and root of its terms.
  [[nodiscard]] double measure_evaluation_rate() const;
  [[nodiscard]] double compute_repetition_cost(double stored_term_count, double evaluation_rate) const;

  std::shared_ptr<const Program> program_;
  AccuracyTarget target_;
  ErrorModel model_;
  uint64_t repetition_count_;
  int32_t first_exponent_ = 0;
  int32_t max_exponent_ = 0;
  RefinerState state_;
};

}  // namespace paulimesh

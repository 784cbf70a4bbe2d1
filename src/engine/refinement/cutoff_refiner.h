#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "compiler/program.h"
#include "engine/refinement/error_estimate.h"
#include "engine/state/progress.h"
#include "engine/state/run_result.h"

namespace paulimesh {

// One propagation of a run with a tolerance.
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
  uint64_t repetition_limit = 0;  // Later repetitions are not expected to reach the tolerance within the term limit.
  uint64_t max_repetition_limit = 0;  // A level has exceeded the term limit by any later repetition.
  double work = 0;                    // As for AccuracyTarget::max_work.
  // Sums over the previous levels.
  uint64_t step_offset = 0;
  uint64_t layer_offset = 0;
  RunStatistics previous_statistics;
  RunResult reported_result;
};

// Chooses the descending cutoffs of a program with a tolerance, and presents their propagations as one run whose steps
// and layers are counted consecutively. Every decision follows from values and term counts, so it is equal everywhere.
class CutoffRefiner {
 public:
  explicit CutoffRefiner(std::shared_ptr<const Program> program);

  // Returns the program of the present level.
  [[nodiscard]] std::shared_ptr<const Program> make_level_program() const;

  // Records a step of the present level. Returns whether that level has to end.
  bool record_step(const Progress& progress, const RunResult& result);
  // Takes the result of the present level, and decides whether another one follows. Throws InvalidInput if no cutoff
  // completes a gradient within the term limit.
  void end_level(RunResult result);
  [[nodiscard]] bool is_next_level_due() const { return state_.has_level_ended && !is_finished(); }
  // The arguments are those of the level that has ended.
  void start_next_level(const Progress& progress, const RunStatistics& statistics);

  // Derives get_progress and get_statistics from those of the present level.
  void update_totals(const Progress& progress, const RunStatistics& statistics);
  [[nodiscard]] const Progress& get_progress() const { return progress_; }
  [[nodiscard]] const RunStatistics& get_statistics() const { return statistics_; }
  // The result of the best level that has ended.
  [[nodiscard]] const RunResult& get_result() const { return state_.reported_result; }
  // Of all levels that have ended, and of the reported result.
  [[nodiscard]] uint64_t count_kept_result_bytes() const;
  // Returns the refusal of a step of the present level as that of a step of the run.
  [[nodiscard]] CapacityError convert_refusal(CapacityError error) const;

  [[nodiscard]] std::string save_state(std::string_view level_state) const;
  // Returns the `level_state` that was saved. Throws std::runtime_error for an invalid state.
  std::string restore_state(std::string_view text);

 private:
  [[nodiscard]] bool is_finished() const { return !state_.reported_result.refinement.stop_reason.empty(); }
  [[nodiscard]] bool is_work_exhausted() const;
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
  [[nodiscard]] std::string select_stop_reason(const ErrorEstimates& estimates) const;

  std::shared_ptr<const Program> program_;
  AccuracyTarget target_;
  ErrorModel model_;
  uint64_t repetition_count_;
  int32_t first_exponent_ = 0;
  int32_t max_exponent_ = 0;
  RefinerState state_;
  Progress progress_;
  RunStatistics statistics_;
};

}  // namespace paulimesh

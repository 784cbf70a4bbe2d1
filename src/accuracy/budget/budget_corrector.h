#pragma once

#include <array>
#include <memory>
#include <vector>

#include "accuracy/budget/correction_series.h"
#include "accuracy/budget/term_evaluator.h"
#include "engine/matrix/matrix_operator.h"

namespace paulimesh {

// Everything about a BudgetCorrector between two steps, apart from what it stores for each term. It is equal on all
// workers.
struct CorrectorState {
  std::vector<CorrectionSeries> series;  // By initial state; empty if the run has no correction.
  uint64_t evaluated_count = 0;          // Of periods.
  uint32_t recorded_count = 0;           // The complete periods after those.
  uint32_t snapshot_count = 0;           // The same, with one that has begun.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CorrectorState, series, evaluated_count, recorded_count, snapshot_count)

// Adds up the reference values of what a MatrixOperator removes, drops and absorbs, for all later periods.
//
// With m the reference values of the strings, A the generator of a period and D its projected and absorbing form, a
// period loses <m, (A - D) c>, where c are the coefficients in its middle. Those are recorded for several periods, so
// that each string is evaluated once for all of them; that grouping changes no bit. The corrector only reads the
// operator.
class BudgetCorrector final : public matrix::SelectionObserver {
 public:
  using References = TermEvaluator::References;

  // There is one reference for each initial state. `period`, `terms` and `state` must outlive the corrector.
  BudgetCorrector(const matrix::MatrixContext& context, const matrix::Period& period,
                  const matrix::MatrixOperator& terms, References references, CorrectorState& state);

  // Around MatrixOperator::begin_window. All recorded periods must have been evaluated. The end is collective.
  void begin_selection();
  void record_removal(const matrix::RemovedTerm& term, uint32_t thread_index) override;
  void reorder_terms(std::span<const uint32_t> origins) override;
  void end_selection();

  [[nodiscard]] size_t bound_attachment_bytes() const override;
  char* write_attachment(size_t term, bool includes_caches, char* output) const override;
  void read_attachment(size_t term, matrix::Value term_value, ByteReader reader) override;

  // Whether prepare_evaluations has terms left.
  [[nodiscard]] bool can_prepare_evaluations() const;
  // An idle task of the workers: evaluates terms ahead of time until the awaited message arrives. It changes no bit.
  void prepare_evaluations();

  // Called at two points that are equally far from the middle of each period; see Period::is_palindromic.
  void record_first_values();
  void record_last_values();
  // Collective; called at the end of each period of `window`. The series are complete afterwards if `must_evaluate`.
  void end_period(const matrix::Window& window, bool must_evaluate);
  uint64_t take_evaluation_work() { return evaluator_.take_evaluation_work(); }

 private:
  class BlockTasks;

  static constexpr size_t kGroupSize = 16;

  struct SnapshotGroup {
    // [snapshot][term] while they are recorded, and [term][snapshot] while they are evaluated.
    std::array<matrix::Value, kSnapshotCount * kGroupSize> values;
  };
  using RowRates = matrix::SnapshotProduct::RowSums;
  // The generator of one period, in the entries of the present matrix.
  struct PeriodWeights {
    std::vector<std::vector<int64_t>> weights;  // By layer of the matrix.
    matrix::OperandRounding rounding;
    double rate_unit = 0;  // Of a sum of products.
    float absorption_share = 0;
  };

  // Lets prepare_evaluations start again, with the first `term_count` terms.
  void reset_preparation(size_t term_count);
  void allocate_snapshots(size_t term_count);
  [[nodiscard]] matrix::Value& get_recorded_value(size_t term, size_t snapshot) const {
    return snapshots_[term / kGroupSize].values[snapshot * kGroupSize + term % kGroupSize];
  }
  void transpose_snapshots();
  [[nodiscard]] const matrix::Value* get_snapshots(size_t term) const {
    return &snapshots_[term / kGroupSize].values[term % kGroupSize * kSnapshotCount];
  }
  [[nodiscard]] PeriodWeights compute_weights(const matrix::Window& window) const;
  [[nodiscard]] double get_min_exact_magnitude() const;
  [[nodiscard]] double get_min_residual_magnitude() const;
  void evaluate_periods(const matrix::Window& window);
  // Collective. Adds the evaluator's sums of `snapshot_count` consecutive periods to the series. The first left the
  // operator after `half_period_count` half periods.
  void add_losses(size_t snapshot_count, size_t half_period_count);

  matrix::MatrixContext context_;
  const matrix::Period& period_;
  const matrix::MatrixOperator& terms_;
  CorrectorState& state_;
  TermEvaluator evaluator_;
  matrix::MappedArray<SnapshotGroup> snapshots_;
  // The progress of prepare_evaluations.
  size_t unprepared_term_count_ = 0;                 // The first terms, which no thread has listed yet.
  std::vector<std::vector<uint64_t>> thread_terms_;  // The rest of each thread's batch, as keys of make_sort_key.
};

}  // namespace paulimesh

#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <variant>

#include <nlohmann/json.hpp>

#include "engine/matrix/layer_stepper.h"
#include "engine/matrix/term_chunks.h"
#include "engine/matrix/term_selector.h"

namespace paulimesh::matrix {

// What has left the operator, in the unit of its first values or that unit's square.
struct NormTallies {
  double removed_norm_squared = 0;  // By the selections.
  double absorbed_norm_squared = 0;
  double rule_norm_squared = 0;  // Lost by rounding and by the end of the Taylor series. It has either sign.
  double error_l1 = 0;
};

// Everything about a MatrixOperator between two layers, apart from its terms and its window. It is equal on all
// workers.
struct OperatorState {
  int initial_unit_exponent = 0;
  // The coefficient that a value of 1 stands for is 2 to this power. It falls with the norm, in begin_window.
  int unit_exponent = 0;
  uint64_t norm_squared = 0;  // By the tallies, in the present unit.
  NormTallies tallies;
  // The weighted magnitude below which the last selection has excluded strings, in units; 0 if its budget sufficed.
  double threshold = 0;
  // The selected terms with their roles, whatever their values; see MatrixOperator::hash_selection.
  uint64_t selection_hash = 0;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NormTallies, removed_norm_squared, absorbed_norm_squared, rule_norm_squared,
                                   error_l1)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OperatorState, initial_unit_exponent, unit_exponent, norm_squared, tallies,
                                   threshold, selection_hash)

// What one worker has done, for the statistics.
struct WorkCounts {
  uint64_t applied_entry_count = 0;
  uint64_t applied_ghost_count = 0;  // The part whose columns are on other workers.
  ProductRate product_rate;
  uint64_t moved_term_count = 0;
  uint64_t move_bytes = 0;
  double move_seconds = 0;  // With the planning.
};

// Follows the terms through a selection. Its removals precede reorder_terms, and terms may then move to other workers.
class SelectionObserver : public TermAttachments {
 public:
  // Called concurrently. The value is in the operator's present unit.
  virtual void record_removal(const RemovedTerm& term, uint32_t thread_index) = 0;
};

// Returns the rule by which a program with a term budget selects its terms.
SelectionRule make_selection_rule(const Program& program);

// One worker's part of an operator with a budget of stored terms, without its identity and its conserved terms.
// docs/term-budget.md has the method. After any exception the object can only be destroyed.
class MatrixOperator {
 public:
  // `program` and the objects of `context` must outlive the operator. It has no terms until it is loaded or restored.
  MatrixOperator(const Program& program, const MatrixContext& context, SelectionRule rule);

  // Exactly one worker `stores_terms`.
  void load_observable(bool stores_terms = true);
  void restore_state(const OperatorState& state) { state_ = state; }
  // Keeps the terms of a chunk of write_term_chunks for the next join_workers. Thread-safe.
  void import_chunk(std::string chunk);

  // The methods from here to verify_terms are collective.
  // Divides the terms among the workers that the context has now, and verifies them. `window` is the present one, if
  // any; resume_window must follow before it continues.
  void join_workers(std::span<const double> shares, const Window* window, TermAttachments* attachments);
  // Returns true if it has kept `shares` for the next selection, which moves terms anyway. That saves building the
  // matrix again, but needs the same workers, a moderate change and spare memory.
  bool defer_shares(std::span<const double> shares);
  // Selects the terms for `window`, and builds its matrix.
  void begin_window(const Window& window, SelectionObserver* observer = nullptr);
  // Builds the matrix of the present selection again.
  void resume_window(const Window& window);
  // The next two apply parts of the present window. The state has their tallies after begin_window or verify_terms.
  void apply_layer(const Layer& layer);
  void apply_absorption(double share);
  // Counts the terms of all workers. Throws AccountingError unless their norm is the initial one less the tallies,
  // exactly. `stored_counts` receives each worker's number of nonzero terms.
  TermTotals verify_terms(std::vector<uint64_t>* stored_counts = nullptr);

  [[nodiscard]] const TermList& get_terms() const { return terms_; }
  // Whether the terms are those of the present window, and match their attachments. That begins after the selection, so
  // a tenth of them may still move to other workers.
  [[nodiscard]] bool has_placed_terms() const { return has_placed_terms_; }
  [[nodiscard]] bool has_matrix() const { return matrix_ != nullptr; }
  [[nodiscard]] const LayerMatrix& get_matrix() const { return *matrix_; }
  [[nodiscard]] const OperatorState& get_state() const { return state_; }
  [[nodiscard]] const SelectionRule& get_rule() const { return rule_; }
  // The fraction of the terms that this worker is to own.
  [[nodiscard]] double get_share() const;
  // Of the present window.
  [[nodiscard]] OperandRounding get_operand_rounding() const;
  // They count from the previous call.
  WorkCounts take_work_counts() { return std::exchange(work_counts_, {}); }

 private:
  void record_change(const NormChange& change, double& tally);
  // Collective. Sums `words` over the workers, and records the pending changes with the same messages.
  void sum_pending_changes(std::vector<uint64_t>& words);
  void refine_unit();
  void release_matrix();
  void build_matrix(const BranchTable& branches);
  // Moves the terms to their owners under the map that `choose_map` returns, if any.
  void redistribute_terms(TermAttachments* attachments, const std::function<std::optional<TermMap>()>& choose_map);
  // The next two are collective. Keeps the map for the new ranks if all workers have one, so that few terms move.
  void renumber_owners();
  [[nodiscard]] uint64_t hash_selection() const;

  const Program& program_;
  MatrixContext context_;
  SelectionRule rule_;
  OperatorState state_;
  TermList terms_;
  std::vector<double> shares_;
  uint32_t rank_ = 0;           // Under `shares_` and `map_`.
  std::optional<TermMap> map_;  // Absent on a single worker.
  bool has_placed_terms_ = false;
  std::unique_ptr<LayerMatrix> matrix_;
  std::optional<LayerStepper> stepper_;
  WorkCounts work_counts_;
  // In the order in which the tallies must add them. Those of absorptions are not summed over the workers yet.
  std::vector<std::variant<NormChange, AbsorbedNorms>> pending_changes_;

  std::mutex import_mutex_;  // Guards the next two.
  std::deque<std::string> imported_chunks_;
  Reservation import_reservation_;
};

}  // namespace paulimesh::matrix

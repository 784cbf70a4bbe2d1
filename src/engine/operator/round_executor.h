#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>

#include "engine/operator/term_set.h"
#include "engine/operator/worker_operator.h"

namespace paulimesh {

// A growth step, as a RoundExecutor needs it before the first round.
struct StepDescription {
  size_t program_step = 0;
  std::span<const Operation> operations;
  bool is_backward = false;
  const Round* next_round = nullptr;  // The first operation of the next step, if that is a round on the same terms.
  // These three are as in the ScalingContext of the step's sweep.
  const Evaluator* evaluator = nullptr;
  double value_scale = 1;
  std::optional<size_t> adjoint_state = std::nullopt;
  // These two are totals over all workers before the step.
  uint64_t branch_count = 0;
  uint64_t term_count = 0;
};

// A step's list of operations, the position in it after a scaling span, and the basis in which the scaling pass
// evaluates the terms, or null. Passes with equal keys multiply a term by the same factor.
using ScalingKey = std::tuple<const void*, size_t, const void*>;

// Applies the rounds and scaling passes of one RoundPath to a worker's terms. For each scaling span, StepRunner calls
// run_group for each round group, then scale_terms, and finish_span once the workers have summed their totals.
class RoundExecutor {
 public:
  virtual ~RoundExecutor() = default;

  virtual void start_step(const StepDescription& step) = 0;
  // Collective. Applies the rounds [first_round, end_round) of `scaling_span`, which starts `position` operations into
  // the step.
  virtual void run_group(const ScalingSpan& scaling_span, size_t first_round, size_t end_round, size_t position) = 0;
  // Runs the scaling pass, with its own ScalingContext::dictionaries. A pass without `key` only verifies the terms.
  virtual void scale_terms(ScalingContext context, const std::optional<ScalingKey>& key) = 0;
  // Adds this worker's part of the totals that only finish_span reads.
  virtual void report_resources(StepTotals& totals) const = 0;
  // Collective. `precedes_rounds` is set if the pass was a sweep, and further rounds follow on the same terms.
  virtual void finish_span(const StepTotals& totals, bool precedes_rounds) = 0;

  // Replaces the table with an empty one.
  virtual void clear_terms() = 0;
  // Moves all terms into WorkerOperator::table.
  virtual void restore_table() = 0;
  // Collective. Restores the table, and discards everything that refers to its slots.
  virtual void release_cache() = 0;
  // Collective. Like release_cache, before a move of terms after which this worker has about `expected_count`. If the
  // table could exceed the memory, the terms stay in their buckets.
  virtual void prepare_move(uint64_t /*expected_count*/) { release_cache(); }
  // Makes an empty operator use buckets if this path has any. `even_modes` is a result of list_streamed_modes.
  virtual void create_empty_buckets(std::span<const Mode> /*even_modes*/) {}
  // Returns RunState::streamed_modes.
  [[nodiscard]] virtual ModeList list_streamed_modes() const { return {}; }
  [[nodiscard]] virtual uint64_t get_cache_bytes() const = 0;
  // Whether the work of each task of the next pass follows from a stored term count of at most `max_term_count`.
  [[nodiscard]] virtual bool has_short_tasks(uint64_t max_term_count) const = 0;
  // The result is valid until the next call of another non-const method.
  virtual TermSet& get_term_set() = 0;
};

}  // namespace paulimesh

#include "engine/streaming/single_round_executor.h"

namespace paulimesh {

void SingleRoundExecutor::start_step(const StepDescription& step) {
  is_backward_ = step.is_backward;
  streams_.start_step(step);
}

void SingleRoundExecutor::run_group(const ScalingSpan& scaling_span, size_t first_round, size_t end_round,
                                    size_t /*position*/) {
  for (const RoundTable& round : std::span(scaling_span.rounds).subspan(first_round, end_round - first_round)) {
    if (!streams_.run_round(scaling_span, round)) rounds_.run_round(scaling_span, round, is_backward_);
  }
  if (streams_.defers_sweep()) restore_table();
}

void SingleRoundExecutor::scale_terms(ScalingContext context, const std::optional<ScalingKey>& key) {
  if (!key && has_buckets()) return streams_.get_terms().add_term_totals();
  if (key) {
    const std::pair scaling(*key, is_backward_);
    const bool repeats_scaling = std::exchange(latest_scaling_, scaling) == scaling;
    context.dictionaries = terms_.table->prepare_factor_codes(repeats_scaling && !has_buckets());
  }
  const bool is_sweep = key && !context.keeps_adjoints;
  if (!streams_.finish_scaling()) {
    terms_.scale_blocks(context);
  } else if (is_sweep && streams_.defers_sweep()) {
    sweep_scaled_terms(context);
  }
  if (context.cutoff == kNoCutoff || has_buckets()) return;
  terms_.orbits ? terms_.table->erase_zero_terms() : terms_.table->reclaim_slots();
}

void SingleRoundExecutor::sweep_scaled_terms(const ScalingContext& context) {
  // The pass counts the terms and their norm again.
  for (Workspace& workspace : terms_.workspaces) {
    StepTotals& totals = workspace.totals;
    totals.retained_norm = totals.swept_count = totals.retained_count = totals.derivative_count = 0;
    totals.swept_stored_count = totals.stored_count = 0;
  }
  const ScalingSpan empty_span = build_scaling_span({}, false, terms_.format, terms_.algebra);
  terms_.scale_blocks({context.table, empty_span, context.cutoff, context.evaluator, context.value_scale,
                       context.adjoint_state, nullptr, context.orbits});
}

void SingleRoundExecutor::prepare_move(uint64_t expected_count) {
  BucketedTerms& terms = streams_.get_terms();
  streams_.discard_bucket_function();
  if (terms.has_memory_for_table(expected_count)) terms.restore_table();
}

void SingleRoundExecutor::clear_terms() {
  streams_.get_terms().discard_terms();
  terms_.clear_terms();
}

ModeList SingleRoundExecutor::list_streamed_modes() const {
  return has_buckets() ? streams_.get_terms().get_order().list_even_modes() : ModeList();
}

TermSet& SingleRoundExecutor::get_term_set() {
  if (has_buckets()) return bucket_terms_;
  return table_terms_;
}

}  // namespace paulimesh

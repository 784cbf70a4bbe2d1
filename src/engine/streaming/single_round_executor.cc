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
}

void SingleRoundExecutor::scale_terms(ScalingContext context, const std::optional<ScalingKey>& key) {
  if (key) {
    const std::pair scaling(*key, is_backward_);
    const bool repeats_scaling = std::exchange(latest_scaling_, scaling) == scaling;
    context.dictionaries = terms_.table->prepare_factor_codes(repeats_scaling && get_bucketed_terms() == nullptr);
  }
  if (!streams_.finish_scaling()) terms_.scale_blocks(context);
  if (context.cutoff != kNoCutoff && get_bucketed_terms() == nullptr) terms_.table->reclaim_slots();
}

void SingleRoundExecutor::clear_terms() {
  streams_.get_terms().discard_terms();
  terms_.clear_terms();
}

const BucketedTerms* SingleRoundExecutor::get_bucketed_terms() const {
  return streams_.get_terms().has_terms() ? &streams_.get_terms() : nullptr;
}

}  // namespace paulimesh

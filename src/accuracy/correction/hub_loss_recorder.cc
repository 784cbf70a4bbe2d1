#include "accuracy/correction/hub_loss_recorder.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "accuracy/correction/basis_segment.h"

namespace paulimesh {

bool HubLossRecorder::has_hub_in_first_repetition() const {
  const Program& program = context_.program;
  correction::BasisSegment segment;
  for (correction::ProgramPosition position;; position = {segment.end.first, segment.end.second + 1}) {
    segment = correction::find_basis_segment(program, position, segment, context_.options.cancelled,
                                             context_.terms.context.budget);
    if (!segment.hubs.is_hub.empty()) return true;
    // Every segment but the last one of the repetition ends before a basis change.
    if (segment.end.second == program.steps[segment.end.first].operations->size()) return false;
  }
}

void HubLossRecorder::begin_step(const ScheduledStep& /*step*/) {
  if (!has_hub_) has_hub_ = has_hub_in_first_repetition();
  initial_truncated_norm_ = context_.run.balance.get_truncated_norm();
  initial_truncated_l1_ = context_.run.balance.truncated_l1;
}

// The measured norm is a difference of retained norms, so it can be 0 below their rounding error. There it is replaced
// by a bound: no truncated magnitude exceeds the cutoff.
double HubLossRecorder::compute_step_truncated_norm() const {
  const NormBalance& balance = context_.run.balance;
  const Truncation& truncation = context_.terms.truncation;
  const double rounding_error = std::numeric_limits<double>::epsilon() * convert_to_double(balance.retained_norm);
  const double bound =
      std::max(truncation.cutoff, truncation.branch_cutoff) * (balance.truncated_l1 - initial_truncated_l1_);
  return std::max(balance.get_truncated_norm() - initial_truncated_norm_, std::min(rounding_error, bound));
}

void HubLossRecorder::end_step(const ScheduledStep& step) {
  NormBalance& balance = context_.run.balance;
  balance.truncated_l2 += std::sqrt(compute_step_truncated_norm());
  if (!context_.program.steps[step.program_step].ends_repetition) return;
  RunResult& result = context_.run.result;
  result.error_scales.truncated_l2.resize(result.steps.size(), balance.truncated_l2 / context_.scales.operator_scale);
  if (has_hub_.value_or(false))
    result.error_scales.effective_l1.resize(result.steps.size(), result.steps.back().truncated_l1);
}

}  // namespace paulimesh

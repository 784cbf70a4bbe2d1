#include "accuracy/correction/hub_loss_recorder.h"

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
}

void HubLossRecorder::end_step(const ScheduledStep& step) {
  if (!has_hub_.value_or(false) || !context_.program.steps[step.program_step].ends_repetition) return;
  RunResult& result = context_.run.result;
  result.error_scales.effective_l1.resize(result.steps.size(), result.steps.back().truncated_l1);
}

}  // namespace paulimesh

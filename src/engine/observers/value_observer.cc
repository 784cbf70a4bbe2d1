#include "engine/observers/value_observer.h"

#include "engine/records/step_records.h"

namespace paulimesh {

void ValueObserver::record_pass(const ScalingPass& pass, std::span<const WideFixedPoint> sums) {
  if (pass.evaluator == nullptr || pass.step.state_index != 0) return;
  const auto& [program, options, scales, terms, run] = context_;
  RunResult& result = run.result;
  for (size_t state = 0; state < result.values.size(); ++state) {
    const double scaled_value = convert_to_double(sums[state]) / scales.value_scale + terms.identity_coefficient;
    result.values[state].push_back(scaled_value / scales.operator_scale);
  }
  if (result.steps.empty()) result.norm_scale = choose_norm_scale(program);
  const uint64_t layer = program.steps[pass.step.program_step].end_layer;
  result.steps.push_back(run.balance.make_record(layer, scales.operator_scale, result.norm_scale));
  add_conserved_terms(program.conserved_terms, *pass.evaluator, result);
}

}  // namespace paulimesh

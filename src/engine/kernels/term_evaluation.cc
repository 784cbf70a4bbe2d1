#include "engine/kernels/term_evaluation.h"

#include "engine/kernels/kernels.h"

namespace paulimesh {

double add_expectations(const TermEvaluation& evaluation, double coefficient, uint64_t orbit_size,
                        Workspace& workspace) {
  // With Slater determinants, the evaluation of a single task can take minutes.
  check_cancellation(workspace.cancelled);
  const Evaluator& evaluator = *evaluation.evaluator;
  std::vector<double>& values = workspace.expectations;
  values.assign(evaluator.get_state_count(), 0);
  evaluator.add_image_expectations(workspace.modes, workspace.product, values);
  // The elements reach each string of the orbit equally often.
  const uint32_t order = evaluation.orbits != nullptr ? evaluation.orbits->get_order() : 1;
  const auto stabilizer_order = static_cast<int>(order / orbit_size);
  for (size_t state = 0; state < values.size(); ++state)
    workspace.sums[state] +=
        convert_to_wide_fixed_point(values[state] / stabilizer_order * evaluation.value_scale * coefficient);
  // The adjoint is the value in the mean of the state's images, so it is symmetric like the coefficient.
  return evaluation.adjoint_state ? values[*evaluation.adjoint_state] * evaluation.value_scale / order : 0;
}

}  // namespace paulimesh

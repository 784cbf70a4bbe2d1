#include "circuit/qasm/angle_reduction.h"

#include <cmath>

#include "circuit/model/input_limits.h"
#include "circuit/qasm/value.h"

namespace paulimesh::qasm {
namespace {

constexpr uint32_t kFirstPseudoParameter = uint32_t{1} << 31;
static_assert(kMaxQasmExpansionStepCount < kFullTurnParameter - kFirstPseudoParameter, "each reduction takes a step");

bool is_multiple_of_full_turn(const ParameterTerm& term) {
  return term.parameter >= kFirstPseudoParameter && term.scale == std::floor(term.scale);
}

}  // namespace

LinearExpression AngleReducer::reduce_angle(LinearExpression angle) {
  std::erase_if(angle.terms, is_multiple_of_full_turn);
  ParameterTerm reduction{kFirstPseudoParameter + pseudo_parameter_count_++, 1};
  LinearExpression resolved = angle;
  if (resolved.terms.back().parameter == kFullTurnParameter) {
    resolved.constant += resolved.terms.back().scale * kFullTurn;
    resolved.terms.pop_back();
  }
  if (resolved.terms.back().parameter < kFirstPseudoParameter) {
    const auto [minimum, maximum] = angle_checker_->compute_bounds(resolved);
    const double turn_count = std::floor(minimum / kFullTurn);
    if (turn_count == std::floor(maximum / kFullTurn)) reduction = {kFullTurnParameter, -turn_count};
  }
  LinearExpression addend;
  if (reduction.scale != 0) addend.terms.push_back(reduction);
  return angle + addend;
}

void remove_phase_turns(const NamedGate& gate, std::span<LinearExpression> angles) {
  if (angles.empty()) return;
  const std::string_view name = gate.name.substr(gate.name.starts_with('c') ? 1 : 0);
  const bool is_phase_gate = name == "p" || name == "u1" || name == "u2" || name.starts_with("phaseshift");
  if (!is_phase_gate && name != "u" && name != "u3") return;
  for (LinearExpression& angle : angles.subspan(is_phase_gate ? 0 : 1)) {
    std::erase_if(angle.terms, is_multiple_of_full_turn);
  }
}

// A full turn of a rotation is a global phase.
void resolve_angle_reductions(UnitaryGate& gate) {
  for (Rotation& rotation : gate.rotations) {
    for (auto& terms = rotation.parameter_terms; !terms.empty() && terms.back().parameter >= kFirstPseudoParameter;
         terms.pop_back()) {
      if (is_multiple_of_full_turn(terms.back())) continue;
      if (terms.back().parameter != kFullTurnParameter) {
        throw InputValueRequired(
            "the circuit is not linear in its inputs: this gate depends on the reduction of an angle modulo 2 pi, "
            "which differs between the parameter points; use the type float, or one point in each job");
      }
      rotation.constant += std::remainder(terms.back().scale, 1) * kFullTurn;
    }
  }
}

}  // namespace paulimesh::qasm

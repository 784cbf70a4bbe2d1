#pragma once

#include <cstdint>

#include "engine/correlators/amplitude_table.h"
#include "engine/correlators/correlator_pass.h"
#include "engine/correlators/mode_actions.h"
#include "engine/correlators/phase_subgroup.h"

namespace paulimesh {

// Applies operators to a product of Pauli eigenstates. A string maps it to a phase times the state in which the qubits
// of a mask have the opposite eigenvalues, so the operator's terms add up by mask. Tag qubits select the factor.
class StateAction {
 public:
  // `group` must outlive the action.
  StateAction(const Basis& basis, const ProductState& state, const SymmetryGroup& group);

  // Collective. The amplitudes are multiplied by CorrelatorPass::get_scale.
  void visit_masks(CorrelatorPass& pass, const AmplitudeTable::MaskVisitor& visit_mask) const;

 private:
  struct alignas(kCacheLineBytes) Scratch {
    ModeList image;
    ModeActions::Mask mask{};
    PhaseSubgroup::QubitFlags flags{};
  };

  void add_orbit(const CorrelatorPass::Term& term, CorrelatorPass& pass, Scratch& scratch, AmplitudeTable& table) const;

  Algebra algebra_;
  size_t mask_word_count_;
  const SymmetryGroup* group_;
  ModeActions actions_;
  PhaseSubgroup subgroup_;
};

}  // namespace paulimesh

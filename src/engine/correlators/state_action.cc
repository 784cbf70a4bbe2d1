#include "engine/correlators/state_action.h"

#include <optional>

namespace paulimesh {

StateAction::StateAction(const Basis& basis, const ProductState& state, const SymmetryGroup& group)
    : algebra_(basis.algebra),
      mask_word_count_((state.bloch_vectors.size() + 63) / 64),
      group_(&group),
      actions_(basis, state),
      subgroup_(actions_, group) {}

void StateAction::add_orbit(const CorrelatorPass::Term& term, CorrelatorPass& pass, Scratch& scratch,
                            AmplitudeTable& table) const {
  const bool has_images = term.element_count > 1;
  std::optional<FixedPoint> coefficient;
  for (const uint32_t index : subgroup_.get_coset_elements()) {
    std::span<const Mode> image = term.modes;
    if (index != 0) {
      if (!has_images) return;
      scratch.image.resize(image.size());
      std::ranges::transform(image, scratch.image.begin(),
                             [&](Mode mode) { return group_->elements[index].images[mode]; });
      image = scratch.image;
    }
    const auto [real, imaginary] = has_images ? subgroup_.sum_image_phases(image, scratch.flags) : std::array{1, 0};
    if (real == 0 && imaginary == 0) continue;

    ModeActions::Flip flip = actions_.apply_product(image, scratch.mask);
    flip.phase += has_imaginary_phase(algebra_, term.modes) ? 1 : 0;
    if (index != 0) {
      const ModePermutation& element = group_->elements[index];
      flip.phase += element.negates_observable ? 2 : 0;
      for (const Mode mode : term.modes) flip.phase += 2 * element.is_negated[mode];
    }
    if (!coefficient) coefficient = convert_to_fixed_point(term.coefficient / pass.count_stabilizers(term));
    const FixedPoint value = (flip.phase & 2) != 0 ? -*coefficient : *coefficient;
    const bool is_imaginary = (flip.phase & 1) != 0;
    table.add_amplitude(scratch.mask.data(), flip.factor,
                        {value * static_cast<FixedPoint>(is_imaginary ? -imaginary : real),
                         value * static_cast<FixedPoint>(is_imaginary ? real : imaginary)},
                        term.thread_index);
  }
}

void StateAction::visit_masks(CorrelatorPass& pass, const AmplitudeTable::MaskVisitor& visit_mask) const {
  AmplitudeTable table(pass.get_execution(), mask_word_count_, mask_word_count_);
  std::vector<Scratch> scratch(pass.get_thread_count());
  pass.visit_terms([&](const CorrelatorPass::Term& term) { add_orbit(term, pass, scratch[term.thread_index], table); });
  table.visit_masks(visit_mask);
}

}  // namespace paulimesh

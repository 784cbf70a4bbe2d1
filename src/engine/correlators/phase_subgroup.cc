#include "engine/correlators/phase_subgroup.h"

#include <algorithm>
#include <set>
#include <utility>

namespace paulimesh {

PhaseSubgroup::PhaseSubgroup(const ModeActions& actions, const SymmetryGroup& group)
    : modes_(actions.get_mode_count()) {
  if (group.get_order() == 1) return;
  std::vector<const ModePermutation*> elements;
  if (assign_qubits(actions)) {
    for (const ModePermutation& element : group.elements) {
      if (preserves_flips(actions, element)) elements.push_back(&element);
    }
  }
  if (elements.empty() || elements.size() > kMaxOrder) elements = {group.elements.data()};
  for (const ModePermutation* element : std::span(elements).subspan(1)) add_element(actions, *element);

  coset_elements_.clear();
  std::set<std::vector<Mode>> covered_images;
  for (uint32_t index = 0; index < group.get_order(); ++index) {
    if (covered_images.erase(group.elements[index].images) != 0) continue;
    coset_elements_.push_back(index);
    for (const ModePermutation* element : std::span(elements).subspan(1)) {
      std::vector<Mode> images = group.elements[index].images;
      for (Mode& image : images) image = element->images[image];
      covered_images.insert(std::move(images));
    }
  }
}

bool PhaseSubgroup::assign_qubits(const ModeActions& actions) {
  QubitFlags mode_counts{};
  for (size_t mode = 0; mode < modes_.size(); ++mode) {
    const std::vector<uint32_t> qubits = actions.list_flipped_qubits(static_cast<Mode>(mode));
    if (qubits.size() > 1 || (qubits.size() == 1 && ++mode_counts[qubits[0]] > 2)) return false;
    if (!qubits.empty()) modes_[mode].qubit = qubits[0];
  }
  return true;
}

// Each mode stays, or is exchanged with the other mode of its qubit, from which it differs by that qubit's Z.
bool PhaseSubgroup::preserves_flips(const ModeActions& actions, const ModePermutation& element) const {
  for (size_t mode = 0; mode < modes_.size(); ++mode) {
    if (element.images[mode] != mode && !actions.has_same_flip(static_cast<Mode>(mode), element.images[mode], true))
      return false;
  }
  return true;
}

// If a string has both modes of a qubit, their exchange adds a sign.
void PhaseSubgroup::add_element(const ModeActions& actions, const ModePermutation& element) {
  observable_exponents_[order_] = element.negates_observable ? 2 : 0;
  for (size_t mode = 0; mode < modes_.size(); ++mode) {
    const Mode image = element.images[mode];
    const uint32_t exponent =
        actions.get_phase(image) + 2 * element.is_negated[mode] - actions.get_phase(static_cast<Mode>(mode));
    modes_[mode].exponents[0][order_] = static_cast<uint8_t>(exponent);
    modes_[mode].exponents[1][order_] = static_cast<uint8_t>(exponent + (image != mode ? 2 : 0));
  }
  ++order_;
}

std::array<int32_t, 2> PhaseSubgroup::sum_image_phases(std::span<const Mode> modes, QubitFlags& flags) const {
  if (order_ == 1) return {1, 0};
  Exponents exponents = observable_exponents_;
  for (const Mode mode : modes) exponents += modes_[mode].exponents[std::exchange(flags[modes_[mode].qubit], 1)];
  for (const Mode mode : modes) flags[modes_[mode].qubit] = 0;
  std::array<int32_t, 4> counts{};
  for (size_t element = 0; element < order_; ++element) ++counts[exponents[element] % 4];
  return {counts[0] - counts[2], counts[1] - counts[3]};
}

}  // namespace paulimesh

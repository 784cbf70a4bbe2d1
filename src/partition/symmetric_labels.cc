#include "partition/symmetric_labels.h"

#include <algorithm>

#include "partition/label_selection.h"

namespace paulimesh {
namespace {

// Replaces each mode by the first of its orbit. Two equal modes cancel.
ModeList project_modes(const ModeList& modes, std::span<const Mode> first_modes) {
  ModeList projected;
  for (const Mode mode : modes) {
    const auto position = std::ranges::lower_bound(projected, first_modes[mode]);
    if (position != projected.end() && *position == first_modes[mode]) {
      projected.erase(position);
    } else {
      projected.insert(position, first_modes[mode]);
    }
  }
  return projected;
}

}  // namespace

std::vector<Label> select_symmetric_labels(const SymmetryGroup& symmetry, const TrafficModel& model,
                                           std::span<const CompiledTerm> terms, std::span<const Label> current_labels,
                                           double bit_cost) {
  if (symmetry.get_order() == 1) return select_mode_labels(model, terms, current_labels, bit_cost);
  ModeList first_modes = symmetry.elements.front().images;
  for (const ModePermutation& element : symmetry.elements) {
    for (size_t mode = 0; mode < first_modes.size(); ++mode)
      first_modes[mode] = std::min(first_modes[mode], element.images[mode]);
  }

  std::vector<CompiledTerm> projected_terms;
  for (const CompiledTerm& term : terms) projected_terms.push_back({project_modes(term.modes, first_modes)});
  std::vector<ModeList> generators(model.gates.size());
  TrafficModel projected_model = model;
  projected_model.gates_of_mode.assign(first_modes.size(), {});
  for (uint32_t gate = 0; gate < generators.size(); ++gate) {
    generators[gate] = project_modes(*model.gates[gate].generator, first_modes);
    projected_model.gates[gate].generator = &generators[gate];
    for (const Mode mode : generators[gate]) projected_model.gates_of_mode[mode].push_back(gate);
  }

  std::vector<Label> labels = select_mode_labels(projected_model, projected_terms, current_labels, bit_cost);
  for (size_t mode = 0; mode < labels.size(); ++mode) labels[mode] = labels[first_modes[mode]];
  return labels;
}

}  // namespace paulimesh

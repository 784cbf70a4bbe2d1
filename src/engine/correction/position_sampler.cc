#include "engine/correction/position_sampler.h"

#include <cmath>

#include "engine/correction/mode_algebra.h"

namespace paulimesh::correction {
namespace {

double compute_half_tangent(const StageGate& gate) { return gate.constants.sine / (1 + gate.constants.cosine); }

}  // namespace

double PositionSampler::draw_uniform() {
  sample_.random_state = mix_bits(sample_.random_state + 1);
  return convert_to_uniform(sample_.random_state);
}

// Half a gate is cos x (1 + tan x i G), and the path takes its second term with the odds |tan|, given that it takes at
// least one. The gates commute, so the same ones anticommute with every string of the path.
PositionSampler::Path PositionSampler::sample_path(Algebra algebra, const Stage& stage, uint32_t gate_index,
                                                   std::span<const Mode> modes) {
  gate_indices_.clear();
  double squared_cosine = 1;
  double l1_factor = 1;
  stage.masks.visit_strings(modes, 0, [&](uint32_t index) {
    // StageTables::gate_factors accounts for the branch's own gate.
    if (index == gate_index) return;
    gate_indices_.push_back(index);
    squared_cosine *= (1 + stage.gates[index].constants.cosine) / 2;
    l1_factor *= 1 + std::abs(compute_half_tangent(stage.gates[index]));
  });
  Path path{.branch_factor = std::sqrt(squared_cosine)};
  path.path_factor = path.branch_factor * (l1_factor - 1);
  path_modes_.assign(modes.begin(), modes.end());
  bool has_branched = false;
  for (const uint32_t index : gate_indices_) {
    const StageGate& gate = stage.gates[index];
    const double tangent = compute_half_tangent(gate);
    // The shares of the 1-norm of the remaining paths. Without a branch so far, the path without any is excluded.
    const double total_l1 = l1_factor - (has_branched ? 0 : 1);
    l1_factor /= 1 + std::abs(tangent);
    const bool is_forced = !has_branched && index == gate_indices_.back();
    if (!is_forced && draw_uniform() * total_l1 >= std::abs(tangent) * l1_factor) continue;
    has_branched = true;
    product_modes_.resize(path_modes_.size() + gate.generator.size());
    const ModeProduct product = multiply_modes(algebra, gate.generator, path_modes_, product_modes_.data());
    path_modes_.assign(product_modes_.begin(), product_modes_.begin() + product.length);
    path.path_factor *= convert_phase_to_sign(product.phase + ((tangent < 0) == (index < gate_index) ? 1 : 3));
  }
  path.path_modes = path_modes_;
  return path;
}

}  // namespace paulimesh::correction

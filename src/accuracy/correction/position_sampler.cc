#include "accuracy/correction/position_sampler.h"

#include <cmath>
#include <ranges>

#include "accuracy/correction/mode_algebra.h"

namespace paulimesh::correction {
namespace {

double compute_half_tangent(const StageGate& gate) { return gate.constants.sine / (1 + gate.constants.cosine); }

}  // namespace

double PositionSampler::draw_uniform() {
  sample_.random_state = mix_bits(sample_.random_state + 1);
  return convert_to_uniform(sample_.random_state);
}

// Half a gate is cos x (1 + tan x i G), and the path takes its second term with the odds |tan|. The gates commute, so
// the same ones anticommute with every string of the path. Two evaluated branches reach the product of their generators
// with opposite signs, so only the paths with two such gates or an earlier one are sampled.
PositionSampler::Path PositionSampler::sample_path(Algebra algebra, const Stage& stage, uint32_t first_evaluated_index,
                                                   uint32_t gate_index, std::span<const Mode> modes) {
  gates_.clear();
  double squared_cosine = 1;
  stage.masks.visit_strings(modes, 0, [&](uint32_t index) {
    // StageTables::gate_decays accounts for the branch's own gate.
    if (index == gate_index) return;
    gates_.push_back({index, compute_half_tangent(stage.gates[index])});
    squared_cosine *= (1 + stage.gates[index].constants.cosine) / 2;
  });
  const auto count_required_after = [&](const PathGate& gate, size_t required_count) -> size_t {
    return required_count == 2 && gate.index >= first_evaluated_index ? 1 : 0;
  };
  PathNorms norms = {1, 0, 0};
  for (PathGate& gate : gates_ | std::views::reverse) {
    gate.later_norms = norms;
    for (size_t count = 0; count < norms.size(); ++count)
      norms[count] += std::abs(gate.tangent) * gate.later_norms[count_required_after(gate, count)];
  }
  size_t required_count = 2;
  Path path{.branch_factor = std::sqrt(squared_cosine)};
  path.path_factor = path.branch_factor * norms[required_count];
  path_modes_.assign(modes.begin(), modes.end());
  for (const PathGate& gate : gates_) {
    const double included_l1 = std::abs(gate.tangent) * gate.later_norms[count_required_after(gate, required_count)];
    if (draw_uniform() * (included_l1 + gate.later_norms[required_count]) >= included_l1) continue;
    required_count = count_required_after(gate, required_count);
    const ModeList& generator = stage.gates[gate.index].generator;
    product_modes_.resize(path_modes_.size() + generator.size());
    const ModeProduct product = multiply_modes(algebra, generator, path_modes_, product_modes_.data());
    path_modes_.assign(product_modes_.begin(), product_modes_.begin() + product.length);
    path.path_factor *=
        convert_phase_to_sign(product.phase + ((gate.tangent < 0) == (gate.index < gate_index) ? 1 : 3));
  }
  path.path_modes = path_modes_;
  return path;
}

}  // namespace paulimesh::correction

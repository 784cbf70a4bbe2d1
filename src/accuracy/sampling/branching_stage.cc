#include "accuracy/sampling/branching_stage.h"

namespace paulimesh::sampling {

BranchingStage::BranchingStage(const Basis& basis, const Round& round) {
  std::vector<ModeList> generators;
  for (const CompiledGate& gate : round.gates) {
    if (gate.angle == 0) continue;
    const GateConstants constants = compute_gate_constants(gate.angle);
    generators.push_back(gate.generator);
    entries_.push_back(
        {&gate.generator, constants.sine, 1 - constants.cosine, static_cast<uint32_t>(generators.size())});
  }
  masks_ = correction::AnticommutationMasks(basis.algebra, basis.modes.size(), generators);
}

BranchingStage::BranchingStage(const Basis& basis, const NoiseLayer& layer) {
  std::vector<ModeList> strings;
  for (const auto& channel : layer.channels) {
    if (const auto* damping = std::get_if<CompiledDamping>(&channel)) {
      strings.insert(strings.end(), {damping->z_modes, damping->x_modes});
      const auto end_index = static_cast<uint32_t>(strings.size());
      entries_.push_back({nullptr, 0, 1 - std::sqrt(1 - damping->gamma), end_index});
      entries_.push_back({&damping->z_modes, damping->gamma * damping->z_sign, damping->gamma, end_index});
      continue;
    }
    const auto& errors = std::get<CompiledPauliChannel>(channel).errors;
    const auto end_index = static_cast<uint32_t>(strings.size() + errors.size());
    for (const CompiledPauliChannel::Error& error : errors) {
      strings.push_back(error.modes);
      entries_.push_back({nullptr, 0, 2 * error.probability, end_index});
    }
  }
  masks_ = correction::AnticommutationMasks(basis.algebra, basis.modes.size(), strings);
}

}  // namespace paulimesh::sampling

#include "engine/layers/decay_table.h"

#include <algorithm>
#include <map>
#include <utility>

namespace paulimesh::layers {

DecayTable::Layout::Layout(std::span<const matrix::Layer> layers) {
  constexpr size_t kMinUniformCount = 16;
  std::map<ModeList, std::pair<const ModeList*, int64_t>> totals;
  for (const matrix::Layer& layer : layers) {
    for (const matrix::LayerStructure::Gate& gate : layer.structure->gates) {
      auto& [generator, attenuation] = totals[gate.generator];
      generator = &gate.generator;
      attenuation += static_cast<int64_t>(compute_gate_constants(layer.get_angle(gate)).attenuation);
    }
  }
  std::map<int64_t, std::vector<const ModeList*>> generators_by_attenuation;
  for (const auto& [modes, total] : totals) generators_by_attenuation[total.second].push_back(total.first);
  for (const bool is_uniform : {true, false}) {
    first_mixed_word = generators.size() / 64;
    for (const auto& [attenuation, members] : generators_by_attenuation) {
      if ((members.size() >= kMinUniformCount) != is_uniform) continue;
      generators.insert(generators.end(), members.begin(), members.end());
      if (is_uniform) generators.resize((generators.size() + 63) / 64 * 64);
      attenuations.resize(generators.size(), attenuation);
    }
  }
  word_count = (generators.size() + 63) / 64;
}

DecayTable::DecayTable(MemoryBudget& budget, const OrbitMap& orbits, std::span<const matrix::Layer> layers)
    : layout_(layers), masks_(budget, orbits, layout_.generators) {
  for (uint32_t index = 0; index < orbits.get_mode_count(); ++index) {
    const auto mode = static_cast<Mode>(index);
    max_mode_attenuation_ = std::max(max_mode_attenuation_, compute_attenuation({&mode, 1}));
  }
}

}  // namespace paulimesh::layers

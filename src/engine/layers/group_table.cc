#include "engine/layers/group_table.h"

#include <algorithm>
#include <cmath>
#include <iterator>

namespace paulimesh::layers {
namespace {

// The least source has at least 2^this operand units, so rounding changes a branch by at most a 64th of the cutoff.
constexpr int kOperandBitCount = 5;
constexpr double kMaxMagnitude = INT32_MAX;

double compute_tangent(double angle) {
  const GateConstants constants = compute_gate_constants(angle);
  return constants.sine / constants.cosine;
}

// `hashes` is a result of OrbitHasher::hash_images.
GroupTable::HashPrefixes extract_prefixes(const uint64_t* hashes, uint32_t first_element, uint32_t order,
                                          bool is_gate) {
  GroupTable::HashPrefixes prefixes{};
  for (uint32_t lane = 0; lane < GroupTable::HashPrefixes::kLaneCount; ++lane) {
    const uint64_t prefix = first_element + lane < order ? hashes[first_element + lane] >> 48 : (is_gate ? 0xffff : 0);
    prefixes.lanes[lane] = static_cast<int16_t>(prefix ^ (is_gate ? 0x8000 : 0));
  }
  return prefixes;
}

}  // namespace

GroupTable::GroupTable(const matrix::MatrixContext& context, const LayerPlan& plan, const LayerGroup& group,
                       int64_t max_mode_attenuation)
    : group_(group), min_path_amplitude_(plan.cutoff) {
  const OrbitMap& orbits = context.hasher.get_orbits();
  size_t max_generator_length = 0;
  for (const matrix::Layer& layer : group.layers) {
    std::vector<const ModeList*> generators(layer.structure->gates.size());
    std::ranges::transform(layer.structure->gates, generators.begin(),
                           [](const auto& gate) { return &gate.generator; });
    layers_.push_back({matrix::BranchTable(context, {layer}),
                       GateMasks(context.budget, orbits, generators),
                       DecayTable(context.budget, orbits, {&layer, 1}),
                       {},
                       {},
                       {},
                       {},
                       {0}});
    for (const matrix::LayerStructure::Gate& gate : layer.structure->gates) {
      layers_.back().branch_codes.push_back(2 * gate.angle_class + (gate.is_negated ? 1 : 0));
      std::ranges::copy(gate.generator, std::back_inserter(layers_.back().generator_modes));
      layers_.back().generator_offsets.push_back(layers_.back().generator_modes.size());
      max_generator_length = std::max(max_generator_length, gate.generator.size());
    }
    layers_.back().labels.resize(layer.structure->gates.size());
    for (uint32_t gate = 0; gate < generators.size(); ++gate) {
      for (uint32_t first = 0; first < orbits.get_order(); first += HashPrefixes::kLaneCount) {
        layers_.back().hash_prefixes.push_back(
            extract_prefixes(layers_.back().branches.get_hashes(gate), first, orbits.get_order(), true));
      }
    }
  }
  std::vector<uint64_t> hashes(context.hasher.get_hash_count());
  for (uint32_t first = 0; first < orbits.get_order(); first += HashPrefixes::kLaneCount) {
    for (uint32_t index = 0; index < orbits.get_mode_count(); ++index) {
      const auto mode = static_cast<Mode>(index);
      context.hasher.hash_images({&mode, 1}, hashes.data());
      mode_prefixes_.push_back(extract_prefixes(hashes.data(), first, orbits.get_order(), false));
    }
  }

  const std::vector<double>& angles = group.layers.front().angles;
  const double max_tangent = compute_tangent(angles.back());
  rounding_ = matrix::OperandRounding(std::clamp(std::ilogb(plan.cutoff / max_tangent) - kOperandBitCount, 0, 24));
  const double unit = get_operand_unit();
  for (const double angle : angles) {
    const double tangent = compute_tangent(angle);
    const auto min_magnitude =
        static_cast<int64_t>(std::min(std::floor(plan.cutoff / tangent / unit + 0.5) * unit, 2 * kMaxMagnitude));
    branches_.push_back({tangent, min_magnitude});
    branches_.push_back({-tangent, min_magnitude});
  }
  const OrbitSizes orbit_sizes(orbits.get_order());
  for (uint32_t code = 0; code < orbit_sizes.get_code_count(); ++code) {
    for (const auto& [tangent, min_magnitude] : branches_) {
      entry_factors_.push_back({static_cast<float>(tangent), static_cast<float>(tangent / orbit_sizes.get_size(code)),
                                static_cast<uint32_t>(min_magnitude),
                                static_cast<uint32_t>(min_magnitude - get_operand_unit() / 2)});
    }
  }
  min_source_magnitude_ =
      static_cast<int32_t>(std::min<int64_t>(branches_.back().min_magnitude - get_operand_unit() / 2, INT32_MAX));
  const double max_ratio = compute_decay_factor(-max_mode_attenuation * static_cast<int64_t>(max_generator_length));
  min_exact_amplitude_ = min_path_amplitude_ / std::max(max_ratio - 1, 0x1p-40);
  const double min_hub_magnitude = std::min(min_path_amplitude_ / max_tangent, min_exact_amplitude_) / max_tangent;
  min_hub_magnitude_ =
      static_cast<int32_t>(std::clamp<double>(min_hub_magnitude, min_source_magnitude_, kMaxMagnitude));

  append_image_hashes(orbits, false);
  preserving_chunk_count_ = chunk_count_;
  append_image_hashes(orbits, true);
}

void GroupTable::append_image_hashes(const OrbitMap& orbits, bool exchanges_layers) {
  std::vector<uint32_t> elements;
  for (uint32_t element = 0; element < orbits.get_order(); ++element) {
    if ((group_.exchanges_layers[element] != 0) == exchanges_layers) elements.push_back(element);
  }
  for (size_t first = 0; first < elements.size(); first += kChunkSize, ++chunk_count_) {
    for (uint32_t mode = 0; mode < orbits.get_mode_count(); ++mode) {
      HashChunk& chunk = image_hashes_.emplace_back();
      for (size_t lane = 0; lane < kChunkSize; ++lane) {
        const uint32_t element = elements[std::min(first + lane, elements.size() - 1)];
        chunk.lanes[lane] = group_.component_hashes[orbits.get_signed_images(element)[mode] / 2];
      }
    }
  }
}

void GroupTable::assign_labels(const matrix::TermMap& map) {
  for (LayerTable& layer : layers_) {
    std::ranges::transform(layer.branches.get_gates(), layer.labels.begin(),
                           [&](const matrix::BranchTable::Gate& gate) { return map.get_label(gate.generator); });
  }
}

}  // namespace paulimesh::layers

#include "reference/sequential_layers.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "engine/layers/layer_context.h"
#include "pauli/mode_products.h"

namespace paulimesh {
namespace {

class SequentialLayerRule {
 public:
  SequentialLayerRule(const Program& program, const layers::LayerPlan& plan)
      : plan_(plan),
        orbits_(program.symmetry, program.initial_basis->algebra, program.initial_basis->modes.size()),
        hasher_(orbits_),
        analyzer_(hasher_),
        tables_({hasher_, pool_, budget_, workers_}, plan, UINT32_MAX) {}

  LayerTerms apply_period(LayerTerms terms, uint64_t period_index) {
    for (group_index_ = 0; group_index_ < plan_.groups.size(); ++group_index_) {
      for (uint32_t stage = 0; stage < plan_.groups[group_index_].layers.size(); ++stage) {
        old_terms_ = terms;
        new_terms_ = std::move(terms);
        for (const auto& [modes, value] : old_terms_) apply_term(modes, value, stage);
        apply_midpoint_paths();
        terms = std::move(new_terms_);
      }
    }
    const auto offset = static_cast<uint16_t>(period_index * 40503);
    for (auto& [modes, value] : terms) {
      const double factor = layers::compute_decay_factor(sum_attenuation(modes, tables_.period_layers));
      const int64_t decay = std::clamp<int64_t>(std::llrint(factor * 0x1p16), 1, UINT16_MAX);
      const int64_t magnitude =
          std::abs(value) < 1 << 16 ? (std::abs(value) * decay + offset) >> 16 : std::llrint(std::abs(value) * factor);
      value =
          static_cast<double>(magnitude) > plan_.cutoff ? static_cast<int32_t>(value < 0 ? -magnitude : magnitude) : 0;
    }
    std::erase_if(terms, [](const auto& term) { return term.second == 0; });
    return terms;
  }

 private:
  struct Branch {
    ModeList modes;
    double sign = 1;  // Of i G P against `modes`.
    uint32_t code = 0;
  };
  struct Orbit {
    ModeList representative;
    double sign = 1;
    uint32_t size = 0;
  };
  struct AppliedBranch {
    ModeList source;
    ModeList partner;
    float tangent = 0;
    float midpoint_amplitude = 0;  // What the branch has added to the partner's midpoint change.
  };
  struct Hub {
    uint32_t orbit_size = 0;
    uint32_t end_layer = 0;
    std::vector<matrix::Layer> deferred_layers;
    int64_t attenuation = 0;
  };

  [[nodiscard]] const layers::GroupTable& get_table() const { return tables_.groups[group_index_]; }

  [[nodiscard]] std::optional<Branch> find_branch(const ModeList& modes,
                                                  const matrix::LayerStructure::Gate& gate) const {
    Branch branch{{}, 1, 2 * gate.angle_class + (gate.is_negated ? 1 : 0)};
    const uint32_t exponent = multiply_mode_lists(orbits_.get_algebra(), gate.generator, modes, branch.modes);
    branch.sign = exponent == 1 ? -1 : 1;
    return exponent % 2 == 1 ? std::optional(branch) : std::nullopt;
  }

  Orbit find_orbit(const ModeList& modes) {
    const SignedString image = analyzer_.find_representative(modes);
    Orbit orbit{{image.modes.begin(), image.modes.end()}, image.is_negative ? -1.0 : 1.0};
    orbit.size = analyzer_.compute_orbit_size(orbit.representative).value();
    return orbit;
  }

  [[nodiscard]] int64_t sum_attenuation(const ModeList& modes, std::span<const matrix::Layer> layers) const {
    Attenuation sum = 0;
    for (const matrix::Layer& layer : layers) {
      for (const matrix::LayerStructure::Gate& gate : layer.structure->gates)
        sum += find_branch(modes, gate) ? compute_gate_constants(layer.get_angle(gate)).attenuation : 0;
    }
    return static_cast<int64_t>(sum);
  }

  static int32_t round_away(float product) { return static_cast<int32_t>(product + std::copysign(0.5F, product)); }

  void apply_term(const ModeList& modes, int32_t value, uint32_t stage) {
    const layers::GroupTable& table = get_table();
    if (std::abs(value) < table.get_min_source_magnitude()) return;
    const std::vector<matrix::Layer>& group_layers = plan_.groups[group_index_].layers;
    const layers::LayerOrder order = table.find_component(modes).order;
    const layers::LayerRange range = get_stage_layers(order, stage);
    const uint32_t orbit_size = find_orbit(modes).size;
    const auto operand = static_cast<float>(table.round_value(value));
    for (uint32_t layer = range.begin; layer < range.end; ++layer) {
      for (const matrix::LayerStructure::Gate& gate : group_layers[layer].structure->gates) {
        const std::optional<Branch> branch = find_branch(modes, gate);
        if (!branch) continue;
        const auto [tangent, min_magnitude] = table.get_branches()[branch->code];
        const Orbit partner = find_orbit(branch->modes);
        if (partner.size == 0 || std::abs(table.round_value(value)) < min_magnitude) continue;
        const double factor = tangent * branch->sign * partner.sign;
        const int32_t addend =
            round_away(static_cast<float>(factor / partner.size) * operand * static_cast<float>(orbit_size));
        new_terms_[partner.representative] += addend;
        const float amplitude = static_cast<float>(factor) * operand;
        const bool enters_midpoint = std::abs(amplitude) <= table.get_max_midpoint_amplitude();
        midpoint_changes_[partner.representative] += enters_midpoint ? addend : 0;
        applied_branches_.push_back(
            {modes, partner.representative, static_cast<float>(factor), enters_midpoint ? amplitude : 0});
        const auto old_partner = old_terms_.find(partner.representative);
        if (old_partner != old_terms_.end() && std::abs(table.round_value(old_partner->second)) < min_magnitude)
          new_terms_[modes] -= round_away(static_cast<float>(factor) * static_cast<float>(old_partner->second));
      }
    }
    if (std::abs(value) < table.get_min_hub_magnitude()) return;
    Hub hub{orbit_size, range.end, {group_layers[get_stage_layers(order, 0).begin]}};
    for (const layers::LayerGroup& group : std::span(plan_.groups).first(group_index_))
      hub.deferred_layers.insert(hub.deferred_layers.end(), group.layers.begin(), group.layers.end());
    hub.attenuation = sum_attenuation(modes, hub.deferred_layers);
    apply_paths(hub, modes, value, range.begin, SIZE_MAX, 1);
  }

  // A path of two gates between sources has two intermediate strings, each of which carries half of it.
  void apply_midpoint_paths() {
    for (const auto& [source, partner, tangent, midpoint_amplitude] : std::exchange(applied_branches_, {}))
      new_terms_[source] -=
          round_away(0.5F * tangent * (static_cast<float>(midpoint_changes_[partner]) - midpoint_amplitude));
    midpoint_changes_.clear();
  }

  // The paths continue with the gates before `end_gate` of `first_layer`, and with all gates of later layers.
  void apply_paths(const Hub& hub, const ModeList& modes, double amplitude, uint32_t first_layer, size_t end_gate,
                   uint32_t depth) {
    const layers::GroupTable& table = get_table();
    for (uint32_t layer = first_layer; layer < hub.end_layer; ++layer, end_gate = SIZE_MAX) {
      const std::vector<matrix::LayerStructure::Gate>& gates =
          plan_.groups[group_index_].layers[layer].structure->gates;
      for (size_t gate = 0; gate < std::min(end_gate, gates.size()); ++gate) {
        const std::optional<Branch> branch = find_branch(modes, gates[gate]);
        if (!branch) continue;
        const double path_amplitude = amplitude * table.get_branches()[branch->code].tangent * branch->sign;
        if (std::abs(path_amplitude) <= table.get_min_path_amplitude()) continue;
        apply_paths(hub, branch->modes, path_amplitude, layer, gate, depth + 1);
        const double ratio =
            std::abs(path_amplitude) * depth > table.get_min_exact_amplitude()
                ? layers::compute_decay_factor(hub.attenuation - sum_attenuation(branch->modes, hub.deferred_layers))
                : 1;
        const double addend = path_amplitude * (depth == 1 ? ratio - 1 : ratio);
        const Orbit target = find_orbit(branch->modes);
        if (target.size == 0 || std::abs(addend) <= table.get_min_path_amplitude()) continue;
        new_terms_[target.representative] +=
            static_cast<int32_t>(std::llrint(target.sign * addend * (hub.orbit_size * (1.0 / target.size))));
      }
    }
  }

  const layers::LayerPlan& plan_;
  OrbitMap orbits_;
  matrix::OrbitHasher hasher_;
  matrix::OrbitAnalyzer analyzer_;
  ThreadPool pool_;
  MemoryBudget budget_;
  WorkerGroup workers_;
  layers::LayerContext tables_;
  size_t group_index_ = 0;
  LayerTerms old_terms_;
  LayerTerms new_terms_;
  LayerTerms midpoint_changes_;
  std::vector<AppliedBranch> applied_branches_;
};

}  // namespace

LayerTerms apply_layer_period(const Program& program, const layers::LayerPlan& plan, LayerTerms terms,
                              uint64_t period_index) {
  return SequentialLayerRule(program, plan).apply_period(std::move(terms), period_index);
}

}  // namespace paulimesh

#include "engine/layers/layer_plan.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <memory>

#include "engine/layers/slot_store.h"
#include "engine/orbit_rounds/component_hashes.h"
#include "engine/orbits/string_mapper.h"
#include "engine/state/run_state.h"
#include "pauli/mode_products.h"

namespace paulimesh::layers {
namespace {

// These constants belong to kArithmeticVersion. journal/layer-rule.md has the measurements behind them.
constexpr size_t kMaxGroupCount = 32;
constexpr double kMaxUndividedAngle = 0.055;
constexpr size_t kMaxPartCount = 8;
constexpr uint32_t kMaxOrder = OrbitSizes::kMaxCodeCount;  // Orbit rounds locate the images of a larger group faster.
constexpr size_t kMaxModeCount = 8192;                     // The size of GateMasks is quadratic in it.
constexpr int kCutoffBitCount = 7;  // The unit is at most the cutoff over 2^this, if the range of a Value allows it.
constexpr double kMinCutoffUnits = 32;
constexpr int kValueBitCount = 30;

// The limits of CutoffRule::kAutomatic. They belong to kArithmeticVersion, and journal/default-rule.md has the
// measurements behind them.
// Relative to the 2-norm of the observable's coefficients. Above it, a quench stays below about 1e8 stored terms.
constexpr double kMaxAutomaticCutoff = 2.75e-6;
// In modes. A string of 20 gave up to 1.25 times the errors of single gates, and 6.5 times in one state.
constexpr size_t kMaxAutomaticTermLength = 4;
// This limit and the next are for the sum of a generator's angles in a period.
// Hopping angles of 0.04 and 0.05 gave up to 1.18 and 1.55 times the errors of single gates.
constexpr double kMaxAutomaticQuadraticAngle = 0.032;
// Three parts of a divided layer. With more, one machine is up to 1.9 times slower, and needs more memory.
constexpr double kMaxAutomaticAngle = 0.095;
// As the hopping of a Hubbard model has. The errors of other circuits, such as spin chains, were not measured.
constexpr int kMinAutomaticQuadraticGroupCount = 2;

using GateList = std::vector<const CompiledGate*>;

bool has_only_rounds(const Program& program) {
  return std::ranges::all_of(get_first_repetition(program), [](const GrowthStep& step) {
    return std::ranges::all_of(*step.operations, [](const Operation& operation) {
      const Round* round = std::get_if<Round>(&operation);
      return round != nullptr && !round->weight_basis;
    });
  });
}

// Appends the round's gates to the last layer if they commute with it, and otherwise to a new one.
void append_round(const Round& round, const OrbitMap& orbits, std::vector<GateList>& layers) {
  std::vector<std::vector<uint32_t>> gates_by_mode(orbits.get_mode_count());
  for (uint32_t gate = 0; gate < layers.back().size(); ++gate) {
    visit_anticommuting_modes(layers.back()[gate]->generator, orbits.get_algebra(), orbits.get_mode_count(),
                              [&](size_t mode) { gates_by_mode[mode].push_back(gate); });
  }
  const auto anticommutes = [&](const CompiledGate& gate) {
    std::map<uint32_t, uint32_t> counts;
    for (const Mode mode : gate.generator) {
      for (const uint32_t other : gates_by_mode[mode]) ++counts[other];
    }
    return std::ranges::any_of(counts, [](const auto& entry) { return entry.second % 2 == 1; });
  };
  if (std::ranges::any_of(round.gates, anticommutes)) layers.emplace_back();
  for (const CompiledGate& gate : round.gates) layers.back().push_back(&gate);
}

// Returns LayerGroup::exchanges_layers, or nothing if an element does not map whole layers to layers.
std::optional<std::vector<uint8_t>> list_layer_exchanges(const std::vector<GateList>& layers, const OrbitMap& orbits) {
  std::map<ModeList, std::pair<size_t, double>> gates_by_generator;
  for (size_t layer = 0; layer < layers.size(); ++layer) {
    for (const CompiledGate* gate : layers[layer]) {
      if (!gates_by_generator.try_emplace(gate->generator, layer, gate->angle).second) return std::nullopt;
    }
  }
  StringMapper mapper(orbits);
  std::vector<uint8_t> exchanges(orbits.get_order());
  for (uint32_t element = 0; element < orbits.get_order(); ++element) {
    std::optional<bool> is_exchange;
    for (const auto& [generator, gate] : gates_by_generator) {
      const SignedString image = mapper.map_string(element, generator);
      const auto target = gates_by_generator.find(ModeList(image.modes.begin(), image.modes.end()));
      const double angle = image.is_negative != orbits.negates_observable(element) ? -gate.second : gate.second;
      if (target == gates_by_generator.end() || target->second.second != angle) return std::nullopt;
      const bool changes_layer = target->second.first != gate.first;
      if (is_exchange.value_or(changes_layer) != changes_layer) return std::nullopt;
      is_exchange = changes_layer;
    }
    exchanges[element] = is_exchange.value_or(false) ? 1 : 0;
  }
  return exchanges;
}

std::optional<LayerGroup> make_group(const std::vector<GateList>& layers, const OrbitMap& orbits) {
  std::optional<std::vector<uint8_t>> exchanges = list_layer_exchanges(layers, orbits);
  if (layers.size() > 2 || !exchanges) return std::nullopt;
  GeneratorList generators;
  std::vector<double> angles;
  for (const GateList& gates : layers) {
    for (const CompiledGate* gate : gates) {
      generators.emplace_back(gate->generator);
      angles.push_back(std::abs(gate->angle));
    }
  }
  std::ranges::sort(angles);
  angles.erase(std::ranges::unique(angles).begin(), angles.end());
  if (angles.empty() || angles.front() == 0 || angles.size() > kMaxAngleClassCount) return std::nullopt;

  LayerGroup group;
  for (const GateList& gates : layers) {
    const auto structure = std::make_shared<matrix::LayerStructure>();
    for (const CompiledGate* gate : gates) {
      const auto angle_class = std::ranges::lower_bound(angles, std::abs(gate->angle)) - angles.begin();
      structure->gates.push_back({gate->generator, static_cast<uint32_t>(angle_class), gate->angle < 0});
    }
    group.layers.push_back({structure, angles});
  }
  group.exchanges_layers = std::move(*exchanges);
  group.adds_hashes = has_quadratic_generators(generators, orbits.get_algebra());
  group.component_hashes = group.adds_hashes ? list_block_hashes(generators, orbits.get_mode_count())
                                             : list_coset_hashes(generators, orbits.get_mode_count());
  return group;
}

// The matrix lacks the paths of two gates, which amplifies some combinations of small terms at a rate that is quadratic
// in the angle. Between the parts of a layer, those paths exist. So this divides a strong layer into parts with whole
// orbits of gates, among which neighbors are spread. Returns no part if that is not possible.
std::vector<std::vector<GateList>> divide_group(const std::vector<GateList>& layers, const OrbitMap& orbits) {
  double max_angle = 0;
  for (const GateList& gates : layers) {
    for (const CompiledGate* gate : gates) max_angle = std::max(max_angle, std::abs(gate->angle));
  }
  const auto part_count =
      static_cast<size_t>(std::ceil(max_angle * max_angle / (kMaxUndividedAngle * kMaxUndividedAngle)));
  if (part_count <= 1) return {layers};
  if (layers.size() > 1 || part_count > kMaxPartCount) return {};

  StringMapper mapper(orbits);
  std::map<ModeList, size_t> parts_by_generator;
  std::vector<std::vector<GateList>> parts(part_count, std::vector<GateList>(1));
  size_t orbit_count = 0;
  for (const CompiledGate* gate : layers.front()) {
    if (!parts_by_generator.contains(gate->generator)) {
      const size_t part = orbit_count++ % part_count;
      for (const auto& [image, is_negative] : mapper.list_orbit(gate->generator)) parts_by_generator[image] = part;
    }
    parts[parts_by_generator[gate->generator]].front().push_back(gate);
  }
  parts.resize(std::min(part_count, orbit_count));
  return parts;
}

bool is_layer_rule_selected(const Program& program) {
  const Truncation& truncation = program.truncation;
  if (truncation.rule != CutoffRule::kAutomatic) return truncation.rule == CutoffRule::kLayers;
  double norm = 0;
  for (const CompiledTerm& term : program.observable) {
    if (term.modes.size() > kMaxAutomaticTermLength) return false;
    norm = std::hypot(norm, term.coefficient);
  }
  return truncation.cutoff <= kMaxAutomaticCutoff * norm;
}

bool is_within_automatic_limits(const LayerPlan& plan) {
  std::map<ModeList, double> angle_sums;
  for (const LayerGroup& group : plan.groups) {
    for (const matrix::Layer& layer : group.layers) {
      for (const matrix::LayerStructure::Gate& gate : layer.structure->gates) {
        const double max_angle = gate.generator.size() == 2 ? kMaxAutomaticQuadraticAngle : kMaxAutomaticAngle;
        double& angle_sum = angle_sums[gate.generator];
        angle_sum += std::abs(layer.get_angle(gate));
        if (angle_sum > max_angle) return false;
      }
    }
  }
  return std::ranges::count_if(plan.groups, &LayerGroup::adds_hashes) >= kMinAutomaticQuadraticGroupCount;
}

}  // namespace

bool may_use_layers(const Program& program) {
  const Truncation& truncation = program.truncation;
  const Basis& basis = *program.initial_basis;
  return program.round_path == RoundPath::kOrbitRounds && basis.algebra == Algebra::kMajorana &&
         basis.modes.size() <= kMaxModeCount && program.symmetry.get_order() <= kMaxOrder &&
         !program.computes_corrections && !program.correlator && is_layer_rule_selected(program) &&
         !truncation.limits.has_limit() && truncation.cutoff > 0 && truncation.branch_cutoff == truncation.cutoff;
}

std::optional<LayerPlan> plan_layers(const Program& program) {
  if (!may_use_layers(program) || !has_only_rounds(program)) return std::nullopt;
  const Truncation& truncation = program.truncation;
  const Basis& basis = *program.initial_basis;
  const std::optional<matrix::Period> period = matrix::LayerSchedule(program).get_period();
  if (!period) return std::nullopt;

  LayerPlan plan;
  plan.step_count = period->step_count;
  plan.rotation = period->rotation;
  const int scale_exponent = std::ilogb(choose_scales(program).operator_scale);
  plan.unit_exponent = std::max(std::ilogb(truncation.cutoff) - kCutoffBitCount, -kValueBitCount - scale_exponent);
  plan.cutoff = std::ldexp(truncation.cutoff, -plan.unit_exponent);
  if (plan.cutoff < kMinCutoffUnits) return std::nullopt;

  const OrbitMap orbits(program.symmetry, basis.algebra, basis.modes.size());
  std::vector<GateList> layers(1);
  for (const GrowthStep& step : std::span(program.steps).first(plan.step_count)) {
    for (const Operation& operation : *step.operations) {
      append_round(std::get<Round>(operation), orbits, layers);
      if (std::get<Round>(operation).continues_group) continue;
      const std::vector<std::vector<GateList>> parts = divide_group(layers, orbits);
      if (parts.empty()) return std::nullopt;
      for (const std::vector<GateList>& part : parts) {
        std::optional<LayerGroup> group = make_group(part, orbits);
        if (!group || plan.groups.size() == kMaxGroupCount) return std::nullopt;
        plan.groups.push_back(std::move(*group));
      }
      layers.assign(1, {});
    }
  }
  if (truncation.rule == CutoffRule::kAutomatic && !is_within_automatic_limits(plan)) return std::nullopt;
  return plan;
}

}  // namespace paulimesh::layers

#include "accuracy/correction/step_circuit.h"

#include <functional>

#include "accuracy/correction/mode_algebra.h"

namespace paulimesh::correction {
namespace {

Stage build_round_stage(const ReferenceModel& model, const Round& round) {
  Stage stage;
  for (const CompiledGate& gate : round.gates) {
    if (gate.angle == 0) continue;
    ModeList generator = gate.generator;
    const double angle = gate.angle * map_modes(model.algebra, model.model_modes, generator);
    stage.gates.push_back({generator, angle, compute_gate_constants(angle), model.decompose_gate(generator)});
  }
  std::ranges::stable_sort(stage.gates, {}, [](const StageGate& gate) { return -std::abs(gate.angle); });
  std::vector<ModeList> generators;
  generators.reserve(stage.gates.size());
  for (const StageGate& gate : stage.gates) generators.push_back(gate.generator);
  stage.masks = AnticommutationMasks(model.algebra, model.layouts.size(), generators);
  return stage;
}

void compute_entry_noise(const ReferenceModel& model, Stage& stage) {
  ModeList modes;
  ModeList product_modes(model.layouts.size());
  for (uint32_t entry = 0; entry < model.entry_count; ++entry) {
    model.get_entry_modes(entry, modes);
    stage.entry_factors.push_back(stage.apply_channels(modes, 0, [&](const StageChannel& channel, double amplitude) {
      const ModeProduct product = multiply_modes(model.algebra, channel.z_modes, modes, product_modes.data());
      if (const std::optional<uint32_t> source = model.find_entry({product_modes.data(), product.length})) {
        stage.entry_branches.push_back({entry, *source, amplitude * convert_phase_to_sign(product.phase)});
      }
    }));
  }
}

Stage build_noise_stage(const ReferenceModel& model, const NoiseLayer& layer) {
  Stage stage;
  std::vector<ModeList> strings;
  const auto add_string = [&](const ModeList& modes, double probability) {
    stage.string_channels.push_back(static_cast<uint32_t>(stage.channels.size()));
    stage.string_probabilities.push_back(probability);
    return map_modes(model.algebra, model.model_modes, strings.emplace_back(modes));
  };
  for (const auto& source : layer.channels) {
    StageChannel channel;
    if (const auto* damping = std::get_if<CompiledDamping>(&source)) {
      channel.gamma = damping->gamma;
      channel.z_sign = damping->z_sign * add_string(damping->z_modes, 0);
      channel.z_modes = strings.back();
      add_string(damping->x_modes, 0);
    } else {
      for (const auto& error : std::get<CompiledPauliChannel>(source).errors)
        add_string(error.modes, error.probability);
    }
    channel.end_index = static_cast<uint32_t>(strings.size());
    stage.channels.push_back(std::move(channel));
  }
  stage.masks = AnticommutationMasks(model.algebra, model.layouts.size(), strings);
  compute_entry_noise(model, stage);
  return stage;
}

}  // namespace

AnticommutationMasks::AnticommutationMasks(Algebra algebra, size_t mode_count, std::span<const ModeList> strings)
    : word_count_((strings.size() + 63) / 64), rows_(mode_count * word_count_) {
  for (size_t index = 0; index < strings.size(); ++index) {
    const auto toggle_mode = [&](size_t mode) { rows_[mode * word_count_ + index / 64] ^= uint64_t{1} << index % 64; };
    for (const Mode mode : strings[index]) toggle_mode(algebra == Algebra::kPauli ? mode ^ 1 : mode);
    if (algebra == Algebra::kPauli || strings[index].size() % 2 == 0) continue;
    for (size_t mode = 0; mode < mode_count; ++mode) toggle_mode(mode);
  }
}

void AnticommutationMasks::compute_mask(std::span<const Mode> modes, std::vector<uint64_t>& mask) const {
  mask.assign(word_count_, 0);
  for (const Mode mode : modes)
    std::ranges::transform(mask, std::span(rows_).subspan(mode * word_count_, word_count_), mask.begin(),
                           std::bit_xor());
}

bool is_corrected(const Program& program) {
  const Truncation& truncation = program.truncation;
  return program.computes_corrections && !program.observable.empty() &&
         (truncation.cutoff > 0 || truncation.branch_cutoff > 0 || truncation.limits.has_limit());
}

std::vector<const CompiledGate*> list_rotations(std::span<const GrowthStep> steps) {
  std::vector<const CompiledGate*> gates;
  for (const GrowthStep& step : steps) {
    for (const Operation& operation : *step.operations) {
      const auto* round = std::get_if<Round>(&operation);
      if (round == nullptr) continue;
      for (const CompiledGate& gate : round->gates) {
        if (gate.angle != 0) gates.push_back(&gate);
      }
    }
  }
  return gates;
}

double compute_rotation_rate(std::span<const CompiledGate* const> gates, size_t mode_count) {
  std::vector<double> rates(mode_count);
  for (const CompiledGate* gate : gates) {
    for (const Mode mode : gate->generator) rates[mode] += std::abs(gate->angle);
  }
  return std::ranges::max(rates);
}

size_t count_expanded_stages(const ReferenceModel& model, std::span<const Operation> operations) {
  ModeList generator;
  const auto is_exact = [&](const CompiledGate& gate) {
    generator = gate.generator;
    map_modes(model.algebra, model.model_modes, generator);
    return gate.angle == 0 || model.find_entry(generator);
  };
  size_t stage_count = 0;
  size_t expanded_count = 0;
  for (const Operation& operation : operations) {
    const auto* round = std::get_if<Round>(&operation);
    if (round == nullptr && !std::holds_alternative<NoiseLayer>(operation)) continue;
    ++stage_count;
    if (round == nullptr || !std::ranges::all_of(round->gates, is_exact)) expanded_count = stage_count;
  }
  return expanded_count;
}

StepCircuit::StepCircuit(const ReferenceModel& model, std::span<const Operation> operations)
    : expanded_stage_count(count_expanded_stages(model, operations)) {
  for (const Operation& operation : operations) {
    if (const auto* round = std::get_if<Round>(&operation)) {
      stages.push_back(build_round_stage(model, *round));
    } else if (const auto* layer = std::get_if<NoiseLayer>(&operation)) {
      stages.push_back(build_noise_stage(model, *layer));
    }
  }
}

}  // namespace paulimesh::correction

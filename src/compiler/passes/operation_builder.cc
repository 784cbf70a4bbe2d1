#include "compiler/passes/operation_builder.h"

#include <algorithm>

namespace paulimesh {

OperationBuilder::OperationBuilder(const Segment& segment, const Encoding& encoding, bool gradient)
    : segment_(segment), gradient_(gradient) {
  generators_.reserve(segment.generators.size());
  for (const BlockString& generator : segment.generators) generators_.push_back(encoding.encode_pauli(generator));
  for (const BlockString& string : segment.noise_strings) noise_strings_.push_back(encoding.encode_pauli(string));
}

std::span<const Instruction> OperationBuilder::get_instructions(const ScheduledGroup& group) const {
  return std::span(segment_.instructions).subspan(group.first_instruction, group.instruction_count);
}

std::optional<CompiledGate> OperationBuilder::compile_rotation(const Instruction& instruction) const {
  const bool has_derivative = gradient_ && !instruction.rotation->parameter_terms.empty();
  if (instruction.angle == 0 && !has_derivative) return std::nullopt;
  const SignedModeList& generator = generators_[instruction.generator];
  const double sign = instruction.sign * generator.sign;
  CompiledGate gate{generator.modes, instruction.angle == 0 ? 0 : sign * instruction.angle, {}};
  if (has_derivative) gate.derivatives = instruction.rotation->parameter_terms;
  for (ParameterTerm& derivative : gate.derivatives) derivative.scale *= sign;
  return gate;
}

NoiseLayer OperationBuilder::compile_noise(std::span<const ScheduledGroup> groups) const {
  NoiseLayer layer;
  for (const ScheduledGroup& group : groups) {
    const std::span instructions = get_instructions(group);
    const Gate& gate = *segment_.gates[instructions.front().gate_index];
    if (const auto* damping = std::get_if<AmplitudeDamping>(&gate)) {
      const SignedModeList& z_string = noise_strings_[instructions[1].generator];
      layer.channels.emplace_back(CompiledDamping{noise_strings_[instructions[0].generator].modes, z_string.modes,
                                                  instructions[1].sign * z_string.sign, damping->gamma});
      continue;
    }
    CompiledPauliChannel channel;
    for (size_t index = 0; index < instructions.size(); ++index) {
      channel.errors.push_back({noise_strings_[instructions[index].generator].modes,
                                std::get<PauliChannel>(gate).errors[index].probability});
    }
    layer.channels.emplace_back(std::move(channel));
  }
  return layer;
}

void OperationBuilder::append_rounds(std::span<const Instruction* const> instructions,
                                     const std::shared_ptr<const Basis>& weight_basis,
                                     std::vector<Operation>& operations) const {
  Round* round = nullptr;
  for (const Instruction* instruction : instructions) {
    std::optional<CompiledGate> gate = compile_rotation(*instruction);
    if (!gate) continue;
    if (round == nullptr || round->gates.size() == kMaxRoundGateCount) {
      if (round != nullptr) round->continues_group = true;
      round = &std::get<Round>(operations.emplace_back(Round{{}, weight_basis}));
      round->gates.reserve(std::min(instructions.size(), kMaxRoundGateCount));
    }
    round->gates.push_back(std::move(*gate));
  }
}

// A string inside a gate's decomposition may exceed a weight limit, so these rounds are unlimited and a WeightCheck
// follows them. Gates between two checks act on disjoint qubits, so that a string of low weight meets few of them.
void OperationBuilder::append_whole_gates(std::span<const ScheduledGroup> groups,
                                          const std::shared_ptr<const Basis>& weight_basis,
                                          std::vector<Operation>& operations) const {
  std::vector<size_t> batch_count_of_qubit(weight_basis->get_qubit_count());
  std::vector<std::vector<std::vector<const Instruction*>>> batches;  // [batch][round][gate]
  std::vector<uint32_t> qubits;
  PauliString pauli;
  for (const ScheduledGroup& group : groups) {
    const std::span instructions = get_instructions(group);
    qubits.clear();
    for (const Instruction& instruction : instructions) {
      weight_basis->multiply_modes(generators_[instruction.generator].modes, pauli);
      for (const PauliFactor& factor : pauli.list_factors()) qubits.push_back(factor.qubit);
    }
    size_t batch = 0;
    for (const uint32_t qubit : qubits) batch = std::max(batch, batch_count_of_qubit[qubit]);
    for (const uint32_t qubit : qubits) batch_count_of_qubit[qubit] = batch + 1;
    batches.resize(std::max(batches.size(), batch + 1));
    batches[batch].resize(std::max(batches[batch].size(), instructions.size()));
    for (size_t round = 0; round < instructions.size(); ++round) batches[batch][round].push_back(&instructions[round]);
  }
  for (const auto& batch : batches) {
    for (const auto& round : batch) append_rounds(round, nullptr, operations);
    operations.emplace_back(WeightCheck{weight_basis});
  }
}

void OperationBuilder::append_step(std::span<const ScheduledGroup> groups,
                                   const std::shared_ptr<const Basis>& weight_basis, bool check_weights,
                                   std::vector<Operation>& operations) const {
  while (!groups.empty()) {
    const auto slot_end = std::ranges::upper_bound(groups, groups.front().slot, {}, &ScheduledGroup::slot);
    const std::span slot_groups(groups.begin(), slot_end);
    groups = groups.subspan(slot_groups.size());
    if (slot_groups.front().is_noise()) {
      NoiseLayer layer = compile_noise(slot_groups);
      // Removing a Z from a Jordan-Wigner string raises its Majorana length.
      check_weights |= std::ranges::any_of(
          layer.channels, [](const auto& channel) { return std::holds_alternative<CompiledDamping>(channel); });
      operations.emplace_back(std::move(layer));
      continue;
    }
    std::vector<const Instruction*> single_rotations;
    std::vector<ScheduledGroup> whole_gates;
    for (const ScheduledGroup& group : slot_groups) {
      if (group.instruction_count == 1) {
        single_rotations.push_back(&segment_.instructions[group.first_instruction]);
      } else {
        whole_gates.push_back(group);
      }
    }
    append_rounds(single_rotations, weight_basis, operations);
    if (whole_gates.empty()) continue;
    append_whole_gates(whole_gates, weight_basis, operations);
    check_weights = false;
  }
  if (weight_basis && check_weights) operations.emplace_back(WeightCheck{weight_basis});
}

}  // namespace paulimesh

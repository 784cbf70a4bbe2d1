#include "compiler/stored_layout/angle_splitting.h"

#include <cmath>
#include <unordered_map>

namespace paulimesh {
namespace {

// These constants belong to arithmetic version 2.
constexpr size_t kPartCount = 4;  // A power of two, so that the division is exact.
constexpr size_t kMinRoundCount = 20;

// Returns null if no angle is split.
OperationList split_first_group(std::vector<Operation> operations, double max_angle) {
  std::vector<Operation> parts;
  for (Operation& operation : operations) {
    auto* round = std::get_if<Round>(&operation);
    if (round == nullptr) return nullptr;
    Round part{{}, round->weight_basis, true};
    for (CompiledGate& gate : round->gates) {
      if (std::abs(gate.angle) <= max_angle) continue;
      gate.angle /= kPartCount;
      for (ParameterTerm& derivative : gate.derivatives) derivative.scale /= kPartCount;
      part.gates.push_back(gate);
    }
    if (!part.gates.empty()) parts.emplace_back(std::move(part));
    if (!round->continues_group) break;
  }
  if (parts.empty()) return nullptr;
  std::get<Round>(parts.back()).continues_group = false;
  for (size_t index = 1; index < kPartCount; ++index) operations.insert(operations.begin(), parts.begin(), parts.end());
  return std::make_shared<const std::vector<Operation>>(std::move(operations));
}

}  // namespace

std::optional<Program> split_leading_rotations(const Program& program, double max_angle) {
  size_t step_count = 0;  // Of one repetition.
  size_t round_count = 0;
  for (const GrowthStep& step : program.steps) {
    ++step_count;
    round_count += step.operations->size();
    if (step.ends_repetition) break;
  }
  if (round_count < kMinRoundCount) return std::nullopt;
  std::unordered_map<OperationList, OperationList> split_lists;
  const auto get_split_list = [&](const OperationList& list) {
    const auto [entry, is_new] = split_lists.try_emplace(list);
    if (is_new) entry->second = split_first_group(*list, max_angle);
    return entry->second;
  };
  if (!get_split_list(program.steps.front().operations)) return std::nullopt;
  Program split_program = program;
  for (size_t index = 0; index < program.steps.size(); index += step_count) {
    OperationList& list = split_program.steps[index].operations;
    if (OperationList split_list = get_split_list(list)) list = std::move(split_list);
  }
  return split_program;
}

}  // namespace paulimesh

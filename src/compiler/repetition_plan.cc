#include "compiler/repetition_plan.h"

#include <algorithm>
#include <numeric>
#include <unordered_set>

#include "compiler/basis_selection.h"
#include "compiler/frame_cursor.h"

namespace paulimesh {
namespace {

// These constants determine the sweep positions, so they belong to kArithmeticVersion.
constexpr uint32_t kRoundsPerStep = 5;
constexpr uint32_t kMaxTrailingRoundCount = 2;  // So few rounds at the end of a repetition join the step before them.
constexpr size_t kMaxOverlappingRoundCount = 64;

constexpr size_t kMaxPooledGeneratorCount = 16384;

struct LayeredGates {
  std::vector<const Gate*> gates;  // In the order of application.
  std::vector<size_t> boundaries;  // The number of gates in the first k layers, for k from 0 to the layer count.
};

LayeredGates reverse_circuit(const Circuit& circuit) {
  LayeredGates result{{}, {0}};
  for (auto layer = circuit.layers.rbegin(); layer != circuit.layers.rend(); ++layer) {
    for (auto gate = layer->rbegin(); gate != layer->rend(); ++gate) result.gates.push_back(&*gate);
    result.boundaries.push_back(result.gates.size());
  }
  return result;
}

template <typename Visitor>
void visit_qubits(const Gate& gate, const Visitor& visit_qubit) {
  const auto visit_factors = [&](const SparsePauli& pauli) {
    for (const PauliFactor& factor : pauli) visit_qubit(factor.qubit);
  };
  if (const auto* unitary = std::get_if<UnitaryGate>(&gate)) {
    for (const Rotation& rotation : unitary->rotations) visit_factors(rotation.generator);
  } else if (const auto* channel = std::get_if<PauliChannel>(&gate)) {
    for (const PauliChannel::Error& error : channel->errors) visit_factors(error.pauli);
  } else {
    visit_qubit(std::get<AmplitudeDamping>(gate).qubit);
  }
}

// Moves each gate past gates on other qubits, to form alternating layers of Clifford gates and of other gates.
LayeredGates form_layers_by_qubits(const Segment& segment) {
  std::vector<bool> is_clifford(segment.gates.size(), true);
  for (const Instruction& instruction : segment.instructions) is_clifford[instruction.gate_index] = false;
  std::vector<size_t> depth_of_qubit(segment.frame.get_qubit_count());
  std::vector<std::vector<const Gate*>> layers;
  for (size_t index = 0; index < segment.gates.size(); ++index) {
    const Gate& gate = *segment.gates[index];
    size_t depth = 0;
    visit_qubits(gate, [&](uint32_t qubit) { depth = std::max(depth, depth_of_qubit[qubit]); });
    const size_t layer = 2 * depth + (is_clifford[index] ? 0 : 1);
    visit_qubits(gate, [&](uint32_t qubit) { depth_of_qubit[qubit] = (layer + 1) / 2; });
    layers.resize(std::max(layers.size(), layer + 1));
    layers[layer].push_back(&gate);
  }
  LayeredGates result{{}, {0}};
  for (const std::vector<const Gate*>& layer : layers) {
    result.gates.insert(result.gates.end(), layer.begin(), layer.end());
    if (!layer.empty()) result.boundaries.push_back(result.gates.size());
  }
  return result;
}

std::vector<ScheduledGroup> sort_by_slot(std::vector<ScheduledGroup> groups) {
  std::ranges::stable_sort(groups, {}, &ScheduledGroup::slot);
  return groups;
}

uint32_t count_rounds(std::span<const ScheduledGroup> groups) {
  return groups.empty() ? 0 : std::ranges::max(groups, {}, &ScheduledGroup::slot).get_round();
}

size_t get_gate_index(const Segment& segment, const ScheduledGroup& group) {
  return segment.instructions[group.first_instruction].gate_index;
}

// Makes each round of a circuit without layers a layer.
PlannedSegment split_by_rounds(Segment segment, const PlanInput& input) {
  const std::vector<ScheduledGroup> groups = schedule_instructions(segment, input.keep_gates_whole);
  const uint32_t round_count = std::max(count_rounds(groups), 1U);
  const uint32_t step_count =
      std::max((round_count + kRoundsPerStep - kMaxTrailingRoundCount - 1) / kRoundsPerStep, 1U);
  std::vector<PlannedStep> steps(step_count);
  for (const ScheduledGroup& group : groups) {
    steps[std::min((std::max(group.get_round(), 1U) - 1) / kRoundsPerStep, step_count - 1)].groups.push_back(group);
  }
  FrameCursor cursor(segment.gates, input.qubit_count, input.parameter_values);
  size_t last_gate = 0;
  for (uint32_t index = 0; index + 1 < step_count; ++index) {
    PlannedStep& step = steps[index];
    step.end_layer = uint64_t{index + 1} * kRoundsPerStep;
    if (const size_t gate = get_gate_index(segment, step.groups.back()); index == 0 || gate > last_gate) {
      last_gate = gate;
      const auto next = std::ranges::upper_bound(segment.instructions, last_gate, {}, &Instruction::gate_index);
      std::vector<size_t> candidates((next == segment.instructions.end() ? last_gate + 1 : next->gate_index) -
                                     last_gate);
      std::iota(candidates.begin(), candidates.end(), last_gate + 1);
      cursor.advance_to_closest_frame(candidates);
    }
    if (cursor.get_frame() != segment.frame) step.frame = cursor.get_frame();
  }
  steps.back().end_layer = round_count;
  for (PlannedStep& step : steps) step.groups = sort_by_slot(std::move(step.groups));
  return {std::move(segment), std::move(steps)};
}

// Returns the number of layers before each sweep. `repetition` holds all layers.
std::vector<size_t> select_sweep_layers(const Segment& repetition, std::span<const ScheduledGroup> groups,
                                        std::span<const size_t> boundaries, const PlanInput& input) {
  const uint32_t round_count = count_rounds(groups);
  FrameCursor cursor(repetition.gates, input.qubit_count, input.parameter_values);
  std::vector<size_t> sweep_layers;
  std::unordered_set<uint32_t> step_rounds;
  uint32_t step_start_depth = 0;
  uint32_t depth = 0;          // The number of rounds that the layers so far need.
  size_t first_candidate = 0;  // The boundary after the last layer that has instructions.
  for (size_t layer = 0; !groups.empty(); ++layer) {
    size_t group_count = 0;
    while (group_count < groups.size() && get_gate_index(repetition, groups[group_count]) < boundaries[layer + 1]) {
      ++group_count;
    }
    if (group_count == 0) continue;
    const std::span layer_groups = groups.first(group_count);
    groups = groups.subspan(group_count);
    const uint32_t next_depth = std::max(depth, count_rounds(layer_groups));
    const bool is_deep = depth > step_start_depth && next_depth > step_start_depth + kRoundsPerStep &&
                         next_depth > depth && round_count - depth > kMaxTrailingRoundCount;
    if (is_deep || step_rounds.size() >= kMaxOverlappingRoundCount) {
      const std::span candidates = boundaries.subspan(first_candidate, layer + 1 - first_candidate);
      sweep_layers.push_back(first_candidate + cursor.advance_to_closest_frame(candidates));
      step_start_depth = depth;
      step_rounds.clear();
    }
    for (const ScheduledGroup& group : layer_groups) step_rounds.insert(group.get_round());
    depth = next_depth;
    first_candidate = layer + 1;
  }
  sweep_layers.push_back(boundaries.size() - 1);
  return sweep_layers;
}

// Returns one segment for each step, with sweeps on the given layer boundaries.
std::vector<PlannedSegment> split_by_layers(Segment repetition, std::span<const size_t> boundaries,
                                            const PlanInput& input) {
  std::vector<ScheduledGroup> groups = schedule_instructions(repetition, input.keep_gates_whole);
  const std::vector<size_t> sweep_layers = select_sweep_layers(repetition, groups, boundaries, input);
  std::vector<PlannedSegment> segments;
  if (sweep_layers.size() == 1) {
    segments.push_back({std::move(repetition), {{sort_by_slot(std::move(groups)), {}, sweep_layers.front()}}});
    return segments;
  }
  size_t first_gate = 0;
  for (const size_t end_layer : sweep_layers) {
    Segment segment = lower_gates(repetition.gates.subspan(first_gate, boundaries[end_layer] - first_gate),
                                  input.qubit_count, input.parameter_values);
    groups = sort_by_slot(schedule_instructions(segment, input.keep_gates_whole));
    segments.push_back({std::move(segment), {{std::move(groups), {}, end_layer}}});
    first_gate = boundaries[end_layer];
  }
  return segments;
}

// Returns the generators of evenly spaced segments, each on the user's qubits at the start of its segment.
std::vector<PauliString> pool_generators(std::span<const PlannedSegment> segments) {
  size_t total_count = 0;
  for (const PlannedSegment& planned : segments) total_count += planned.segment.generators.size();
  std::vector<PauliString> generators;
  for (size_t index = 0; index < segments.size(); index += total_count / kMaxPooledGeneratorCount + 1) {
    const std::vector<PauliString>& segment_generators = segments[index].segment.generators;
    generators.insert(generators.end(), segment_generators.begin(), segment_generators.end());
  }
  return generators;
}

}  // namespace

RepetitionPlan plan_repetition(const PlanInput& input) {
  auto [gates, boundaries] = reverse_circuit(input.circuit);
  auto stored_gates = std::make_unique<const std::vector<const Gate*>>(std::move(gates));
  Segment repetition = lower_gates(*stored_gates, input.qubit_count, input.parameter_values);
  Encoding encoding = select_encoding(input.qubit_count, repetition.generators, input.observable);
  const bool suits_all_gates = estimate_mean_length(encoding, repetition.generators) <= kShortGeneratorLength;
  std::vector<PlannedSegment> segments;
  if (input.circuit.has_layers) {
    segments = split_by_layers(std::move(repetition), boundaries, input);
  } else if (suits_all_gates || repetition.frame.is_local()) {
    segments.push_back(split_by_rounds(std::move(repetition), input));
  } else {
    // The basis has to follow the Clifford gates, so they stay between the rotations.
    LayeredGates layers = form_layers_by_qubits(repetition);
    stored_gates = std::make_unique<const std::vector<const Gate*>>(std::move(layers.gates));
    segments = split_by_layers(lower_gates(*stored_gates, input.qubit_count, input.parameter_values), layers.boundaries,
                               input);
  }
  if (!suits_all_gates && segments.size() > 1) {
    encoding = select_encoding(input.qubit_count, pool_generators(segments), input.observable);
  }
  return {std::move(stored_gates), std::move(segments), std::move(encoding)};
}

}  // namespace paulimesh

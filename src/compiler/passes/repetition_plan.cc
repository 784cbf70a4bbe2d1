#include "compiler/passes/repetition_plan.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <numeric>
#include <queue>
#include <utility>

#include "compiler/basis_selection.h"
#include "compiler/passes/circuit_period.h"
#include "compiler/passes/frame_cursor.h"
#include "compiler/passes/gate_rewriting.h"
#include "compiler/passes/layering.h"
#include "pauli/hashing.h"

namespace paulimesh {
namespace {

// These constants determine the sweep positions, so they belong to kArithmeticVersion.
constexpr uint32_t kRoundsPerStep = 5;
constexpr uint32_t kMaxTrailingRoundCount = 2;  // So few rounds at the end of a repetition join the step before them.
constexpr size_t kMaxOverlappingRoundCount = 64;
constexpr double kShortGeneratorLength = 4;         // In modes, on average.
constexpr uint64_t kMinOverlappingPeriodDepth = 4;  // Periods this deep may share one round, as second-order steps do.

constexpr size_t kMaxPooledGeneratorCount = 16384;

std::vector<ScheduledGroup> sort_by_slot(std::vector<ScheduledGroup> groups) {
  std::ranges::stable_sort(groups, {}, &ScheduledGroup::slot);
  return groups;
}

uint32_t count_rounds(std::span<const GateRound> gates) {
  return gates.empty() ? 0 : std::ranges::max(gates, {}, &GateRound::round).round;
}

uint32_t get_gate_index(const Segment& segment, const ScheduledGroup& group) {
  return segment.instructions[group.first_instruction].gate_index;
}

uint32_t count_rounds(std::span<const ScheduledGroup> groups) {
  return groups.empty() ? 0 : std::ranges::max(groups, {}, &ScheduledGroup::slot).get_round();
}

std::optional<PeriodicRange> find_periodic_rounds(const Segment& segment, std::span<const ScheduledGroup> groups) {
  std::vector<uint64_t> hashes(count_rounds(groups));
  for (const ScheduledGroup& group : groups) {
    const Instruction& instruction = segment.instructions[group.first_instruction];
    if (group.is_noise() || instruction.angle == 0) continue;
    hashes[group.get_round() - 1] +=
        mix_hash(mix_hash(0, instruction.generator), std::bit_cast<uint64_t>(instruction.sign * instruction.angle));
  }
  return find_periodic_range(hashes);
}

// `boundaries` are those of the layers of a gate sequence, in which the segment starts at `first_gate`.
// They are empty if the rounds become the layers.
std::vector<ScheduledGroup> schedule_segment(const Segment& segment, std::span<const size_t> boundaries,
                                             size_t first_gate, const PlanInput& input) {
  std::vector<ScheduledGroup> groups = schedule_instructions(segment, input.keep_gates_whole);
  const bool is_plain = input.may_rewrite_gates() && segment.noise_strings.empty();
  if (input.keeps_earliest_rounds || (!is_plain && input.arithmetic_version < 8)) return groups;
  std::vector<uint8_t> starts_layer(segment.gates.size());
  for (auto boundary = std::ranges::lower_bound(boundaries, first_gate);
       boundary != boundaries.end() && *boundary - first_gate < starts_layer.size(); ++boundary) {
    starts_layer[*boundary - first_gate] = 1;
  }
  if (prefer_consecutive_rounds(segment, starts_layer, groups) || !is_plain) return groups;
  if (boundaries.empty() && find_periodic_rounds(segment, groups)) prefer_uniform_rounds(segment, groups);
  return groups;
}

// Returns the number of rounds before each sweep. Each period ends with a sweep, as a repetition would.
std::vector<uint32_t> select_sweep_rounds(uint32_t round_count, const std::optional<PeriodicRange>& range) {
  std::vector<uint32_t> sweep_rounds;
  uint32_t round = 0;
  const auto add_steps_until = [&](uint32_t end_round) {
    while (round < end_round) {
      round = end_round - round > kRoundsPerStep + kMaxTrailingRoundCount ? round + kRoundsPerStep : end_round;
      sweep_rounds.push_back(round);
    }
  };
  for (size_t index = 0; range && index <= range->count; ++index) add_steps_until(range->first + index * range->length);
  add_steps_until(round_count);
  return sweep_rounds;
}

// Makes each round of a circuit without layers a layer.
PlannedSegment split_by_rounds(Segment segment, const PlanInput& input) {
  const std::vector<ScheduledGroup> groups = schedule_segment(segment, {}, 0, input);
  const uint32_t round_count = std::max(count_rounds(groups), 1U);
  const std::optional<PeriodicRange> periodic_rounds =
      input.may_rewrite_gates() ? find_periodic_rounds(segment, groups) : std::nullopt;
  const std::vector<uint32_t> sweep_rounds = select_sweep_rounds(round_count, periodic_rounds);
  const size_t step_count = sweep_rounds.size();
  std::vector<PlannedStep> steps(step_count);
  for (const ScheduledGroup& group : groups) {
    steps[std::ranges::lower_bound(sweep_rounds, group.get_round()) - sweep_rounds.begin()].groups.push_back(group);
  }
  FrameCursor cursor(segment.gates, 0, input.qubit_count, input.parameter_values);
  size_t last_gate = 0;
  for (uint32_t index = 0; index + 1 < step_count; ++index) {
    PlannedStep& step = steps[index];
    step.end_layer = sweep_rounds[index];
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
  for (PlannedStep& step : steps) {
    // Equal rounds get the same gate order, so that equal steps share their operations.
    std::ranges::stable_sort(step.groups, {}, [&](const ScheduledGroup& group) {
      const bool is_reordered = periodic_rounds && !group.is_noise();
      return std::pair(group.slot, is_reordered ? segment.instructions[group.first_instruction].generator : 0);
    });
  }
  return {std::move(segment), std::move(steps)};
}

// A sweep falls on one of the layer boundaries from `first` to `last`, between which there are only Clifford gates.
struct SweepRange {
  size_t first = 0;
  size_t last = 0;
};

// Returns the sweeps before the end of the repetition.
std::vector<SweepRange> select_sweep_ranges(std::span<const GateRound> gates, std::span<const size_t> boundaries) {
  const uint32_t round_count = count_rounds(gates);
  std::vector<SweepRange> ranges;
  std::vector<size_t> last_step_of_round(round_count + 1, SIZE_MAX);
  size_t step_round_count = 0;
  uint32_t step_start_depth = 0;
  uint32_t depth = 0;          // The number of rounds that the layers so far need.
  size_t first_candidate = 0;  // The boundary after the last layer that has a round or noise.
  for (size_t layer = 0; !gates.empty(); ++layer) {
    const std::span layer_gates(gates.begin(),
                                std::ranges::lower_bound(gates, boundaries[layer + 1], {}, &GateRound::gate_index));
    if (layer_gates.empty()) continue;
    gates = gates.subspan(layer_gates.size());
    const uint32_t next_depth = std::max(depth, count_rounds(layer_gates));
    const bool is_deep = depth > step_start_depth && next_depth > std::max(depth, step_start_depth + kRoundsPerStep) &&
                         round_count - depth > kMaxTrailingRoundCount;
    if (is_deep || step_round_count >= kMaxOverlappingRoundCount) {
      ranges.push_back({first_candidate, layer});
      step_start_depth = depth;
      step_round_count = 0;
    }
    for (const GateRound& gate : layer_gates) {
      if (std::exchange(last_step_of_round[gate.round], ranges.size()) != ranges.size()) ++step_round_count;
    }
    depth = next_depth;
    first_candidate = layer + 1;
  }
  return ranges;
}

// Returns the index of the candidate at which the gates from `first_gate` on change the fewest qubits.
size_t select_closest_boundary(GateSequence gates, size_t first_gate, std::span<const size_t> candidates,
                               const PlanInput& input) {
  if (candidates.size() == 1) return 0;
  return FrameCursor(gates, first_gate, input.qubit_count, input.parameter_values).advance_to_closest_frame(candidates);
}

// Returns true if the gates map each X and Z to a string on one qubit.
bool is_local_frame(const Tableau& frame) {
  for (uint32_t component = 0; component < 2 * frame.get_qubit_count(); ++component) {
    if (frame.get_row(component).count_factors() != 1) return false;
  }
  return true;
}

// Returns one segment for each step. `repetition` holds all of `gates`, and is unset if they scramble.
// `fixed_sweeps`, if set, replaces the choice of select_sweep_ranges.
std::vector<PlannedSegment> split_by_layers(GateSequence gates, std::span<const size_t> boundaries,
                                            std::optional<Segment> repetition, const PlanInput& input,
                                            const std::optional<std::vector<SweepRange>>& fixed_sweeps = std::nullopt) {
  std::vector<ScheduledGroup> groups;
  std::vector<GateRound> gate_rounds;
  if (repetition) {
    groups = schedule_segment(*repetition, boundaries, 0, input);
    for (const ScheduledGroup& group : groups) {
      gate_rounds.push_back({get_gate_index(*repetition, group), group.get_round()});
    }
  } else {
    gate_rounds = schedule_by_qubits(gates, input.qubit_count, input.parameter_values);
  }
  const std::vector<SweepRange> ranges = fixed_sweeps ? *fixed_sweeps : select_sweep_ranges(gate_rounds, boundaries);
  const size_t layer_count = boundaries.size() - 1;
  std::vector<PlannedSegment> segments;
  segments.reserve(ranges.size() + 1);
  const auto add_segment = [&](Segment segment, size_t end_layer) {
    segments.push_back({std::move(segment), {}});
    segments.back().steps.push_back({sort_by_slot(std::move(groups)), {}, end_layer});
  };
  if (repetition && ranges.empty()) {
    add_segment(std::move(*repetition), layer_count);
    return segments;
  }
  size_t first_gate = 0;
  for (size_t index = 0; index <= ranges.size(); ++index) {
    const auto [first, last] = index < ranges.size() ? ranges[index] : SweepRange{layer_count, layer_count};
    const size_t end_layer =
        first + select_closest_boundary(gates, first_gate, boundaries.subspan(first, last + 1 - first), input);
    Segment segment = lower_gates(gates.subspan(first_gate, boundaries[end_layer] - first_gate), input.qubit_count,
                                  input.parameter_values);
    groups = schedule_segment(segment, boundaries, first_gate, input);
    add_segment(std::move(segment), end_layer);
    first_gate = boundaries[end_layer];
  }
  return segments;
}

// Returns the generators of evenly spaced segments, each on the user's qubits at the start of its segment.
std::vector<BlockString> pool_generators(std::span<const PlannedSegment> segments) {
  size_t total_count = 0;
  for (const PlannedSegment& planned : segments) total_count += planned.segment.generators.size();
  std::vector<BlockString> generators;
  for (size_t index = 0; index < segments.size(); index += total_count / kMaxPooledGeneratorCount + 1) {
    const std::vector<BlockString>& segment_generators = segments[index].segment.generators;
    generators.insert(generators.end(), segment_generators.begin(), segment_generators.end());
  }
  return generators;
}

std::vector<BlockString> list_generators_of_two_repetitions(const Segment& repetition) {
  std::vector<BlockString> generators = repetition.generators;
  for (const BlockString& generator : repetition.generators)
    repetition.frame.map_pauli(generator, generators.emplace_back());
  return generators;
}

// The operator at a sweep must be that of the circuit's layers, so no rotation may be merged across a sweep. Returns
// nothing if that holds for `segments`. Otherwise it returns their sweeps, as barriers to merging. A barrier keeps the
// rotations that would cancel across it, as in an echo, so a sweep is omitted while they outnumber those of its step.
std::optional<std::vector<SweepRange>> find_merge_barriers(std::span<const PlannedSegment> segments,
                                                           std::span<const size_t> boundaries,
                                                           std::vector<MergedRange> merged_ranges) {
  std::ranges::sort(merged_ranges, {}, &MergedRange::first_gate);
  auto range = merged_ranges.begin();
  // The last gates that have been merged into a gate before the sweep.
  size_t last_merged_gate = 0;
  std::priority_queue<size_t, std::vector<size_t>, std::greater<>> last_cancelled_gates;
  size_t step_rotation_count = 0;  // Since the last element of `sweeps`.
  bool merges_across_sweep = false;
  std::vector<SweepRange> sweeps;
  for (const PlannedSegment& planned : segments.first(segments.size() - 1)) {
    const size_t layer = planned.steps.back().end_layer;
    for (; range != merged_ranges.end() && range->first_gate < boundaries[layer]; ++range) {
      last_merged_gate = std::max<size_t>(last_merged_gate, range->last_gate);
      if (range->cancels) last_cancelled_gates.push(range->last_gate);
    }
    merges_across_sweep |= last_merged_gate >= boundaries[layer];
    while (!last_cancelled_gates.empty() && last_cancelled_gates.top() < boundaries[layer]) last_cancelled_gates.pop();
    step_rotation_count += planned.steps.back().groups.size();
    if (2 * last_cancelled_gates.size() > step_rotation_count) continue;
    sweeps.push_back({layer, layer});
    step_rotation_count = 0;
  }
  return merges_across_sweep ? std::optional(std::move(sweeps)) : std::nullopt;
}

// If `fixed_sweeps` is set, `circuit` has layers, and `barriers` has the first gate after each of those sweeps.
RepetitionPlan plan_circuit(const Circuit& circuit, const PlanInput& input,
                            const std::optional<std::vector<SweepRange>>& fixed_sweeps = std::nullopt,
                            std::span<const size_t> barriers = {}) {
  auto [layers, rewritten_gates, repetition, merged_ranges] =
      input.may_rewrite_gates()
          ? rewrite_circuit(circuit, input.qubit_count, input.parameter_values, {barriers, input.arithmetic_version})
          : lower_circuit(circuit, input.qubit_count, input.parameter_values);
  std::optional<Encoding> encoding;
  if (repetition) encoding = select_encoding(input.qubit_count, repetition->generators, input.observable);
  const bool suits_all_gates =
      repetition && estimate_mean_length(*encoding, repetition->generators) <= kShortGeneratorLength;
  std::vector<PlannedSegment> segments;
  if (circuit.has_layers) {
    segments = split_by_layers(layers.gates, layers.boundaries, std::move(repetition), input, fixed_sweeps);
    const auto sweeps = input.arithmetic_version >= 5 && !fixed_sweeps
                            ? find_merge_barriers(segments, layers.boundaries, std::move(merged_ranges))
                            : std::nullopt;
    if (sweeps) {
      std::vector<size_t> sweep_gates;
      for (const SweepRange& sweep : *sweeps) sweep_gates.push_back(layers.boundaries[sweep.first]);
      segments.clear();
      rewritten_gates.clear();
      return plan_circuit(circuit, input, sweeps, sweep_gates);
    }
  } else if (suits_all_gates || (repetition && is_local_frame(repetition->frame))) {
    segments.push_back(split_by_rounds(std::move(*repetition), input));
  } else {
    // The basis has to follow the Clifford gates, so they stay between the rotations.
    layers = form_layers_by_qubits(layers.gates, input.qubit_count, input.parameter_values);
    if (repetition) repetition = try_lower_gates(layers.gates, input.qubit_count, input.parameter_values);
    segments = split_by_layers(layers.gates, layers.boundaries, std::move(repetition), input);
  }
  if (!encoding || (!suits_all_gates && segments.size() > 1)) {
    encoding = select_encoding(input.qubit_count, pool_generators(segments), input.observable);
  } else if (segments.size() == 1 && segments.front().steps.size() == 1 &&
             segments.front().segment.frame != Tableau(input.qubit_count)) {
    // Otherwise a basis that suits only the first repetition would have to change at every sweep.
    encoding = select_encoding(input.qubit_count, list_generators_of_two_repetitions(segments.front().segment),
                               input.observable);
  }
  return {std::move(rewritten_gates), std::move(layers.gates), std::move(segments), std::move(*encoding), nullptr};
}

uint64_t count_layers(const RepetitionPlan& plan) { return plan.segments.back().steps.back().end_layer; }

// Returns the plan of one period of an unrolled circuit, unless consecutive periods would share rounds.
std::optional<RepetitionPlan> plan_period(const PlanInput& input) {
  std::optional<Circuit> period = find_repeated_gates(input.circuit);
  if (!period) return std::nullopt;
  Circuit two_periods = *period;
  two_periods.layers.front().insert(two_periods.layers.front().end(), period->layers.front().begin(),
                                    period->layers.front().end());
  auto circuit = std::make_unique<const Circuit>(std::move(*period));
  RepetitionPlan plan = plan_circuit(*circuit, input);
  const uint64_t allowed_overlap = count_layers(plan) >= kMinOverlappingPeriodDepth ? 1 : 0;
  if (count_layers(plan_circuit(two_periods, input)) + allowed_overlap < 2 * count_layers(plan)) return std::nullopt;
  plan.period = std::move(circuit);
  return plan;
}

}  // namespace

RepetitionPlan plan_repetition(const PlanInput& input) {
  if (!input.circuit.has_layers && input.may_rewrite_gates()) {
    if (std::optional<RepetitionPlan> plan = plan_period(input)) return std::move(*plan);
  }
  return plan_circuit(input.circuit, input);
}

}  // namespace paulimesh

#include "compiler/passes/angle_grouping.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <unordered_map>
#include <utility>

namespace paulimesh {
namespace {

// These constants belong to kArithmeticVersion. journal/angle-grouping.md has the measurements behind them.
constexpr size_t kOctaveCount = 16;  // Smaller angles share the last octave.
// A round takes a time proportional to its largest angle, times its gate count plus this overhead for each term.
constexpr double kTermOverhead = 4;
// Its scan takes this time, in the unit of one gate with the program's largest angle.
constexpr double kScanTime = 0.05;
// Each part costs message phases on a cluster, so a round is split only for this gain.
constexpr double kMinGain = 2;

size_t find_octave(double angle, double max_angle) {
  size_t octave = 0;
  for (double bound = max_angle / 2; std::abs(angle) <= bound && octave + 1 < kOctaveCount; bound /= 2) ++octave;
  return octave;
}

double find_max_angle(const Round& round) {
  double max_angle = 0;
  for (const CompiledGate& gate : round.gates) max_angle = std::max(max_angle, std::abs(gate.angle));
  return max_angle;
}

void append_parts(const Round& round, double scan_time, std::vector<Operation>& operations) {
  const double max_angle = find_max_angle(round);
  std::array<double, kOctaveCount> gate_counts{};
  for (const CompiledGate& gate : round.gates) ++gate_counts[find_octave(gate.angle, max_angle)];
  // The least time of the octaves from each one on, and the end of the first part for it.
  std::array<double, kOctaveCount + 1> times{};
  std::array<size_t, kOctaveCount> part_ends{};
  double unsplit_time = 0;
  for (size_t first = kOctaveCount; first-- > 0;) {
    times[first] = gate_counts[first] == 0 ? times[first + 1] : std::numeric_limits<double>::infinity();
    part_ends[first] = first + 1;
    double gate_count = 0;
    for (size_t end = first + 1; end <= kOctaveCount && gate_counts[first] != 0; ++end) {
      gate_count += gate_counts[end - 1];
      unsplit_time = std::ldexp(max_angle, -static_cast<int>(first)) * (gate_count + kTermOverhead) + scan_time;
      if (unsplit_time + times[end] > times[first]) continue;
      times[first] = unsplit_time + times[end];
      part_ends[first] = end;
    }
  }
  if (unsplit_time < kMinGain * times[0]) part_ends[0] = kOctaveCount;
  for (size_t first = 0; first < kOctaveCount; first = part_ends[first]) {
    Round part{{}, round.weight_basis};
    for (const CompiledGate& gate : round.gates) {
      const size_t octave = find_octave(gate.angle, max_angle);
      if (octave >= first && octave < part_ends[first]) part.gates.push_back(gate);
    }
    if (!part.gates.empty()) operations.emplace_back(std::move(part));
  }
}

OperationList split_rounds(const OperationList& list, double scan_time) {
  std::vector<Operation> operations;
  bool is_in_group = false;
  for (const Operation& operation : *list) {
    const auto* round = std::get_if<Round>(&operation);
    if (round != nullptr && !std::exchange(is_in_group, round->continues_group) && !round->continues_group) {
      append_parts(*round, scan_time, operations);
    } else {
      operations.push_back(operation);
    }
  }
  return operations.size() == list->size() ? list
                                           : std::make_shared<const std::vector<Operation>>(std::move(operations));
}

}  // namespace

void split_rounds_by_angle(Program& program) {
  double max_angle = 0;
  for (const GrowthStep& step : get_first_repetition(program)) {
    for (const Operation& operation : *step.operations) {
      if (const auto* round = std::get_if<Round>(&operation)) max_angle = std::max(max_angle, find_max_angle(*round));
    }
  }
  std::unordered_map<OperationList, OperationList> split_lists;
  for (GrowthStep& step : program.steps) {
    const auto [entry, is_new] = split_lists.try_emplace(step.operations);
    if (is_new) entry->second = split_rounds(step.operations, kScanTime * max_angle);
    step.operations = entry->second;
  }
}

}  // namespace paulimesh

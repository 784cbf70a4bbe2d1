#include "compiler/passes/rotation_merging.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <utility>

#include "compiler/angle.h"
#include "compiler/interruption.h"

namespace paulimesh {
namespace {

// These limits keep the time per gate constant. They determine the gates, so they belong to kArithmeticVersion.
constexpr size_t kMaxScannedInstructionCount = 2048;
constexpr size_t kMaxIndexedComponentCount = 64;
constexpr size_t kMaxDerivativeCount = 64;
// A merged angle is a constant plus its parameter terms, so it is rounded like a number of their size.
constexpr double kMaxParameterMagnitude = 32;

// The instructions so far that have neither been merged into another nor cancelled.
class LiveInstructions {
 public:
  explicit LiveInstructions(const Segment& segment)
      : segment_(segment),
        is_removed_(segment.instructions.size()),
        short_by_component_(2 * size_t{segment.frame.get_qubit_count()}) {}

  void add_instruction(uint32_t index) {
    all_instructions_.push_back(index);
    if (is_long(index)) return long_instructions_.push_back(index);
    get_string(index).visit_components([&](uint32_t component) { short_by_component_[component].push_back(index); });
  }

  void remove_instruction(uint32_t index) { is_removed_[index] = true; }

  // Returns true if instruction `index` is known to commute with all later ones.
  bool commutes_with_later(uint32_t index) {
    scanned_count_ = 0;
    if (is_long(index)) return commutes_with_later(index, all_instructions_);
    bool commutes = true;
    get_string(index).visit_components([&](uint32_t component) {
      commutes = commutes && commutes_with_later(index, short_by_component_[component ^ 1]);
    });
    return commutes && commutes_with_later(index, long_instructions_);
  }

 private:
  [[nodiscard]] const BlockString& get_string(uint32_t index) const {
    return segment_.get_string(segment_.instructions[index]);
  }
  [[nodiscard]] bool is_long(uint32_t index) const {
    return get_string(index).count_components() > kMaxIndexedComponentCount;
  }

  // Also erases the removed instructions that it passes in `stack`.
  bool commutes_with_later(uint32_t index, std::vector<uint32_t>& stack) {
    bool commutes = true;
    auto position = stack.end();
    while (commutes && position != stack.begin() && *(position - 1) > index) {
      if (is_removed_[*--position]) continue;
      commutes = ++scanned_count_ <= kMaxScannedInstructionCount &&
                 !get_string(index).anticommutes_with(get_string(*position));
    }
    stack.erase(std::remove_if(position, stack.end(), [&](uint32_t other) { return is_removed_[other]; }), stack.end());
    return commutes;
  }

  const Segment& segment_;
  std::vector<bool> is_removed_;
  std::vector<std::vector<uint32_t>> short_by_component_;  // Like the next two, in ascending order.
  std::vector<uint32_t> long_instructions_;
  std::vector<uint32_t> all_instructions_;
  size_t scanned_count_ = 0;
};

// The angle of an instruction, without the quarter turns of its rotation.
struct ResidualAngle {
  double value = 0;
  // In gate order. Parameter indices follow the key order of the job file, on which no rounding error may depend.
  std::vector<ParameterTerm> derivatives;

  [[nodiscard]] bool is_zero() const { return std::abs(value) <= kCliffordTolerance && derivatives.empty(); }

  void add_scaled(const ResidualAngle& addend, double sign) {
    value += sign * addend.value;
    for (const ParameterTerm& term : addend.derivatives) {
      auto entry = std::ranges::find(derivatives, term.parameter, &ParameterTerm::parameter);
      if (entry == derivatives.end()) entry = derivatives.insert(entry, {term.parameter, 0});
      entry->scale += sign * term.scale;
      if (entry->scale == 0) derivatives.erase(entry);
    }
  }
};

// The new angle of each instruction that changes.
using AngleMap = boost::unordered_flat_map<uint32_t, ResidualAngle>;

bool is_representable(const ResidualAngle& angle, std::span<const double> parameter_values,
                      const MergeOptions& options) {
  if (angle.derivatives.size() > kMaxDerivativeCount) return false;
  double magnitude = 0;
  for (const ParameterTerm& term : angle.derivatives)
    magnitude += std::abs(term.scale * parameter_values[term.parameter]);
  return options.arithmetic_version < 5 || magnitude <= kMaxParameterMagnitude;
}

AngleMap merge_angles(const Segment& segment, std::span<const double> parameter_values, const MergeOptions& options,
                      std::vector<MergedRange>& ranges) {
  constexpr uint32_t kNone = UINT32_MAX;
  AngleMap angles;
  const auto get_original_angle = [&](uint32_t index) {
    return ResidualAngle{segment.instructions[index].angle, segment.instructions[index].rotation->parameter_terms};
  };
  const auto find_next_barrier = [&](uint32_t index) {
    return std::ranges::upper_bound(options.barriers, segment.instructions[index].gate_index);
  };
  LiveInstructions live(segment);
  // A linked list of the live rotations of each generator, from the last to the first.
  std::vector<uint32_t> last_of_generator(segment.generators.size(), kNone);
  std::vector<uint32_t> predecessors(segment.instructions.size());
  for (uint32_t index = 0; index < segment.instructions.size(); ++index) {
    check_compiler_interruption();
    const Instruction& instruction = segment.instructions[index];
    if (instruction.rotation == nullptr) {
      live.add_instruction(index);
      continue;
    }
    uint32_t& last = last_of_generator[instruction.generator];
    if (last != kNone && find_next_barrier(last) == find_next_barrier(index) && live.commutes_with_later(last)) {
      const auto entry = angles.find(last);
      ResidualAngle sum;
      sum.add_scaled(entry == angles.end() ? get_original_angle(last) : entry->second, 1);
      sum.add_scaled(get_original_angle(index), instruction.sign * segment.instructions[last].sign);
      if (is_representable(sum, parameter_values, options)) {
        ranges.push_back({segment.instructions[last].gate_index, instruction.gate_index, sum.is_zero()});
        angles[index] = {};
        angles[last] = std::move(sum);
        if (!angles[last].is_zero()) continue;
        live.remove_instruction(last);
        last = predecessors[last];
        continue;
      }
    }
    predecessors[index] = std::exchange(last, index);
    live.add_instruction(index);
  }
  return angles;
}

}  // namespace

MergedGates merge_rotations(const Segment& segment, std::span<const double> parameter_values,
                            const MergeOptions& options) {
  MergedGates merged;
  if (segment.generators.size() == segment.instructions.size()) return merged;
  AngleMap angles = merge_angles(segment, parameter_values, options, merged.ranges);
  // The instructions of a gate are in reverse order, so an edit does not move the rotations that are edited next.
  for (uint32_t index = 0; index < segment.instructions.size(); ++index) {
    const auto entry = angles.find(index);
    if (entry == angles.end()) continue;
    ResidualAngle& angle = entry->second;
    const Instruction& instruction = segment.instructions[index];
    const auto& gate = std::get<UnitaryGate>(*segment.gates[instruction.gate_index]);
    if (merged.replacements.empty() || merged.replacements.back().first != instruction.gate_index) {
      merged.replacements.emplace_back(instruction.gate_index, gate);
    }
    std::vector<Rotation>& rotations = merged.replacements.back().second.rotations;
    auto position = rotations.erase(rotations.begin() + (instruction.rotation - gate.rotations.data()));
    const SparsePauli& generator = instruction.rotation->generator;
    if (const uint32_t turns = reduce_angle(*instruction.rotation, parameter_values).quarter_turns; turns != 0) {
      position = rotations.insert(position, {generator, turns * kQuarterTurn, {}});
    }
    if (angle.is_zero()) continue;
    double parameter_sum = 0;
    for (const ParameterTerm& term : angle.derivatives) parameter_sum += term.scale * parameter_values[term.parameter];
    position = rotations.insert(position, {generator, angle.value - parameter_sum, std::move(angle.derivatives)});
    merged.has_new_clifford_gate |= !needs_instruction(*position, reduce_angle(*position, parameter_values));
  }
  return merged;
}

}  // namespace paulimesh

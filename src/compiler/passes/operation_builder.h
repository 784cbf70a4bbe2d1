#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "compiler/encoding.h"
#include "compiler/passes/scheduler.h"
#include "compiler/passes/segment.h"
#include "compiler/program.h"

namespace paulimesh {

// Turns the scheduled instructions of one segment into operations in one basis.
class OperationBuilder {
 public:
  // `encoding` refers to the start of the segment.
  OperationBuilder(const Segment& segment, const Encoding& encoding, bool gradient);

  // Appends the operations of one step, whose `groups` are ordered by slot. `weight_basis` is null without weight
  // limits. With `check_weights`, the step ends with a WeightCheck even if none of its own operations calls for one.
  void append_step(std::span<const ScheduledGroup> groups, const std::shared_ptr<const Basis>& weight_basis,
                   bool check_weights, std::vector<Operation>& operations) const;

 private:
  [[nodiscard]] std::span<const Instruction> get_instructions(const ScheduledGroup& group) const;
  [[nodiscard]] std::optional<CompiledGate> compile_rotation(const Instruction& instruction) const;
  [[nodiscard]] NoiseLayer compile_noise(std::span<const ScheduledGroup> groups) const;
  void append_rounds(std::span<const Instruction* const> instructions, const std::shared_ptr<const Basis>& weight_basis,
                     std::vector<Operation>& operations) const;
  void append_whole_gates(std::span<const ScheduledGroup> groups, const std::shared_ptr<const Basis>& weight_basis,
                          std::vector<Operation>& operations) const;

  const Segment& segment_;
  bool gradient_;
  std::vector<SignedModeList> generators_;
  std::vector<SignedModeList> noise_strings_;
};

}  // namespace paulimesh

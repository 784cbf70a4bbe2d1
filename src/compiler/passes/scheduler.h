#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/passes/segment.h"

namespace paulimesh {

// Consecutive instructions of one gate that are scheduled together.
struct ScheduledGroup {
  uint32_t first_instruction = 0;
  uint32_t instruction_count = 0;
  // Slot 2r - 1 is round r, counted from 1; slot 2r holds the noise channels that follow it.
  uint32_t slot = 0;

  [[nodiscard]] uint32_t get_round() const { return (slot + 1) / 2; }
  [[nodiscard]] bool is_noise() const { return slot % 2 == 0; }
};

// Assigns each rotation and each noise channel to the earliest slot that it reaches by moving past instructions that
// it commutes with. With `keep_gates_whole`, the rotations of a gate form one group. The groups are in gate order.
std::vector<ScheduledGroup> schedule_instructions(const Segment& segment, bool keep_gates_whole);

// Moves the rotations of `groups` to rounds of consecutive instructions, if that takes no more rounds and no more
// slots with noise. The earliest rounds would mix the layers of a Trotter step at the boundary of a lattice, which
// hides its symmetries. `groups` is the result of schedule_instructions. `starts_layer` has an entry for each gate.
// Returns false, and changes nothing, if there are no such rounds or if a group has several rotations.
bool prefer_consecutive_rounds(const Segment& segment, std::span<const uint8_t> starts_layer,
                               std::span<ScheduledGroup> groups);

// Does the same for a circuit whose gates a transpiler has reordered: a rotation waits, as long as that adds no round,
// for a round with a rotation of the same extent that cannot move. `groups` has single rotations, and no noise.
void prefer_uniform_rounds(const Segment& segment, std::span<ScheduledGroup> groups);

}  // namespace paulimesh

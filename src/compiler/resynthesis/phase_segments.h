#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "circuit/model/job.h"

namespace paulimesh {

// An exchange block, such as XX + YY, commutes with a joint rotation of its qubits, such as Z + Z. Its phase is the
// angle of such a rotation, which may be inserted after the block together with its inverse before the block.
struct PhaseTerminal {
  uint32_t block = 0;  // Block 0 stands for all other gates and for the ends of the circuit. Its phase is 0.
  double sign = 1;     // Of this qubit in the joint rotation.
};

// A part of one qubit's wire, next to an exchange block, on which all gates commute with the rotations about `axis`.
struct PhaseSegment {
  PauliFactor axis;
  PhaseTerminal start;
  PhaseTerminal end;
  std::vector<size_t> rotations;  // Those about `axis` alone that are not Clifford gates.
  double angle = 0;               // Their sum.
  size_t end_position = 0;        // The index of the first rotation after the segment.
  bool is_final = false;          // Only single-qubit gates follow.
};

struct PhaseGraph {
  std::vector<PhaseSegment> segments;                    // In ascending order of `end_position`.
  std::vector<std::array<size_t, 2>> incoming_segments;  // For each block, in circuit order. Entry 0 is unused.
};

// `rotations` is a result of recover_rotations.
PhaseGraph build_phase_graph(std::span<const Rotation> rotations, uint32_t qubit_count);

}  // namespace paulimesh

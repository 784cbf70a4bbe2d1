#pragma once

#include <cstdint>
#include <vector>

#include "circuit/model/angle_limit.h"
#include "circuit/model/job.h"
#include "circuit/model/parameter_scales.h"
#include "circuit/qasm/gate_modifiers.h"

namespace paulimesh::qasm {

// Receives the gates of a program, within the limits on their number. Methods throw QasmError.
class GateCollector {
 public:
  // A position in the circuit or in the current block.
  struct Mark {
    size_t gate_index = 0;
    uint64_t rotation_count = 0;
  };

  // Beyond `max_stored_bytes`, all gates are discarded and only measured. `rotation_count` is that of earlier programs.
  // `angle_checker` and `scale_sums` receive all gates of the circuit, and may be null.
  GateCollector(uint64_t max_stored_bytes, uint64_t rotation_count, AngleChecker* angle_checker,
                ScaleSumBounds* scale_sums);

  // `rotation_count` is what the gate counts for limits: that of its decomposition with generic angles.
  void append_gate(UnitaryGate gate, uint64_t rotation_count);
  void append_block(const GateBlock& block);
  // Throws if `count` further rotations would exceed a limit.
  void check_rotations(uint64_t count) const;

  [[nodiscard]] Mark get_mark() const { return {outputs_.back().block.gates.size(), outputs_.back().rotation_count}; }
  // Makes one gate of those after `mark`, if they are few.
  void group_gates(const Mark& mark);

  // Gates between these two calls form a block, for a modifier. Blocks nest.
  void begin_block();
  GateBlock end_block();
  // Returns the global phase of the current block, or null outside of blocks.
  LinearExpression* find_block_phase() { return outputs_.size() > 1 ? &outputs_.back().block.phase : nullptr; }

  [[nodiscard]] uint64_t get_rotation_count() const { return outputs_[0].rotation_count; }
  // An upper bound on the memory of the circuit's gates.
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] bool has_all_gates() const { return byte_count_ <= max_stored_bytes_; }
  std::vector<UnitaryGate> release_gates() { return std::move(outputs_[0].block.gates); }

 private:
  struct Output {
    GateBlock block;
    uint64_t rotation_count = 0;
  };

  uint64_t max_stored_bytes_;
  AngleChecker* angle_checker_;
  ScaleSumBounds* scale_sums_;
  uint64_t byte_count_ = 0;
  uint64_t block_rotation_count_ = 0;  // Of all open blocks.
  std::vector<Output> outputs_;        // The circuit, then the open blocks.
};

}  // namespace paulimesh::qasm

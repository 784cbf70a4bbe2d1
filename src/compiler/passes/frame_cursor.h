#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "compiler/passes/segment.h"
#include "pauli/tableau.h"

namespace paulimesh {

// Replays the Clifford gates of a sequence to choose the gate boundaries at which sweeps fall.
class FrameCursor {
 public:
  FrameCursor(GateSequence gates, size_t first_gate, uint32_t qubit_count, std::span<const double> parameter_values);

  // Advances to the candidate whose frame differs from the present one in the fewest rows, signs aside, and to the
  // last of several such. That is the end of a CNOT ladder, if a candidate is. `gate_counts` are ascending positions,
  // none before the present one. Returns the index of the candidate.
  size_t advance_to_closest_frame(std::span<const size_t> gate_counts);

  // Maps strings at the present position to strings at `first_gate`.
  [[nodiscard]] const Tableau& get_frame() const { return frame_; }

 private:
  enum class Direction : uint8_t { kForward, kBackward };

  void apply_gate(const Gate& gate, Direction direction);
  void count_changed_rows();

  GateSequence gates_;
  std::span<const double> parameter_values_;
  size_t position_;
  Tableau frame_;
  Tableau reference_frame_;
  std::vector<uint8_t> changed_row_counts_;  // For each qubit, against reference_frame_.
  size_t changed_row_count_ = 0;
  std::vector<uint32_t> stale_qubits_;  // Those with a gate since their rows were last compared.
  std::vector<uint8_t> is_qubit_stale_;
};

}  // namespace paulimesh

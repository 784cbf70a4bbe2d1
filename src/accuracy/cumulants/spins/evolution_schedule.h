#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "accuracy/cumulants/spins/spin_gates.h"

namespace paulimesh::cumulants::spins {

// The steps of the midpoint rule that integrate a period, and their cost. It depends on neither states nor pairs.
class EvolutionSchedule {
 public:
  struct Stage {
    const SpinGates* gates = nullptr;
    float duration = 0;  // In units of the angles.
    uint32_t step_count = 0;
  };

  // `period_gates` are those of all layers of `period`, and must outlive the object. Throws LimitExceeded.
  EvolutionSchedule(const matrix::Period& period, const SpinGates& period_gates, MemoryBudget& budget);

  // The periods that the stages cover. It is above 1 if their rotation is tiny.
  [[nodiscard]] uint32_t get_stride() const { return stride_; }
  // The strides up to the horizon.
  [[nodiscard]] uint32_t get_max_stride_count() const { return max_stride_count_; }
  [[nodiscard]] std::span<const Stage> get_stages() const { return stages_; }
  // What a stride omits of its last layer. The next stride begins with it.
  [[nodiscard]] const Stage& get_deferred_stage() const { return deferred_stage_; }
  // Returns the work of evolving the three means of `qubit` up to the horizon, in units of a few machine instructions.
  [[nodiscard]] double compute_qubit_work(uint32_t qubit) const;

 private:
  uint32_t stride_;
  uint32_t max_stride_count_;
  std::vector<SpinGates> layer_gates_;
  std::vector<Stage> stages_;
  Stage deferred_stage_;
};

}  // namespace paulimesh::cumulants::spins

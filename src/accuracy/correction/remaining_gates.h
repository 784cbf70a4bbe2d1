#pragma once

#include <atomic>
#include <map>
#include <span>
#include <vector>

#include "accuracy/correction/basis_segment.h"
#include "accuracy/correction/mode_map.h"
#include "base/arithmetic.h"
#include "base/buffer.h"

namespace paulimesh::correction {

// Returns the limit on a list of gates for paths, which bounds the time and the memory of a step.
size_t compute_max_traced_gate_count(const Program& program);

// A summary of bounded size of all rotations from a position to the end of a range of steps, across repetitions and
// basis changes. Its contents depend only on the position, so a run that resumes from a checkpoint has the same.
class RemainingGates {
 public:
  // The range includes `first_step` and `last_step`.
  // `parameter_scales` has the largest absolute derivative of an angle for each parameter. `cancelled` may be null.
  RemainingGates(const Program& program, size_t first_step, size_t last_step, std::span<const double> parameter_scales,
                 const std::atomic<bool>* cancelled, MemoryBudget& budget);

  // Takes time for the operations since the last position, or for the whole range if `position` precedes that.
  // Like the constructor, it throws Interrupted or LimitExceeded. The object is then unusable.
  void set_position(ProgramPosition position);

  // Rotations with one generator are merged: the gate has the largest of their absolute angles, and for each parameter
  // the sum of the absolute derivatives of those that remain. The gates are in the order of their last rotations, and
  // in the modes of the last step's basis.
  [[nodiscard]] std::vector<const CompiledGate*> list_gates() const;
  // From the modes at the position to those of the last step's basis.
  [[nodiscard]] const ModeMap& get_mode_map() const { return mode_map_; }

 private:
  struct MergedGate {
    struct DerivativeSum {
      size_t term_index = 0;   // In `gate.derivatives`.
      WideFixedPoint sum = 0;  // In units of the parameter's scale.
    };
    CompiledGate gate;
    int64_t remaining_count = 0;
    std::map<size_t, DerivativeSum> sums_by_parameter;
  };

  void move_to_position(ProgramPosition position);
  // Sets the position to the start of the range. Returns false if too many generators have a derivative.
  bool merge_all_gates();
  // Adds `count` rotations like `gate`. A negative `count` removes them.
  void add_gate(const CompiledGate& gate, int64_t count);
  // Returns the reciprocal of the probability that the derivatives of `gate` are sampled, or 0 if they are not.
  [[nodiscard]] double draw_derivative_weight(const CompiledGate& gate, std::span<const Mode> mapped_generator) const;

  const Program& program_;
  size_t first_step_;
  std::span<const GrowthStep> steps_;
  std::span<const double> parameter_scales_;
  const std::atomic<bool>* cancelled_;
  Reservation reservation_;
  size_t max_gate_count_;  // For the generators with a derivative, and also for the others.
  std::vector<size_t> gate_counts_by_parameter_;
  double sampling_threshold_ = 0;
  ProgramPosition position_;
  ModeMap mode_map_;
  std::vector<MergedGate> gates_;  // In the reverse order of list_gates.
  // The indices in `gates_` by generator, for the gates with sampled derivatives and for the others.
  std::map<ModeList, size_t> differentiated_indices_;
  std::map<ModeList, size_t> constant_indices_;
};

}  // namespace paulimesh::correction

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "accuracy/cumulants/spins/spin_factors.h"
#include "base/buffer.h"
#include "engine/matrix/layer_schedule.h"

namespace paulimesh::cumulants::spins {

// The sum of the generators of some layers, indexed by the factors that they anticommute with.
class SpinGates {
 public:
  struct Gate {
    FactorList generator;
    float angle = 0;
  };
  // A gate whose factor on some qubit anticommutes with a factor f.
  struct Entry {
    uint32_t gate = 0;
    uint32_t gate_weight = 0;
    Factor rotated_factor = 0;  // The third factor of that qubit.
    Factor other_factor = 0;    // For a gate of weight 2, its factor on the other qubit.
    float angle = 0;            // With the sign of i g f relative to `rotated_factor`, for the gate's factor g.
  };

  // Gates with equal generators are merged. Throws LimitExceeded.
  SpinGates(uint32_t qubit_count, std::span<const matrix::Layer> layers, MemoryBudget& budget);

  [[nodiscard]] uint32_t get_qubit_count() const { return static_cast<uint32_t>(entries_.size() / kLetterCount); }
  [[nodiscard]] const std::vector<Gate>& get_gates() const { return gates_; }
  [[nodiscard]] std::span<const Entry> get_entries(Factor factor) const { return entries_[factor]; }
  // The largest sum of absolute angles over the entries of a factor, which bounds its precession in a mean field.
  [[nodiscard]] double compute_max_precession() const;

 private:
  Reservation reservation_;
  std::vector<Gate> gates_;
  std::vector<std::vector<Entry>> entries_;  // By factor.
};

}  // namespace paulimesh::cumulants::spins

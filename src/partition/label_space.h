#pragma once

#include <span>
#include <vector>

#include "partition/bit_set.h"
#include "partition/traffic_model.h"
#include "pauli/parity_solver.h"

namespace paulimesh {

// The parities of modes that none of a set of gates changes. Those gates never cross if all label bits are in the
// space.
class LabelSpace {
 public:
  // `solver` has an equation for the generator of each of those gates.
  LabelSpace(const TrafficModel& model, const ParitySolver& solver);

  [[nodiscard]] const std::vector<BitSet>& get_basis() const { return basis_; }
  // Returns the parity of the space that agrees with `modes` on the solver's free variables.
  [[nodiscard]] BitSet project_parity(const BitSet& modes) const;

 private:
  size_t mode_count_;
  ModeList free_modes_;  // One for each element of `basis_`, which no other element contains.
  std::vector<BitSet> basis_;
};

// A round with a crossing gate takes its message phases however few branches cross. So this returns the solvers of
// nested spaces. The first keeps the most rounds local that still let it divide the terms into parts of at most the
// fraction `max_class_size`, and the last has all parities.
std::vector<ParitySolver> list_local_round_solvers(const TrafficModel& model, double max_class_size);

}  // namespace paulimesh

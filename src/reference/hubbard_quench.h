#pragma once

#include <cstdint>
#include <vector>

#include "circuit/model/job.h"

namespace paulimesh {

// First-order Trotter steps of the Hubbard model on an open square lattice, from the Neel state.
// The observable is Z on the spin-up qubit of a central site.
struct HubbardQuench {
  uint32_t size = 12;
  double interaction = 4;
  double time_step = 0.025;
  uint64_t step_count = 1;
};

Job make_hubbard_job(const HubbardQuench& quench, double cutoff);

// Returns the value after each step without the interaction, from the amplitudes of a single fermion.
std::vector<double> compute_free_fermion_values(const HubbardQuench& quench);

}  // namespace paulimesh

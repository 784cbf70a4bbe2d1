#pragma once

#include <gtest/gtest.h>

#include "reference/hubbard_quench.h"
#include "reference/random_jobs.h"
#include "reference/sample_jobs.h"
#include "reference/thread_cluster.h"

// The symmetric jobs of the tests of orbit rounds.
namespace paulimesh {

// An operator that spreads at this size gets a planned map, with symmetric labels, instead of a random one.
inline constexpr uint64_t kPlannedTermCount = 20000;

inline std::shared_ptr<const Program> compile_with_orbits(const Job& job) {
  return compile_for_path(job, EnginePath::kOrbitRounds);
}

// Returns orbit rounds with the trivial group, whichever path the compiler prefers.
inline std::shared_ptr<const Program> compile_without_symmetry(const Job& job) {
  auto program = std::make_shared<Program>(*compile_without_orbits(job));
  program->round_path = RoundPath::kOrbitRounds;
  return program;
}

// Rotations about each of `letters` on the bonds of a ring, and two fields. The observable is the sum of all Z.
inline Job make_ring_job(uint32_t qubit_count, std::vector<Pauli> letters, Pauli field, uint64_t repeat,
                         double cutoff) {
  Job job = make_empty_job(qubit_count, {});
  job.circuit.repeat = repeat;
  job.circuit.layers.resize(4);
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    const auto [first, second] = std::minmax({qubit, (qubit + 1) % qubit_count});
    for (const Pauli letter : letters)
      job.circuit.layers[qubit % 2].push_back(make_rotation({{first, letter}, {second, letter}}, 0.15));
    job.circuit.layers[3].push_back(make_rotation({{qubit, Pauli::kZ}}, 0.1));
    job.circuit.layers[2].push_back(make_rotation({{qubit, field}}, 0.2));
    job.observables[0].terms.push_back({{{qubit, Pauli::kZ}}, 1});
  }
  set_cutoffs(job, cutoff, cutoff);
  return job;
}

inline Job make_double_occupancy_job(const HubbardQuench& quench, double cutoff) {
  Job job = make_hubbard_job(quench, cutoff);
  SparsePauli& pauli = job.observables[0].terms[0].pauli;
  pauli.push_back({pauli[0].qubit + quench.size * quench.size, Pauli::kZ});
  return job;
}

// The last step has enough terms for AddendRounding.
inline Job make_rounded_job() { return make_hubbard_job({.time_step = 0.1, .step_count = 12}, 7e-5); }

inline Job remove_symmetry(Job job) {
  job.use_symmetry = false;
  return job;
}

}  // namespace paulimesh

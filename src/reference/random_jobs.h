#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "circuit/model/job.h"
#include "compiler/program.h"

namespace paulimesh {

struct RandomJobOptions {
  uint32_t qubit_count = 6;
  std::vector<uint32_t> active_qubits{};  // The qubits that gates and the observable act on; empty for all.
  uint32_t layer_count = 4;
  uint32_t layer_gate_count = 5;  // The gates of a layer need not commute, and may repeat a generator.
  uint64_t repeat = 2;
  uint32_t max_factor_count = 3;      // Of each generator and observable string.
  bool use_majorana_factors = false;  // Factors are Jordan-Wigner Majorana operators instead of single-qubit Paulis.
  double max_angle = 3.2;
  double special_angle_fraction = 0;  // Angles at or near a multiple of pi/4.
  double clifford_fraction = 0;       // Gates that are one to three rotations by multiples of pi/2.
  uint32_t observable_term_count = 3;
  uint32_t state_count = 2;
  // If positive, the job asks for a gradient, and each non-Clifford gate has a scaled parameter as its angle.
  uint32_t parameter_count = 0;
  double cutoff = 0;
};

// The result depends only on the arguments.
Job make_random_job(const RandomJobOptions& options, uint64_t seed);

// Returns a job with no layers, cutoff 0 and the initial state |0...0>.
Job make_empty_job(uint32_t qubit_count, std::vector<ObservableTerm> observable_terms);

Gate make_rotation(SparsePauli generator, double constant, std::vector<ParameterTerm> parameter_terms = {});

void set_cutoffs(Job& job, double cutoff, double branch_cutoff);

// Both compile the first observable, truncation and parameter point. The first gives RoundPath::kSingleRounds whatever
// the angles are, and the second gives the program that a user gets.
std::shared_ptr<const Program> compile_without_orbits(const Job& job);
std::shared_ptr<const Program> compile_job_as_default(const Job& job);

}  // namespace paulimesh

#pragma once

#include "compiler/program.h"

namespace paulimesh {

// For tests: a program with the fields that forecasts read, and no gates.
inline Program make_empty_program(size_t step_count, double cutoff, size_t qubit_count = 100) {
  auto basis = std::make_shared<Basis>();
  basis->modes.resize(2 * qubit_count);
  Program program;
  program.initial_basis = std::move(basis);
  program.observable = {{{}, 1}};
  program.steps.resize(step_count);
  program.initial_states = {std::string(qubit_count, '0')};
  program.truncation.cutoff = cutoff;
  return program;
}

}  // namespace paulimesh

#include "engine/distributed/pilot_program.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {

double find_max_magnitude(const Program& program) {
  double magnitude = 0;
  for (const CompiledTerm& term : program.observable) magnitude = std::max(magnitude, std::abs(term.coefficient));
  return magnitude;
}

Program make_pilot_program(Program program, double cutoff) {
  program.accuracy.reset();
  program.exact_variant.reset();
  const double own_cutoff = std::max(program.truncation.cutoff, program.truncation.branch_cutoff);
  for (double* value : {&program.truncation.cutoff, &program.truncation.branch_cutoff})
    *value = cutoff * (own_cutoff > 0 ? *value / own_cutoff : 1);
  return program;
}

}  // namespace paulimesh

#pragma once

#include <cstdint>

#include "circuit/model/job.h"

namespace paulimesh {

struct ParseOptions {
  // Becomes Job::arithmetic_version. Version 1 evaluates OpenQASM's functions with the C library.
  uint32_t arithmetic_version = kArithmeticVersion;
  // If false, OpenQASM is validated completely in bounded memory, and its gates and prepared states are left out of the
  // job, which then describes its results but cannot be compiled.
  bool stores_qasm_gates = true;
};

}  // namespace paulimesh

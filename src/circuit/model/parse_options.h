#pragma once

#include <cstdint>

#include "circuit/model/job.h"

namespace paulimesh {

struct ParseOptions {
  // Becomes Job::arithmetic_version.
  uint32_t arithmetic_version = kArithmeticVersion;
  // If false, OpenQASM is validated completely in bounded memory, and its gates and prepared states are left out of the
  // job, which then describes its results but cannot be compiled.
  bool stores_qasm_gates = true;
  // If true, the circuit retains the gates that have no effect in the job's initial states, and there is no gradient.
  bool exports_operator = false;
  // See HubbardHamiltonian. The reader sets it for a job whose operator would otherwise lack a phase.
  bool evolves_particle_number = false;

  // A job of arithmetic 1 or 2 is never computed, and is parsed only to read what it has stored. Input that its
  // release accepted, and that is now refused as ambiguous, must not prevent that.
  [[nodiscard]] bool is_older_job() const { return arithmetic_version <= 2; }
  // The same for the input rules of arithmetic 5. A stored operator is read with the circuit that computed it.
  [[nodiscard]] bool precedes_version_5() const { return arithmetic_version < 5; }
  [[nodiscard]] bool precedes_version_7() const { return arithmetic_version < 7; }
};

}  // namespace paulimesh

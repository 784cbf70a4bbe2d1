#pragma once

#include <stdexcept>

#include "engine/state/run_result.h"

namespace paulimesh {

// The step after `layer` was refused. The Propagation that threw it is unusable; the operator at `layer` is recovered
// by advancing a new one from a checkpoint or from the start until Progress::step_index equals `step_index`.
class CapacityExceeded : public std::runtime_error {
 public:
  explicit CapacityExceeded(const CapacityError& details) : std::runtime_error(details.message), error(details) {}
  CapacityError error;
};

// The norm identity or a record count was violated. The run must not yield a result.
class AccountingError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace paulimesh

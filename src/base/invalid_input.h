#pragma once

#include <stdexcept>

namespace paulimesh {

// Input that cannot be run (exit code 2). The message names the file, the field or line, and the value.
class InvalidInput : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace paulimesh

#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "circuit/model/job.h"

namespace paulimesh {

struct QasmCircuit {
  uint32_t qubit_count = 0;
  std::vector<Gate> gates;
};

// Parses OpenQASM 2. Throws InvalidInput with `source_name` and the line.
QasmCircuit parse_qasm(std::string_view text, std::string_view source_name);

}  // namespace paulimesh

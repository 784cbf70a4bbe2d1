#pragma once

#include <cstdint>
#include <functional>

#include "circuit/model/job.h"

namespace paulimesh {

struct ParseOptions {
  // Becomes Job::arithmetic_version. Version 1 evaluates OpenQASM's functions with the C library.
  uint32_t arithmetic_version = kArithmeticVersion;
  // If false, OpenQASM is validated completely in bounded memory, and its gates are left out of the job, which then
  // describes its results but cannot be compiled.
  bool stores_qasm_gates = true;
  // If set, receives the size of the gates of each OpenQASM program. At most kMaxUnreservedQasmBytes of them are
  // allocated before the call. It may wait, or throw to end the parsing.
  std::function<void(uint64_t byte_count)> reserve_qasm_bytes{};
};

inline constexpr uint64_t kMaxUnreservedQasmBytes = uint64_t{32} << 20;

}  // namespace paulimesh

#include "engine/kernels/kernels.h"

#include <cstdlib>
#include <string_view>

#include <fmt/format.h>

namespace paulimesh {
namespace {

InstructionSet detect_supported_set() {
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi") || !__builtin_cpu_supports("bmi2")) {
    return InstructionSet::kBaseline;
  }
  const bool has_avx512 = __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
                          __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vbmi") &&
                          __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vpopcntdq");
  return has_avx512 ? InstructionSet::kAvx512 : InstructionSet::kAvx2;
}

}  // namespace

InstructionSet detect_instruction_set() {
  const InstructionSet supported = detect_supported_set();
  const char* variable = std::getenv("PAULIMESH_INSTRUCTION_SET");  // NOLINT(concurrency-mt-unsafe): never set here.
  const std::string_view name = variable != nullptr ? variable : "";
  if (name.empty() || name == "avx512") return supported;
  if (name == "avx2") return std::min(supported, InstructionSet::kAvx2);
  if (name == "baseline") return InstructionSet::kBaseline;
  throw InvalidInput(fmt::format("PAULIMESH_INSTRUCTION_SET is \"{}\"; expected baseline, avx2 or avx512", name));
}

std::unique_ptr<Kernels> make_kernels(InstructionSet instruction_set, const KeyFormat& format, ColumnLayout layout) {
  switch (std::min(instruction_set, detect_supported_set())) {
    case InstructionSet::kAvx512:
      return avx512::make_kernels(format, layout);
    case InstructionSet::kAvx2:
      return avx2::make_kernels(format, layout);
    default:
      return baseline::make_kernels(format, layout);
  }
}

}  // namespace paulimesh

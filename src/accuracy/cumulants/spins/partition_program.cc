#include "accuracy/cumulants/spins/partition_program.h"

#include <array>
#include <bit>
#include <cstddef>

namespace paulimesh::cumulants::spins {
namespace {

using ProgramsByWeight = std::array<PartitionProgram, kMaxProgramWeight + 1>;

uint16_t compile_subset(uint32_t weight, uint32_t subset, PartitionProgram& program) {
  if (subset == 0 || program.slots[subset] != 0) return program.slots[subset];
  const auto first = static_cast<uint32_t>(std::countr_zero(subset));
  std::vector<PartitionProgram::Product> products;
  for (uint32_t second = first; second < weight; ++second) {
    if ((subset >> second & 1) == 0) continue;
    products.push_back({static_cast<uint16_t>(first * weight + second),
                        compile_subset(weight, subset & ~(1U << first | 1U << second), program)});
  }
  program.products.insert(program.products.end(), products.begin(), products.end());
  program.product_counts.push_back(static_cast<uint8_t>(products.size()));
  return program.slots[subset] = static_cast<uint16_t>(program.product_counts.size());
}

ProgramsByWeight compile_programs(uint32_t min_missing_count, uint32_t max_missing_count) {
  ProgramsByWeight programs;
  for (uint32_t weight = 0; weight <= kMaxProgramWeight; ++weight) {
    programs[weight].slots.resize(size_t{1} << weight);
    for (uint32_t subset = 0; subset < 1U << weight; ++subset) {
      const uint32_t missing_count = weight - std::popcount(subset);
      if (missing_count >= min_missing_count && missing_count <= max_missing_count)
        compile_subset(weight, subset, programs[weight]);
    }
  }
  return programs;
}

}  // namespace

const PartitionProgram& get_string_program(uint32_t weight) {
  static const ProgramsByWeight programs = compile_programs(0, 0);
  return programs[weight];
}

const PartitionProgram& get_branch_program(uint32_t weight) {
  static const ProgramsByWeight programs = compile_programs(1, 3);
  return programs[weight];
}

}  // namespace paulimesh::cumulants::spins

#include "engine/orbit_rounds/component_hashes.h"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "base/arithmetic.h"

namespace paulimesh {

std::vector<uint32_t> list_coset_hashes(const GeneratorList& generators, uint32_t mode_count) {
  std::vector<ModeList> row_of_pivot(mode_count);
  ModeList reduced;
  for (const std::span<const Mode> generator : generators) {
    ModeList row(generator.begin(), generator.end());
    while (!row.empty() && !row_of_pivot[row.back()].empty()) {
      reduced.clear();
      std::ranges::set_symmetric_difference(row, row_of_pivot[row.back()], std::back_inserter(reduced));
      row.swap(reduced);
    }
    if (!row.empty()) row_of_pivot[row.back()] = row;
  }
  // The hash of a pivot cancels those of the other modes of its row.
  std::vector<uint32_t> hashes(mode_count);
  for (uint64_t pivot = 0; pivot < mode_count; ++pivot) {
    uint32_t hash = row_of_pivot[pivot].empty() ? mix_bits(~pivot) >> 32 : 0;
    for (const Mode mode : row_of_pivot[pivot]) hash ^= hashes[mode];
    hashes[pivot] = hash;
  }
  return hashes;
}

bool has_quadratic_generators(const GeneratorList& generators, Algebra algebra) {
  return algebra == Algebra::kMajorana &&
         std::ranges::all_of(generators, [](std::span<const Mode> generator) { return generator.size() == 2; });
}

std::vector<uint32_t> list_block_hashes(const GeneratorList& generators, uint32_t mode_count) {
  ModeList parents(mode_count);
  std::iota(parents.begin(), parents.end(), 0);
  const auto find_root = [&](Mode mode) {
    while (parents[mode] != mode) mode = parents[mode] = parents[parents[mode]];
    return mode;
  };
  for (const std::span<const Mode> generator : generators) parents[find_root(generator[0])] = find_root(generator[1]);
  std::vector<uint32_t> hashes(mode_count);
  for (size_t mode = 0; mode < mode_count; ++mode)
    hashes[mode] = static_cast<uint32_t>(mix_bits(~uint64_t{find_root(static_cast<Mode>(mode))}));
  return hashes;
}

}  // namespace paulimesh

#include "engine/orbit_rounds/component_hashes.h"

#include <algorithm>
#include <iterator>
#include <numeric>

namespace paulimesh {

std::vector<uint16_t> list_coset_hashes(std::span<const RoundTable> rounds, uint32_t mode_count) {
  std::vector<ModeList> row_of_pivot(mode_count);
  ModeList reduced;
  for (const RoundTable& round : rounds) {
    for (const GateTable& gate : round.gates) {
      ModeList row = gate.source->generator;
      while (!row.empty() && !row_of_pivot[row.back()].empty()) {
        reduced.clear();
        std::ranges::set_symmetric_difference(row, row_of_pivot[row.back()], std::back_inserter(reduced));
        row.swap(reduced);
      }
      if (!row.empty()) row_of_pivot[row.back()] = row;
    }
  }
  // The hash of a pivot cancels those of the other modes of its row.
  std::vector<uint16_t> hashes(mode_count);
  for (uint64_t pivot = 0; pivot < mode_count; ++pivot) {
    uint16_t hash = row_of_pivot[pivot].empty() ? mix_bits(~pivot) >> 32 : 0;
    for (const Mode mode : row_of_pivot[pivot]) hash ^= hashes[mode];
    hashes[pivot] = hash;
  }
  return hashes;
}

bool has_quadratic_generators(std::span<const RoundTable> rounds, Algebra algebra) {
  return algebra == Algebra::kMajorana && std::ranges::all_of(rounds, [](const RoundTable& round) {
           return std::ranges::all_of(round.gates, [](const GateTable& gate) { return gate.generator_length == 2; });
         });
}

std::vector<uint16_t> list_block_hashes(std::span<const RoundTable> rounds, uint32_t mode_count) {
  ModeList parents(mode_count);
  std::iota(parents.begin(), parents.end(), 0);
  const auto find_root = [&](Mode mode) {
    while (parents[mode] != mode) mode = parents[mode] = parents[parents[mode]];
    return mode;
  };
  for (const RoundTable& round : rounds) {
    for (const GateTable& gate : round.gates)
      parents[find_root(gate.source->generator[0])] = find_root(gate.source->generator[1]);
  }
  std::vector<uint16_t> hashes(mode_count);
  for (size_t mode = 0; mode < mode_count; ++mode)
    hashes[mode] = static_cast<uint16_t>(mix_bits(~uint64_t{find_root(static_cast<Mode>(mode))}));
  return hashes;
}

}  // namespace paulimesh

#pragma once

#include <cstdint>
#include <vector>

namespace paulimesh::cumulants::spins {

// The largest weight of a string whose value includes the cumulants of pairs.
inline constexpr uint32_t kMaxCorrelatedWeight = 10;
inline constexpr uint32_t kMaxProgramWeight = kMaxCorrelatedWeight + 1;

// Straight-line code for the moments of subsets of a string's factors. A subset's moment is the sum, over its
// partitions into singles and pairs, of the products of their cumulants. Slot 0 is the empty subset.
struct PartitionProgram {
  // The cumulant of the factors with the indices i <= j, where i = j is a single, is number i x weight + j.
  struct Product {
    uint16_t cumulant = 0;
    uint16_t slot = 0;
  };
  std::vector<Product> products;
  std::vector<uint8_t> product_counts;  // Of slot 1 and the following ones, whose products are consecutive.
  std::vector<uint16_t> slots;          // By the bit mask of a subset, for those that the program computes.
};

// Returns the program that computes the whole string, in its last slot.
const PartitionProgram& get_string_program(uint32_t weight);
// Returns the program that computes all subsets that lack one to three factors.
const PartitionProgram& get_branch_program(uint32_t weight);

}  // namespace paulimesh::cumulants::spins

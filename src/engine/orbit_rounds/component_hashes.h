#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "pauli/basis.h"

// Hashes of modes from which all strings that gates with `generators` connect get one hash. They determine the order
// of gates, so they belong to kArithmeticVersion.
namespace paulimesh {

using GeneratorList = std::vector<std::span<const Mode>>;

// The XOR over a string's modes is constant on each coset of the span of the generators.
std::vector<uint32_t> list_coset_hashes(const GeneratorList& generators, uint32_t mode_count);

// Whether all generators have two Majorana modes.
bool has_quadratic_generators(const GeneratorList& generators, Algebra algebra);
// Quadratic generators conserve a string's number of modes in each block of modes that they connect. The sum of the
// blocks' hashes therefore separates more components than the hash of the coset, which sees only parities.
std::vector<uint32_t> list_block_hashes(const GeneratorList& generators, uint32_t mode_count);

}  // namespace paulimesh

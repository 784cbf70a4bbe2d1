#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/kernels/scaling_span.h"

// Hashes of modes from which all strings that the gates of `rounds` connect get one hash. They determine the frames of
// a FrameTable, so they belong to kArithmeticVersion.
namespace paulimesh {

// The XOR over a string's modes is constant on each coset of the span of the generators.
std::vector<uint16_t> list_coset_hashes(std::span<const RoundTable> rounds, uint32_t mode_count);

// Whether all generators have two Majorana modes.
bool has_quadratic_generators(std::span<const RoundTable> rounds, Algebra algebra);
// Quadratic generators conserve a string's number of modes in each block of modes that they connect. The sum of the
// blocks' hashes therefore separates more components than the hash of the coset, which sees only parities.
std::vector<uint16_t> list_block_hashes(std::span<const RoundTable> rounds, uint32_t mode_count);

}  // namespace paulimesh

#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "compiler/program.h"
#include "engine/matrix/term_list.h"

namespace paulimesh::matrix {

// A sum of hashes of terms, so it depends on neither their order nor their location.
using DigestSum = std::array<uint64_t, 2>;

void add_term_hash(const Fingerprint& fingerprint, uint64_t bits, DigestSum& sum);
// Adds the nonzero terms of a chunk of write_term_chunks.
void add_chunk_to_digest(const OrbitHasher& hasher, std::string_view chunk, DigestSum& sum);

// Collective. Covers every string and coefficient bit of the program's whole operator, whose modes are those of
// `basis`. `chunk_sum` is that of this worker's terms that are not in `terms`.
std::string compute_digest(const MatrixContext& context, const Program& program, const Basis& basis,
                           const TermList& terms, int unit_exponent, DigestSum chunk_sum);

}  // namespace paulimesh::matrix

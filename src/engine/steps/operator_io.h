#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/arithmetic.h"
#include "engine/operator/execution_context.h"
#include "engine/operator/term_set.h"
#include "engine/state/pauli_term_decoder.h"

// Reading and writing a worker's terms between steps. A chunk is one byte for its kind, followed by terms or by
// the partition map.
namespace paulimesh {

// Returns the next chunk, or nothing after the last. Thread-safe.
using ChunkSource = std::function<std::optional<std::string>()>;

void export_chunks(ExecutionContext& context, const TermSet& terms,
                   const std::function<void(std::string_view chunk)>& write_chunk);
void import_chunks(ExecutionContext& context, TermSet& terms, const ChunkSource& read_chunk);

// Returns the part of the digest that the chunks' terms contribute, without storing them. Such parts are added.
std::array<uint64_t, 2> hash_chunks(ExecutionContext& context, const KeyFormat& format, ColumnLayout layout,
                                    const ChunkSource& read_chunk);

// Collective. Returns 128 bits in hexadecimal that do not depend on the order or the location of the terms.
// `chunk_hash` is that of this worker's terms that are not in `terms`.
std::string compute_operator_digest(ExecutionContext& context, const TermSet& terms, const OperatorFrame& frame,
                                    uint32_t arithmetic_version, const std::array<uint64_t, 2>& chunk_hash = {});

// Collective. Returns the squared norm of an operator without orbits.
WideFixedPoint compute_squared_norm(ExecutionContext& context, const TermSet& terms, const OrbitMap* orbits);

// These two visit the full operator as unscaled Pauli strings, from the calling thread. Here, the identity and the
// conserved terms belong to rank 0.
void visit_pauli_terms(const TermSet& terms, const OperatorFrame& frame, uint32_t rank,
                       const PauliTermVisitor& visit_term);
// `read_chunk` returns all chunks of a checkpoint. Memory use does not depend on their number.
void visit_chunk_pauli_terms(const ChunkSource& read_chunk, const OperatorFrame& frame,
                             const PauliTermVisitor& visit_term);

}  // namespace paulimesh

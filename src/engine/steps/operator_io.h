#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "engine/operator/worker_operator.h"
#include "engine/streaming/bucketed_terms.h"

// Reading and writing a worker's terms between steps. A chunk is one byte for its kind, followed by terms or by
// the partition map. The terms are in `buckets` unless that is null, and otherwise in the table.
namespace paulimesh {

void export_chunks(WorkerOperator& state, const BucketedTerms* buckets,
                   const std::function<void(std::string_view chunk)>& write_chunk);
void import_chunks(WorkerOperator& state, BucketedTerms* buckets,
                   const std::function<std::optional<std::string>()>& read_chunk);

// Returns the basis of the stored terms before the run's step `step_index`.
const Basis& get_stored_basis(const Program& program, uint64_t step_index);
// Returns a hash of what gives the stored terms their meaning before the run's step `step_index`: the basis, the
// scale and the symmetry. The symmetry's signs are omitted, since an extended job may have equivalent ones. Returns
// nothing before arithmetic 5, whose digests and checkpoints lack it.
std::optional<uint64_t> compute_frame_hash(const Program& program, uint64_t step_index, double scale);

// Returns the part of the digest that the chunks' terms contribute, without storing them. Such parts are added.
std::array<uint64_t, 2> hash_chunks(WorkerOperator& state,
                                    const std::function<std::optional<std::string>()>& read_chunk);

// Collective. Returns 128 bits in hexadecimal that do not depend on the order or the location of the terms.
// `chunk_hash` is that of this worker's terms that are not in `state` or `buckets`.
std::string compute_operator_digest(WorkerOperator& state, const BucketedTerms* buckets, const SymmetryGroup& symmetry,
                                    std::optional<uint64_t> frame_hash, const std::array<uint64_t, 2>& chunk_hash = {});

// Collective. Returns the squared norm of an operator without orbits.
WideFixedPoint compute_squared_norm(WorkerOperator& state, const BucketedTerms* buckets);

// Visits the terms as Pauli strings under `basis`, with their coefficients divided by `scale`.
void visit_pauli_terms(const WorkerOperator& state, const BucketedTerms* buckets, const Basis& basis, double scale,
                       const std::function<void(const SparsePauli& pauli, double coefficient)>& visit_term);

}  // namespace paulimesh

#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "compiler/program.h"
#include "engine/propagator.h"
#include "net/tls_context.h"
#include "protocol/messages.h"

// Both functions throw Interrupted if a file has no valid copy within reach.
namespace paulimesh {

// Returns the workers that have a file at present.
using HolderLookup = std::function<std::vector<WorkerAddress>(const FileReference& file)>;

// Returns the qubit count of a checkpoint that describes itself, and nothing for one of a release before 0.7.0.
std::optional<uint32_t> find_saved_qubit_count(const TlsContext* tls, const CheckpointSource& checkpoint);

// Calls `visit_term` once for each term of `checkpoint`. Memory use does not depend on the term count. `program` is the
// checkpoint's, and may be null if that describes itself. Copies may move during the scan, so it prefers the holders of
// `list_holders`, if that is set.
void visit_saved_terms(const TlsContext* tls, const std::shared_ptr<const Program>& program,
                       const CheckpointSource& checkpoint, const Propagator::TermVisitor& visit_term,
                       const HolderLookup& list_holders = {});

}  // namespace paulimesh

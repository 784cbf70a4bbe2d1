#pragma once

#include <functional>
#include <memory>

#include "compiler/program.h"
#include "net/tls_context.h"
#include "protocol/messages.h"

namespace paulimesh {

// Calls `visit_term` once for each term of a checkpoint of `program`. Memory use does not depend on the term count.
// Throws Interrupted if a file has no valid copy within reach.
void visit_saved_terms(const TlsContext* tls, const std::shared_ptr<const Program>& program,
                       const CheckpointSource& checkpoint,
                       const std::function<void(const SparsePauli& pauli, double coefficient)>& visit_term);

}  // namespace paulimesh

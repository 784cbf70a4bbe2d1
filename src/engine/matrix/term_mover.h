#pragma once

#include "engine/matrix/placement/term_map.h"
#include "engine/matrix/term_chunks.h"

namespace paulimesh::matrix {

// Collective. Replaces `terms` by those that `map` gives to this worker, and returns how many have left it.
// `attachments` may be null.
uint64_t move_terms(const MatrixContext& context, const TermMap& map, TermList& terms, TermAttachments* attachments);

}  // namespace paulimesh::matrix

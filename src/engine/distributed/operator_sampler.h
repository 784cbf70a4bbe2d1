#pragma once

#include "compiler/program.h"
#include "engine/operator/execution_context.h"
#include "engine/operator/term_set.h"
#include "partition/operator_sample.h"

namespace paulimesh {

// Collective. Draws about `sample_size` of the `term_count` stored terms uniformly, and about as many again of those
// that branch in the step `step_index`. The result is complete on rank 0 only. `truncation` is scaled.
OperatorSample sample_operator(ExecutionContext& context, const TermSet& terms, const Truncation& truncation,
                               const Program& program, size_t step_index, uint64_t term_count, size_t sample_size);

// Like sample_operator, for an operator on one worker. It reads every key, and the result depends only on the terms,
// not on their storage order or on the scheduling of threads.
OperatorSample sample_local_operator(ExecutionContext& context, const TermSet& terms, const Truncation& truncation,
                                     const Program& program, size_t step_index, uint64_t term_count,
                                     size_t sample_size);

}  // namespace paulimesh

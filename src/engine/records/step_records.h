#pragma once

#include <span>

#include "compiler/program.h"
#include "engine/kernels/evaluator.h"
#include "engine/state/run_result.h"

namespace paulimesh {

// Returns RunResult::norm_scale.
double choose_norm_scale(const Program& program);

// Adds `terms` to the last repetition of `result`.
void add_conserved_terms(std::span<const CompiledTerm> terms, const Evaluator& evaluator, RunResult& result);

}  // namespace paulimesh

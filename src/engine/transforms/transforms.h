#pragma once

#include "compiler/program.h"
#include "engine/operator/worker_operator.h"

// Collective passes that run between scaling spans, when stored values are coefficients. Each adds the terms that it
// creates or erases, and the norm that it drops or damps, to the totals of the workspaces; the next scaling pass
// checks them.
namespace paulimesh {

void change_basis(WorkerOperator& state, const Basis& from, const Basis& to);
void apply_noise(WorkerOperator& state, const NoiseLayer& layer);
void remove_heavy_terms(WorkerOperator& state, const Basis& basis);

}  // namespace paulimesh

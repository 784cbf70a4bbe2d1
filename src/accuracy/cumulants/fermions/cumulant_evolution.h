#pragma once

#include "accuracy/cumulants/fermions/block_set.h"
#include "accuracy/cumulants/fermions/fermion_model.h"
#include "accuracy/cumulants/reference_state.h"

namespace paulimesh::cumulants::fermions {

// Evolves the initial cumulants of `model` forward. Fills the empty set `blocks`, and returns each row's cumulant at
// each lag.
Buffer<Lanes> evolve_cumulants(const FermionModel& model, BlockSet& blocks, ThreadPool& pool, MemoryBudget& budget);

}  // namespace paulimesh::cumulants::fermions

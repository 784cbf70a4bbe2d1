#pragma once

#include <cstdint>
#include <span>

#include "engine/layers/rebuild_policy.h"
#include "engine/layers/stage_runner.h"

namespace paulimesh::layers {

// Collective, between two periods. Replaces the context's map with `map`, and moves only the terms whose owner changes.
// Their old slots stay as absent terms. The index stays valid, and so do the ghosts and entries of each source that
// neither moves nor has a partner that does. Both maps have the same labels and ignore fingerprints. `loads` are those
// of the last period. Returns the number of terms that this worker has sent.
uint64_t move_slices(LayerContext& context, StageRunner& stages, matrix::TermMap map,
                     std::span<const WorkerLoad> loads);

}  // namespace paulimesh::layers

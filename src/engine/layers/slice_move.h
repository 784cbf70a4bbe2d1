#pragma once

#include <cstdint>

#include "engine/layers/stage_runner.h"

namespace paulimesh::layers {

// Collective, between two periods. Replaces the context's map with `map`, and moves only the terms whose owner changes.
// Their old slots stay as absent terms. The index stays valid, and so do the ghosts and entries of each source that
// neither moves nor has a partner that does. Both maps have the same labels and ignore fingerprints. No worker has over
// `max_slot_count` slots. Returns the number of terms that this worker has sent.
uint64_t move_slices(LayerContext& context, StageRunner& stages, matrix::TermMap map, uint64_t max_slot_count);

}  // namespace paulimesh::layers

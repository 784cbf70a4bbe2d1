#pragma once

#include <span>
#include <vector>

#include "engine/matrix/layer_schedule.h"
#include "engine/matrix/orbit_hasher.h"

namespace paulimesh::layers {

// Returns sets of modes whose parity all gates of one layer change, or all that act on one conserved set such as a
// spin, and no other gate. Such a parity is nearly uniform, and all partners of a source share it.
std::vector<ModeList> list_layer_parities(const matrix::OrbitHasher& hasher, std::span<const matrix::Layer> layers);

}  // namespace paulimesh::layers

#pragma once

#include <cstdint>
#include <vector>

#include "engine/layers/layer_context.h"
#include "engine/matrix/placement/label_classes.h"

namespace paulimesh::layers {

// Both members have arbitrary units, and those of several samples may be added.
struct ClassLoads {
  std::vector<uint64_t> work;  // By class.
  // By exclusive or of two labels: how many ghosts it saves if they have one owner. It may be empty.
  std::vector<uint64_t> affinities;
};

// Estimates the loads of a period from a sample of the terms and their values, which has a few leaves for each source.
ClassLoads estimate_class_loads(const LayerContext& context, const matrix::TermList& terms,
                                const matrix::LabelClasses& classes);

}  // namespace paulimesh::layers

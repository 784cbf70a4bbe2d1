#pragma once

#include <cstdint>
#include <map>

#include "compiler/program.h"
#include "engine/layers/layer_plan.h"

namespace paulimesh {

// The nonzero values of the representatives, in the unit of a LayerPlan.
using LayerTerms = std::map<ModeList, int32_t>;

// Applies one period of the layer rule to one term at a time, without caches, workers or fingerprints. It takes only
// the thresholds and the components' orders of layers from the engine's tables.
LayerTerms apply_layer_period(const Program& program, const layers::LayerPlan& plan, LayerTerms terms,
                              uint64_t period_index);

}  // namespace paulimesh

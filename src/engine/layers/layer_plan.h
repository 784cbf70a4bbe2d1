#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "compiler/program.h"
#include "engine/matrix/layer_schedule.h"

namespace paulimesh::layers {

inline constexpr size_t kMaxAngleClassCount = 1024;

// One layer of commuting gates, or two such layers whose products commute.
struct LayerGroup {
  std::vector<matrix::Layer> layers;  // All have the same `angles`, which are positive.
  // By element of the symmetry group: whether it exchanges the two layers. Otherwise it preserves each.
  std::vector<uint8_t> exchanges_layers;
  // By mode. A string's sum of them, or else their exclusive or, is equal for all strings that the gates connect.
  std::vector<uint32_t> component_hashes;
  bool adds_hashes = false;
};

// How the layer rule applies a program; see docs/layer-rule.md. It does not depend on the number of repetitions.
struct LayerPlan {
  std::vector<LayerGroup> groups;  // Those of one period, in the order of application.
  size_t step_count = 0;           // The growth steps of a period.
  double rotation = 0;             // Of a period, as in compute_rotation.
  int unit_exponent = 0;           // A stored value is a coefficient over 2^unit_exponent.
  double cutoff = 0;               // In that unit.
};

// A quick test that plan_layers also applies.
bool may_use_layers(const Program& program);
// Returns nothing if the program keeps the rule of single gates at every size.
std::optional<LayerPlan> plan_layers(const Program& program);

}  // namespace paulimesh::layers

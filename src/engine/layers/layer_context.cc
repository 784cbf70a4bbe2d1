#include "engine/layers/layer_context.h"

namespace paulimesh::layers {
namespace {

std::vector<matrix::Layer> list_period_layers(const LayerPlan& plan) {
  std::vector<matrix::Layer> layers;
  for (const LayerGroup& group : plan.groups) layers.insert(layers.end(), group.layers.begin(), group.layers.end());
  return layers;
}

std::vector<uint32_t> list_involution_masks(const OrbitMap& orbits) {
  static_assert(OrbitSizes::kMaxCodeCount <= 32);
  std::vector<uint32_t> masks(orbits.get_order());
  std::vector<uint32_t> permutation(orbits.get_mode_count());
  for (uint32_t left = 0; left < masks.size(); ++left) {
    for (uint32_t right = 0; right < masks.size(); ++right) {
      for (size_t mode = 0; mode < permutation.size(); ++mode)
        permutation[orbits.get_signed_images(left)[mode] / 2] = orbits.get_signed_images(right)[mode] / 2;
      bool is_involution = true;
      for (size_t mode = 0; mode < permutation.size(); ++mode) is_involution &= permutation[permutation[mode]] == mode;
      masks[left] |= (is_involution ? 1U : 0U) << right;
    }
  }
  return masks;
}

}  // namespace

LayerContext::LayerContext(const matrix::MatrixContext& matrix_context, const LayerPlan& layer_plan,
                           uint64_t max_slot_count)
    : MatrixContext(matrix_context),
      plan(layer_plan),
      index_ceiling(max_slot_count),
      period_layers(list_period_layers(plan)),
      period_decay(budget, hasher.get_orbits(), period_layers),
      involution_masks(list_involution_masks(hasher.get_orbits())),
      store(create_store()),
      index(*this) {
  for (const LayerGroup& group : plan.groups)
    groups.emplace_back(*this, plan, group, period_decay.get_max_mode_attenuation());
}

std::unique_ptr<SlotStore> LayerContext::create_store() const {
  auto new_store =
      std::make_unique<SlotStore>(budget, get_mode_count(), hasher.get_order(), period_layers.size(), index_ceiling);
  new_store->reserve_threads(pool.get_thread_count());
  return new_store;
}

}  // namespace paulimesh::layers

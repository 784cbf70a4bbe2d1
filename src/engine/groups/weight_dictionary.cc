#include "engine/groups/weight_dictionary.h"

#include <fmt/format.h>

#include <stdexcept>

namespace paulimesh {

WeightDictionary::WeightDictionary(std::span<const GateConstants> angles, MemoryBudget& budget)
    : angles_(angles), budget_(budget), codes_(budget) {}

void WeightDictionary::add_threads(uint32_t thread_count) {
  while (thread_codes_.size() < thread_count) thread_codes_.push_back({FlatMap<WeightKey>(budget_)});
}

uint32_t WeightDictionary::add_weights(const WeightKey& key) {
  if (key.angle_index >= angles_.size())
    throw std::runtime_error(fmt::format("a pair has angle {} of {}", key.angle_index, angles_.size()));
  const std::scoped_lock lock(mutex_);
  return codes_.find_or_add(key, [&] {
    if (arrays_.empty() || code_count_ == arrays_.back().size()) {
      Buffer<PairWeights> larger(budget_);
      std::copy_n(get_weights(), code_count_, larger.reset_size(2 * code_count_ + 64));
      weights_.store(arrays_.emplace_back(std::move(larger)).data(), std::memory_order_release);
    }
    const GateConstants& angle = angles_[key.angle_index];
    const long double tangent = static_cast<long double>(angle.sine) / angle.cosine;
    const long double ratio = compute_cosine_product(key.attenuation_change);
    arrays_.back()[code_count_] = {static_cast<double>(-tangent * ratio), static_cast<double>(tangent / ratio),
                                   angle.sine, key};
    return code_count_++;
  });
}

}  // namespace paulimesh

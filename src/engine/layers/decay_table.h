#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <span>
#include <vector>

#include "base/arithmetic.h"
#include "engine/layers/gate_masks.h"
#include "engine/matrix/layer_schedule.h"

namespace paulimesh::layers {

// Returns 2^(-attenuation / kAttenuationUnit), with the same bits on every machine.
inline double compute_decay_factor(int64_t attenuation) {
  constexpr double kMaxSeriesArgument = 0.125;
  double argument = -static_cast<double>(attenuation) * (std::numbers::ln2 / kAttenuationUnit);
  int halving_count = 0;
  for (; std::abs(argument) > kMaxSeriesArgument; argument /= 2) ++halving_count;
  const double square = argument * argument;
  const double high_terms = (1.0 / 24 + argument * (1.0 / 120)) + square * (1.0 / 720 + argument * (1.0 / 5040));
  double factor = (1 + argument) + square * ((0.5 + argument * (1.0 / 6)) + square * high_terms);
  for (; halving_count > 0; --halving_count) factor *= factor;
  return factor;
}

// The cosines that several layers apply to a string.
class DecayTable {
 public:
  DecayTable(MemoryBudget& budget, const OrbitMap& orbits, std::span<const matrix::Layer> layers);

  static constexpr size_t kMaxBatchSize = 32;

  // `modes` has `length` modes for each of the at most kMaxBatchSize elements of `attenuations`. Each step has a loop
  // over the strings, so that their latencies overlap.
  void compute_attenuations(const Mode* modes, size_t length, std::span<int64_t> attenuations) const {
    alignas(kCacheLineBytes) std::array<GateMasks::Words, kMaxBatchSize> masks;
    std::ranges::fill(attenuations, 0);
    for (size_t chunk = 0; chunk < masks_.get_chunk_count(); ++chunk) {
      const size_t first_word = chunk * GateMasks::kChunkWordCount;
      const size_t uniform_count =
          std::min(std::max(layout_.first_mixed_word, first_word) - first_word, GateMasks::kChunkWordCount);
      for (size_t index = 0; index < attenuations.size(); ++index)
        masks_.compute_chunk(chunk, {modes + index * length, length}, masks[index]);
      for (size_t word = 0; word < uniform_count; ++word) {
        const int64_t attenuation = layout_.attenuations[64 * (first_word + word)];
        for (size_t index = 0; index < attenuations.size(); ++index)
          attenuations[index] += std::popcount(masks[index][word]) * attenuation;
      }
      if (uniform_count == GateMasks::kChunkWordCount || first_word + uniform_count == layout_.word_count) continue;
      for (size_t index = 0; index < attenuations.size(); ++index) {
        int64_t sum = 0;
        GateMasks::visit_bits(masks[index], uniform_count,
                              [&](size_t bit) { sum += layout_.attenuations[64 * first_word + bit]; });
        attenuations[index] += sum;
      }
    }
  }
  [[nodiscard]] int64_t compute_attenuation(std::span<const Mode> modes) const {
    int64_t attenuation = 0;
    compute_attenuations(modes.data(), modes.size(), {&attenuation, 1});
    return attenuation;
  }
  // The most that one further mode changes an attenuation.
  [[nodiscard]] int64_t get_max_mode_attenuation() const { return max_mode_attenuation_; }

 private:
  // The first mask words each have generators of one attenuation, and the others those of rare attenuations.
  struct Layout {
    explicit Layout(std::span<const matrix::Layer> layers);

    std::vector<const ModeList*> generators;  // By bit.
    std::vector<int64_t> attenuations;        // By bit.
    size_t first_mixed_word = 0;
    size_t word_count = 0;
  };

  Layout layout_;
  GateMasks masks_;
  int64_t max_mode_attenuation_ = 0;
};

}  // namespace paulimesh::layers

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

  [[nodiscard]] int64_t compute_attenuation(std::span<const Mode> modes) const {
    int64_t sum = 0;
    masks_.visit_chunks(modes, [&](size_t first_word, const std::array<uint64_t, GateMasks::kChunkWordCount>& words) {
      for (size_t word = 0; word < words.size(); ++word)
        sum += std::popcount(words[word]) * layout_.word_attenuations[first_word + word];
      for (size_t word = std::max(first_word, layout_.first_mixed_word);
           word < std::min(first_word + words.size(), layout_.word_count); ++word) {
        for (uint64_t bits = words[word - first_word]; bits != 0; bits &= bits - 1)
          sum += layout_.attenuations[64 * word + std::countr_zero(bits)];
      }
    });
    return sum;
  }
  // The most that one further mode changes an attenuation.
  [[nodiscard]] int64_t get_max_mode_attenuation() const { return max_mode_attenuation_; }

 private:
  // The first mask words each have generators of one attenuation, and the others those of rare attenuations.
  struct Layout {
    explicit Layout(std::span<const matrix::Layer> layers);

    std::vector<const ModeList*> generators;  // By bit.
    std::vector<int64_t> attenuations;        // By bit.
    std::vector<int64_t> word_attenuations;   // 0 for a mixed word.
    size_t first_mixed_word = 0;
    size_t word_count = 0;
  };

  Layout layout_;
  GateMasks masks_;
  int64_t max_mode_attenuation_ = 0;
};

}  // namespace paulimesh::layers

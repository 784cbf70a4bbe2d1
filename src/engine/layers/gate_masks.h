#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "engine/orbits/orbit_map.h"

namespace paulimesh::layers {

// For each mode, one bit for each generator that it anticommutes with. The exclusive or gives those of a string.
class GateMasks {
 public:
  static constexpr size_t kChunkWordCount = 8;

  // The bit `index` belongs to `generators[index]`, which may be null.
  GateMasks(MemoryBudget& budget, const OrbitMap& orbits, std::span<const ModeList* const> generators);

  // Calls `visit_chunk(first_word, words)` with all words of the string's mask, in ascending order.
  template <typename Visitor>
  void visit_chunks(std::span<const Mode> modes, const Visitor& visit_chunk) const {
    for (size_t chunk = 0; chunk < chunk_count_; ++chunk) {
      const Chunk* const rows = &chunks_[chunk * mode_count_];
      Vector low{};
      Vector high{};
      for (const Mode mode : modes) {
        low ^= rows[mode].low;
        high ^= rows[mode].high;
      }
      const Chunk sum{low, high};
      visit_chunk(chunk * kChunkWordCount, std::bit_cast<std::array<uint64_t, kChunkWordCount>>(sum));
    }
  }

  [[nodiscard]] bool has_generator(std::span<const Mode> modes) const {
    uint64_t bits = 0;
    visit_chunks(modes, [&](size_t, const std::array<uint64_t, kChunkWordCount>& words) {
      for (const uint64_t word : words) bits |= word;
    });
    return bits != 0;
  }

  // Returns the anticommuting generators in ascending order. `output` has room for all generators.
  std::span<uint32_t> list_generators(std::span<const Mode> modes, uint32_t* output) const {
    uint32_t* end = output;
    visit_chunks(modes, [&](size_t first_word, std::array<uint64_t, kChunkWordCount> words) {
      uint32_t nonzero_words = 0;
      for (size_t word = 0; word < kChunkWordCount; ++word) nonzero_words |= (words[word] != 0 ? 1U : 0U) << word;
      // One loop for all words has only one unpredictable branch.
      while (nonzero_words != 0) {
        const int word = std::countr_zero(nonzero_words);
        *end++ = 64 * (first_word + word) + std::countr_zero(words[word]);
        words[word] &= words[word] - 1;
        nonzero_words ^= (words[word] == 0 ? 1U : 0U) << word;
      }
    });
    return {output, end};
  }

 private:
  // With AVX2, GCC would keep a single vector of 64 bytes in memory.
  using Vector = uint64_t __attribute__((vector_size(4 * kChunkWordCount), aligned(8)));
  struct Chunk {
    Vector low;
    Vector high;
  };

  size_t mode_count_;
  size_t chunk_count_;
  Buffer<Chunk> chunks_;  // [chunk][mode]
};

}  // namespace paulimesh::layers

#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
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

  using Words = std::array<uint64_t, kChunkWordCount>;

  [[nodiscard]] size_t get_chunk_count() const { return chunk_count_; }

  // Stores the words of the string's mask from `chunk` * kChunkWordCount on.
  void compute_chunk(size_t chunk, std::span<const Mode> modes, Words& words) const {
    const Chunk* const rows = &chunks_[chunk * mode_count_];
    Vector low{};
    Vector high{};
#pragma GCC unroll 2
    for (const Mode mode : modes) {
      low ^= rows[mode].low;
      high ^= rows[mode].high;
    }
    std::memcpy(&words[0], &low, sizeof(low));
    std::memcpy(&words[kChunkWordCount / 2], &high, sizeof(high));
  }

  // Calls `visit_bit(index)` for the bits of the words from `first_word` on, in ascending order, and clears them.
  template <typename Visitor>
  static void visit_bits(Words& words, size_t first_word, const Visitor& visit_bit) {
    uint32_t nonzero_words = 0;
    for (size_t word = 0; word < kChunkWordCount; ++word) nonzero_words |= (words[word] != 0 ? 1U : 0U) << word;
    // One loop for all words has only one unpredictable branch.
    for (nonzero_words &= UINT32_MAX << first_word; nonzero_words != 0;) {
      const int word = std::countr_zero(nonzero_words);
      const uint64_t bits = words[word];
      words[word] = bits & (bits - 1);
      nonzero_words ^= ((bits & (bits - 1)) == 0 ? 1U : 0U) << word;
      visit_bit(64 * word + std::countr_zero(bits));
    }
  }

  [[nodiscard]] bool has_generator(std::span<const Mode> modes) const {
    uint64_t bits = 0;
    for (size_t chunk = 0; chunk < chunk_count_; ++chunk) {
      Words words;
      compute_chunk(chunk, modes, words);
      for (const uint64_t word : words) bits |= word;
    }
    return bits != 0;
  }

  // Returns the anticommuting generators in ascending order. `output` has room for all generators.
  std::span<uint32_t> list_generators(std::span<const Mode> modes, uint32_t* output) const {
    uint32_t* end = output;
    for (size_t chunk = 0; chunk < chunk_count_; ++chunk) {
      Words words;
      compute_chunk(chunk, modes, words);
      visit_bits(words, 0, [&](uint32_t bit) { *end++ = 64 * kChunkWordCount * chunk + bit; });
    }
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

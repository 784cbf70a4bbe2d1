#include "engine/layers/gate_masks.h"

#include "pauli/mode_products.h"

namespace paulimesh::layers {

GateMasks::GateMasks(MemoryBudget& budget, const OrbitMap& orbits, std::span<const ModeList* const> generators)
    : mode_count_(orbits.get_mode_count()),
      chunk_count_((generators.size() + 64 * kChunkWordCount - 1) / (64 * kChunkWordCount)),
      chunks_(budget) {
  chunks_.assign_zeros(chunk_count_ * mode_count_);
  for (size_t bit = 0; bit < generators.size(); ++bit) {
    if (generators[bit] == nullptr) continue;
    const size_t word = bit / 64;
    visit_anticommuting_modes(*generators[bit], orbits.get_algebra(), mode_count_, [&](size_t mode) {
      Chunk& chunk = chunks_[word / kChunkWordCount * mode_count_ + mode];
      auto words = std::bit_cast<std::array<uint64_t, kChunkWordCount>>(chunk);
      words[word % kChunkWordCount] |= uint64_t{1} << bit % 64;
      chunk = std::bit_cast<Chunk>(words);
    });
  }
}

}  // namespace paulimesh::layers

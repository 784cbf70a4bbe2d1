#pragma once

#include <span>

#include "accuracy/cumulants/fermions/block_set.h"
#include "accuracy/cumulants/fermions/initial_cumulants.h"

namespace paulimesh::cumulants::fermions {

// One value for pairs and one for quartets.
template <typename Value>
struct ByBlockKind {
  Value pairs{};
  Value quartets{};

  Value& operator[](const Block& block) { return block.is_pair() ? pairs : quartets; }
  const Value& operator[](const Block& block) const { return block.is_pair() ? pairs : quartets; }
};
using RowCounts = ByBlockKind<size_t>;
using MinScores = ByBlockKind<float>;

// Adds the blocks with the largest scores to a set. A score is a block's estimated magnitude times its weight.
// The result does not depend on the number of threads, and memory is proportional to the number of added blocks.
class BlockSelector {
 public:
  // All arguments must outlive the selector.
  BlockSelector(BlockSet& blocks, const Couplings& period, std::span<const float> mode_weights, ChunkRunner& runner,
                MemoryBudget& budget);

  [[nodiscard]] RowCounts get_row_counts() const { return row_counts_; }

  void add_initial_blocks(std::span<const Cumulant> cumulants, RowCounts max_counts);
  // Adds blocks that the equations of motion would make large within `period_count` periods. `values` has the
  // cumulant of each row.
  void add_growing_blocks(std::span<const float> values, float period_count, RowCounts max_counts);

 private:
  struct CandidateLists;
  struct Partner {
    Mode mode = 0;
    float magnitude = 0;
  };
  static constexpr size_t kMaxPartnerCount = 32;
  // The largest pairs of one mode, in descending order, and then magnitudes of 0.
  using PartnerList = std::array<Partner, kMaxPartnerCount>;

  [[nodiscard]] float get_weight(const Block& block) const;
  [[nodiscard]] float get_gain(float angle) const;
  void add_candidate(const Block& block, float magnitude, MinScores min_scores, BlockBatch& batch) const;
  void find_partners(std::span<const float> values);
  void add_pair_products(Mode mode, MinScores min_scores, BlockBatch& batch) const;
  void add_interaction_candidates(const Block& block, size_t position, const Interaction& interaction, float magnitude,
                                  MinScores min_scores, BlockBatch& batch) const;
  void add_scattering_candidates(const Block& block, size_t position, Mode target, std::array<Mode, 2> others,
                                 float magnitude, MinScores min_scores, BlockBatch& batch) const;
  void add_branches(size_t row, MinScores min_scores, BlockBatch& batch) const;
  void collect_candidates(size_t begin, size_t end, size_t chunk_size, CandidateLists& lists,
                          const std::function<void(size_t index, MinScores min_scores, BlockBatch&)>& add_candidates);
  void append_candidates(CandidateLists& lists);

  BlockSet& blocks_;
  const Couplings& period_;
  std::span<const float> mode_weights_;
  ChunkRunner& runner_;
  MemoryBudget& budget_;
  Buffer<float> magnitudes_;  // By row.
  Buffer<PartnerList> partners_;
  std::span<const float> values_;
  float period_count_ = 0;
  RowCounts row_counts_;
  MinScores previous_min_scores_;
};

}  // namespace paulimesh::cumulants::fermions

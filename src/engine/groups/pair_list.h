#pragma once

#include <cstdint>
#include <span>
#include <tuple>

#include "engine/groups/weight_dictionary.h"
#include "engine/support/buffer.h"
#include "engine/truncation_rule.h"

namespace paulimesh {

// Two strings that one gate connects, as indices into the values of a shard, and a code of a WeightDictionary.
template <typename Index>
struct Pair {
  Index first;
  Index second;
  Index weights;
};

// The strings of a connected component all anticommute with the same gates of a round. Their pairs under the j-th of
// these gates are therefore disjoint, and form sub-round j.
struct NewPair : Pair<uint32_t> {
  uint32_t sub_round;  // The round's index in its group times kMaxRoundGateCount, plus j.
};

// The pairs of one shard in the order of their sub-rounds. It includes every pair that can be selected.
class PairList {
 public:
  // The memory that one thread needs for any list.
  struct Scratch {
    explicit Scratch(MemoryBudget& budget)
        : offsets(budget), sorted(budget), stamps(budget), merged(budget, budget), sub_rounds(budget), bounds(budget) {}
    struct SubRound {
      uint32_t sub_round;
      uint32_t end;
    };
    Buffer<uint32_t> offsets;
    Buffer<Pair<uint32_t>> sorted;
    Buffer<uint16_t> stamps;
    std::tuple<Buffer<Pair<uint16_t>>, Buffer<Pair<uint32_t>>> merged;
    Buffer<SubRound> sub_rounds;
    Buffer<double> bounds;
  };

  explicit PairList(MemoryBudget& budget) : narrow_pairs_(budget), wide_pairs_(budget), sub_rounds_(budget) {}

  [[nodiscard]] size_t get_size() const { return narrow_pairs_.size() + wide_pairs_.size(); }

  // Replaces each index of a value with its element of `new_indices`. There are then `value_count` values.
  void renumber_values(std::span<const uint32_t> new_indices, uint32_t value_count);
  // Adds those of `pairs` that the list lacks. They may repeat.
  void add_pairs(std::span<const NewPair> pairs, uint32_t value_count, Scratch& scratch);

  // Keeps the pairs with a string whose flag is set, and then sets the flags of exactly the strings of those pairs.
  // The values without a flag are removed from the numbering.
  void evict_pairs(std::span<uint8_t> flags, Scratch& scratch);

  // Rotates the selected pairs and returns their number. Each string has a bound, which starts as its magnitude and
  // rises to the sine times the bound of a partner. A pair is selected if one of its bounds passes the branch test.
  // So a pair is selected if one term alone in its component would branch along it.
  uint64_t rotate_pairs(std::span<double> values, const PairWeights* weights, const Truncation& truncation,
                        Scratch& scratch) const;

 private:
  void widen_pairs(uint32_t max_index);
  template <typename Index>
  void filter_pairs(Buffer<Pair<Index>>& pairs, std::span<uint8_t> flags);
  template <typename Index>
  void merge_pairs(Buffer<Pair<Index>>& pairs, Scratch& scratch);

  Buffer<Pair<uint16_t>> narrow_pairs_;
  Buffer<Pair<uint32_t>> wide_pairs_;  // Replaces the narrow pairs once an index needs more bits.
  bool is_wide_ = false;
  Buffer<Scratch::SubRound> sub_rounds_;
};

}  // namespace paulimesh

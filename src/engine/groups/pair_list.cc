#include "engine/groups/pair_list.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace paulimesh {
namespace {

// Stores `pairs` by sub-round in Scratch::sorted. Sub-round s then ends at Scratch::offsets[s].
void sort_pairs(std::span<const NewPair> pairs, uint32_t sub_round_count, PairList::Scratch& scratch) {
  uint32_t* offsets = scratch.offsets.reset_size(sub_round_count);
  std::fill_n(offsets, sub_round_count, 0);
  for (const NewPair& pair : pairs) ++offsets[pair.sub_round];
  std::exclusive_scan(offsets, offsets + sub_round_count, offsets, 0U);
  Pair<uint32_t>* sorted = scratch.sorted.reset_size(pairs.size());
  for (const NewPair& pair : pairs) sorted[offsets[pair.sub_round]++] = pair;
}

template <typename Index>
uint64_t rotate_selected_pairs(const Buffer<Pair<Index>>& pairs, double* __restrict values, double* __restrict bounds,
                               const PairWeights* __restrict weights, const Truncation truncation) {
  uint64_t selected_count = 0;
  for (const Pair<Index> pair : pairs) {
    const PairWeights& weight = weights[pair.weights];
    const double first_bound = bounds[pair.first];
    const double second_bound = bounds[pair.second];
    const double first_branch = weight.sine * first_bound;
    const double second_branch = weight.sine * second_bound;
    bounds[pair.first] = first_bound > second_branch ? first_bound : second_branch;
    bounds[pair.second] = second_bound > first_branch ? second_bound : first_branch;
    // A mask, because the outcome is too irregular for a branch predictor.
    const uint64_t selected =
        -static_cast<uint64_t>(passes_branch_test(std::max(first_bound, second_bound), weight.sine, truncation));
    const auto select = [&](double addend) {
      return std::bit_cast<double>(std::bit_cast<uint64_t>(addend) & selected);
    };
    const double first = values[pair.first];
    const double second = values[pair.second];
    values[pair.first] = first + select(weight.first_from_second * second);
    values[pair.second] = second + select(weight.second_from_first * first);
    selected_count -= selected;
  }
  return selected_count;
}

}  // namespace

void PairList::widen_pairs(uint32_t max_index) {
  if (is_wide_ || max_index <= UINT16_MAX) return;
  std::ranges::transform(narrow_pairs_, wide_pairs_.reset_size(narrow_pairs_.size()), [](Pair<uint16_t> pair) {
    return Pair<uint32_t>{pair.first, pair.second, pair.weights};
  });
  narrow_pairs_.release_memory();
  is_wide_ = true;
}

void PairList::renumber_values(std::span<const uint32_t> new_indices, uint32_t value_count) {
  widen_pairs(value_count);
  const auto renumber_pairs = [&]<typename Index>(Buffer<Pair<Index>>& pairs) {
    for (Pair<Index>& pair : pairs) {
      pair.first = static_cast<Index>(new_indices[pair.first]);
      pair.second = static_cast<Index>(new_indices[pair.second]);
    }
  };
  renumber_pairs(narrow_pairs_);
  renumber_pairs(wide_pairs_);
}

void PairList::add_pairs(std::span<const NewPair> pairs, uint32_t value_count, Scratch& scratch) {
  if (pairs.empty()) return;
  uint32_t max_index = value_count;
  uint32_t max_sub_round = sub_rounds_.empty() ? 0 : sub_rounds_.end()[-1].sub_round;
  for (const NewPair& pair : pairs) {
    max_index = std::max(max_index, pair.weights);
    max_sub_round = std::max(max_sub_round, pair.sub_round);
  }
  widen_pairs(max_index);
  sort_pairs(pairs, max_sub_round + 1, scratch);
  std::fill_n(scratch.stamps.reset_size(value_count), value_count, UINT16_MAX);
  is_wide_ ? merge_pairs(wide_pairs_, scratch) : merge_pairs(narrow_pairs_, scratch);
}

template <typename Index>
void PairList::merge_pairs(Buffer<Pair<Index>>& pairs, Scratch& scratch) {
  Pair<Index>* const merged =
      std::get<Buffer<Pair<Index>>>(scratch.merged).reset_size(pairs.size() + scratch.sorted.size());
  uint16_t* const stamps = scratch.stamps.data();
  scratch.sub_rounds.clear();
  const Scratch::SubRound* old_sub_round = sub_rounds_.begin();
  uint32_t old_begin = 0;
  uint32_t new_begin = 0;
  uint32_t count = 0;
  for (uint32_t sub_round = 0; sub_round < scratch.offsets.size(); ++sub_round) {
    const bool has_old_pairs = old_sub_round != sub_rounds_.end() && old_sub_round->sub_round == sub_round;
    const uint32_t old_end = has_old_pairs ? old_sub_round++->end : old_begin;
    const uint32_t new_end = scratch.offsets[sub_round];
    if (old_end == old_begin && new_end == new_begin) continue;
    // The pairs of a sub-round are disjoint, so the first string identifies a pair.
    for (const Pair<Index>& pair : std::span(pairs.data() + old_begin, old_end - old_begin)) {
      stamps[pair.first] = static_cast<uint16_t>(sub_round);
      merged[count++] = pair;
    }
    for (const Pair<uint32_t>& pair : std::span(scratch.sorted.data() + new_begin, new_end - new_begin)) {
      merged[count] = {static_cast<Index>(pair.first), static_cast<Index>(pair.second),
                       static_cast<Index>(pair.weights)};
      count += std::exchange(stamps[pair.first], static_cast<uint16_t>(sub_round)) != sub_round ? 1 : 0;
    }
    scratch.sub_rounds.push_back({sub_round, count});
    old_begin = old_end;
    new_begin = new_end;
  }
  pairs.assign_elements(merged, count);
  sub_rounds_.assign_elements(scratch.sub_rounds.data(), scratch.sub_rounds.size());
}

template <typename Index>
void PairList::filter_pairs(Buffer<Pair<Index>>& pairs, std::span<uint8_t> flags) {
  // Bit 0 of a flag is the input, and bit 1 becomes the output.
  uint32_t index = 0;
  uint32_t count = 0;
  for (Scratch::SubRound& sub_round : sub_rounds_) {
    for (; index < sub_round.end; ++index) {
      const Pair<Index> pair = pairs[index];
      const uint8_t is_kept = (flags[pair.first] | flags[pair.second]) & 1;
      flags[pair.first] |= is_kept << 1;
      flags[pair.second] |= is_kept << 1;
      pairs[count] = pair;
      count += is_kept;
    }
    sub_round.end = count;
  }
  pairs.truncate_elements(count);
}

void PairList::evict_pairs(std::span<uint8_t> flags, Scratch& scratch) {
  is_wide_ ? filter_pairs(wide_pairs_, flags) : filter_pairs(narrow_pairs_, flags);
  uint32_t* new_indices = scratch.offsets.reset_size(flags.size());
  uint32_t count = 0;
  for (size_t index = 0; index < flags.size(); ++index) {
    new_indices[index] = count;
    count += flags[index] >>= 1;
  }
  renumber_values({new_indices, flags.size()}, count);
}

uint64_t PairList::rotate_pairs(std::span<double> values, const PairWeights* weights, const Truncation& truncation,
                                Scratch& scratch) const {
  double* bounds = scratch.bounds.reset_size(values.size());
  std::ranges::transform(values, bounds, [](double value) { return std::abs(value); });
  return is_wide_ ? rotate_selected_pairs(wide_pairs_, values.data(), bounds, weights, truncation)
                  : rotate_selected_pairs(narrow_pairs_, values.data(), bounds, weights, truncation);
}

}  // namespace paulimesh

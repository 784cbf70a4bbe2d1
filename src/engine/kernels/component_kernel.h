#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "engine/kernels/kernels.h"
#include "engine/kernels/pair_kernel.h"
#include "engine/kernels/streamed_keys.h"

namespace paulimesh::PAULIMESH_TARGET {

template <size_t kFirst, size_t... kIndex>
PAULIMESH_INLINE Words load_alternate_words(const uint64_t* words, std::index_sequence<kIndex...> /*indices*/) {
  return __builtin_shufflevector(load_value<Words>(words), load_value<Words>(words + kRealsPerVector),
                                 (2 * kIndex + kFirst)...);
}

// The addresses of ActiveTermArrays, which a loop can keep in registers.
struct ActiveTermView {
  explicit ActiveTermView(const ActiveTermArrays& arrays)
      : terms(arrays.terms.data()),
        low_gates(arrays.low_gates.data()),
        high_gates(arrays.high_gates.data()),
        attenuations(arrays.attenuations.data()) {}

  // Stores the elements that the low bits of `selected` select from index `count` on, and returns the new count.
  [[nodiscard]] PAULIMESH_INLINE size_t append_terms(size_t count, uint64_t selected, Words new_terms, Words low,
                                                     Words high, Words new_attenuations) const {
    selected &= (1U << kRealsPerVector) - 1;
    store_value(terms + count, compress_words(selected, new_terms));
    store_value(low_gates + count, compress_words(selected, low));
    store_value(high_gates + count, compress_words(selected, high));
    store_value(attenuations + count, compress_words(selected, new_attenuations));
    return count + std::popcount(selected);
  }

  uint64_t* terms;
  uint64_t* low_gates;
  uint64_t* high_gates;
  Attenuation* attenuations;
};

// Applies a streamed round to a ComponentBatch, in the sub-rounds of TermBatchKernel. A partner inherits its gates and
// their attenuation from its source, since all strings of a component anticommute with the same gates.
//
// Decisions are collected as the bits of a word before anything is stored at an address that depends on them. Later
// loads then need not wait for, or guess, a store address at the end of a long dependency chain.
template <ColumnLayout kLayout, uint32_t kWordCount>
class ComponentKernel {
  using Key = StreamedKey<kWordCount>;
  static constexpr uint32_t kColumnCount = kLayout.get_column_count();

 public:
  ComponentKernel(const RoundContext& context, const StreamedPass& pass, StreamWorkspace& stream, Workspace& workspace)
      : context_(context),
        pass_(pass),
        batch_(stream.batch),
        tested_(&stream.active_terms.front()),
        active_(&stream.active_terms.back()),
        tests_(stream.tests),
        workspace_(workspace) {}

  // Replaces the batch with the terms in `slots`, and applies the round. Returns the term count, with term 0.
  size_t rotate_terms(std::span<const double* const> slots) {
    load_terms(slots);
    if (active_count_ != 0) build_index(term_count_);
    for (sub_round_ = 1; active_count_ != 0; ++sub_round_) {
      test_active_terms();
      reserve_targets(tests_.sources[0].size() + tests_.sources[1].size());
      rotate_sources(tests_.sources[0], 0);
      rotate_sources(list_pending_sources(), kNegativeGateFlag);
    }
    workspace_.totals.created_count += term_count_ - 1 - slots.size();
    return term_count_;
  }

 private:
  // The index is built with at least the first number of entries for each term, and rebuilt below the second.
  static constexpr size_t kInitialEntriesPerTerm = 6;
  static constexpr size_t kMinEntriesPerTerm = 2;

  template <typename T>
  static void reserve_elements(Buffer<T>& buffer, size_t kept_count, size_t added_count) {
    buffer.set_end(buffer.data() + kept_count);
    buffer.reserve_tail(added_count);
  }

  // Makes room for `count` more terms, and for as many more active ones.
  void reserve_terms(size_t count) {
    reserve_elements(batch_.keys, term_count_ * kWordCount, (count + kKeyGroupSize) * kWordCount);
    for (uint32_t column = 0; column < kColumnCount; ++column)
      reserve_elements(batch_.columns[column], term_count_, count);
    reserve_elements(batch_.earlier_attenuations, term_count_, count);
    reserve_elements(batch_.round_attenuations, term_count_, count);
    reserve_elements(batch_.rotation_marks, term_count_, count);
    reserve_active_terms(count);
  }

  void reserve_active_terms(size_t count) {
    for (Buffer<uint64_t>* array : {&active_->terms, &active_->low_gates, &active_->high_gates, &active_->attenuations})
      reserve_elements(*array, active_count_, count);
  }

  void reserve_targets(size_t count) {
    reserve_terms(count);
    if ((term_count_ + count) * kMinEntriesPerTerm > batch_.index.size()) build_index(term_count_ + count);
  }

  [[nodiscard]] PAULIMESH_INLINE std::array<double*, kColumnCount> get_columns() const {
    std::array<double*, kColumnCount> columns;
    for (uint32_t column = 0; column < kColumnCount; ++column) columns[column] = batch_.columns[column].data();
    return columns;
  }

  __attribute__((noinline)) void load_terms(std::span<const double* const> slots) {
    term_count_ = active_count_ = 0;
    reserve_terms(slots.size() + 1);
    term_count_ = slots.size() + 1;
    const auto columns = get_columns();
    uint64_t* keys = batch_.keys.data();
    store_value(keys, Key{});
    for (double* column : columns) column[0] = 0;
    for (size_t term = 1; term <= slots.size(); ++term) {
      const double* slot = slots[term - 1];
      store_value(keys + term * kWordCount, Key::load_words(slot + kColumnCount));
      for (uint32_t column = 0; column < kColumnCount; ++column) columns[column][term] = slot[column];
    }
    std::fill_n(batch_.rotation_marks.data(), term_count_, 0);
    std::fill_n(batch_.round_attenuations.data(), term_count_, 0);
    for (size_t first = 0; first < term_count_; first += kKeyGroupSize)
      activate_terms(first, std::min(kKeyGroupSize, term_count_ - first));
  }

  // Sets the attenuations of a group of terms, and activates those that may branch.
  void activate_terms(size_t first, size_t count) {
    const KeyGroup<kWordCount> keys(&batch_.keys[first * kWordCount]);
    GateGroup gates;
    keys.evaluate_matrix(pass_.round.anticommuting_gates, gates.data());
    if (pass_.scaling_cutoff) add_attenuations(pass_.round, gates, count, &batch_.round_attenuations[first]);
    const bool has_earlier_rounds = !pass_.earlier_rounds.empty();
    Attenuation* earlier_attenuations = &batch_.earlier_attenuations[first];
    if (has_earlier_rounds) sum_round_attenuations(pass_.earlier_rounds, keys, count, earlier_attenuations);

    const Truncation truncation = context_.truncation;
    const Reals max_strength = Reals{} + context_.round.max_strength;
    const auto columns = get_columns();
    alignas(kCacheLineBytes) std::array<uint64_t, kKeyGroupSize> low_gates;
    std::array<uint64_t, kKeyGroupSize> high_gates;
    uint64_t selected = 0;
    for (size_t index = 0; index < count; index += kRealsPerVector) {
      ColumnVectors<kLayout> stored;
      for (uint32_t column = 0; column < kColumnCount; ++column)
        stored.columns[column] = load_value<Reals>(columns[column] + first + index);
      const Words low = load_alternate_words<0>(&gates[index].low, std::make_index_sequence<kRealsPerVector>());
      const Words high = load_alternate_words<1>(&gates[index].low, std::make_index_sequence<kRealsPerVector>());
      store_value(&low_gates[index], low);
      store_value(&high_gates[index], high);
      selected |=
          (passes_branch_test(stored.get_magnitudes(), max_strength, truncation) & ~find_equal(low | high, Words{}))
          << index;
    }
    selected &= UINT64_MAX >> (kKeyGroupSize - count);

    const ActiveTermView active(*active_);
    Words terms =
        __builtin_convertvector(load_value<Vector<uint8_t, kRealsPerVector>>(kBytePositions.data()), Words) + first;
    size_t active_count = active_count_;
    for (size_t index = 0; index < count; index += kRealsPerVector, terms += kRealsPerVector) {
      active_count =
          active.append_terms(active_count, selected >> index, terms, load_value<Words>(&low_gates[index]),
                              load_value<Words>(&high_gates[index]),
                              has_earlier_rounds ? load_value<Words>(earlier_attenuations + index) : Words{});
    }
    active_count_ = active_count;
  }

  static PAULIMESH_INLINE void insert_term(uint32_t* index, uint32_t mask, uint32_t position, size_t term) {
    while (index[position] != 0) position = (position + 1) & mask;
    index[position] = static_cast<uint32_t>(term);
  }

  __attribute__((noinline)) void build_index(size_t expected_count) {
    const size_t entry_count = std::min(std::bit_ceil(expected_count * kInitialEntriesPerTerm), size_t{1} << 32);
    uint32_t* index = batch_.index.reset_size(entry_count);
    std::fill_n(index, entry_count, 0);
    const auto mask = static_cast<uint32_t>(entry_count - 1);
    const uint64_t* keys = batch_.keys.data();
    std::array<uint32_t, kKeyGroupSize> positions;
    for (size_t first = 1, end = term_count_; first < end; first += kKeyGroupSize) {
      const size_t count = std::min(kKeyGroupSize, end - first);
      for (size_t term = 0; term < count; ++term)
        positions[term] = Key::load_words(keys + (first + term) * kWordCount).compute_hash() & mask;
      for (size_t term = 0; term < count; ++term) insert_term(index, mask, positions[term], first + term);
    }
  }

  // Moves the active terms to `tested_`, and removes the next gate from each. Lists those that pass its branch test as
  // sources, and keeps those that remain active after it.
  __attribute__((noinline)) void test_active_terms() {
    const size_t tested_count = std::exchange(active_count_, 0);
    std::swap(tested_, active_);
    reserve_active_terms(tested_count);
    tests_.gates.reset_size(tested_count);
    tests_.factors.reset_size(tested_count);
    for (Buffer<uint32_t>& sources : tests_.sources) sources.clear();
    for (size_t first = 0; first < tested_count; first += kPairBatchSize) {
      const size_t count = std::min(kPairBatchSize, tested_count - first);
      list_sources(first, test_terms(first, count));
    }
    workspace_.totals.branch_count += tests_.sources[0].size() + tests_.sources[1].size();
  }

  // Returns one bit for each term that branches.
  PAULIMESH_INLINE uint64_t test_terms(size_t first, size_t count) {
    const StreamedGate* gates = pass_.round.gates.data();
    const auto columns = get_columns();
    const ActiveTermView tested(*tested_);
    uint8_t* gate_indices = &tests_.gates[first];
    for (size_t index = 0; index < count; ++index) {
      const uint64_t low = tested.low_gates[first + index];
      const size_t gate =
          std::countr_zero(low) + (std::countr_zero(tested.high_gates[first + index]) & -static_cast<int>(low == 0));
      const uint64_t term = tested.terms[first + index];
      coefficients_[index] = columns[kCoefficientColumn][term];
      if constexpr (kLayout.has_gradient) tangents_[index] = columns[kTangentColumn][term];
      store_value(&gate_constants_[index], load_value<WordPair>(&gates[gate].strength));
      gate_indices[index] = static_cast<uint8_t>(gate);
    }

    const Truncation truncation = context_.truncation;
    const Reals max_strength = Reals{} + context_.round.max_strength;
    double* factors = &tests_.factors[first];
    constexpr auto kIndices = std::make_index_sequence<kRealsPerVector>();
    uint64_t branching = 0;
    uint64_t staying = 0;
    for (size_t index = 0; index < count; index += kRealsPerVector) {
      auto low = load_value<Words>(tested.low_gates + first + index);
      auto high = load_value<Words>(tested.high_gates + first + index);
      high &= high + Words(low == 0);
      low &= low - 1;
      store_value(tested.low_gates + first + index, low);
      store_value(tested.high_gates + first + index, high);
      const Reals term_factors = compute_factors(load_value<Words>(tested.attenuations + first + index));
      store_value(factors + index, term_factors);
      ColumnVectors<kLayout> stored{load_value<Reals>(&coefficients_[index])};
      if constexpr (kLayout.has_gradient) stored.columns[kTangentColumn] = load_value<Reals>(&tangents_[index]);
      const Reals magnitudes = stored.get_magnitudes() * term_factors;
      const auto strengths = Reals(load_alternate_words<0>(&gate_constants_[index].low, kIndices));
      branching |= passes_branch_test(magnitudes, strengths, truncation) << index;
      staying |= (passes_branch_test(magnitudes, max_strength, truncation) & ~find_equal(low | high, Words{})) << index;
    }

    const uint64_t valid = UINT64_MAX >> (kPairBatchSize - count);
    const ActiveTermView active(*active_);
    size_t active_count = active_count_;
    for (size_t index = 0; index < count; index += kRealsPerVector) {
      const size_t position = first + index;
      active_count = active.append_terms(
          active_count, (staying & valid) >> index, load_value<Words>(tested.terms + position),
          load_value<Words>(tested.low_gates + position), load_value<Words>(tested.high_gates + position),
          load_value<Words>(tested.attenuations + position) +
              load_alternate_words<1>(&gate_constants_[index].low, kIndices));
    }
    active_count_ = active_count;
    return branching & valid;
  }

  PAULIMESH_INLINE void list_sources(size_t first, uint64_t branching) {
    const StreamedGate* gates = pass_.round.gates.data();
    const uint64_t* keys = batch_.keys.data();
    const uint64_t* terms = &tested_->terms[first];
    const uint8_t* gate_indices = &tests_.gates[first];
    const Algebra algebra = context_.algebra;
    uint64_t negative = 0;
    visit_bits(branching, [&](size_t index) {
      negative |=
          uint64_t{
              Key::load_words(keys + terms[index] * kWordCount).get_branch_sign(gates[gate_indices[index]], algebra)}
          << index;
    });
    for (size_t sign = 0; sign < tests_.sources.size(); ++sign) {
      uint32_t* output = tests_.sources[sign].reserve_tail(kPairBatchSize);
      visit_bits(sign == 0 ? branching & ~negative : negative,
                 [&](size_t index) { *output++ = static_cast<uint32_t>(first + index); });
      tests_.sources[sign].set_end(output);
    }
  }

  // Returns the sources with negative branches that were no target of a positive one.
  std::span<const uint32_t> list_pending_sources() {
    const uint16_t* marks = batch_.rotation_marks.data();
    const uint64_t* terms = tested_->terms.data();
    const uint16_t sub_round = sub_round_;
    const std::span<uint32_t> sources = tests_.sources[1];
    uint32_t* output = sources.data();
    for (size_t first = 0; first < sources.size(); first += kPairBatchSize) {
      uint64_t pending = 0;
      for (size_t index = std::min(first + kPairBatchSize, sources.size()); index-- > first;)
        pending = 2 * pending + static_cast<uint64_t>(marks[terms[sources[index]]] != sub_round);
      visit_bits(pending, [&](size_t index) { *output++ = sources[first + index]; });
    }
    return {sources.data(), output};
  }

  void rotate_sources(std::span<const uint32_t> sources, GateItem sign_flag) {
    for (size_t first = 0; first < sources.size(); first += kPairBatchSize)
      rotate_batch(sources.subspan(first, std::min(kPairBatchSize, sources.size() - first)), sign_flag);
  }

  // Describes the sources and their gates in `pairs_`, and computes the targets' keys.
  PAULIMESH_INLINE void load_sources(std::span<const uint32_t> sources, GateItem sign_flag) {
    const StreamedGate* gates = pass_.round.gates.data();
    const GateTable* gate_tables = context_.round.gates.data();
    const auto columns = get_columns();
    const uint64_t* keys = batch_.keys.data();
    const uint64_t* terms = tested_->terms.data();
    const uint8_t* gate_indices = tests_.gates.data();
    const double* factors = tests_.factors.data();
    const auto mask = static_cast<uint32_t>(batch_.index.size() - 1);
    for (size_t pair = 0; pair < sources.size(); ++pair) {
      const uint64_t term = terms[sources[pair]];
      const uint8_t gate = gate_indices[sources[pair]];
      pairs_.source.factors[pair] = pairs_.target.factors[pair] = factors[sources[pair]];
      const Key key = Key::load_words(keys + term * kWordCount).toggle_modes(gates[gate].generator);
      target_keys_[pair] = key;
      target_positions_[pair] = key.compute_hash() & mask;
      source_terms_[pair] = static_cast<uint32_t>(term);
      pairs_.set_gate(pair, gate_tables[gate], gate | sign_flag);
      for (uint32_t column = 0; column < kColumnCount; ++column)
        pairs_.source.stored[column][pair] = columns[column][term];
    }
  }

  // Looks the targets up and describes them in `pairs_`. Returns one bit for each that is present.
  PAULIMESH_INLINE uint64_t load_targets(size_t count) {
    const uint64_t* keys = batch_.keys.data();
    const uint32_t* index = batch_.index.data();
    const auto mask = static_cast<uint32_t>(batch_.index.size() - 1);
    uint64_t present = 0;
    uint64_t occupied = 0;
    for (size_t pair = 0; pair < count; ++pair) target_terms_[pair] = index[target_positions_[pair]];
    for (size_t pair = count; pair-- > 0;) {
      const size_t term = target_terms_[pair];
      present = 2 * present + static_cast<uint64_t>(target_keys_[pair].has_words(keys + term * kWordCount));
      occupied = 2 * occupied + static_cast<uint64_t>(term != 0);
    }
    visit_bits(occupied & ~present, [&](size_t pair) {
      uint32_t position = target_positions_[pair];
      size_t term = 0;
      do {
        position = (position + 1) & mask;
        term = index[position];
      } while ((static_cast<int>(term != 0) &
                static_cast<int>(!target_keys_[pair].has_words(keys + term * kWordCount))) != 0);
      target_positions_[pair] = position;
      target_terms_[pair] = static_cast<uint32_t>(term);
      present |= static_cast<uint64_t>(term != 0) << pair;
    });
    const auto columns = get_columns();
    for (size_t pair = 0; pair < count; ++pair) {
      const size_t term = target_terms_[pair];
      for (uint32_t column = 0; column < kColumnCount; ++column)
        pairs_.target.stored[column][pair] = columns[column][term];
    }
    return present;
  }

  // The gates of earlier rounds of the scaling span give a target another factor than its source.
  void correct_target_factors(std::span<const uint32_t> sources) {
    sum_round_attenuations(pass_.earlier_rounds, KeyGroup<kWordCount>(target_keys_.front().words.data()),
                           sources.size(), target_attenuations_.data());
    for (size_t pair = 0; pair < sources.size(); ++pair) {
      pairs_.target.attenuations[pair] = tested_->attenuations[sources[pair]] + target_attenuations_[pair] -
                                         batch_.earlier_attenuations[source_terms_[pair]];
    }
    pairs_.target.set_factors(sources.size());
  }

  PAULIMESH_INLINE void create_targets(uint64_t created) {
    uint64_t* keys = batch_.keys.data();
    uint32_t* index = batch_.index.data();
    const auto mask = static_cast<uint32_t>(batch_.index.size() - 1);
    Attenuation* round_attenuations = batch_.round_attenuations.data();
    Attenuation* earlier_attenuations = batch_.earlier_attenuations.data();
    size_t term = term_count_;
    visit_bits(created, [&](size_t pair) {
      store_value(keys + term * kWordCount, target_keys_[pair]);
      round_attenuations[term] = round_attenuations[source_terms_[pair]];
      earlier_attenuations[term] = target_attenuations_[pair];
      insert_term(index, mask, target_positions_[pair], term);
      target_terms_[pair] = static_cast<uint32_t>(term++);
    });
    term_count_ = term;
  }

  PAULIMESH_INLINE void store_pairs(size_t count) {
    const auto columns = get_columns();
    uint16_t* marks = batch_.rotation_marks.data();
    const uint16_t sub_round = sub_round_;
    for (size_t pair = 0; pair < count; ++pair) {
      const uint32_t source = source_terms_[pair];
      const uint32_t target = target_terms_[pair];
      std::array<double, kColumnCount> source_columns;
      std::array<double, kColumnCount> target_columns;
      pairs_.source.get_columns(pair, source_columns.data());
      pairs_.target.get_columns(pair, target_columns.data());
      marks[target] = sub_round;
      for (uint32_t column = 0; column < kColumnCount; ++column) {
        columns[column][source] = source_columns[column];
        columns[column][target] = target_columns[column];
      }
    }
    // Targets that were not created went to term 0.
    for (double* column : columns) column[0] = 0;
  }

  PAULIMESH_INLINE void activate_targets(std::span<const uint32_t> sources, uint64_t activated) {
    const ActiveTermView tested(*tested_);
    const ActiveTermView active(*active_);
    const StreamedGate* gates = pass_.round.gates.data();
    const uint8_t* gate_indices = tests_.gates.data();
    const bool has_earlier_rounds = !pass_.earlier_rounds.empty();
    size_t active_count = active_count_;
    visit_bits(activated, [&](size_t pair) {
      const size_t source = sources[pair];
      const uint64_t low = tested.low_gates[source];
      const uint64_t high = tested.high_gates[source];
      const Attenuation attenuation =
          (has_earlier_rounds ? pairs_.target.attenuations[pair] : tested.attenuations[source]) +
          gates[gate_indices[source]].attenuation;
      active.terms[active_count] = target_terms_[pair];
      active.low_gates[active_count] = low;
      active.high_gates[active_count] = high;
      active.attenuations[active_count] = attenuation;
      active_count += static_cast<size_t>((low | high) != 0);
    });
    active_count_ = active_count;
  }

  // Inlining rotate_pairs lets the compiler drop the outcomes that only the index needs.
  __attribute__((noinline, flatten)) void rotate_batch(std::span<const uint32_t> sources, GateItem sign_flag) {
    load_sources(sources, sign_flag);
    const uint64_t present = load_targets(sources.size());
    if (!pass_.earlier_rounds.empty()) correct_target_factors(sources);
    const PairOutcomes outcomes =
        pairs_.template rotate_pairs<PairSides::kBoth>(context_, sources.size(), present, workspace_.totals);
    create_targets(outcomes.created_targets);
    store_pairs(sources.size());
    activate_targets(sources, outcomes.activated_targets);
    pairs_.add_derivatives(context_, sources.size(), workspace_);
  }

  template <typename T>
  using Array = std::array<T, kPairBatchSize>;
  static_assert(kPairBatchSize == kKeyGroupSize);

  PairBatch<kLayout> pairs_;
  // Of the terms in test_terms.
  Array<double> coefficients_{};
  Array<double> tangents_{};
  Array<WordPair> gate_constants_{};  // The strength and the attenuation.
  // Of the pairs in rotate_batch.
  Array<Key> target_keys_{};
  Array<Attenuation> target_attenuations_{};  // Under the earlier rounds.
  Array<uint32_t> target_positions_;          // In the index, where the search ended.
  Array<uint32_t> target_terms_;
  Array<uint32_t> source_terms_;

  const RoundContext& context_;
  const StreamedPass& pass_;
  ComponentBatch& batch_;
  ActiveTermArrays* tested_;  // In this sub-round.
  ActiveTermArrays* active_;  // For the next sub-round.
  BranchTests& tests_;
  Workspace& workspace_;
  size_t term_count_ = 0;
  size_t active_count_ = 0;
  uint16_t sub_round_ = 0;
};

}  // namespace paulimesh::PAULIMESH_TARGET

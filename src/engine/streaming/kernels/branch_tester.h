#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "engine/streaming/kernels/active_terms.h"
#include "engine/streaming/kernels/batch_table.h"

namespace paulimesh::PAULIMESH_TARGET {

// Keeps the active terms of a ComponentBatch, and lists the sources of each sub-round.
//
// Decisions are collected as the bits of a word before anything is stored at an address that depends on them. Later
// loads then need not wait for, or guess, a store address at the end of a long dependency chain.
template <ColumnLayout kLayout, uint32_t kWordCount>
class BranchTester {
 public:
  BranchTester(const RoundContext& context, const StreamedPass& pass, StreamWorkspace& stream)
      : context_(context),
        pass_(pass),
        stream_(stream),
        batch_(stream.batch),
        table_(pass, stream.batch),
        tests_(stream.tests),
        tested_(&stream.active_terms[0]),
        active_(&stream.active_terms[1]),
        blocked_(&stream.active_terms[2]) {}

  // The active terms of the last sub-round, without its gates, and those of the next one.
  [[nodiscard]] const ActiveTermArrays& get_tested_terms() const { return *tested_; }
  [[nodiscard]] ActiveTermArrays& get_active_terms() const { return *active_; }

  void reserve_active_terms(size_t count) const { reserve_arrays(*active_, count); }

  // Replaces the active terms with those of the batch that may branch, and sets all terms' attenuations.
  __attribute__((noinline)) void activate_batch(bool sets_round_attenuations) {
    const size_t term_count = batch_.term_count;
    active_->count = 0;
    reserve_active_terms(term_count);
    std::fill_n(batch_.round_attenuations.data(), term_count, 0);
    for (size_t first = 0; first < term_count; first += kKeyGroupSize) {
      const size_t count = std::min(kKeyGroupSize, term_count - first);
      prefetch_upcoming_records<kLayout, kWordCount>(stream_);
      const KeyGroup<kWordCount> group(&batch_.keys[first * kWordCount]);
      if (!pass_.earlier_blocks.empty())
        sum_attenuations(pass_.earlier_blocks, group, count, &batch_.earlier_attenuations[first]);
      if (pass_.gates.empty()) continue;
      GateGroups gates;
      find_gates(pass_, group, gates);
      prefetch_upcoming_records<kLayout, kWordCount>(stream_);
      for (size_t block = 0; sets_round_attenuations && block < pass_.gate_blocks.size(); ++block)
        add_attenuations(pass_.gate_blocks[block], gates[block], count, &batch_.round_attenuations[first]);
      PAULIMESH_DISPATCH_GATE_WORDS(pass_.get_gate_word_count(), activate_group, first, count, gates);
    }
    if (sets_round_attenuations && pass_.earlier_blocks.empty())
      convert_to_factors(batch_.round_attenuations.data(), term_count);
  }

  // Starts a sub-round: removes the next gate from each active term, lists those that pass its branch test in
  // BranchTests::sources, and keeps those that remain active after it.
  __attribute__((noinline)) void test_active_terms() {
    std::swap(tested_, active_);
    const size_t tested_count = tested_->count;
    active_->count = 0;
    reserve_active_terms(tested_count);
    tests_.factors.reset_size(tested_count);
    tests_.branching.reset_sources(tested_count);
    if (tested_count != 0) PAULIMESH_DISPATCH_GATE_WORDS(pass_.get_gate_word_count(), test_terms, tested_count);
    separate_signs();
  }

  // Moves the active terms whose next gate is crossing to the blocked terms.
  void block_terms() { PAULIMESH_DISPATCH_GATE_WORDS(pass_.get_gate_word_count(), move_blocked_terms, active_->count); }
  // Makes the blocked terms the active ones, of which there are none.
  void unblock_terms() { std::swap(active_, blocked_); }
  void clear_terms() { active_->count = blocked_->count = 0; }

 private:
  static constexpr uint32_t kColumnCount = kLayout.get_column_count();

  void reserve_arrays(ActiveTermArrays& active, size_t count) const {
    for (Buffer<uint64_t>& array : active.get_arrays(pass_.get_gate_word_count()))
      reserve_elements(array, active.count, count);
  }

  template <size_t kGateWordCount>
  void activate_group(size_t first, size_t count, const GateGroups& gates) {
    const Truncation truncation = context_.truncation;
    const Reals max_strength = Reals{} + context_.round.max_strength;
    const auto columns = table_.get_columns();
    const Attenuation* attenuations = pass_.earlier_blocks.empty() ? nullptr : &batch_.earlier_attenuations[first];
    std::array<ActiveTermVectors<kGateWordCount>, kKeyGroupSize / kRealsPerVector> candidates;
    uint64_t selected = 0;
    for (size_t index = 0; index < count; index += kRealsPerVector) {
      ColumnVectors<kLayout> stored;
      for (uint32_t column = 0; column < kColumnCount; ++column)
        stored.columns[column] = load_value<Reals>(columns[column] + first + index);
      auto& vectors = candidates[index / kRealsPerVector];
      vectors.terms = list_indices(first + index);
      vectors.attenuations = attenuations != nullptr ? load_value<Words>(attenuations + index) : Words{};
      for (size_t word = 0; word < kGateWordCount; ++word) {
        const WordVectors words = load_pairs(&gates[word / 2][index]);
        vectors.gates[word] = word % 2 == 0 ? words.low : words.high;
      }
      selected |=
          (passes_branch_test(stored.get_magnitudes(), max_strength, truncation) & vectors.find_unfinished_terms())
          << index;
    }
    selected &= make_low_bits(count);

    const ActiveTermView<kGateWordCount> active(*active_);
    size_t active_count = active_->count;
    for (size_t index = 0; index < count; index += kRealsPerVector)
      active_count = active.append_terms(active_count, selected >> index, candidates[index / kRealsPerVector]);
    active_->count = active_count;
  }

  template <size_t kGateWordCount>
  __attribute__((noinline, flatten)) void test_terms(size_t tested_count) {
    const ActiveTermView<kGateWordCount> tested(*tested_);
    const ActiveTermView<kGateWordCount> active(*active_);
    // The last vector is filled with term 0 and gate 0.
    store_value(tested.terms + tested_count, Words{});
    store_value(tested.gates[0] + tested_count, Words{} + 1);
    size_t active_count = 0;
    size_t branching_count = 0;
    for (size_t first = 0; first < tested_count; first += kKeyGroupSize) {
      const size_t count = std::min(kKeyGroupSize, tested_count - first);
      prefetch_upcoming_records<kLayout, kWordCount>(stream_);
      alignas(kCacheLineBytes) std::array<uint64_t, kKeyGroupSize> gates;
      remove_next_gates(tested, first, count, gates.data());
      const TestResults results = test_group(tested, first, count, gates.data());
      for (size_t index = 0; index < count; index += kRealsPerVector) {
        auto vectors = tested.load_terms(first + index);
        const auto fields = load_value<Words>(&gates[index]);
        const Words gate_offsets =
            multiply_low_half(fields >> StreamedGate::kIndexShift, sizeof(StreamedGate) / sizeof(uint64_t));
        append_sources(tests_.branching, branching_count, results.branching >> index,
                       vectors.terms | gate_offsets << 32 | (fields & StreamedGate::kImaginaryFlag),
                       list_indices(first + index));
        vectors.attenuations += fields & StreamedGate::kAttenuationMask;
        active_count = active.append_terms(active_count, results.staying >> index, vectors);
      }
    }
    active_->count = active_count;
    close_sources(tests_.branching, branching_count);
  }

  // Stores the index of each term's next gate, and the term's factor before that gate.
  template <size_t kGateWordCount>
  PAULIMESH_INLINE void remove_next_gates(const ActiveTermView<kGateWordCount>& tested, size_t first, size_t count,
                                          uint64_t* gates) const {
    double* factors = tests_.factors.data();
    for (size_t index = first; index < first + count; index += kRealsPerVector) {
      Words borrows = ~Words{};
      Words gate_indices{};
      for (size_t word = 0; word < kGateWordCount; ++word) {
        const auto bits = load_value<Words>(tested.gates[word] + index);
        store_value(tested.gates[word] + index, bits & (bits + borrows));
        gate_indices += count_set_bits(~bits & (bits + borrows));
        borrows &= Words(bits == 0);
      }
      store_value(gates + index - first, gate_indices);
      store_value(factors + index, compute_factors(load_value<Words>(tested.attenuations + index)));
    }
  }

  struct TestResults {
    uint64_t branching = 0;
    uint64_t staying = 0;
  };

  // Replaces each of `gates` with its StreamedGate::fields.
  template <size_t kGateWordCount>
  PAULIMESH_INLINE TestResults test_group(const ActiveTermView<kGateWordCount>& tested, size_t first, size_t count,
                                          uint64_t* gates) const {
    const StreamedGate* streamed_gates = pass_.gates.data();
    const auto columns = table_.get_columns();
    const Truncation truncation = context_.truncation;
    const Reals max_strength = Reals{} + context_.round.max_strength;
    const double* factors = &tests_.factors[first];
    TestResults results;
    for (size_t index = 0; index < count; index += kRealsPerVector) {
      const uint64_t* terms = tested.terms + first + index;
      ColumnVectors<kLayout> stored{};
      for (uint32_t column = 0; column < std::min(kColumnCount, kAdjointColumn); ++column)
        stored.columns[column] = Reals(gather_words([&](size_t lane) { return columns[column] + terms[lane]; }));
      const WordVectors constants =
          gather_pairs([&](size_t lane) { return &streamed_gates[gates[index + lane]].strength; });
      store_value(gates + index, constants.high);
      const Reals magnitudes = stored.get_magnitudes() * load_value<Reals>(factors + index);
      results.branching |= passes_branch_test(magnitudes, Reals(constants.low), truncation) << index;
      results.staying |= (passes_branch_test(magnitudes, max_strength, truncation) &
                          tested.load_terms(first + index).find_unfinished_terms())
                         << index;
    }
    return {results.branching & make_low_bits(count), results.staying & make_low_bits(count)};
  }

  // Divides BranchTests::branching into BranchTests::sources.
  __attribute__((flatten)) void separate_signs() {
    const SourceList& branching = tests_.branching;
    const StreamedGate* gates = pass_.gates.data();
    const StreamedKey<kWordCount>* keys = table_.get_keys();
    const Algebra algebra = context_.algebra;
    for (SourceList& sources : tests_.sources) sources.reset_sources(branching.count);
    size_t positive_count = 0;
    size_t negative_count = 0;
    for (size_t first = 0; first < branching.count; first += kKeyGroupSize) {
      const size_t count = std::min(kKeyGroupSize, branching.count - first);
      prefetch_upcoming_records<kLayout, kWordCount>(stream_);
      uint64_t negative = 0;
      for (size_t index = 0; index < count; index += kRealsPerVector) {
        const SourceItem* items = &branching.items[first + index];
        const auto sources = KeyVectors<kWordCount>::gather_keys([&](size_t lane) { return keys + items[lane].term; });
        const auto reordering_modes = KeyVectors<kWordCount>::gather_keys(
            [&](size_t lane) { return items[lane].get_gate(gates).reordering_modes.data(); });
        const auto real_generators = Words((load_value<Words>(items) & StreamedGate::kImaginaryFlag) == 0);
        negative |= sources.find_negative_branches(reordering_modes, real_generators, algebra) << index;
      }
      const uint64_t valid = make_low_bits(count);
      for (size_t index = 0; index < count; index += kRealsPerVector) {
        const auto items = load_value<Words>(&branching.items[first + index]);
        const auto elements = load_value<Words>(&branching.elements[first + index]);
        append_sources(tests_.sources[0], positive_count, (valid & ~negative) >> index, items, elements);
        append_sources(tests_.sources[1], negative_count, (valid & negative) >> index, items, elements);
      }
    }
    close_sources(tests_.sources[0], positive_count);
    close_sources(tests_.sources[1], negative_count);
  }

  template <size_t kGateWordCount>
  void move_blocked_terms(size_t count) {
    reserve_arrays(*blocked_, count);
    const ActiveTermView<kGateWordCount> active(*active_);
    const ActiveTermView<kGateWordCount> blocked(*blocked_);
    const auto crossing_gates = pass_.routing->crossing_gates;
    size_t active_count = 0;
    size_t blocked_count = blocked_->count;
    for (size_t first = 0; first < count; first += kRealsPerVector) {
      const auto vectors = active.load_terms(first);
      Words crossing{};
      Words lacks_lower_gate = ~Words{};
      for (size_t word = 0; word < kGateWordCount; ++word) {
        crossing |= vectors.gates[word] & -vectors.gates[word] & lacks_lower_gate & crossing_gates[word];
        lacks_lower_gate &= Words(vectors.gates[word] == 0);
      }
      const uint64_t valid = make_low_bits(std::min(kRealsPerVector, count - first));
      const uint64_t local = find_equal(crossing, Words{});
      active_count = active.append_terms(active_count, valid & local, vectors);
      blocked_count = blocked.append_terms(blocked_count, valid & ~local, vectors);
    }
    active_->count = active_count;
    blocked_->count = blocked_count;
  }

  const RoundContext& context_;
  const StreamedPass& pass_;
  StreamWorkspace& stream_;
  ComponentBatch& batch_;
  BatchTable<kLayout, kWordCount> table_;
  BranchTests& tests_;
  ActiveTermArrays* tested_;
  ActiveTermArrays* active_;
  ActiveTermArrays* blocked_;  // They wait at a crossing gate.
};

}  // namespace paulimesh::PAULIMESH_TARGET

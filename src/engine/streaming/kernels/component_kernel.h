#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "engine/kernels/pair_kernel.h"
#include "engine/streaming/kernels/branch_tester.h"

namespace paulimesh::PAULIMESH_TARGET {

// Applies a streamed round to a ComponentBatch, in the sub-rounds of TermBatchKernel. A partner inherits its gates and
// their attenuation from its source, since all strings of a component anticommute with the same gates.
template <ColumnLayout kLayout, uint32_t kWordCount>
class ComponentKernel {
  static_assert(kPairBatchSize == kKeyGroupSize);

 public:
  ComponentKernel(const RoundContext& context, const StreamedPass& pass, StreamWorkspace& stream, Workspace& workspace)
      : context_(context),
        pass_(pass),
        batch_(stream.batch),
        tests_(stream.tests),
        workspace_(workspace),
        table_(pass, stream.batch),
        tester_(context, pass, stream) {
    pairs_.has_string_counts = pass.frames != nullptr;
  }

  [[nodiscard]] BranchTester<kLayout, kWordCount>& get_tester() { return tester_; }

  // Must precede the first sub-round on other terms.
  void reset_marks() {
    std::fill_n(batch_.rotation_marks.reset_size(batch_.term_count), batch_.term_count, 0);
    sub_round_ = 0;
  }

  // Applies the whole round.
  void rotate_batch() {
    reset_marks();
    tester_.activate_batch(pass_.scaling != nullptr);
    while (tester_.get_active_terms().count != 0) {
      start_sub_round();
      finish_sub_round();
    }
  }

  // Lists BranchTests::sources.
  void start_sub_round() {
    ++sub_round_;
    tester_.test_active_terms();
    workspace_.totals.branch_count += tests_.branching.count;
  }

  // Rotates the pairs of BranchTests::sources. If both terms of a pair are sources, their signs differ.
  void finish_sub_round() {
    const size_t source_count = tests_.sources[0].count + tests_.sources[1].count;
    if (source_count == 0) return;
    table_.prepare_lookups(source_count);
    tester_.reserve_active_terms(source_count);
    rotate_sources(tests_.sources[0], 0);
    remove_rotated_sources(tests_.sources[1]);
    rotate_sources(tests_.sources[1], kNegativeGateFlag);
  }

 private:
  static constexpr uint32_t kColumnCount = kLayout.get_column_count();

  // Up to kPairBatchSize consecutive sources of a SourceList.
  struct Sources {
    const SourceItem* items;
    const uint64_t* elements;
    size_t count;
  };

  // Removes the sources that have been a target in this sub-round.
  __attribute__((flatten)) void remove_rotated_sources(SourceList& sources) const {
    const uint16_t* marks = batch_.rotation_marks.data();
    const Words sub_round = Words{} + sub_round_;
    size_t kept_count = 0;
    for (size_t first = 0; first < sources.count; first += kPairBatchSize) {
      const size_t count = std::min(kPairBatchSize, sources.count - first);
      const SourceItem* items = &sources.items[first];
      uint64_t kept = make_low_bits(count);
      for (size_t index = 0; index < count; index += kRealsPerVector) {
        const Words words = gather_words([&](size_t lane) { return marks + items[index + lane].term; });
        kept &= ~(find_equal(words & UINT16_MAX, sub_round) << index);
      }
      for (size_t index = 0; index < count; index += kRealsPerVector) {
        append_sources(sources, kept_count, kept >> index, load_value<Words>(items + index),
                       load_value<Words>(&sources.elements[first + index]));
      }
    }
    close_sources(sources, kept_count);
  }

  void rotate_sources(const SourceList& list, GateItem sign_flag) {
    for (size_t first = 0; first < list.count; first += kPairBatchSize)
      rotate_pairs({&list.items[first], &list.elements[first], std::min(kPairBatchSize, list.count - first)},
                   sign_flag);
  }

  // Inlining PairBatch::rotate_pairs lets the compiler drop the outcomes that only the table's index needs.
  __attribute__((noinline, flatten)) void rotate_pairs(Sources sources, GateItem sign_flag) {
    compute_target_keys(sources);
    load_sources(sources, sign_flag);
    const uint64_t present = table_.find_terms(targets_, sources.count);
    load_targets(sources.count);
    if (!pass_.earlier_blocks.empty()) correct_target_factors(sources);
    PairOutcomes outcomes =
        pairs_.template rotate_pairs<PairSides::kBoth>(context_, sources.count, present, workspace_.totals);
    if (context_.weights != nullptr)
      pairs_.drop_targets(targets_.find_heavy_keys(outcomes.created_targets, *context_.weights), outcomes,
                          workspace_.totals);
    create_targets(sources, outcomes.created_targets);
    store_pairs(sources);
    PAULIMESH_DISPATCH_GATE_WORDS(pass_.get_gate_word_count(), activate_targets, sources, outcomes.activated_targets);
    pairs_.add_derivatives(context_, sources.count, workspace_);
  }

  PAULIMESH_INLINE void compute_target_keys(Sources sources) {
    const StreamedGate* gates = pass_.gates.data();
    const StreamedKey<kWordCount>* keys = table_.get_keys();
    for (size_t first = 0; first < sources.count; first += kRealsPerVector) {
      const SourceItem* items = sources.items + first;
      const auto strings = KeyVectors<kWordCount>::gather_keys([&](size_t lane) { return keys + items[lane].term; });
      const auto generators = KeyVectors<kWordCount>::gather_keys(
          [&](size_t lane) { return items[lane].get_gate(gates).generator.data(); });
      for (uint32_t word = 0; word < kWordCount; ++word)
        store_value(&targets_.words[word][first], strings.words[word] ^ generators.words[word]);
    }
  }

  // Describes the sources and their gates in `pairs_`.
  PAULIMESH_INLINE void load_sources(Sources sources, GateItem sign_flag) {
    const StreamedGate* gates = pass_.gates.data();
    const auto columns = table_.get_columns();
    const double* factors = tests_.factors.data();
    const OrbitMember* members = pairs_.has_string_counts ? batch_.members.data() : nullptr;
    for (size_t first = 0; first < sources.count; first += kRealsPerVector) {
      const SourceItem* items = sources.items + first;
      const WordVectors rotations = gather_pairs([&](size_t lane) { return &items[lane].get_gate(gates).sine; });
      WordVectors probes{};
      if constexpr (kLayout.has_gradient)
        probes = gather_pairs([&](size_t lane) { return &items[lane].get_gate(gates).probe; });
      pairs_.set_gates(first, Reals(rotations.low), Reals(rotations.high), Reals(probes.low), probes.high | sign_flag);
      const Words term_factors = gather_words([&](size_t lane) { return factors + sources.elements[first + lane]; });
      store_value(&pairs_.source.factors[first], term_factors);
      store_value(&pairs_.target.factors[first], term_factors);
      for (uint32_t column = 0; column < kColumnCount; ++column) {
        store_value(&pairs_.source.stored[column][first],
                    gather_words([&](size_t lane) { return columns[column] + items[lane].term; }));
      }
      if (members == nullptr) continue;
      store_value(&pairs_.string_counts[first],
                  gather_words([&](size_t lane) { return &members[items[lane].term].string_count; }) & UINT16_MAX);
    }
  }

  PAULIMESH_INLINE void load_targets(size_t count) {
    const auto columns = table_.get_columns();
    for (size_t first = 0; first < count; first += kRealsPerVector) {
      for (uint32_t column = 0; column < kColumnCount; ++column) {
        store_value(&pairs_.target.stored[column][first],
                    gather_words([&](size_t lane) { return columns[column] + targets_.terms[first + lane]; }));
      }
    }
  }

  // The gates of earlier rounds of the scaling span give a target another factor than its source.
  __attribute__((noinline)) void correct_target_factors(Sources sources) {
    sum_attenuations(pass_.earlier_blocks, targets_.transpose_keys(), sources.count, target_attenuations_.data());
    const Buffer<uint64_t>& attenuations = tester_.get_tested_terms().arrays[ActiveTermArrays::kAttenuations];
    for (size_t pair = 0; pair < sources.count; ++pair) {
      pairs_.target.attenuations[pair] = attenuations[sources.elements[pair]] + target_attenuations_[pair] -
                                         batch_.earlier_attenuations[sources.items[pair].term];
    }
    pairs_.target.set_factors(sources.count);
  }

  PAULIMESH_INLINE void create_targets(Sources sources, uint64_t created) {
    const size_t first_term = batch_.term_count;
    Attenuation* attenuations = batch_.round_attenuations.data();
    table_.create_terms(targets_, created,
                        [&](size_t pair, size_t term) { attenuations[term] = attenuations[sources.items[pair].term]; });
    if (!pass_.earlier_blocks.empty()) {
      Attenuation* earlier_attenuation = &batch_.earlier_attenuations[first_term];
      visit_bits(created, [&](size_t pair) { *earlier_attenuation++ = target_attenuations_[pair]; });
    }
    if (pairs_.has_string_counts) {
      OrbitMember* member = &batch_.members[first_term];
      visit_bits(created, [&](size_t pair) { *member++ = {static_cast<uint16_t>(pairs_.string_counts[pair])}; });
    }
  }

  PAULIMESH_INLINE void store_pairs(Sources sources) {
    const auto columns = table_.get_columns();
    uint16_t* marks = batch_.rotation_marks.data();
    const uint16_t sub_round = sub_round_;
    for (size_t pair = 0; pair < sources.count; ++pair) {
      const size_t source = sources.items[pair].term;
      const size_t target = targets_.terms[pair];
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

  template <size_t kGateWordCount>
  PAULIMESH_INLINE void activate_targets(Sources sources, uint64_t activated) {
    const ActiveTermView<kGateWordCount> tested(tester_.get_tested_terms());
    const ActiveTermView<kGateWordCount> active(tester_.get_active_terms());
    const StreamedGate* gates = pass_.gates.data();
    const bool has_earlier_rounds = !pass_.earlier_blocks.empty();
    size_t active_count = tester_.get_active_terms().count;
    visit_bits(activated, [&](size_t pair) {
      const size_t element = sources.elements[pair];
      std::array<uint64_t, kGateWordCount> words;
      uint64_t remaining = 0;
      for (size_t word = 0; word < kGateWordCount; ++word) remaining |= words[word] = tested.gates[word][element];
      const Attenuation attenuation =
          (has_earlier_rounds ? pairs_.target.attenuations[pair] : tested.attenuations[element]) +
          sources.items[pair].get_gate(gates).get_attenuation();
      active.terms[active_count] = targets_.terms[pair];
      for (size_t word = 0; word < kGateWordCount; ++word) active.gates[word][active_count] = words[word];
      active.attenuations[active_count] = attenuation;
      active_count += static_cast<size_t>(remaining != 0);
    });
    tester_.get_active_terms().count = active_count;
  }

  PairBatch<kLayout> pairs_;
  KeyLookup<kWordCount> targets_;
  std::array<Attenuation, kPairBatchSize> target_attenuations_{};  // Under the earlier rounds.

  const RoundContext& context_;
  const StreamedPass& pass_;
  ComponentBatch& batch_;
  BranchTests& tests_;
  Workspace& workspace_;
  BatchTable<kLayout, kWordCount> table_;
  BranchTester<kLayout, kWordCount> tester_;
  uint16_t sub_round_ = 0;
};

}  // namespace paulimesh::PAULIMESH_TARGET

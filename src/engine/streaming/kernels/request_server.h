#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "engine/kernels/pair_kernel.h"
#include "engine/streaming/kernels/branch_tester.h"
#include "engine/streaming/kernels/member_kernel.h"
#include "engine/streaming/kernels/message_codecs.h"

namespace paulimesh::PAULIMESH_TARGET {

// Rotates the targets of the requests of other workers' StreamedCrossingKernel, and writes the replies.
template <ColumnLayout kLayout, uint32_t kWordCount>
class RequestServer {
  static constexpr uint32_t kColumnCount = kLayout.get_column_count();

 public:
  // `members` is null unless the terms stand for orbits.
  RequestServer(BranchTester<kLayout, kWordCount>& tester, MemberKernel<kLayout, kWordCount>* members,
                const RoundContext& context, const StreamedPass& pass, StreamWorkspace& stream, Workspace& workspace)
      : tester_(tester),
        members_(members),
        table_(pass, stream.batch),
        context_(context),
        pass_(pass),
        stream_(stream),
        workspace_(workspace) {
    pairs_.has_string_counts = members != nullptr;
  }

  // The thread's batch has the terms of `suspended`. The gate of each request is the crossing gate with index
  // `crossing_index` among those that its string anticommutes with.
  __attribute__((noinline)) void serve_requests(const SuspendedBatch& suspended, uint32_t crossing_index) {
    const CoefficientCodec codec = make_request_codec(context_);
    stream_.reply_statuses.clear();
    stream_.reply_values.clear();
    uint32_t* section_ends = stream_.section_ends.reset_size(suspended.get_inputs().size());
    size_t count = 0;
    for (const SuspendedBatch::Input& input : suspended.get_inputs()) {
      BitReader reader(input.bytes);
      KeySequenceCodec<kWordCount> key_codec;
      while (reader.has_unread_byte()) {
        targets_.set_key(count, key_codec.read_key(reader));
        pairs_.source.set_columns(count, codec.read_columns<kColumnCount>(true, reader).data());
        if (++count == kPairBatchSize) serve_pairs(std::exchange(count, 0), crossing_index);
      }
      if (!reader.is_in_last_byte()) throw AccountingError("a request that a worker received is truncated");
      *section_ends++ = static_cast<uint32_t>(stream_.reply_statuses.size() + count);
    }
    if (count != 0) serve_pairs(count, crossing_index);
    write_replies(suspended);
  }

 private:
  static PAULIMESH_INLINE uint64_t& get_gate_word(GateGroups& gates, size_t pair, size_t word) {
    return reinterpret_cast<uint64_t*>(&gates[word / 2][pair])[word % 2];
  }

  // Rotates the targets of the requests in `pairs_`, and appends their statuses and values to the workspace.
  __attribute__((noinline, flatten)) void serve_pairs(size_t count, uint32_t crossing_index) {
    table_.prepare_lookups(count);
    locate_gates(count, crossing_index);
    set_gates(count);
    const uint64_t present = table_.find_terms(targets_, count);
    const auto columns = table_.get_columns();
    for (size_t pair = 0; pair < count; ++pair) {
      for (uint32_t column = 0; column < kColumnCount; ++column)
        pairs_.target.stored[column][pair] = columns[column][targets_.terms[pair]];
    }
    for (size_t pair = 0; members_ != nullptr && pair < count; ++pair) {
      const uint64_t term = targets_.terms[pair];
      pairs_.string_counts[pair] =
          term != 0 ? stream_.batch.members[term].string_count : members_->count_coset_images(targets_.get_key(pair));
    }
    PairOutcomes outcomes =
        pairs_.template rotate_pairs<PairSides::kTarget>(context_, count, present, workspace_.totals);
    if (context_.weights != nullptr)
      pairs_.drop_targets(targets_.find_heavy_keys(outcomes.created_targets, *context_.weights), outcomes,
                          workspace_.totals);
    create_targets(outcomes.created_targets);
    const uint64_t with_value = present & ~outcomes.branching_targets;
    uint8_t* statuses = stream_.reply_statuses.reserve_tail(count);
    double* values = stream_.reply_values.reserve_tail(count * kColumnCount);
    for (size_t pair = 0; pair < count; ++pair, values += kColumnCount) {
      for (uint32_t column = 0; column < kColumnCount; ++column)
        columns[column][targets_.terms[pair]] = pairs_.target.stored[column][pair];
      pairs_.source.get_columns(pair, values);
      *statuses++ = static_cast<uint8_t>((with_value >> pair & 1) * kValueFollows +
                                         (outcomes.branching_targets >> pair & 1) * kRequestFollows);
    }
    stream_.reply_statuses.set_end(statuses);
    stream_.reply_values.set_end(values);
    // Targets that were not created went to term 0.
    for (double* column : columns) column[0] = 0;
    activate_targets(outcomes.activated_targets);
    pairs_.add_derivatives(context_, count, workspace_);
    workspace_.totals.served_count += count;
  }

  // Finds the gate of each request and the target's factor before it, and leaves the later gates in `later_gates_`.
  void locate_gates(size_t count, uint32_t crossing_index) {
    const KeyGroup<kWordCount> keys = targets_.transpose_keys();
    const size_t block_count = pass_.gate_blocks.size();
    find_gates(pass_, keys, later_gates_);
    GateGroups applied_gates;
    for (size_t pair = 0; pair < count; ++pair) {
      uint32_t skipped_count = crossing_index;
      size_t word = 0;
      uint64_t crossing = 0;
      for (;; skipped_count -= std::popcount(crossing), ++word) {
        if (word == 2 * block_count)
          throw AccountingError("a worker received a request for a string that has no gate in this sub-round");
        crossing = get_gate_word(later_gates_, pair, word) & pass_.routing->crossing_gates[word];
        if (static_cast<uint32_t>(std::popcount(crossing)) > skipped_count) break;
      }
      for (; skipped_count != 0; --skipped_count) crossing &= crossing - 1;
      const uint64_t lower_bits = (crossing & -crossing) - 1;
      for (size_t other = 0; other < 2 * block_count; ++other) {
        const uint64_t applied = other < word ? UINT64_MAX : other == word ? lower_bits : 0;
        get_gate_word(applied_gates, pair, other) = get_gate_word(later_gates_, pair, other) & applied;
        get_gate_word(later_gates_, pair, other) &= ~applied << static_cast<int>(other == word);
      }
      gates_[pair] = &pass_.gates[64 * word + std::countr_zero(crossing)];
    }
    sum_attenuations(pass_.earlier_blocks, keys, count, earlier_attenuations_.data());
    std::copy_n(earlier_attenuations_.data(), count, pairs_.target.attenuations.data());
    for (size_t block = 0; block < block_count; ++block)
      add_attenuations(pass_.gate_blocks[block], applied_gates[block], count, pairs_.target.attenuations.data());
    pairs_.target.set_factors(count);
  }

  void set_gates(size_t count) {
    std::fill_n(&gates_[count], kRealsPerVector, pass_.gates.data());
    for (size_t first = 0; first < count; first += kRealsPerVector) {
      const StreamedGate* const* gates = &gates_[first];
      KeyVectors<kWordCount> keys;
      for (uint32_t word = 0; word < kWordCount; ++word)
        keys.words[word] = load_value<Words>(&targets_.words[word][first]);
      const Words fields = gather_words([&](size_t lane) { return &gates[lane]->fields; });
      const uint64_t negative_targets = keys.find_negative_branches(
          KeyVectors<kWordCount>::gather_keys([&](size_t lane) { return gates[lane]->reordering_modes.data(); }),
          Words((fields & StreamedGate::kImaginaryFlag) == 0), context_.algebra);
      const WordVectors rotations = gather_pairs([&](size_t lane) { return &gates[lane]->sine; });
      const WordVectors probes = gather_pairs([&](size_t lane) { return &gates[lane]->probe; });
      // The branch from the source has the opposite sign of the branch from the target.
      pairs_.set_gates(first, Reals(rotations.low), Reals(rotations.high), Reals(probes.low),
                       add_where(~negative_targets, probes.high, Words{} + kNegativeGateFlag));
    }
  }

  void create_targets(uint64_t created) {
    ComponentBatch& batch = stream_.batch;
    table_.create_terms(targets_, created, [&](size_t pair, size_t term) {
      if (!pass_.earlier_blocks.empty()) batch.earlier_attenuations[term] = earlier_attenuations_[pair];
      if (members_ != nullptr) batch.members[term] = {static_cast<uint16_t>(pairs_.string_counts[pair])};
    });
  }

  void activate_targets(uint64_t activated) {
    tester_.reserve_active_terms(kPairBatchSize);
    ActiveTermArrays& active = tester_.get_active_terms();
    const size_t word_count = pass_.get_gate_word_count();
    visit_bits(activated, [&](size_t pair) {
      const size_t index = active.count;
      active.arrays[ActiveTermArrays::kTerms][index] = targets_.terms[pair];
      active.arrays[ActiveTermArrays::kAttenuations][index] =
          pairs_.target.attenuations[pair] + gates_[pair]->get_attenuation();
      uint64_t remaining = 0;
      for (size_t word = 0; word < word_count; ++word) {
        remaining |= active.arrays[ActiveTermArrays::kFirstGateWord + word][index] =
            get_gate_word(later_gates_, pair, word);
      }
      active.count = index + static_cast<size_t>(remaining != 0);
    });
  }

  void write_replies(const SuspendedBatch& suspended) {
    constexpr size_t kMaxBytes = 1 + kColumnCount * CoefficientCodec::kMaxBytes;
    const CoefficientCodec codec = make_reply_codec(context_);
    const uint8_t* statuses = stream_.reply_statuses.data();
    const double* values = stream_.reply_values.data();
    for (size_t section = 0, request = 0; section < suspended.get_inputs().size(); ++section) {
      const size_t end = stream_.section_ends[section];
      BitWriter writer(stream_.section.reset_size((end - request) * kMaxBytes));
      for (; request < end; ++request) {
        writer.write_bits(statuses[request], kStatusWidth);
        codec.write_columns<kColumnCount>(values + request * kColumnCount, (statuses[request] & kValueFollows) != 0,
                                          writer);
      }
      stream_.section.set_end(writer.finish_byte());
      stream_.append_section(suspended.get_inputs()[section].peer, suspended);
    }
  }

  PairBatch<kLayout> pairs_;
  // These four describe the requests in `pairs_`.
  KeyLookup<kWordCount> targets_;
  std::array<const StreamedGate*, kPairBatchSize + kRealsPerVector> gates_;
  GateGroups later_gates_;
  std::array<Attenuation, kPairBatchSize> earlier_attenuations_;

  BranchTester<kLayout, kWordCount>& tester_;
  MemberKernel<kLayout, kWordCount>* members_;
  BatchTable<kLayout, kWordCount> table_;
  const RoundContext& context_;
  const StreamedPass& pass_;
  StreamWorkspace& stream_;
  Workspace& workspace_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

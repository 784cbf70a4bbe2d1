#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <numeric>
#include <span>
#include <utility>

#include "engine/streaming/kernels/component_kernel.h"
#include "engine/streaming/kernels/message_codecs.h"

namespace paulimesh::PAULIMESH_TARGET {

// Applies a streamed round to this worker's part of components that have crossing gates, with the sub-rounds and the
// requests and replies of CrossingKernel. RequestServer answers the requests.
template <ColumnLayout kLayout, uint32_t kWordCount>
class StreamedCrossingKernel {
  using Key = StreamedKey<kWordCount>;
  static constexpr uint32_t kColumnCount = kLayout.get_column_count();

 public:
  StreamedCrossingKernel(ComponentKernel<kLayout, kWordCount>& components, const RoundContext& context,
                         const StreamedPass& pass, StreamWorkspace& stream, Workspace& workspace)
      : components_(components),
        tester_(components.get_tester()),
        table_(pass, stream.batch),
        context_(context),
        pass_(pass),
        stream_(stream),
        batch_(stream.batch),
        waiting_(stream.waiting_sources),
        workspace_(workspace) {
    pairs_.has_string_counts = pass.frames != nullptr;
  }

  // Gives the thread's batch the terms of `suspended`.
  __attribute__((noinline)) void resume_batch(SuspendedBatch& suspended) {
    const size_t term_count = batch_.expected_count = suspended.counts.term_count;
    batch_.term_count = 0;
    table_.reserve_terms(term_count);
    static_cast<BatchCounts&>(batch_) = suspended.counts;
    batch_.index.clear();
    const TermStore& store = stream_.pool.get_store();
    suspended.keys.read_bytes(batch_.keys.data(), term_count * sizeof(Key), store);
    for (const std::span<std::byte> bytes : list_value_arrays())
      suspended.values.read_bytes(bytes.data(), bytes.size(), store);
    suspended.values.release_chunks(stream_.pool);
  }
  __attribute__((noinline)) void suspend_batch(SuspendedBatch& suspended) {
    const size_t stored_count = suspended.counts.term_count;
    suspended.counts = batch_;
    for (const std::span<std::byte> bytes : list_value_arrays())
      suspended.values.append_bytes(bytes.data(), bytes.size(), stream_.pool);
    suspended.keys.append_bytes(table_.get_keys() + stored_count, (batch_.term_count - stored_count) * sizeof(Key),
                                stream_.pool);
  }

  // These two run the sub-rounds before each component's next crossing gate.
  void start_batch() {
    components_.reset_marks();
    tester_.activate_batch(false);
    run_local_gates();
  }
  __attribute__((noinline)) void continue_batch(SuspendedBatch& suspended) {
    components_.reset_marks();
    const size_t waiting_count = suspended.waiting_count;
    suspended.lists.read_bytes(waiting_.reset_size(waiting_count), waiting_count * sizeof(RemoteSource),
                               stream_.pool.get_store());
    pop_active_terms(suspended, suspended.active_count);
    pop_active_terms(suspended, std::exchange(suspended.activated_count, 0));
    suspended.lists.release_chunks(stream_.pool);
    apply_replies(suspended.get_inputs());
    run_local_gates();
  }

  // Starts the sub-round of each component's next crossing gate.
  void send_requests(SuspendedBatch& suspended) {
    tester_.unblock_terms();
    components_.start_sub_round();
    separate_remote_sources();
    write_requests(suspended);
    components_.finish_sub_round();
    suspended.lists.append_bytes(waiting_.data(), waiting_.size() * sizeof(RemoteSource), stream_.pool);
    suspended.waiting_count = waiting_.size();
    suspended.active_count = push_active_terms(suspended);
  }

  // Returns their number.
  size_t push_active_terms(SuspendedBatch& suspended) {
    ActiveTermArrays& active = tester_.get_active_terms();
    for (const Buffer<uint64_t>& array : active.get_arrays(pass_.get_gate_word_count()))
      suspended.lists.append_bytes(array.data(), active.count * sizeof(uint64_t), stream_.pool);
    return active.count;
  }

  // Follows the last continue_batch.
  void finish_batch(SuspendedBatch& suspended) {
    suspended.keys.release_chunks(stream_.pool);
    if (pass_.frames != nullptr) table_.prepare_lookups(0);
    if (pass_.scaling == nullptr) return;
    for (size_t first = 0; first < batch_.term_count; first += kKeyGroupSize) {
      sum_attenuations(pass_.gate_blocks, KeyGroup<kWordCount>(&batch_.keys[first * kWordCount]),
                       std::min(kKeyGroupSize, batch_.term_count - first), &batch_.round_attenuations[first]);
    }
    if (pass_.earlier_blocks.empty()) convert_to_factors(batch_.round_attenuations.data(), batch_.term_count);
  }

 private:
  void pop_active_terms(SuspendedBatch& suspended, size_t count) {
    tester_.reserve_active_terms(count);
    ActiveTermArrays& active = tester_.get_active_terms();
    for (const Buffer<uint64_t>& array : active.get_arrays(pass_.get_gate_word_count()))
      suspended.lists.read_bytes(&array[active.count], count * sizeof(uint64_t), stream_.pool.get_store());
    active.count += count;
  }

  // Returns the contents of SuspendedBatch::values.
  [[nodiscard]] std::array<std::span<std::byte>, kColumnCount + 2> list_value_arrays() const {
    const size_t count = batch_.term_count;
    std::array<std::span<std::byte>, kColumnCount + 2> arrays = {
        std::as_writable_bytes(std::span(batch_.earlier_attenuations.data(), pass_.earlier_blocks.empty() ? 0 : count)),
        std::as_writable_bytes(std::span(batch_.members.data(), pass_.frames == nullptr ? 0 : count))};
    for (uint32_t column = 0; column < kColumnCount; ++column)
      arrays[column + 2] = std::as_writable_bytes(std::span(batch_.columns[column].data(), count));
    return arrays;
  }

  __attribute__((noinline)) void run_local_gates() {
    for (tester_.block_terms(); tester_.get_active_terms().count != 0; tester_.block_terms()) {
      components_.start_sub_round();
      components_.finish_sub_round();
    }
  }

  [[nodiscard]] PAULIMESH_INLINE Key get_target_key(size_t term, const StreamedGate& gate) const {
    return table_.get_keys()[term].toggle_modes(gate.generator);
  }

  // Stores the value of StreamedRouting::labels for the first `count` of `target_keys_`.
  void label_targets(size_t count, WordPair* labels) {
    const StreamedRouting& routing = *pass_.routing;
    KeyGroup<kWordCount>(target_keys_.front().words.data()).evaluate_matrix(routing.labels, labels);
    for (size_t index = 0; routing.has_asymmetric_labels && index < count; ++index) {
      pass_.order.decode_modes(target_keys_[index].words, workspace_.modes);
      stream_.replace_by_representative(workspace_.modes);
      labels[index].low = routing.map->get_label(workspace_.modes);
    }
  }

  // A stable counting sort. `get_digit` returns a number below `digit_count`.
  template <typename Getter>
  PAULIMESH_INLINE void sort_sources(const Buffer<RemoteSource>& sources, Buffer<RemoteSource>& sorted,
                                     size_t digit_count, const Getter& get_digit) {
    uint32_t* offsets = stream_.digit_offsets.reset_size(digit_count + 1);
    std::fill_n(offsets, digit_count + 1, 0);
    for (const RemoteSource& source : sources) ++offsets[get_digit(source) + 1];
    std::partial_sum(offsets, offsets + digit_count, offsets);
    RemoteSource* output = sorted.reset_size(sources.size());
    for (const RemoteSource& source : sources) output[offsets[get_digit(source)]++] = source;
  }

  // Moves the sources whose targets other workers own from BranchTests::sources to `waiting_`. They are sorted by the
  // target's owner and then by its coset hash, since the keys of a coset differ in few bytes.
  __attribute__((noinline)) void separate_remote_sources() {
    const StreamedRouting& routing = *pass_.routing;
    BranchTests& tests = stream_.tests;
    RemoteSource* remote_sources = waiting_.reset_size(tests.branching.count);
    size_t remote_count = 0;
    for (const uint16_t is_negative : {0, 1}) {
      SourceList& sources = tests.sources[is_negative];
      size_t local_count = 0;
      for (size_t first = 0; first < sources.count; first += kKeyGroupSize) {
        const size_t count = std::min(kKeyGroupSize, sources.count - first);
        for (size_t pair = 0; pair < count; ++pair)
          target_keys_[pair] = get_target_key(sources.items[first + pair].term,
                                              sources.items[first + pair].get_gate(pass_.gates.data()));
        std::array<WordPair, kKeyGroupSize> labels;
        label_targets(count, labels.data());
        for (size_t pair = 0; pair < count; ++pair) {
          const SourceItem item = sources.items[first + pair];
          const uint64_t element = sources.elements[first + pair];
          const uint16_t owner = static_cast<uint16_t>(routing.map->get_owner(static_cast<Label>(labels[pair].low)));
          remote_sources[remote_count] = {
              tests.factors[element],
              item.term,
              owner,
              static_cast<uint16_t>(&item.get_gate(pass_.gates.data()) - pass_.gates.data()),
              static_cast<uint16_t>(labels[pair].high),
              is_negative};
          sources.items[local_count] = item;
          sources.elements[local_count] = element;
          local_count += static_cast<size_t>(owner == routing.rank);
          remote_count += static_cast<size_t>(owner != routing.rank);
        }
      }
      close_sources(sources, local_count);
    }
    waiting_.set_end(remote_sources + remote_count);
    const size_t hash_count = std::bit_ceil(2 * remote_count);
    sort_sources(waiting_, stream_.remote_sources, hash_count,
                 [&](const RemoteSource& source) { return source.coset_hash & (hash_count - 1); });
    sort_sources(stream_.remote_sources, waiting_, routing.neighbors.size(),
                 [](const RemoteSource& source) { return source.owner; });
    workspace_.totals.sent_count += remote_count;
  }

  __attribute__((noinline)) void write_requests(const SuspendedBatch& suspended) {
    constexpr size_t kMaxBytes = KeySequenceCodec<kWordCount>::kMaxBytes + kColumnCount * CoefficientCodec::kMaxBytes;
    const CoefficientCodec codec = make_request_codec(context_);
    const auto columns = table_.get_columns();
    for (const RemoteSource* source = waiting_.begin(); source != waiting_.end();) {
      BitWriter writer(stream_.section.reset_size(waiting_.size() * kMaxBytes));
      KeySequenceCodec<kWordCount> key_codec;
      const uint16_t owner = source->owner;
      for (; source != waiting_.end() && source->owner == owner; ++source) {
        key_codec.write_key(get_target_key(source->term, pass_.gates[source->gate]), writer);
        std::array<double, kColumnCount> values;
        for (uint32_t column = 0; column < kColumnCount; ++column)
          values[column] = columns[column][source->term] * source->factor;
        codec.write_columns<kColumnCount>(values.data(), true, writer);
      }
      stream_.section.set_end(writer.finish_byte());
      stream_.append_section(owner, suspended);
    }
  }

  __attribute__((noinline)) void apply_replies(std::span<const SuspendedBatch::Input> inputs) {
    const CoefficientCodec codec = make_reply_codec(context_);
    std::array<RemoteSource, kPairBatchSize> sources;
    const RemoteSource* source = waiting_.begin();
    size_t count = 0;
    for (const SuspendedBatch::Input& input : inputs) {
      BitReader reader(input.bytes);
      for (; source != waiting_.end() && source->owner == input.peer; ++source) {
        const uint64_t status = reader.read_bits(kStatusWidth);
        pairs_.target.set_columns(count,
                                  codec.read_columns<kColumnCount>((status & kValueFollows) != 0, reader).data());
        sources[count] = *source;
        count += static_cast<size_t>((status & kRequestFollows) == 0);
        if (count == kPairBatchSize) rotate_waiting_sources({sources.data(), std::exchange(count, 0)});
      }
      if (!reader.is_in_last_byte()) throw AccountingError(kReplyMismatchMessage);
    }
    if (source != waiting_.end()) throw AccountingError(kReplyMismatchMessage);
    rotate_waiting_sources({sources.data(), count});
  }

  __attribute__((noinline, flatten)) void rotate_waiting_sources(std::span<const RemoteSource> sources) {
    const auto columns = table_.get_columns();
    for (size_t pair = 0; pair < sources.size(); ++pair) {
      const uint64_t index = pass_.gates[sources[pair].gate].round_index;
      pairs_.set_gate(pair, context_.round.gates[index],
                      static_cast<GateItem>(index | sources[pair].is_negative * kNegativeGateFlag));
      pairs_.source.factors[pair] = sources[pair].factor;
      if (pairs_.has_string_counts) pairs_.string_counts[pair] = batch_.members[sources[pair].term].string_count;
      for (uint32_t column = 0; column < kColumnCount; ++column)
        pairs_.source.stored[column][pair] = columns[column][sources[pair].term];
    }
    pairs_.template rotate_pairs<PairSides::kSource>(context_, sources.size(), 0, workspace_.totals);
    for (size_t pair = 0; pair < sources.size(); ++pair) {
      for (uint32_t column = 0; column < kColumnCount; ++column)
        columns[column][sources[pair].term] = pairs_.source.stored[column][pair];
    }
    pairs_.add_derivatives(context_, sources.size(), workspace_);
  }

  PairBatch<kLayout> pairs_;
  std::array<Key, kKeyGroupSize> target_keys_{};
  ComponentKernel<kLayout, kWordCount>& components_;
  BranchTester<kLayout, kWordCount>& tester_;
  BatchTable<kLayout, kWordCount> table_;
  const RoundContext& context_;
  const StreamedPass& pass_;
  StreamWorkspace& stream_;
  ComponentBatch& batch_;
  Buffer<RemoteSource>& waiting_;
  Workspace& workspace_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

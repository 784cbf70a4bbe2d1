#pragma once

#include "engine/kernels/lane_kernel.h"

namespace paulimesh::PAULIMESH_TARGET {

// The sub-round in which every active term of a lane applies its next crossing gate.
//
// A request is a term record with the target's key and the source's coefficients. It needs no gate index: sub-round k
// applies the k-th crossing gate of each list. A section of replies has two bits of status for each request, followed
// by the coefficients of the targets with kValueFollows.
template <uint32_t kColumnCount>
class CrossingKernel : LaneKernel<kColumnCount> {
  using Base = LaneKernel<kColumnCount>;
  using Base::context_, Base::keys_, Base::lane_, Base::batch_, Base::table_, Base::workspace_;

 public:
  CrossingKernel(const RoundContext& context, const KeyKernel& keys, Lane& lane, Workspace& workspace)
      : Base(context, keys, lane, workspace), routing_(*context.routing), codec_(table_.get_format(), kColumnCount) {}

  void write_requests() {
    std::swap(lane_.running, lane_.blocked);
    this->select_sources();
    separate_remote_sources();
    workspace_.tally.sent_count += lane_.waiting.size();

    lane_.output.clear();
    lane_.output_offsets.assign(routing_.worker_count + 1, 0);
    const size_t max_record_bytes = codec_.get_max_bytes(KeyFormat::make_long_key(nullptr));
    uint32_t peer = 0;
    size_t peer_end = lane_.request_counts[0];
    for (size_t first = 0; first < lane_.waiting.size(); first += kPairBatchSize) {
      const std::span<const ActiveTerm> sources(&lane_.waiting[first],
                                                std::min(kPairBatchSize, lane_.waiting.size() - first));
      this->set_sources(batch_, sources);
      this->multiply_keys(batch_, sources);
      store_value(&batch_.pairs.source.attenuations[sources.size()], Words{});
      replace_with_factors(batch_.pairs.source.attenuations.data(), sources.size());
      char* output = lane_.output.reserve_tail(sources.size() * max_record_bytes);
      for (size_t pair = 0; pair < sources.size(); ++pair) {
        for (; first + pair == peer_end; peer_end += lane_.request_counts[peer])
          lane_.output_offsets[++peer] = output - lane_.output.data();
        std::array<double, kColumnCount> coefficients;
        for (uint32_t column = 0; column < kColumnCount; ++column) {
          coefficients[column] =
              batch_.pairs.source.stored[column][pair] * std::bit_cast<double>(batch_.pairs.source.attenuations[pair]);
        }
        output = codec_.write_record(batch_.targets.keys[pair], coefficients.data(), output);
      }
      lane_.output.set_end(output);
    }
    std::fill(lane_.output_offsets.begin() + peer + 1, lane_.output_offsets.end(), lane_.output.size());
    this->rotate_local_pairs();
  }

  void serve_requests(uint32_t crossing_index) {
    workspace_.small_values.clear();
    workspace_.replies.clear();
    std::vector<size_t> section_ends;
    size_t count = 0;
    for (const Section& section : lane_.input) {
      const char* end = section.bytes.data() + section.bytes.size();
      for (const char* input = section.bytes.data(); input != end;) {
        std::array<double, kColumnCount> coefficients;
        input = codec_.read_record(input, end, batch_.targets.keys[count], coefficients.data(), lane_.long_keys);
        batch_.pairs.source.set_columns(count, coefficients.data());
        if (++count == kPairBatchSize) serve_batch(std::exchange(count, 0), crossing_index);
      }
      section_ends.push_back(workspace_.small_values.size() + count);
    }
    if (count != 0) serve_batch(count, crossing_index);
    write_replies(section_ends);
  }

  void apply_replies() {
    std::array<ActiveTerm, kPairBatchSize> sources;
    const ActiveTerm* term = lane_.waiting.data();
    auto section = lane_.input.begin();
    size_t count = 0;
    for (uint32_t peer = 0; peer < routing_.worker_count; ++peer) {
      const uint32_t request_count = lane_.request_counts[peer];
      if (request_count == 0) continue;
      if (section == lane_.input.end() || section->peer != peer) throw_count_mismatch();
      const std::string_view bytes = section++->bytes;
      size_t offset = (request_count + 3) / 4;
      if (offset > bytes.size()) throw_count_mismatch();
      for (uint32_t request = 0; request < request_count; ++request, ++term) {
        const uint32_t status = static_cast<uint8_t>(bytes[request / 4]) >> (request % 4 * 2) & 3;
        const size_t has_value = status & kValueFollows;
        if (offset + has_value * kColumnBytes > bytes.size()) throw_count_mismatch();
        const std::array<const void*, 2> origins = {kZeros.data(), bytes.data() + offset};
        batch_.pairs.target.set_columns(count, load_value<std::array<double, kColumnCount>>(origins[has_value]).data());
        offset += has_value * kColumnBytes;
        sources[count] = *term;
        count += static_cast<size_t>((status & kRequestFollows) == 0);
        if (count == kPairBatchSize) apply_batch({sources.data(), std::exchange(count, 0)});
      }
      if (offset != bytes.size()) throw_count_mismatch();
    }
    if (section != lane_.input.end()) throw_count_mismatch();
    apply_batch({sources.data(), count});
    lane_.waiting.clear();
  }

 private:
  static constexpr size_t kColumnBytes = kColumnCount * sizeof(double);
  static constexpr std::array<double, kColumnCount> kZeros{};
  // Status 0 means that the target is absent.
  static constexpr uint32_t kValueFollows = 1;
  static constexpr uint32_t kRequestFollows = 2;  // The target branches too, and its request updates the source.

  [[noreturn]] static void throw_count_mismatch() {
    throw AccountingError("the replies that a worker received do not match the requests that it sent");
  }

  // Moves the sources whose targets other workers own from Workspace::sources to Lane::waiting, sorted by owner.
  void separate_remote_sources() {
    const size_t count = workspace_.sources[0].size() + workspace_.sources[1].size();
    uint16_t* owner = workspace_.small_values.reset_size(count);
    lane_.request_counts.assign(routing_.worker_count, 0);
    for (const Buffer<ActiveTerm>& sources : workspace_.sources) {
      for (const ActiveTerm& term : sources) {
        *owner =
            routing_.owner_of_label[term.label ^ routing_.gate_labels[lane_.items[term.item_index] & kGateIndexMask]];
        ++lane_.request_counts[*owner++];
      }
    }
    const size_t local_count = std::exchange(lane_.request_counts[routing_.rank], 0);
    std::vector<ActiveTerm*> outputs(routing_.worker_count);
    ActiveTerm* next = lane_.waiting.reset_size(count - local_count);
    for (uint32_t peer = 0; peer < routing_.worker_count; next += lane_.request_counts[peer++]) outputs[peer] = next;
    owner = workspace_.small_values.data();
    for (Buffer<ActiveTerm>& sources : workspace_.sources) {
      outputs[routing_.rank] = sources.data();
      for (const ActiveTerm& term : sources) *outputs[*owner++]++ = term;
      sources.set_end(outputs[routing_.rank]);
    }
  }

  // Rotates the targets of the requests in the batch, and appends their statuses and values to the workspace.
  void serve_batch(size_t count, uint32_t crossing_index) {
    // The halves of locate_gates fill the waits for memory.
    static_assert(kPairBatchSize == 2 * kKeyBatchSize);
    const size_t middle = count / 2;
    batch_.targets.hash_keys(table_, count);
    locate_gates(0, middle, crossing_index);
    batch_.targets.match_tags(table_.get_store());
    locate_gates(middle, count, crossing_index);
    batch_.targets.prefetch_other_candidates(table_);
    const uint64_t present = batch_.targets.read_targets(table_, batch_.pairs.target);
    const PairOutcomes outcomes =
        batch_.pairs.template rotate_pairs<PairSides::kTarget>(context_, count, present, workspace_.tally);
    this->write_targets(batch_, count, outcomes);
    this->add_derivatives(batch_, count);
    workspace_.tally.served_count += count;

    const uint64_t with_value = present & ~outcomes.branching_targets;
    uint16_t* statuses = workspace_.small_values.reserve_tail(count);
    for (size_t pair = 0; pair < count; ++pair) {
      *statuses++ = static_cast<uint16_t>((with_value >> pair & 1) * kValueFollows +
                                          (outcomes.branching_targets >> pair & 1) * kRequestFollows);
    }
    workspace_.small_values.set_end(statuses);
    double* values = workspace_.replies.reserve_tail(count * kColumnCount);
    visit_bits(with_value, [&](size_t pair) {
      batch_.pairs.source.get_columns(pair, std::exchange(values, values + kColumnCount));
    });
    workspace_.replies.set_end(values);
  }

  void apply_batch(std::span<const ActiveTerm> sources) {
    this->set_sources(batch_, sources);
    this->write_sources(
        batch_, sources,
        batch_.pairs.template rotate_pairs<PairSides::kSource>(context_, sources.size(), 0, workspace_.tally));
    this->add_derivatives(batch_, sources.size());
  }

  // Finds the gate of each request in a range, and the target's attenuation before it.
  void locate_gates(size_t begin, size_t end, uint32_t crossing_index) {
    const KeyFormat& format = table_.get_format();
    std::array<StoredKey, kKeyBatchSize> keys;
    for (size_t pair = begin; pair < end; ++pair) {
      keys[pair - begin] = {format.get_words(batch_.targets.keys[pair]),
                            format.get_size_class(batch_.targets.keys[pair])};
    }
    Buffer<GateItem>& items = workspace_.gate_lists;
    items.clear();
    const GateLists lists(context_, keys_, {keys.data(), end - begin}, workspace_, items);
    for (size_t pair = begin; pair < end; ++pair) {
      Attenuation attenuation = lists.get_attenuation_before_round(pair - begin);
      uint32_t item = lists.get_first_item(pair - begin);
      for (uint32_t crossing_count = 0;; ++item) {
        if (item == lists.get_end_item(pair - begin)) {
          throw AccountingError("a worker received a request for a string that has no gate in this sub-round");
        }
        crossing_count += items[item] / kCrossingGateFlag & 1;
        if (crossing_count > crossing_index) break;
        attenuation += this->get_gate(items[item]).constants.attenuation;
      }
      // The branch from the source has the opposite sign of the branch from the target.
      batch_.pairs.set_gate(pair, this->get_gate(items[item]), items[item] ^ kNegativeGateFlag);
      batch_.pairs.target.attenuations[pair] = attenuation;
    }
  }

  void write_replies(const std::vector<size_t>& section_ends) {
    const uint16_t* statuses = workspace_.small_values.data();
    const double* values = workspace_.replies.data();
    char* output = lane_.output.reset_size(workspace_.small_values.size() + workspace_.replies.size() * sizeof(double));
    lane_.output_offsets.assign(routing_.worker_count + 1, 0);
    size_t first = 0;
    for (size_t section = 0; section < section_ends.size(); first = section_ends[section++]) {
      const size_t request_count = section_ends[section] - first;
      auto* packed = reinterpret_cast<uint8_t*>(output);
      std::fill_n(packed, (request_count + 3) / 4, 0);
      size_t value_count = 0;
      for (size_t request = 0; request < request_count; ++request) {
        packed[request / 4] |= statuses[first + request] << (request % 4 * 2);
        value_count += statuses[first + request] & kValueFollows;
      }
      std::copy_n(reinterpret_cast<const char*>(values), value_count * kColumnBytes, output + (request_count + 3) / 4);
      values += value_count * kColumnCount;
      const size_t byte_count = (request_count + 3) / 4 + value_count * kColumnBytes;
      lane_.output_offsets[lane_.input[section].peer + 1] = byte_count;
      output += byte_count;
    }
    std::partial_sum(lane_.output_offsets.begin(), lane_.output_offsets.end(), lane_.output_offsets.begin());
  }

  const RoundRouting& routing_;
  RecordCodec codec_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

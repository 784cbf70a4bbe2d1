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
  using Base::context_, Base::keys_, Base::lane_, Base::table_, Base::workspace_;
  using typename Base::Batch;

 public:
  CrossingKernel(const RoundContext& context, const KeyKernel& keys, Lane& lane, Workspace& workspace)
      : Base(context, keys, lane, workspace), routing_(*context.routing), codec_(table_.get_format(), kColumnCount) {}

  void write_requests() const {
    std::swap(lane_.running, lane_.blocked);
    this->select_branching_terms();
    separate_remote_sources();
    workspace_.tally.sent_count += lane_.waiting.size();

    const size_t count = lane_.waiting.size();
    const Batch batch(workspace_.columns, count);
    PackedKey* keys = workspace_.keys.reset_size(count);
    size_t max_byte_count = 0;
    for (size_t pair = 0; pair < count; ++pair) {
      const ActiveTerm& term = lane_.waiting[pair];
      batch.source.attenuations[pair] = term.attenuation;
      keys_.multiply_key(Base::get_key_words(term), term.size_class, this->get_gate(lane_.items[term.item_index]),
                         lane_.long_keys, keys + pair);
    }
    store_value(batch.source.attenuations + count, Words{});
    double* factors = batch.cosines;
    for (size_t first = 0; first < count; first += kRealsPerVector) {
      store_value(factors + first, compute_factors(load_value<Words>(batch.source.attenuations + first)));
    }
    for (size_t pair = 0; pair < count; ++pair) max_byte_count += codec_.get_max_bytes(keys[pair]);

    char* output = lane_.output.reset_size(max_byte_count);
    lane_.output_offsets.assign(routing_.worker_count + 1, 0);
    size_t pair = 0;
    for (uint32_t peer = 0; peer < routing_.worker_count; ++peer) {
      for (const size_t end = pair + lane_.request_counts[peer]; pair < end; ++pair) {
        std::array<double, kColumnCount> coefficients;
        for (uint32_t column = 0; column < kColumnCount; ++column) {
          coefficients[column] = lane_.waiting[pair].columns[column] * factors[pair];
        }
        output = codec_.write_record(keys[pair], coefficients.data(), output);
      }
      lane_.output_offsets[peer + 1] = output - lane_.output.data();
    }
    this->rotate_local_pairs();
  }

  void serve_requests(uint32_t crossing_index) const {
    size_t max_count = 0;
    for (const Section& section : lane_.input) max_count += section.bytes.size() / (2 + kColumnBytes);
    const Batch batch(workspace_.columns, max_count);
    PackedKey* keys = workspace_.keys.reset_size(max_count);
    std::vector<size_t> section_ends;
    size_t count = 0;
    for (const Section& section : lane_.input) {
      const char* end = section.bytes.data() + section.bytes.size();
      for (const char* input = section.bytes.data(); input != end; ++count) {
        std::array<double, kColumnCount> coefficients;
        input = codec_.read_record(input, end, keys[count], coefficients.data(), lane_.long_keys);
        Batch::set_columns(batch.source, count, coefficients.data());
      }
      section_ends.push_back(count);
    }
    workspace_.tally.served_count += count;
    workspace_.items.reset_size(count);
    this->find_targets(batch, count,
                       [&](size_t begin, size_t end) { locate_gates(batch, begin, end, crossing_index); });
    batch.template rotate_pairs<PairSides::kTarget>(context_, count, workspace_.tally);
    write_replies(batch, section_ends);
    this->template write_pairs<PairSides::kTarget>(batch, count);
  }

  void apply_replies() const {
    const Batch batch(workspace_.columns, lane_.waiting.size());
    ActiveTerm* sources = workspace_.branching.reset_size(lane_.waiting.size());
    workspace_.items.reset_size(lane_.waiting.size());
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
        Batch::set_columns(batch.target, count,
                           load_value<std::array<double, kColumnCount>>(origins[has_value]).data());
        offset += has_value * kColumnBytes;
        sources[count] = *term;
        this->set_source(batch, count, *term);
        count += static_cast<size_t>((status & kRequestFollows) == 0);
      }
      if (offset != bytes.size()) throw_count_mismatch();
    }
    if (section != lane_.input.end()) throw_count_mismatch();
    batch.template rotate_pairs<PairSides::kSource>(context_, count, workspace_.tally);
    this->template write_pairs<PairSides::kSource>(batch, count);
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

  // Moves the sources whose targets other workers own from Workspace::branching to Lane::waiting, sorted by owner.
  void separate_remote_sources() const {
    const size_t count = workspace_.branching.size();
    uint32_t* owners = workspace_.positions.reset_size(count);
    lane_.request_counts.assign(routing_.worker_count, 0);
    for (size_t index = 0; index < count; ++index) {
      const ActiveTerm& term = workspace_.branching[index];
      owners[index] =
          routing_.owner_of_label[term.label ^ routing_.gate_labels[lane_.items[term.item_index] & kGateIndexMask]];
      ++lane_.request_counts[owners[index]];
    }
    const size_t local_count = std::exchange(lane_.request_counts[routing_.rank], 0);
    std::vector<ActiveTerm*> outputs(routing_.worker_count);
    ActiveTerm* next = lane_.waiting.reset_size(count - local_count);
    for (uint32_t peer = 0; peer < routing_.worker_count; next += lane_.request_counts[peer++]) outputs[peer] = next;
    outputs[routing_.rank] = workspace_.branching.data();
    for (size_t index = 0; index < count; ++index) *outputs[owners[index]]++ = workspace_.branching[index];
    workspace_.branching.set_end(outputs[routing_.rank]);
  }

  // Finds the gate of each request in a range, and the target's attenuation before it.
  void locate_gates(const Batch& batch, size_t begin, size_t end, uint32_t crossing_index) const {
    const KeyFormat& format = table_.get_format();
    std::array<StoredKey, kKeyBatchSize> keys;
    for (size_t pair = begin; pair < end; ++pair) {
      keys[pair - begin] = {format.get_words(workspace_.keys[pair]), format.get_size_class(workspace_.keys[pair])};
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
      workspace_.items[pair] = items[item];
      // The branch from the source has the opposite sign of the branch from the target.
      batch.set_gate(pair, this->get_gate(items[item]), items[item] ^ kNegativeGateFlag);
      batch.target.attenuations[pair] = attenuation;
    }
  }

  void write_replies(const Batch& batch, const std::vector<size_t>& section_ends) const {
    const size_t count = section_ends.empty() ? 0 : section_ends.back();
    char* output = lane_.output.reset_size(count * (kColumnBytes + 1));
    lane_.output_offsets.assign(routing_.worker_count + 1, 0);
    size_t first = 0;
    for (size_t section = 0; section < section_ends.size(); first = section_ends[section++]) {
      const size_t request_count = section_ends[section] - first;
      char* statuses = output;
      output = std::fill_n(statuses, (request_count + 3) / 4, 0);
      for (size_t request = 0; request < request_count; ++request) {
        const size_t pair = first + request;
        const uint64_t branches = batch.actions[pair] / kTargetBranches & 1;
        const uint64_t has_value = batch.target_exists[pair] & ~branches & 1;
        statuses[request / 4] = static_cast<char>(
            statuses[request / 4] | (has_value * kValueFollows + branches * kRequestFollows) << (request % 4 * 2));
        std::array<double, kColumnCount> coefficients;
        Batch::get_columns(batch.source, pair, coefficients.data());
        store_value(output, coefficients);
        output += has_value * kColumnBytes;
      }
      lane_.output_offsets[lane_.input[section].peer + 1] = output - statuses;
    }
    std::partial_sum(lane_.output_offsets.begin(), lane_.output_offsets.end(), lane_.output_offsets.begin());
  }

  const RoundRouting& routing_;
  RecordCodec codec_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

#pragma once

#include "engine/orbit_rounds/open_shard.h"

namespace paulimesh::PAULIMESH_TARGET {

// Rotates the sources of the pairs whose partner is on another worker; see branch_message.h.
class RequestSender {
 public:
  RequestSender(OpenShard& shard, SectionWriter& sections)
      : changes_(shard), shard_(shard), sections_(sections), keyed_requests_(shard.terms.budget) {}

  // Consumes OpenShard::remote_sources.
  template <bool kIsUnfolded>
  __attribute__((noinline)) void send_requests() {
    namespace message = branch_message;
    const std::span<const ActiveSource> sources = shard_.remote_sources;
    if (sources.empty()) return;
    const OrbitRoundContext& context = *shard_.context;
    const AddendRounding rounding = context.rounding;
    const LinkNumbers numbers = shard_.get_cached_shard().link_numbers;
    const BranchBuilder::RemoteKey* next_key = compute_keys(numbers);
    const bool has_symmetric_labels = shard_.get_table().has_symmetric_labels();
    const uint32_t max_link_count = context.keeps_links ? LinkNumbers::kEnd - numbers.begin : 0;
    const Ownership& ownership = *shard_.terms.ownership;
    SentBranch* sent = shard_.state->sent_branches.reserve_tight_tail(sources.size());
    for (uint32_t index = 0; index < sources.size(); ++index) {
      const ActiveSource& source = sources[index];
      Branch& branch = shard_.list->branches[source.branch];
      const FrameTable::Angle& angle = shard_.angles[branch.get_gate()];
      const BranchBuilder::RemoteKey* key = branch.partner == kNoTerm ? next_key++ : nullptr;
      const uint32_t owner = has_symmetric_labels ? ownership.get_owner(source.label ^ angle.label) : key->owner;
      const uint16_t peer = context.neighborhood->peer_of_rank[owner];
      PeerState& peer_state = shard_.state->peers[peer];
      const double value = std::exchange(*source.value, std::bit_cast<double>(SentBranch::kTag << 32 | index));
      const PairWeights weights(branch.bits, angle.tangent);
      sent[index] = {source.value, value, weights.partner_weight, source.record, source.weight, peer};

      const double addend = rounding.compute_addend(weights.source_weight, value);
      const int unit_count = message::count_units(rounding.addends, addend);
      Buffer<char>& section = sections_.get_section(peer);
      char* const head = section.reserve_tail(message::kMaxBytesWithoutKey + (key != nullptr ? key->byte_count : 0));
      char* output = head + message::kMinRequestBytes;
      uint32_t target = message::kKeyTarget;
      if (key == nullptr) {
        const uint32_t link = branch.partner - numbers.previous_begin;
        target = std::min(link - std::exchange(peer_state.sent_cursor, link + 1), message::kLinkTarget);
        if (target == message::kLinkTarget) output = write_varint(output, link);
      } else {
        output = write_partner<kIsUnfolded>(output, source, value, *key);
      }
      write_value(head, static_cast<uint16_t>(unit_count << message::kTargetBitCount | target));
      section.set_end(unit_count == message::kExactUnitCount ? write_value(output, addend) : output);
      branch.partner = peer_state.sent_count < max_link_count ? numbers.begin + peer_state.sent_count++ : kNoTerm;
    }
    shard_.state->sent_branches.set_end(sent + sources.size());
    shard_.remote_sources.clear();
    shard_.stage->output->add_sections(shard_.index, sections_);
  }

  // Consumes ShardState::sections and ShardState::sent_branches.
  __attribute__((noinline)) void apply_replies() {
    ShardState& state = *shard_.state;
    const std::span<const SentBranch> branches = state.sent_branches;
    if (branches.empty()) return;
    replies_.resize(state.peers.size(), ByteReader({}));
    for (const ShardSection& section : state.sections) replies_[section.peer] = ByteReader(section.bytes);
    const AddendRounding rounding = shard_.context->rounding;
    uint64_t reply_count = 0;
    for (size_t index = 0; index < branches.size(); ++index) {
      prefetch_address(branches[std::min(index + 2 * kPrefetchDistance, branches.size() - 1)].value);
      const SentBranch& sent = branches[index];
      double addend = sent.operand;
      if (sent.peer != SentBranch::kMutual) {
        const double partner = branch_message::read_reply(replies_[sent.peer], rounding.operands);
        addend = -rounding.addends.round_value(sent.operand * partner);
        ++reply_count;
      }
      *sent.value = sent.old_value + addend;
      if (!shard_.is_unfolded)
        changes_.add_change(&shard_.list->records[sent.record].id, sent.old_value, *sent.value, sent.weight);
    }
    for (const ShardSection& section : state.sections) {
      if (!replies_[section.peer].is_at_end()) throw Interrupted("a worker has sent more replies than it had requests");
    }
    shard_.totals.sent_count += reply_count;
    changes_.flush_changes();
    state.sent_branches.clear();
    state.sections.clear();
  }

 private:
  // `value` is that of `source`; see branch_message::kMarginalFlag.
  [[nodiscard]] PAULIMESH_INLINE bool is_marginal(const ActiveSource& source, double value) const {
    const double sine = shard_.angles[shard_.list->branches[source.branch].get_gate()].sine;
    return !passes_branch_test(std::abs(value) * source.factor * (1 - kFactorMargin), sine, shard_.terms.truncation);
  }

  // Returns the keys of the requests that need one, in their order, and sets their Branch::partner to kNoTerm.
  __attribute__((noinline)) const BranchBuilder::RemoteKey* compute_keys(const LinkNumbers& numbers) {
    const std::span<const ActiveSource> sources = shard_.remote_sources;
    const BranchList& list = *shard_.list;
    uint32_t* keyed_end = keyed_requests_.reset_size(sources.size());
    for (uint32_t index = 0; index < sources.size(); ++index) {
      const ActiveSource& source = sources[index];
      *keyed_end = index;
      keyed_end += (list.branches[source.branch].partner < numbers.previous_begin) | is_marginal(source, *source.value);
    }
    keyed_requests_.set_end(keyed_end);
    for (const uint32_t index : keyed_requests_) prefetch_address(&list.records[sources[index].record]);
    for (const uint32_t index : keyed_requests_) prefetch_term(*shard_.store, list.records[sources[index].record].id);
    shard_.builder.begin_remote_requests();
    for (const uint32_t index : keyed_requests_) {
      shard_.builder.load_record(list.records[sources[index].record]);
      shard_.builder.request_partner(sources[index].branch);
    }
    return shard_.builder.end_remote_requests();
  }

  // Writes the fields of branch_message::kKeyTarget, and returns their end.
  template <bool kIsUnfolded>
  PAULIMESH_INLINE char* write_partner(char* output, const ActiveSource& source, double value,
                                       const BranchBuilder::RemoteKey& key) const {
    namespace message = branch_message;
    const BranchList& list = *shard_.list;
    const OrbitPosition position = kIsUnfolded ? list.positions[source.branch] : list.records[source.record].position;
    const bool has_margin = !is_marginal(source, value);
    *output++ = static_cast<char>(key.key_code | (position.orbit_code != 0 ? message::kOrbitCodeFlag : 0) |
                                  (has_margin ? 0 : message::kMarginalFlag));
    // A copy of fixed size avoids a branch on the length.
    const char* key_bytes = shard_.builder.get_remote_key_bytes() + key.begin;
    std::memcpy(output, key_bytes, sizeof(PackedKey));
    if (key.byte_count > sizeof(PackedKey)) std::memcpy(output, key_bytes, key.byte_count);
    output += key.byte_count;
    if (position.orbit_code != 0) output = write_value(output, position.orbit_code);
    if (!has_margin) output = write_value(write_value(output, uint64_t{list.branches[source.branch].bits}), value);
    if constexpr (!kIsUnfolded) return output;
    return write_varint(write_varint(output, 2 * position.element + (position.vanishes ? 1 : 0)), source.weight);
  }

  ChangeQueue changes_;
  OpenShard& shard_;
  SectionWriter& sections_;
  Buffer<uint32_t> keyed_requests_;  // Indices into OpenShard::remote_sources.
  std::vector<ByteReader> replies_;  // By peer. All are at their end between calls.
};

}  // namespace paulimesh::PAULIMESH_TARGET

#pragma once

#include "engine/orbit_rounds/open_shard.h"

namespace paulimesh::PAULIMESH_TARGET {

// Rotates the partners of the pairs whose source is on another worker; see branch_message.h.
class RequestServer {
 public:
  RequestServer(OpenShard& shard, SectionWriter& sections, uint32_t thread_index)
      : changes_(shard),
        shard_(shard),
        sections_(sections),
        addends_(shard.terms.budget),
        marginal_sources_(shard.terms.budget),
        lookups_(shard.terms, thread_index),
        long_keys_(shard.terms.budget) {}

  // Consumes ShardState::sections, and appends to OpenShard::grown_partners. Returns false, and has changed no value,
  // if the index is too full.
  template <bool kIsUnfolded>
  __attribute__((noinline)) bool serve_requests() {
    ShardState& state = *shard_.state;
    if (!shard_.context->keeps_links) state.links.clear();
    const size_t first_link = state.links.size();
    try {
      read_requests<kIsUnfolded>();
    } catch (const IndexFull&) {
      state.links.set_end(state.links.data() + first_link);
      return false;
    }
    const std::span<const Link> links = std::span(state.links).subspan(first_link);
    for (const Link& link : links) prefetch_address(shard_.store->get_columns(link.id));
    for (size_t index = 0; index < state.sent_branches.size(); index += 2)
      prefetch_address(&state.sent_branches[index]);
    for (size_t index = 0; kIsUnfolded && index < links.size(); ++index)
      state.unfolded_values.prefetch_value(shard_.store->get_columns(links[index].id), index / 2);
    next_marginal_source_ = marginal_sources_.data();
    const AddendRounding rounding = shard_.context->rounding;
    for (size_t index = 0; index < links.size();) {
      const uint16_t peer = links[index].peer;
      Buffer<char>& reply = sections_.get_section(peer);
      for (; index < links.size() && links[index].peer == peer; ++index) {
        if (const std::optional<double> value = serve_request<kIsUnfolded>(links[index], addends_[index])) {
          reply.set_end(branch_message::write_reply(reply.reserve_tail(branch_message::kMaxReplyBytes),
                                                    rounding.operands, rounding.operands.round_value(*value)));
        }
      }
    }
    changes_.flush_changes();
    state.sections.clear();
    shard_.stage->output->add_sections(shard_.index, sections_);
    return true;
  }

  void release_entries() { lookups_.release_entries(); }

 private:
  // See branch_message::kMarginalFlag.
  struct MarginalSource {
    uint64_t bits;
    double value;
    double addend;
  };

  // Appends the requests' partners to ShardState::links, and sets `addends_`. Throws IndexFull.
  template <bool kIsUnfolded>
  __attribute__((noinline)) void read_requests() {
    namespace message = branch_message;
    ShardState& state = *shard_.state;
    const double unit = shard_.context->rounding.addends.unit;
    long_keys_.reset_size(LookupBatch::kCapacity * shard_.terms.format.get_word_count(kLongClass));
    lookups_.clear();
    addends_.clear();
    marginal_sources_.clear();
    for (const ShardSection& section : state.sections) {
      const std::span<const Link> previous_links = shard_.get_cached_shard().links.get_links(section.peer);
      uint64_t cursor = state.peers[section.peer].received_cursor;
      for (ByteReader reader(section.bytes); !reader.is_at_end();) {
        const auto head = reader.read_value<int16_t>();
        const uint32_t target = head & message::kTargetMask;
        bool is_marginal = false;
        if (target == message::kKeyTarget) {
          is_marginal = read_partner<kIsUnfolded>(reader, section.peer);
        } else {
          cursor = target == message::kLinkTarget ? reader.read_varint() : cursor + target;
          if (cursor >= previous_links.size()) throw Interrupted("a request names a link that does not exist");
          state.links.push_back(previous_links[cursor++]);
        }
        const int unit_count = head >> message::kTargetBitCount;
        double addend = unit_count == message::kExactUnitCount ? reader.read_value<double>() : unit_count * unit;
        if (is_marginal) marginal_sources_.end()[-1].addend = std::exchange(addend, NAN);
        addends_.push_back(addend);
      }
      cursors_.resize(state.peers.size());
      cursors_[section.peer] = cursor;
    }
    resolve_keys();
    for (const ShardSection& section : state.sections)
      state.peers[section.peer].received_cursor = cursors_[section.peer];
  }

  // Reads the fields of branch_message::kKeyTarget, and appends a link whose id resolve_keys sets. Returns whether it
  // has appended to `marginal_sources_`.
  template <bool kIsUnfolded>
  PAULIMESH_INLINE bool read_partner(ByteReader& reader, uint16_t peer) {
    namespace message = branch_message;
    const KeyFormat& format = shard_.terms.format;
    const auto flags = reader.read_value<uint8_t>();
    const PackedKey key = message::read_key(flags & message::kKeyCodeMask, reader, format,
                                            &long_keys_[lookups_.get_size() * format.get_word_count(kLongClass)]);
    Link link{kNoTerm, {}, 0, peer};
    if ((flags & message::kOrbitCodeFlag) != 0) link.position.orbit_code = reader.read_value<OrbitCode>();
    const bool is_marginal = (flags & message::kMarginalFlag) != 0;
    if (is_marginal) marginal_sources_.push_back({reader.read_value<uint64_t>(), reader.read_value<double>(), 0});
    if constexpr (kIsUnfolded) {
      const uint64_t position = reader.read_varint();
      link.position.element = static_cast<ElementIndex>(position / 2);
      link.position.vanishes = position % 2 != 0;
      link.frame_count = static_cast<uint16_t>(reader.read_varint());
    }
    keyed_links_[lookups_.get_size()] = static_cast<uint32_t>(shard_.state->links.size());
    shard_.state->links.push_back(link);
    lookups_.add_target(key, link.position);
    if (lookups_.get_size() == LookupBatch::kCapacity) resolve_keys();
    return is_marginal;
  }

  void resolve_keys() {
    lookups_.resolve_targets();
    for (size_t index = 0; index < lookups_.get_size(); ++index)
      shard_.state->links[keyed_links_[index]].id = lookups_.get_target(index).id;
    lookups_.clear();
  }

  // Returns the value of the reply, or nothing for a mutual pair.
  template <bool kIsUnfolded>
  PAULIMESH_INLINE std::optional<double> serve_request(const Link& link, double addend) {
    StepTotals& totals = shard_.totals;
    double* address = shard_.store->get_columns(link.id);
    if constexpr (kIsUnfolded)
      address = shard_.state->unfolded_values.find_value(link.id, address, link.position, link.frame_count);
    const double value = *address;
    const MarginalSource* marginal = nullptr;
    if (std::isnan(addend)) [[unlikely]] {
      marginal = next_marginal_source_++;
      addend = marginal->addend;
    }
    if (const auto bits = std::bit_cast<uint64_t>(value); bits >> 32 == SentBranch::kTag) {
      SentBranch& sent = shard_.state->sent_branches[static_cast<uint32_t>(bits)];
      // The two weights have opposite signs, so the pair counts once.
      const bool is_negative = std::signbit(std::exchange(sent.operand, addend));
      sent.peer = SentBranch::kMutual;
      totals.branch_count += is_negative;
      totals.served_count += is_negative;
      totals.sent_count += !is_negative;
      return std::nullopt;
    }
    ++totals.served_count;
    if (marginal != nullptr && !PairWeights::is_source_larger(marginal->bits, marginal->value, value)) return 0;
    ++totals.branch_count;
    *address = value + addend;
    if constexpr (!kIsUnfolded)
      changes_.add_change(&link.id, value, value + addend,
                          shard_.terms.orbits->get_orbit_size(link.position.orbit_code));
    if (std::abs(value + addend) > shard_.context->source_threshold)
      shard_.grown_partners.push_back({address, link.id, GrownPartner::kGatesAfterCrossing, true});
    return value;
  }

  ChangeQueue changes_;
  OpenShard& shard_;
  SectionWriter& sections_;
  Buffer<double> addends_;  // By request. A NaN stands for the next of `marginal_sources_`.
  Buffer<MarginalSource> marginal_sources_;
  const MarginalSource* next_marginal_source_ = nullptr;
  std::vector<uint32_t> cursors_;  // By peer. They replace PeerState::received_cursor once all keys are resolved.
  LookupBatch lookups_;
  std::array<uint32_t, LookupBatch::kCapacity> keyed_links_{};  // The index in ShardState::links of each lookup.
  Buffer<uint64_t> long_keys_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

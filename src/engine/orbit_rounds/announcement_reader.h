#pragma once

#include "engine/orbit_rounds/open_shard.h"

namespace paulimesh::PAULIMESH_TARGET {

// Finds the strings that other workers' announcements name; see branch_message.h.
class AnnouncementReader {
 public:
  AnnouncementReader(OpenShard& shard, uint32_t thread_index)
      : shard_(shard),
        estimates_(shard.terms.budget),
        lookups_(shard.terms, thread_index),
        long_keys_(shard.terms.budget) {}

  // Reads the rest of the ShardState::sections, for which `inputs` has a reader by peer. Returns false, and can be
  // repeated, if the index is too full.
  template <bool kIsUnfolded>
  __attribute__((noinline)) bool read_announcements(std::span<const ByteReader> inputs) {
    ShardState& state = *shard_.state;
    if (!shard_.context->keeps_links) state.links.clear();
    const size_t first_link = state.links.size();
    long_keys_.reset_size(LookupBatch::kCapacity * shard_.terms.format.get_word_count(kLongClass));
    lookups_.clear();
    estimates_.clear();
    cursors_.clear();
    try {
      for (const ShardSection& section : state.sections) read_section<kIsUnfolded>(inputs[section.peer], section.peer);
      resolve_keys();
    } catch (const IndexFull&) {
      state.links.set_end(state.links.data() + first_link);
      return false;
    }
    for (size_t index = 0; index < cursors_.size(); ++index)
      state.peers[state.sections[index].peer].received_cursor = cursors_[index];
    return true;
  }

  // These two have an element for each announcement that was read.
  [[nodiscard]] std::span<const Link> get_links() const {
    return std::span(shard_.state->links).last(estimates_.size());
  }
  [[nodiscard]] std::span<const double> get_estimates() const { return estimates_; }
  void release_entries() { lookups_.release_entries(); }

 private:
  template <bool kIsUnfolded>
  PAULIMESH_INLINE void read_section(ByteReader reader, uint16_t peer) {
    namespace message = branch_message;
    ShardState& state = *shard_.state;
    const double unit = shard_.context->estimation.grid.unit;
    const std::span<const Link> previous_links = shard_.get_cached_shard().links.get_links(peer);
    uint64_t cursor = state.peers[peer].received_cursor;
    while (!reader.is_at_end()) {
      const auto head = reader.read_value<int16_t>();
      if (const uint32_t target = head & message::kTargetMask; target == message::kKeyTarget) {
        read_partner<kIsUnfolded>(reader, peer);
      } else {
        cursor = target == message::kLinkTarget ? reader.read_varint() : cursor + target;
        if (cursor >= previous_links.size()) throw Interrupted("an announcement names a link that does not exist");
        state.links.push_back(previous_links[cursor++]);
      }
      const int unit_count = head >> message::kTargetBitCount;
      estimates_.push_back(unit_count == message::kExactUnitCount ? reader.read_value<double>() : unit_count * unit);
    }
    cursors_.push_back(cursor);
  }

  // Reads the fields of branch_message::kKeyTarget, and appends a link whose id resolve_keys sets.
  template <bool kIsUnfolded>
  PAULIMESH_INLINE void read_partner(ByteReader& reader, uint16_t peer) {
    namespace message = branch_message;
    const KeyFormat& format = shard_.terms.format;
    const auto flags = reader.read_value<uint8_t>();
    const PackedKey key = message::read_key(flags & message::kKeyCodeMask, reader, format,
                                            &long_keys_[lookups_.get_size() * format.get_word_count(kLongClass)]);
    Link link{kNoTerm, {}, 0, peer};
    if ((flags & message::kOrbitCodeFlag) != 0) link.position.orbit_code = reader.read_value<OrbitCode>();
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
  }

  void resolve_keys() {
    lookups_.resolve_targets();
    for (size_t index = 0; index < lookups_.get_size(); ++index)
      shard_.state->links[keyed_links_[index]].id = lookups_.get_target(index).id;
    lookups_.clear();
  }

  OpenShard& shard_;
  Buffer<double> estimates_;
  std::vector<uint32_t> cursors_;  // By section. They replace PeerState::received_cursor once all keys are resolved.
  LookupBatch lookups_;
  std::array<uint32_t, LookupBatch::kCapacity> keyed_links_{};  // The index in ShardState::links of each lookup.
  Buffer<uint64_t> long_keys_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

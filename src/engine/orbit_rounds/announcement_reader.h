#pragma once

#include "engine/orbit_rounds/open_shard.h"

namespace paulimesh::PAULIMESH_TARGET {

// Finds the strings that other workers' announcements name; see branch_message.h.
class AnnouncementReader {
 public:
  AnnouncementReader(OpenShard& shard, uint32_t thread_index)
      : shard_(shard),
        estimates_(shard.terms.context.budget),
        lookups_(shard.terms, thread_index),
        key_codec_(shard.terms.format) {}

  // Reads the rest of the ShardState::sections, for which `inputs` has a reader by peer. Returns false, and can be
  // repeated, if the index is too full.
  template <bool kIsUnfolded>
  __attribute__((noinline)) bool read_announcements(std::span<const BitReader> inputs) {
    ShardState& state = *shard_.state;
    if (!shard_.context->keeps_links) state.links.clear();
    const size_t first_link = state.links.size();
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
  PAULIMESH_INLINE void read_section(BitReader reader, uint16_t peer) {
    namespace message = branch_message;
    ShardState& state = *shard_.state;
    const AddendEstimation estimation = shard_.context->estimation;
    const std::span<const Link> previous_links = shard_.get_cached_shard().links.get_links(peer);
    uint64_t cursor = state.peers[peer].received_cursor;
    for (uint32_t target = 0; (target = message::read_integer<0>(reader)) != message::kEndTarget;) {
      if (target == message::kKeyTarget) {
        read_partner<kIsUnfolded>(reader, peer);
      } else {
        cursor += message::decode_link_distance(target);
        if (cursor >= previous_links.size()) throw Interrupted("an announcement names a link that does not exist");
        state.links.push_back(previous_links[cursor++]);
      }
      estimates_.push_back(message::read_estimate(reader, estimation));
    }
    if (!reader.is_in_last_byte()) throw Interrupted("the size of a section does not match its fields");
    cursors_.push_back(cursor);
  }

  // Reads the fields of branch_message::kKeyTarget, and appends a link whose id resolve_keys sets.
  template <bool kIsUnfolded>
  PAULIMESH_INLINE void read_partner(BitReader& reader, uint16_t peer) {
    namespace message = branch_message;
    const PackedKey key = key_codec_.read_key(reader, long_keys_);
    Link link{kNoTerm, {}, 0, peer};
    link.position.orbit_code = static_cast<OrbitCode>(message::read_integer<0>(reader));
    if constexpr (kIsUnfolded) {
      const uint32_t position = message::read_integer<3>(reader);
      link.position.element = static_cast<ElementIndex>(position / 2);
      link.position.vanishes = position % 2 != 0;
      link.frame_count = static_cast<uint16_t>(message::read_integer<2>(reader));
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
    long_keys_.release();
  }

  OpenShard& shard_;
  Buffer<double> estimates_;
  std::vector<uint32_t> cursors_;  // By section. They replace PeerState::received_cursor once all keys are resolved.
  LookupBatch lookups_;
  std::array<uint32_t, LookupBatch::kCapacity> keyed_links_{};  // The index in ShardState::links of each lookup.
  KeyCodec key_codec_;
  std::pmr::monotonic_buffer_resource long_keys_;  // Those of `lookups_`.
};

}  // namespace paulimesh::PAULIMESH_TARGET

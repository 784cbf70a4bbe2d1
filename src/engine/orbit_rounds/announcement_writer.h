#pragma once

#include "engine/orbit_rounds/open_shard.h"

namespace paulimesh::PAULIMESH_TARGET {

// Announces the crossing branches that the next stage may select; see branch_message.h.
class AnnouncementWriter {
 public:
  AnnouncementWriter(OpenShard& shard, SectionWriter& sections)
      : shard_(shard), sections_(sections), candidates_(shard.terms.budget), keyed_candidates_(shard.terms.budget) {}

  // Sets ShardState::announcements.
  template <bool kIsUnfolded>
  __attribute__((noinline)) void announce_branches() {
    namespace message = branch_message;
    select_candidates();
    if (candidates_.empty()) return;
    const OrbitRoundContext& context = *shard_.context;
    const RoundingGrid grid = context.estimation.grid;
    const LinkNumbers numbers = shard_.get_cached_shard().link_numbers;
    const BranchBuilder::RemoteKey* next_key = compute_keys(numbers);
    const bool has_symmetric_labels = shard_.get_table().has_symmetric_labels();
    const uint32_t max_link_count = context.keeps_links ? LinkNumbers::kEnd - numbers.begin : 0;
    const Ownership& ownership = *shard_.terms.ownership;
    Announcement* announcement = shard_.state->announcements.reserve_tight_tail(candidates_.size());
    for (const auto& [source, value] : candidates_) {
      Branch& branch = shard_.list->branches[source->branch];
      const FrameTable::Angle& angle = shard_.angles[branch.get_gate()];
      const BranchBuilder::RemoteKey* key = branch.partner == kNoTerm ? next_key++ : nullptr;
      const uint32_t owner = has_symmetric_labels ? ownership.get_owner(source->label ^ angle.label) : key->owner;
      const uint16_t peer = context.neighborhood->peer_of_rank[owner];
      PeerState& peer_state = shard_.state->peers[peer];
      const double estimate = grid.round_value(PairWeights(branch.bits, angle.tangent).source_weight * value);
      *announcement++ = {source->value, source->factor, estimate, branch.bits, source->record, source->weight, peer};

      Buffer<char>& section = sections_.get_section(peer);
      char* const head = section.reserve_tail(message::kMaxBytesWithoutKey + (key != nullptr ? key->byte_count : 0));
      char* output = head + sizeof(uint16_t);
      uint32_t target = message::kKeyTarget;
      if (key == nullptr) {
        const uint32_t link = branch.partner - numbers.previous_begin;
        target = std::min(link - std::exchange(peer_state.sent_cursor, link + 1), message::kLinkTarget);
        if (target == message::kLinkTarget) output = write_varint(output, link);
      } else {
        output = write_partner<kIsUnfolded>(output, *source, *key);
      }
      const int unit_count = message::count_units(grid, estimate);
      write_value(head, static_cast<uint16_t>(unit_count << message::kTargetBitCount | target));
      section.set_end(unit_count == message::kExactUnitCount ? write_value(output, estimate) : output);
      branch.partner = peer_state.sent_count < max_link_count ? numbers.begin + peer_state.sent_count++ : kNoTerm;
    }
    shard_.state->announcements.set_end(announcement);
  }

 private:
  struct Candidate {
    const ActiveSource* source;
    double estimated_value;
  };

  // Finds the waiting sources whose next partner is remote, and which may pass the branch test.
  __attribute__((noinline)) void select_candidates() {
    const ShardState& state = *shard_.state;
    const Neighborhood& neighborhood = *shard_.context->neighborhood;
    const Branch* branches = shard_.list->branches.data();
    const FrameTable::Angle* angles = shard_.angles;
    Candidate* end = candidates_.reset_size(state.waiting_sources.size());
    for (const ActiveSource& source : state.waiting_sources) {
      end->source = &source;
      end += neighborhood.is_remote(source.label ^ angles[branches[source.branch].get_gate()].label);
    }
    candidates_.set_end(end);
    const Truncation truncation = shard_.terms.truncation;
    const AddendEstimation& estimation = shard_.context->estimation;
    // By is_selected + 2 * has_estimate.
    const std::array<double, 4> max_errors = {0, estimation.max_value_error, estimation.max_addend_error,
                                              estimation.max_addend_error};
    PendingValue exact{};
    end = candidates_.begin();
    for (const Candidate& candidate : candidates_) {
      const ActiveSource& source = *candidate.source;
      exact.old_value = *source.value;
      const auto bits = std::bit_cast<uint64_t>(exact.old_value);
      const PendingValue& pending =
          PendingValue::is_tag(bits) ? state.pending_values[static_cast<uint32_t>(bits)] : exact;
      const double value = pending.old_value + pending.estimate;
      const double bound = std::max(std::abs(pending.old_value), std::abs(value)) * source.factor +
                           max_errors[pending.is_selected + 2 * pending.has_estimate];
      *end = {&source, value};
      end += passes_branch_test(bound, angles[branches[source.branch].get_gate()].sine, truncation);
    }
    candidates_.set_end(end);
  }

  // Returns the keys of the candidates that have no link, in their order, and sets their Branch::partner to kNoTerm.
  __attribute__((noinline)) const BranchBuilder::RemoteKey* compute_keys(const LinkNumbers& numbers) {
    const BranchList& list = *shard_.list;
    Candidate* keyed_end = keyed_candidates_.reset_size(candidates_.size());
    for (const Candidate& candidate : candidates_) {
      *keyed_end = candidate;
      keyed_end += list.branches[candidate.source->branch].partner < numbers.previous_begin;
    }
    keyed_candidates_.set_end(keyed_end);
    for (const auto& [source, value] : keyed_candidates_) prefetch_address(&list.records[source->record]);
    for (const auto& [source, value] : keyed_candidates_) prefetch_term(*shard_.store, list.records[source->record].id);
    shard_.builder.begin_remote_requests();
    for (const auto& [source, value] : keyed_candidates_) {
      shard_.builder.load_record(list.records[source->record]);
      shard_.builder.request_partner(source->branch);
    }
    return shard_.builder.end_remote_requests();
  }

  // Writes the fields of branch_message::kKeyTarget, and returns their end.
  template <bool kIsUnfolded>
  PAULIMESH_INLINE char* write_partner(char* output, const ActiveSource& source,
                                       const BranchBuilder::RemoteKey& key) const {
    const BranchList& list = *shard_.list;
    const OrbitPosition position = kIsUnfolded ? list.positions[source.branch] : list.records[source.record].position;
    *output++ = static_cast<char>(key.key_code | (position.orbit_code != 0 ? branch_message::kOrbitCodeFlag : 0));
    // A copy of fixed size avoids a branch on the length.
    const char* key_bytes = shard_.builder.get_remote_key_bytes() + key.begin;
    std::memcpy(output, key_bytes, sizeof(PackedKey));
    if (key.byte_count > sizeof(PackedKey)) std::memcpy(output, key_bytes, key.byte_count);
    output += key.byte_count;
    if (position.orbit_code != 0) output = write_value(output, position.orbit_code);
    if constexpr (!kIsUnfolded) return output;
    return write_varint(write_varint(output, 2 * position.element + (position.vanishes ? 1 : 0)), source.weight);
  }

  OpenShard& shard_;
  SectionWriter& sections_;
  Buffer<Candidate> candidates_;
  Buffer<Candidate> keyed_candidates_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

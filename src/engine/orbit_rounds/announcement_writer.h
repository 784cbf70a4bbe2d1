#pragma once

#include "engine/orbit_rounds/open_shard.h"

namespace paulimesh::PAULIMESH_TARGET {

// Announces the crossing branches that the next stage may select; see branch_message.h.
class AnnouncementWriter {
 public:
  AnnouncementWriter(OpenShard& shard, SectionWriter& sections)
      : shard_(shard),
        sections_(sections),
        candidates_(shard.terms.context.budget),
        keyed_candidates_(shard.terms.context.budget) {}

  // Sets ShardState::announcements.
  template <bool kIsUnfolded>
  __attribute__((noinline)) void announce_branches() {
    namespace message = branch_message;
    select_candidates();
    if (candidates_.empty()) return;
    const OrbitRoundContext& context = *shard_.context;
    const AddendEstimation estimation = context.estimation;
    const LinkNumbers numbers = shard_.get_cached_shard().link_numbers;
    compute_keys(numbers);
    size_t key_index = 0;
    const bool has_symmetric_labels = shard_.get_table().has_symmetric_labels();
    const uint32_t max_link_count = context.keeps_links ? LinkNumbers::kEnd - numbers.begin : 0;
    const Ownership& ownership = *shard_.terms.context.ownership;
    Announcement* announcement = shard_.state->announcements.reserve_tight_tail(candidates_.size());
    for (const auto& [source, value] : candidates_) {
      Branch& branch = shard_.list->branches[source->branch];
      const FrameTable::Angle& angle = shard_.angles[branch.get_gate()];
      const Label label = has_symmetric_labels ? source->label ^ angle.label : compute_label(key_index);
      const uint16_t peer = context.neighborhood->peer_of_rank[ownership.get_owner(label)];
      PeerState& peer_state = shard_.state->peers[peer];
      const double estimate =
          estimation.grid.round_value(PairWeights(branch.bits, angle.tangent).source_weight * value);
      *announcement++ = {source->value, source->factor, estimate, branch.bits, source->record, source->weight, peer};

      Buffer<message::Field>& section = sections_.get_section(peer);
      if (branch.partner != kNoTerm) {
        const uint32_t link = branch.partner - numbers.previous_begin;
        const auto distance = static_cast<int32_t>(link - std::exchange(peer_state.sent_cursor, link + 1));
        section.push_back(message::encode_integer<0>(message::encode_link_distance(distance)));
      } else {
        write_partner<kIsUnfolded>(section, *source, key_index++);
      }
      message::write_estimate(section, estimation, estimate);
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

  // Adds the keys of the candidates that have no link to `sections_`, and sets their Branch::partner to kNoTerm.
  __attribute__((noinline)) void compute_keys(const LinkNumbers& numbers) {
    const BranchList& list = *shard_.list;
    Candidate* keyed_end = keyed_candidates_.reset_size(candidates_.size());
    for (const Candidate& candidate : candidates_) {
      *keyed_end = candidate;
      keyed_end += list.branches[candidate.source->branch].partner < numbers.previous_begin;
    }
    keyed_candidates_.set_end(keyed_end);
    for (const auto& [source, value] : keyed_candidates_) prefetch_address(&list.records[source->record]);
    for (const auto& [source, value] : keyed_candidates_) prefetch_term(*shard_.store, list.records[source->record].id);
    shard_.builder.begin_remote_requests(sections_);
    for (const auto& [source, value] : keyed_candidates_) {
      shard_.builder.load_record(list.records[source->record]);
      shard_.builder.request_partner(source->branch);
    }
    shard_.builder.end_remote_requests();
  }

  Label compute_label(size_t key_index) {
    shard_.terms.format.unpack_modes(sections_.get_key(key_index), partner_modes_);
    return shard_.terms.context.ownership->get_map().get_label(partner_modes_);
  }

  // Writes branch_message::kKeyTarget and its fields.
  template <bool kIsUnfolded>
  PAULIMESH_INLINE void write_partner(Buffer<branch_message::Field>& section, const ActiveSource& source,
                                      size_t key_index) const {
    namespace message = branch_message;
    const BranchList& list = *shard_.list;
    const OrbitPosition position = kIsUnfolded ? list.positions[source.branch] : list.records[source.record].position;
    section.push_back(message::encode_integer<0>(message::kKeyTarget));
    section.push_back(message::make_field(key_index, message::kKeyWidth));
    section.push_back(message::encode_integer<0>(position.orbit_code));
    if constexpr (!kIsUnfolded) return;
    section.push_back(message::encode_integer<3>(2 * position.element + (position.vanishes ? 1 : 0)));
    section.push_back(message::encode_integer<2>(source.weight));
  }

  OpenShard& shard_;
  SectionWriter& sections_;
  Buffer<Candidate> candidates_;
  Buffer<Candidate> keyed_candidates_;
  ModeList partner_modes_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

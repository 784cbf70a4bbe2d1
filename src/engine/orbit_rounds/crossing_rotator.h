#pragma once

#include "engine/orbit_rounds/announcement_reader.h"

namespace paulimesh::PAULIMESH_TARGET {

// Rotates this worker's ends of the announced pairs; see branch_message.h.
class CrossingRotator {
 public:
  CrossingRotator(OpenShard& shard, SectionWriter& sections, uint32_t thread_index)
      : changes_(shard), shard_(shard), sections_(sections), reader_(shard, thread_index) {}

  // Consumes ShardState::pending_values, with the values at the start of the ShardState::sections.
  __attribute__((noinline)) void apply_values() {
    ShardState& state = *shard_.state;
    inputs_.resize(state.peers.size(), BitReader({}));
    for (const ShardSection& section : state.sections) inputs_[section.peer] = BitReader(section.bytes);
    for (const PendingValue& pending : state.pending_values) prefetch_address(pending.value);
    apply_addends();
    apply_replies();
    changes_.flush_changes();
    state.pending_values.clear();
    state.estimated_values.clear();
    state.announced_count = 0;
  }

  // Sends the values of the pairs that either end has announced, and appends to OpenShard::grown_partners. Returns
  // false, and can be repeated, if the index is too full. Once it has succeeded, it does nothing until the next stage.
  template <bool kIsUnfolded>
  __attribute__((noinline)) bool send_values() {
    ShardState& state = *shard_.state;
    if (state.sections.empty() && state.announcements.empty()) return true;
    if (!reader_.read_announcements<kIsUnfolded>(inputs_)) return false;
    for (const ShardSection& section : state.sections) inputs_[section.peer] = BitReader({});
    state.sections.clear();
    state.pending_values.reserve_tight_tail(state.announcements.size() + reader_.get_links().size());
    send_addends();
    send_replies<kIsUnfolded>();
    return true;
  }

  void release_entries() { reader_.release_entries(); }

 private:
  // Returns the old value.
  static PAULIMESH_INLINE double tag_value(double* value, uint64_t pending_index) {
    return std::exchange(*value, std::bit_cast<double>(PendingValue::kTag << 32 | pending_index));
  }

  PAULIMESH_INLINE void send_addends() {
    ShardState& state = *shard_.state;
    const AddendRounding rounding = shard_.context->rounding;
    const Truncation truncation = shard_.terms.truncation;
    const std::span<const Announcement> announcements = state.announcements;
    PendingValue* pending = state.pending_values.data();
    for (const Announcement& announcement : announcements) prefetch_address(announcement.value);
    for (size_t index = 0; index < announcements.size(); ++index) {
      const auto& [address, factor, estimate, bits, record, weight, peer] = announcements[index];
      const FrameTable::Angle& angle = shard_.angles[bits & Branch::kGateMask];
      const PairWeights weights(bits, angle.tangent);
      const double value = tag_value(address, index);
      const bool is_selected = passes_branch_test(std::abs(value) * factor, angle.sine, truncation);
      pending[index] = {address, value, 0, weights.partner_weight, record, weight, peer, is_selected, false};
      branch_message::write_addend(sections_.get_section(peer), rounding.addends, estimate,
                                   {rounding.compute_addend(weights.source_weight, value), is_selected});
    }
    state.announced_count = announcements.size();
    state.pending_values.set_end(pending + announcements.size());
    state.announcements.clear();
  }

  template <bool kIsUnfolded>
  PAULIMESH_INLINE void send_replies() {
    ShardState& state = *shard_.state;
    const TermStore& store = *shard_.store;
    const std::span<const Link> links = reader_.get_links();
    const std::span<const double> estimates = reader_.get_estimates();
    const RoundingGrid grid = shard_.context->rounding.operands;
    const double threshold = shard_.context->source_threshold - shard_.context->estimation.max_addend_error;
    for (const Link& link : links) prefetch_address(store.get_columns(link.id));
    for (size_t index = 0; kIsUnfolded && index < links.size(); ++index)
      state.unfolded_values.prefetch_value(store.get_columns(links[index].id), index / 2);
    uint32_t* estimated_values = state.estimated_values.reset_size(links.size());
    PendingValue* pending = state.pending_values.data();
    uint32_t pending_count = state.announced_count;
    for (size_t index = 0; index < links.size(); ++index) {
      const Link& link = links[index];
      double* address = store.get_columns(link.id);
      if constexpr (kIsUnfolded)
        address = state.unfolded_values.find_value(link.id, address, link.position, link.frame_count);
      if (const auto bits = std::bit_cast<uint64_t>(*address); PendingValue::is_tag(bits)) {
        estimated_values[index] = static_cast<uint32_t>(bits);
        pending[estimated_values[index]].estimate = estimates[index];
        pending[estimated_values[index]].has_estimate = true;
        continue;
      }
      const double value = tag_value(address, pending_count);
      const auto orbit_size = static_cast<uint16_t>(shard_.terms.orbits->get_orbit_size(link.position.orbit_code));
      pending[pending_count] = {address, value, estimates[index], 0, link.id, orbit_size, link.peer, false, true};
      estimated_values[index] = pending_count++;
      branch_message::write_reply(sections_.get_section(link.peer), grid, grid.round_value(value));
      if (std::abs(value + estimates[index]) > threshold)
        shard_.grown_partners.push_back({address, link.id, GrownPartner::kGatesOfLaterStages});
    }
    state.pending_values.set_end(pending + pending_count);
  }

  // Completes the values whose partner has announced the pair.
  PAULIMESH_INLINE void apply_addends() {
    const ShardState& state = *shard_.state;
    const RoundingGrid grid = shard_.context->rounding.addends;
    uint64_t served_count = 0;
    uint64_t sent_count = 0;
    for (const uint32_t index : state.estimated_values) {
      const PendingValue& pending = state.pending_values[index];
      const branch_message::Addend addend = branch_message::read_addend(inputs_[pending.peer], grid, pending.estimate);
      const bool is_rotated = addend.is_selected | pending.is_selected;
      // If both ends have announced the pair, their weights have opposite signs, so it counts once.
      const bool is_sender = std::signbit(pending.partner_weight);
      sent_count += is_rotated & is_sender;
      served_count += is_rotated & !is_sender;
      write_value(pending, index < state.announced_count, is_rotated ? addend.value : 0);
    }
    shard_.totals.sent_count += sent_count;
    shard_.totals.served_count += served_count;
    shard_.totals.branch_count += served_count;
  }

  // Completes the values of the pairs that only this worker has announced.
  PAULIMESH_INLINE void apply_replies() {
    const RoundingGrid operands = shard_.context->rounding.operands;
    const RoundingGrid addends = shard_.context->rounding.addends;
    uint64_t sent_count = 0;
    for (const PendingValue& pending : std::span(shard_.state->pending_values).first(shard_.state->announced_count)) {
      if (pending.has_estimate) continue;
      const double partner = branch_message::read_reply(inputs_[pending.peer], operands);
      sent_count += pending.is_selected;
      write_value(pending, true, pending.is_selected ? -addends.round_value(pending.partner_weight * partner) : 0);
    }
    shard_.totals.sent_count += sent_count;
  }

  PAULIMESH_INLINE void write_value(const PendingValue& pending, bool has_record, double addend) {
    *pending.value = pending.old_value + addend;
    if (shard_.is_unfolded) return;
    const TermId* id = has_record ? &shard_.list->records[pending.record_or_id].id : &pending.record_or_id;
    changes_.add_change(id, pending.old_value, pending.old_value + addend, pending.orbit_size);
  }

  ChangeQueue changes_;
  OpenShard& shard_;
  SectionWriter& sections_;
  AnnouncementReader reader_;
  std::vector<BitReader> inputs_;  // By peer. All are at their end between stages.
};

}  // namespace paulimesh::PAULIMESH_TARGET

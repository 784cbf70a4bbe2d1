#include "engine/layers/export_list.h"

#include <algorithm>
#include <array>
#include <stdexcept>

namespace paulimesh::layers {
namespace {

constexpr size_t kExportPrefetchDistance = 48;

}  // namespace

ExportList::Scratch::Scratch(const LayerContext& context)
    : streams(context.workers.get_size()),
      readers(streams.size(), ByteReader({})),
      exports(context.budget),
      removed_slots(context.budget) {}

void ExportList::write_requests(const LayerContext& context, const Stage& stage,
                                std::span<const Announcement> announcements, Scratch& scratch,
                                TaskSectionWriter& sections, StageTotals& totals) {
  const SlotStore& store = *context.store;
  const GroupTable& group = context.groups[stage.group_index];
  const int unit_shift = std::countr_zero(static_cast<uint32_t>(group.get_operand_unit()));
  Export* output = scratch.exports.reset_size(exports_.size() + announcements.size());
  size_t next_old = 0;
  scratch.removed_slots.clear();
  prefetch_sources(store);
  const auto update_old_exports = [&](uint64_t max_hash) {
    for (; next_old < exports_.size() && exports_[next_old].component_hash <= max_hash; ++next_old) {
      if (next_old + kExportPrefetchDistance < exports_.size())
        prefetch_line(&store.get_value(exports_[next_old + kExportPrefetchDistance].slot));
      Export source = exports_[next_old];
      const Value stored_value = store.get_value(source.slot);
      ByteWriter& operands = scratch.streams[source.peer].operands;
      if (!group.stays_listed(stored_value, source.value)) {
        scratch.removed_slots.push_back(source.slot);
        operands.write_varint(0);
        continue;
      }
      const Value value = group.round_value(stored_value);
      operands.write_varint(uint64_t{matrix::fold_sign((value >> unit_shift) - (source.value >> unit_shift))} + 1);
      source.value = value;
      totals.message_balance += weigh_message_value(value, source.component_hash);
      *output++ = source;
    }
  };
  for (size_t index = 0; index < announcements.size(); ++index) {
    if (index + kExportPrefetchDistance < announcements.size())
      prefetch_line(announcements[index + kExportPrefetchDistance].key_bytes);
    const Announcement& term = announcements[index];
    Scratch::Streams& streams = scratch.streams[term.peer];
    totals.message_balance += weigh_message_value(term.value, term.component_hash);
    if (term.is_hub) {
      write_packed_term(store, {term.get_key(), term.orbit_code, term.value}, streams.hubs);
      continue;
    }
    update_old_exports(term.component_hash);
    write_packed_term(store, {term.get_key(), term.orbit_code, term.value >> unit_shift}, streams.sources);
    *output++ = {term.component_hash, term.slot, term.value, 0, term.peer};
  }
  update_old_exports(UINT32_MAX);
  assign_elements(exports_, {scratch.exports.data(), output});
  totals.remote_ghost_count += exports_.size();
  store.clear_flags(scratch.removed_slots, stage.flag);

  for (uint32_t peer = 0; peer < scratch.streams.size(); ++peer) {
    auto& [operands, sources, hubs] = scratch.streams[peer];
    if (operands.get_bytes().empty() && sources.get_bytes().empty() && hubs.get_bytes().empty()) continue;
    std::array<char, 2 * kMaxVarintBytes> sizes;
    const char* const end =
        write_varint(write_varint(sizes.data(), operands.get_bytes().size()), sources.get_bytes().size());
    sections.write_section(peer, {{sizes.data(), end}, operands.get_bytes(), sources.get_bytes(), hubs.get_bytes()});
    for (ByteWriter* stream : {&operands, &sources, &hubs}) stream->clear();
  }
}

void ExportList::prefetch_sources(const SlotStore& store) const {
  for (size_t index = 0; index < std::min(kExportPrefetchDistance, exports_.size()); ++index)
    prefetch_line(&store.get_value(exports_[index].slot));
}

void ExportList::apply_replies(const LayerContext& context, std::span<const PeerSectionView> sections, Scratch& scratch,
                               StageTotals& totals) {
  const SlotStore& store = *context.store;
  prefetch_sources(store);
  for (const PeerSectionView& section : sections) scratch.readers[section.peer] = ByteReader(section.bytes);
  for (size_t index = 0; index < exports_.size(); ++index) {
    if (index + kExportPrefetchDistance < exports_.size())
      prefetch_line(&store.get_value(exports_[index + kExportPrefetchDistance].slot));
    Export& source = exports_[index];
    source.reply += matrix::read_signed_varint(scratch.readers[source.peer]);
    store.get_value(source.slot) += source.reply;
    totals.addend_sum += source.reply;
    totals.message_balance -= weigh_message_value(source.reply, source.component_hash);
  }
  for (const PeerSectionView& section : sections) {
    if (!scratch.readers[section.peer].is_at_end()) throw std::runtime_error("a message has replies for no source");
  }
}

}  // namespace paulimesh::layers

#include "engine/layers/source_scanner.h"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace paulimesh::layers {
namespace {

// Returns a bit for each of 64 values whose magnitude is at least `min_magnitude`.
inline uint64_t mark_large_values(const Value* values, int32_t min_magnitude) {
  alignas(64) std::array<int8_t, 64> marks;
  for (size_t index = 0; index < marks.size(); ++index)
    marks[index] = std::abs(values[index]) >= min_magnitude ? -1 : 0;
  uint64_t bits = 0;
  for (size_t index = 0; index < marks.size(); index += 16) {
    const __m128i part = _mm_load_si128(reinterpret_cast<const __m128i*>(&marks[index]));
    bits |= static_cast<uint64_t>(_mm_movemask_epi8(part)) << index;
  }
  return bits;
}

}  // namespace

SourceScanner::SourceScanner(const LayerContext& context)
    : context_(context),
      modes_(context.get_mode_count()),
      peer_stamps_(context.workers.get_size()),
      announcements_(size_t{2} * kTaskCount) {}

size_t SourceScanner::count_bytes() const {
  size_t count = 0;
  for (const std::vector<Announcement>& announcements : announcements_) count += announcements.capacity();
  return count * sizeof(Announcement);
}

void SourceScanner::scan_blocks(const Stage& stage, GroupTools& tools, size_t first_block, size_t end_block) {
  constexpr size_t kBatchSize = 64;
  constexpr size_t kPrefetchBlockCount = 2;
  matrix::run_vectorized(context_.instruction_set, [&] {
    for (size_t block = first_block; block < end_block;) {
      candidates_.clear();
      for (; block < end_block && candidates_.size() < kBatchSize; ++block) {
        if (block + kPrefetchBlockCount < end_block) prefetch_block(stage, (block + kPrefetchBlockCount) * kBlockSize);
        scan_block(stage, block * kBlockSize);
      }
      for (const Candidate& candidate : candidates_)
        prefetch_key(*context_.store, context_.store->get_key(candidate.slot));
      for (const Candidate& candidate : candidates_) announce_term(stage, tools, candidate);
    }
  });
}

void SourceScanner::prefetch_block(const Stage& stage, Slot first_slot) const {
  const Value* const values = &context_.store->get_value(first_slot);
  for (size_t index = 0; index < kBlockSize; index += kCacheLineBytes / sizeof(Value)) prefetch_line(values + index);
  prefetch_line(&context_.store->get_flag_word(first_slot, stage.flag));
}

void SourceScanner::scan_block(const Stage& stage, Slot first_slot) {
  const SlotStore& store = *context_.store;
  const GroupTable& group = context_.groups[stage.group_index];
  const Value* const values = &store.get_value(first_slot);
  uint64_t* const flags = &store.get_flag_word(first_slot, stage.flag);
  int32_t max_magnitude = 0;
  for (uint32_t index = 0; index < kBlockSize; ++index)
    max_magnitude = std::max(max_magnitude, std::abs(values[index]));
  if (max_magnitude < group.get_min_source_magnitude()) return;
  std::array<uint64_t, kFlagWordCount> new_sources;
  std::array<uint64_t, kFlagWordCount> hubs{};
  uint32_t nonzero_words = 0;
  for (uint32_t word = 0; word < kFlagWordCount; ++word) {
    new_sources[word] = mark_large_values(values + size_t{64} * word, group.get_min_source_magnitude()) & ~flags[word];
    if (max_magnitude >= group.get_min_hub_magnitude())
      hubs[word] = mark_large_values(values + size_t{64} * word, group.get_min_hub_magnitude());
    nonzero_words |= ((new_sources[word] | hubs[word]) != 0 ? 1U : 0U) << word;
  }
  for (; nonzero_words != 0; nonzero_words &= nonzero_words - 1) {
    const int word = std::countr_zero(nonzero_words);
    flags[word] |= new_sources[word];
    for (uint64_t bits = new_sources[word] | hubs[word]; bits != 0; bits &= bits - 1) {
      const int bit = std::countr_zero(bits);
      candidates_.push_back(
          {first_slot + 64 * word + bit, (new_sources[word] >> bit & 1) != 0, (hubs[word] >> bit & 1) != 0});
    }
  }
}

void SourceScanner::announce_term(const Stage& stage, GroupTools& tools, const Candidate& candidate) {
  const auto [slot, is_new_source, is_hub] = candidate;
  const SlotStore& store = *context_.store;
  const GroupTable& group = context_.groups[stage.group_index];
  const KeyView key = store.get_key(slot);
  const std::span<const Mode> modes = store.get_packer().unpack_modes(key, modes_.data());
  if (group.get_layers().size() == 1 && !group.get_layers().front().masks.has_generator(modes)) return;
  const Component component = group.find_component(modes);
  const LayerRange layers = get_stage_layers(component.order, stage.index_in_group);
  if (layers.begin == layers.end) return;
  const Value value = store.get_value(slot);
  Announcement announcement{.key_bytes = key.bytes,
                            .component_hash = component.hash,
                            .slot = slot,
                            .value = group.round_value(value),
                            .length = static_cast<uint16_t>(key.length),
                            .orbit_code = store.get_block(slot).orbit_code,
                            .order = component.order};
  const auto announce_to_peer = [&](uint32_t peer) {
    if (std::exchange(peer_stamps_[peer], stamp_) == stamp_) return;
    announcement.peer = peer;
    get_announcements(get_task(component.hash), peer == context_.workers.get_rank()).push_back(announcement);
  };

  ++stamp_;
  if (is_new_source && !context_.map) announce_to_peer(0);
  if (is_new_source && context_.map) {
    const matrix::Label label = context_.map->get_label(modes);
    for (uint32_t layer = layers.begin; layer < layers.end; ++layer) {
      PartnerLocator& locator = tools.locators[layer];
      locator.select_string(modes);
      for (const uint32_t gate : locator.list_gates(modes)) announce_to_peer(locator.find_owner(label, gate));
    }
  }
  if (!is_hub) return;
  ++stamp_;
  announcement.value = value;
  announcement.is_hub = true;
  if (!context_.map) return announce_to_peer(0);
  tools.hubs.visit_paths(modes, value, component.order, stage.index_in_group, [&](const HubExpander::Path& path) {
    announce_to_peer(path.locator.find_owner(path.parent_label, path.gate));
  });
}

}  // namespace paulimesh::layers

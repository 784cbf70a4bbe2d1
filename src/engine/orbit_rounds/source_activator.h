#pragma once

#include "engine/orbit_rounds/open_shard.h"

namespace paulimesh::PAULIMESH_TARGET {

// Maintains the records of the open shard, and makes the strings that are large enough to branch active sources.
class SourceActivator {
 public:
  explicit SourceActivator(OpenShard& shard)
      : shard_(shard),
        orbits_(*shard.terms.orbits),
        new_ids_(shard.terms.context.budget),
        idle_ids_(shard.terms.context.budget),
        inactive_records_(shard.terms.context.budget) {}

  // Opens the list, and activates the sources of the first layer.
  void load_sources() {
    const OrbitRoundContext& context = *shard_.context;
    context.sources.copy_sources(shard_.index, new_ids_);
    BranchList& list = context.cache.open_list(context.group, shard_.index, new_ids_, get_spare_list());
    shard_.state->has_unmarked_records = false;
    list.reserve_room(new_ids_.size(),
                      new_ids_.size() * (list.branches.size() + kExpectedBranchCount) / (list.records.size() + 1),
                      shard_.is_unfolded);
    if (!context.sign_changes.empty()) shard_.builder.update_angles();
    shard_.is_unfolded ? load_records<true>() : load_records<false>();
    if (context.neighborhood != nullptr) defer_crossing_sources();
    for (size_t first = 0; first < new_ids_.size(); first += ValueBatch::kSize) {
      const std::span ids = get_batch<TermId>(new_ids_, first);
      shard_.store->prefetch_columns(ids);
      prefetch_strings(ids);
      for (const TermId id : ids) add_records({.id = id});
    }
  }

  // Activates the sources of a later layer.
  __attribute__((noinline)) void activate_layer() {
    const std::span<const SourceState> sources = shard_.state->sources;
    for (uint32_t index = 0; index < sources.size(); ++index) {
      const SourceState& later = sources[std::min(index + 2 * kPrefetchDistance, sources.size() - 1)];
      prefetch_address(later.value);
      prefetch_address(&shard_.list->branches[later.first_branch]);
      prefetch_address(&shard_.list->branches[later.first_branch] + kCacheLineBytes / sizeof(Branch));
      if (activate_source(index, {}) == nullptr) index_record(index);
    }
  }

  // Consumes OpenShard::grown_partners. A marked term has its records already.
  __attribute__((noinline)) void activate_partners() {
    ShardState& state = *shard_.state;
    const SourceMarks& marks = shard_.context->group.marks;
    for (const GrownPartner& partner : shard_.grown_partners) state.record_indices.prefetch_entry({partner.value});
    new_ids_.clear();
    for (const GrownPartner& partner : shard_.grown_partners) {
      if (!state.record_indices.find_value({partner.value})) new_ids_.push_back(partner.id);
    }
    prefetch_each(new_ids_, [&](TermId id) { return marks.find_word(id); });
    prefetch_strings(new_ids_);
    for (const GrownPartner& partner : shard_.grown_partners) {
      if (const std::optional<uint32_t> record_index = state.record_indices.find_value({partner.value})) {
        activate_source(*record_index, partner);
        keep_records(*record_index);
      } else if (!marks.has_mark(partner.id)) {
        const auto first_record = static_cast<uint32_t>(state.sources.size());
        add_records(partner);
        if (marks.set_mark(partner.id)) continue;
        state.has_unmarked_records = true;
        for (uint32_t index = first_record; index < state.sources.size(); ++index) index_record(index);
      }
    }
    shard_.grown_partners.clear();
  }

  // Returns the list to the cache, without the records that are no longer worth their memory.
  __attribute__((noinline)) void close_list() {
    const OrbitRoundContext& context = *shard_.context;
    const ShardState& state = *shard_.state;
    context.group.branch_count += shard_.list->branches.size();
    const size_t idle_count = state.sources.size() - state.needed_count;
    if (context.keeps_lists && (state.has_unmarked_records || idle_count * kIdleRecordDivisor > state.sources.size())) {
      const SourceMarks& marks = context.group.marks;
      const std::span<const SourceRecord> records = shard_.list->records;
      TermId* idle_end = idle_ids_.reset_size(records.size());
      for (size_t index = 0; index < records.size(); ++index) {
        *idle_end = records[index].id;
        idle_end += !state.sources[index].is_needed;
      }
      idle_ids_.set_end(idle_end);
      prefetch_each(idle_ids_, [&](TermId id) { return marks.find_word(id); });
      for (const TermId id : idle_ids_) marks.clear_mark(id);
      shard_.list->filter_records([&](size_t index, const SourceRecord& record) {
        return state.sources[index].is_needed && (!state.has_unmarked_records || marks.find_word(record.id) != nullptr);
      });
    }
    context.cache.close_list(context.group, shard_.index, context.keeps_lists, get_spare_list());
  }

 private:
  static constexpr size_t kExpectedBranchCount = 6;  // For each record of an empty list.
  static constexpr uint8_t kNoLayer = UINT8_MAX;
  // The records that a use of their list has not needed leave it once they are this fraction of it.
  static constexpr size_t kIdleRecordDivisor = 6;

  // With a crossing gate, a thread may close a shard before it has opened any.
  BranchList& get_spare_list() {
    if (!spare_list_) spare_list_ = std::make_unique<BranchList>(shard_.context->cache.make_list());
    return *spare_list_;
  }

  // Prefetches what add_records reads of the terms `ids`, except their values.
  void prefetch_strings(std::span<const TermId> ids) const {
    const TermStore& store = *shard_.store;
    store.prefetch_keys(ids);
    if (orbits_.get_order() > 1) prefetch_each(ids, [&](TermId id) { return store.get_orbit_code(id); });
  }
  template <bool kIsUnfolded>
  [[nodiscard]] PAULIMESH_INLINE double* find_value(const SourceRecord& record) const {
    double* stored = shard_.store->get_value(record.id);
    if constexpr (!kIsUnfolded) return stored;
    return shard_.state->unfolded_values.find_value(record.id, stored, record.position, record.frame_count);
  }
  [[nodiscard]] PAULIMESH_INLINE uint16_t get_weight(const SourceRecord& record, bool is_unfolded) const {
    return is_unfolded ? record.frame_count : orbits_.get_orbit_size(record.position.orbit_code);
  }

  // Does what activate_source would do for each cached record, without unpredictable branches.
  template <bool kIsUnfolded>
  __attribute__((noinline)) void load_records() {
    const TermStore& store = *shard_.store;
    const std::span<const SourceRecord> records = shard_.list->records;
    const Branch* branches = shard_.list->branches.data();
    const double threshold = shard_.context->source_threshold;
    SourceState* states = shard_.state->sources.reset_size(records.size());
    ActiveSource* active_end = shard_.active_sources.reset_size(records.size());
    uint32_t* inactive_end = inactive_records_.reset_size(records.size());
    const auto prefetch_values = [&](size_t first) {
      prefetch_each(get_batch(records, first), [&](const SourceRecord& record) { return store.get_value(record.id); });
    };
    prefetch_values(0);
    size_t needed_count = 0;
    for (uint32_t index = 0, branch = 0; index < records.size(); ++index) {
      if (index % ValueBatch::kSize == 0) prefetch_values(index + ValueBatch::kSize);
      prefetch_address(records.data() + index + 3 * ValueBatch::kSize);
      const SourceRecord& record = records[index];
      double* value = find_value<kIsUnfolded>(record);
      const double magnitude = std::abs(*value);
      const bool is_active = (magnitude * record.factor > threshold) & (record.layer_ends[0] != 0);
      states[index] = {value, branch, static_cast<uint8_t>(kNoLayer + is_active), magnitude > threshold};
      needed_count += magnitude > threshold;
      const uint32_t end_branch = branch + record.layer_ends[0];
      *active_end = {value, record.factor, branch, end_branch, index, get_weight(record, kIsUnfolded), record.label};
      active_end += is_active;
      *inactive_end = index;
      inactive_end += !is_active;
      prefetch_address(branches + branch);
      branch += record.get_branch_count();
    }
    shard_.state->needed_count = needed_count;
    shard_.active_sources.set_end(active_end);
    inactive_records_.set_end(inactive_end);
    shard_.state->record_indices.reset_entries(2 * inactive_records_.size());
    for (const uint32_t index : inactive_records_) index_record(index);
  }

  // The branches of a first gate that is crossing have to be announced.
  void defer_crossing_sources() const {
    Buffer<ActiveSource>& waiting = shard_.state->waiting_sources;
    ActiveSource* active_end = shard_.active_sources.begin();
    ActiveSource* waiting_end = waiting.reserve_tight_tail(shard_.active_sources.size());
    for (const ActiveSource source : shard_.active_sources) {
      const bool is_crossing = shard_.angles[shard_.list->branches[source.branch].get_gate()].is_crossing;
      *active_end = *waiting_end = source;
      active_end += !is_crossing;
      waiting_end += is_crossing;
    }
    shard_.active_sources.set_end(active_end);
    waiting.set_end(waiting_end);
  }

  void index_record(uint32_t record_index) const {
    shard_.state->record_indices.find_or_add({shard_.state->sources[record_index].value}, [&] { return record_index; });
  }

  // Adds a record for each computed string of the term `grown.id`, which has none, and activates those that are large
  // enough. With `grown.value`, it activates only that string, since the others may be at other gates.
  void add_records(const GrownPartner& grown) {
    BranchBuilder& builder = shard_.builder;
    BranchList& list = *shard_.list;
    Buffer<SourceState>& states = shard_.state->sources;
    // The sources of an evicted list include vanishing strings, whose stored value is 0.
    const bool may_vanish = grown.value != nullptr || *shard_.store->get_value(grown.id) == 0;
    const std::span<const Mode> modes = builder.load_term(grown.id);
    const Label label =
        shard_.context->neighborhood != nullptr ? shard_.terms.context.ownership->get_map().get_label(modes) : 0;
    shard_.get_table().find_frames(modes, frames_);
    const OrbitCode orbit_code = frames_.count > 1 ? *shard_.store->get_orbit_code(grown.id) : 0;
    const size_t first_record = states.size();
    const size_t string_count =
        shard_.is_unfolded ? frames_.count * orbits_.get_orbit_size(orbit_code) / orbits_.get_order() : 1;
    for (const ElementIndex frame : frames_.get_elements()) {
      builder.load_string(frame, orbit_code);
      const OrbitPosition position =
          shard_.is_unfolded ? builder.find_position(may_vanish) : OrbitPosition{0, orbit_code};
      // The frames that differ by an element of the term's stabilizer give the same string.
      if (std::any_of(list.records.begin() + first_record, list.records.end(),
                      [&](const SourceRecord& record) { return record.position.element == position.element; }))
        continue;
      const auto factor = static_cast<float>(builder.compute_factor());
      const auto first_branch = static_cast<uint32_t>(list.branches.size());
      const std::array<uint16_t, kMaxLayerCount> layer_ends = builder.append_branches();
      if (layer_ends.back() == 0) return;
      const auto record_index = static_cast<uint32_t>(states.size());
      SourceRecord& record = list.append_record();
      record.id = grown.id;
      record.factor = factor;
      record.layer_ends = layer_ends;
      record.position = position;
      record.frame = frame;
      record.frame_count = frames_.count;
      record.shard_hash = frames_.shard_hash;
      record.label = label;
      double* value = shard_.is_unfolded ? find_value<true>(record) : find_value<false>(record);
      states.push_back({value, first_branch, kNoLayer, true});
      ++shard_.state->needed_count;
      const bool is_candidate = grown.value == nullptr || grown.value == value;
      const ActiveSource* source = is_candidate ? activate_source(record_index, grown) : nullptr;
      source != nullptr ? builder.request_expected_partners(*source, list.branches.size()) : index_record(record_index);
      if (states.size() == first_record + string_count) return;
    }
  }

  // Returns the source if it became active. Of `grown`, only the position among the gates is read.
  PAULIMESH_INLINE const ActiveSource* activate_source(uint32_t record_index, const GrownPartner& grown) {
    SourceState& state = shard_.state->sources[record_index];
    const SourceRecord& record = shard_.list->records[record_index];
    const auto get_angle = [&](uint32_t index) -> const FrameTable::Angle& {
      return shard_.angles[shard_.list->branches[index].get_gate()];
    };
    const uint32_t layer = shard_.layer;
    if (state.active_layer == layer) return nullptr;
    uint32_t branch = state.first_branch + (layer == 0 ? 0 : record.layer_ends[layer - 1]);
    const uint32_t end_branch = state.first_branch + record.layer_ends[layer];
    const uint32_t layer_begin = branch;
    const auto starts_stage = [&](uint32_t index) {
      return ShardStage::starts_stage(get_angle(index).is_crossing,
                                      index != layer_begin && get_angle(index - 1).is_crossing);
    };
    if (grown.remaining_count == GrownPartner::kGatesOfLaterStages) {
      for (uint32_t stage = 0; stage < shard_.stage->index && branch < end_branch; ++branch)
        stage += starts_stage(branch);
    } else if (grown.remaining_count != GrownPartner::kAllGates) {
      branch = end_branch - grown.remaining_count;
    }
    if (branch >= end_branch) return nullptr;
    double factor = record.factor;
    for (uint32_t index = state.first_branch; index < branch; ++index) factor *= get_angle(index).cosine;
    // A pending value is a NaN, so its source becomes active.
    if (std::abs(*state.value) * factor <= shard_.context->source_threshold) return nullptr;
    state.active_layer = layer;
    Buffer<ActiveSource>& sources = starts_stage(branch) ? shard_.state->waiting_sources : shard_.active_sources;
    sources.push_back(
        {state.value, factor, branch, end_branch, record_index, get_weight(record, shard_.is_unfolded), record.label});
    return sources.end() - 1;
  }

  // The records of a term are adjacent, and they stay or leave together.
  void keep_records(size_t record_index) const {
    const std::span<const SourceRecord> records = shard_.list->records;
    const TermId id = records[record_index].id;
    while (record_index > 0 && records[record_index - 1].id == id) --record_index;
    for (; record_index < records.size() && records[record_index].id == id; ++record_index)
      shard_.state->needed_count += !std::exchange(shard_.state->sources[record_index].is_needed, true);
  }

  OpenShard& shard_;
  const OrbitMap& orbits_;
  Frames frames_{};
  std::unique_ptr<BranchList> spare_list_;  // See BranchCache::open_list.
  Buffer<TermId> new_ids_;
  Buffer<TermId> idle_ids_;
  Buffer<uint32_t> inactive_records_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

#include "engine/layers/slice_move.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "engine/layers/term_transfer.h"

namespace paulimesh::layers {
namespace {

using matrix::Label;

// Finds the sources whose ghosts differ under a new map.
class SourceFilter {
 public:
  SourceFilter(const LayerContext& context, const matrix::TermMap& map)
      : context_(context), is_moved_(map.get_label_ranges().size()) {
    for (Label label = 0; label < is_moved_.size(); ++label)
      is_moved_[label] = map.get_owner(label, {}) != context.map.value().get_owner(label, {}) ? 1 : 0;
    for (const GroupTable& group : context.groups) {
      std::set<Label> gate_labels = {0};
      for (const GroupTable::LayerTable& layer : group.get_layers())
        gate_labels.insert(layer.labels.begin(), layer.labels.end());
      std::vector<uint8_t>& has_moved_neighbor = has_moved_neighbor_.emplace_back(is_moved_.size());
      for (Label label = 0; label < is_moved_.size(); ++label) {
        if (is_moved_[label] == 0) continue;
        for (const Label gate_label : gate_labels) has_moved_neighbor[label ^ gate_label] = 1;
      }
    }
  }

  // `label` is that of `modes`, and `gates` is scratch space.
  bool is_source_affected(const Stage& stage, std::span<const Mode> modes, Label label,
                          std::vector<uint32_t>& gates) const {
    if (has_moved_neighbor_[stage.group_index][label] == 0) return false;
    if (is_moved_[label] != 0) return true;
    const GroupTable& group = context_.groups[stage.group_index];
    const LayerRange layers = get_stage_layers(group.find_component(modes).order, stage.index_in_group);
    for (uint32_t index = layers.begin; index < layers.end; ++index) {
      const GroupTable::LayerTable& layer = group.get_layers()[index];
      gates.resize(std::max(gates.size(), layer.labels.size()));
      for (const uint32_t gate : layer.masks.list_generators(modes, gates.data())) {
        if (is_moved_[label ^ layer.labels[gate]] != 0) return true;
      }
    }
    return false;
  }

 private:
  const LayerContext& context_;
  std::vector<uint8_t> is_moved_;                         // By label.
  std::vector<std::vector<uint8_t>> has_moved_neighbor_;  // [group][label], including the label itself.
};

// The next scan announces these sources again, under `map`.
void clear_affected_flags(const LayerContext& context, std::span<const Stage> stages, const matrix::TermMap& map) {
  const SlotStore& store = *context.store;
  const SourceFilter filter(context, map);
  matrix::PerThread<ModeList> thread_modes(context.pool, context.get_mode_count());
  matrix::PerThread<std::vector<uint32_t>> thread_gates(context.pool);
  visit_blocks(context, 0, store.get_block_count(), [&](Slot first_slot, uint32_t thread_index) {
    for (Slot word_slot = first_slot; word_slot - first_slot < kBlockSize; word_slot += 64) {
      uint64_t listed_slots = 0;
      for (const Stage& stage : stages) listed_slots |= store.get_flag_word(word_slot, stage.flag);
      for (; listed_slots != 0; listed_slots &= listed_slots - 1) {
        const int bit = std::countr_zero(listed_slots);
        const std::span<const Mode> modes =
            store.get_packer().unpack_modes(store.get_key(word_slot + bit), thread_modes[thread_index].data());
        const Label label = map.get_label(modes);
        for (const Stage& stage : stages) {
          uint64_t& flags = store.get_flag_word(word_slot, stage.flag);
          if ((flags >> bit & 1) != 0 && filter.is_source_affected(stage, modes, label, thread_gates[thread_index]))
            flags ^= uint64_t{1} << bit;
        }
      }
    }
  });
}

// Redirects the exports and local ghosts of the sources without a flag to a slot whose value is always 0. The next
// stage then removes them and their remote ghosts, like those of any term that is no longer a source.
void expire_unflagged_sources(const LayerContext& context, StageRunner& stages,
                              const std::function<void()>& enlarge_index) {
  SlotStore& store = *context.store;
  // The identity is no partner of any string.
  Slot absent_slot = 0;
  retry_with_larger_index([&] { absent_slot = store.append_term(0, std::span<const Mode>(), 0, 0); }, enlarge_index);
  const uint32_t rank = context.workers.get_rank();
  stages.visit_lists([&](const Stage& stage, std::span<ExportList::Export> exports, std::span<Ghost> ghosts) {
    const auto expire_source = [&](Slot& slot, Value& previous_value) {
      if ((store.get_flag_word(slot, stage.flag) >> slot % 64 & 1) != 0) return;
      slot = absent_slot;
      previous_value = 0;
    };
    for (ExportList::Export& source : exports) expire_source(source.slot, source.value);
    for (Ghost& ghost : ghosts) {
      if (ghost.peer == rank) expire_source(ghost.slot_or_reply, ghost.value);
    }
  });
}

bool loses_labels(const matrix::TermMap& old_map, const matrix::TermMap& new_map, uint32_t rank) {
  for (Label label = 0; label < old_map.get_label_ranges().size(); ++label) {
    if (old_map.get_owner(label, {}) == rank && new_map.get_owner(label, {}) != rank) return true;
  }
  return false;
}

}  // namespace

uint64_t move_slices(LayerContext& context, StageRunner& stages, matrix::TermMap map,
                     std::span<const WorkerLoad> loads) {
  // Few terms of a slab move, so a batch has several slabs if memory allows.
  const uint64_t batch_slab_count = std::ranges::all_of(loads, &WorkerLoad::has_spare_memory) ? 4 : 1;
  const uint64_t max_slot_count = std::ranges::max(loads, {}, &WorkerLoad::slot_count).slot_count;
  clear_affected_flags(context, stages.get_stages(), map);
  const auto enlarge_index = [&] {
    stages.reserve_index(
        std::max(uint64_t{context.store->get_block_count()} * kBlockSize, context.index.get_capacity()));
  };
  expire_unflagged_sources(context, stages, enlarge_index);
  const bool is_donor = loses_labels(context.map.value(), map, context.workers.get_rank());
  context.map = std::move(map);
  stages.add_map_peers();
  return transfer_foreign_terms(context, is_donor, max_slot_count, batch_slab_count, enlarge_index);
}

}  // namespace paulimesh::layers

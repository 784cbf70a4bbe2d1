#include "engine/layers/ghost_processor.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <stdexcept>
#include <utility>

#include "base/cancellation.h"

namespace paulimesh::layers {
namespace {

constexpr size_t kGhostBatchSize = 32;
constexpr size_t kEntryPrefetchDistance = 192;
constexpr size_t kKeyPrefetchBytes = 1024;
// The partners of this many entries stay in the processor's caches between their reading and their writing.
constexpr size_t kMinBatchEntryCount = 512;
// Weaker branches are listed in advance, so that a growing source is not built again in each period.
constexpr double kListingMargin = 1.25;
// Replaces the value of a ghost that leaves its list.
constexpr Value kRemovedValue = INT32_MIN;

// The merge prefetches only ahead of its position.
template <typename T>
void prefetch_head(const Buffer<T>& buffer) {
  constexpr size_t kHeadCount = 256;
  const auto* const bytes = reinterpret_cast<const char*>(buffer.data());
  for (size_t offset = 0; offset < std::min(buffer.size(), kHeadCount) * sizeof(T); offset += kCacheLineBytes)
    prefetch_line(bytes + offset);
}

}  // namespace

GhostProcessor::GhostProcessor(const LayerContext& context, uint32_t thread_index, MemoryBudget& cache_budget)
    : context_(context),
      cache_budget_(cache_budget),
      rank_(context.workers.get_rank()),
      modes_(context.get_mode_count()),
      operand_readers_(context.workers.get_size(), ByteReader({})),
      replies_(context.workers.get_size()),
      sources_(context.budget),
      hubs_(context.budget),
      source_order_(context.budget),
      bucket_ends_(context.budget),
      ghosts_(context.budget),
      removed_slots_(context.budget),
      remote_keys_(context.budget),
      new_values_(context.budget),
      entries_(context.budget),
      path_addends_(context.budget),
      entry_offsets_(context.budget),
      local_indices_(context.budget),
      remote_indices_(context.budget),
      multiplier_(context.budget),
      resolver_(context, thread_index, entries_) {
  const OrbitSizes& sizes = context.store->get_orbit_sizes();
  for (uint32_t code = 0; code < sizes.get_code_count(); ++code)
    inverse_orbit_sizes_[code] = 1.0 / sizes.get_size(code);
}

void GhostProcessor::run_task(const Task& task, StageTotals& totals) {
  totals_ = {};
  std::unique_ptr<Entries> cached_entries = task.list.take_entries();
  prefetch_head(task.list.ghosts);
  prefetch_head(task.list.remote_keys);
  if (cached_entries) {
    prefetch_head(cached_entries->slots);
    prefetch_head(cached_entries->codes);
  }
  try {
    matrix::run_vectorized(context_.instruction_set, [&] {
      read_requests(task);
      update_values(task);
    });
    matrix::run_vectorized(context_.instruction_set, [&] { merge_ghosts(task, cached_entries.get()); });
    matrix::run_vectorized(context_.instruction_set, [&] { expand_hubs(task); });
  } catch (const BlockLimitReached&) {
    task.list.store_entries(std::move(cached_entries));
    throw;
  }
  matrix::run_vectorized(context_.instruction_set, [&] {
    apply_entries(context_.groups[task.stage.group_index]);
    apply_paths();
  });
  store_ghosts(task.list, std::move(cached_entries));
  totals += totals_;

  for (const PeerSectionView& request : task.requests) {
    ByteWriter& replies = replies_[request.peer];
    if (!replies.get_bytes().empty()) task.replies.write_section(request.peer, {replies.get_bytes()});
    replies.clear();
  }
}

void GhostProcessor::read_requests(const Task& task) {
  const GroupTable& group = context_.groups[task.stage.group_index];
  sources_.clear();
  hubs_.clear();
  for (const Announcement& term : task.local_announcements) (term.is_hub ? hubs_ : sources_).push_back(term);
  std::ranges::fill(operand_readers_, ByteReader({}));
  for (const PeerSectionView& request : task.requests) {
    ByteReader section(request.bytes);
    const uint64_t operand_bytes = section.read_varint();
    const uint64_t source_bytes = section.read_varint();
    operand_readers_[request.peer] = ByteReader(section.read_bytes(operand_bytes));
    ByteReader new_sources(section.read_bytes(source_bytes));
    for (const bool is_hub : {false, true}) {
      for (ByteReader& reader = is_hub ? section : new_sources; !reader.is_at_end();) {
        const PackedTerm term = read_packed_term(*context_.store, reader, modes_);
        const Component component = group.find_component({modes_.data(), term.key.length});
        const auto value = static_cast<Value>(int64_t{term.value} * (is_hub ? 1 : group.get_operand_unit()));
        totals_.message_balance -= weigh_message_value(value, component.hash);
        (is_hub ? hubs_ : sources_)
            .push_back({term.key.bytes, component.hash, 0, value, static_cast<uint16_t>(request.peer),
                        static_cast<uint16_t>(term.key.length), term.orbit_code, component.order, is_hub});
      }
    }
  }
  sort_sources();
}

// The hashes are uniform, so a counting sort by their leading bits leaves little to an insertion sort. Both are stable.
void GhostProcessor::sort_sources() {
  const size_t count = sources_.size();
  const int shift = 24 - std::min<int>(std::bit_width(count), 16);
  const auto get_bucket = [&](const Announcement& source) { return (source.component_hash & 0xffffff) >> shift; };
  bucket_ends_.reset_size((size_t{1} << (24 - shift)) + 1);
  std::ranges::fill(bucket_ends_, 0);
  for (const Announcement& source : sources_) ++bucket_ends_[get_bucket(source) + 1];
  std::partial_sum(bucket_ends_.begin(), bucket_ends_.end(), bucket_ends_.begin());
  uint64_t* const order = source_order_.reset_size(count);
  for (size_t index = 0; index < count; ++index)
    order[bucket_ends_[get_bucket(sources_[index])]++] = uint64_t{sources_[index].component_hash} << 32 | index;
  for (size_t index = 1; index < count; ++index) {
    for (size_t position = index; position > 0 && order[position - 1] > order[position]; --position)
      std::swap(order[position - 1], order[position]);
  }
}

// Local and remote ghosts alternate at random, so each kind has a loop of its own.
void GhostProcessor::update_values(const Task& task) {
  constexpr size_t kBatchSize = 128;
  const SlotStore& store = *context_.store;
  const GroupTable& group = context_.groups[task.stage.group_index];
  const Ghost* const ghosts = task.list.ghosts.data();
  const size_t ghost_count = task.list.ghosts.size();
  const uint32_t rank = rank_;
  Value* const values = new_values_.reset_size(ghost_count);
  Slot* removed_slot = removed_slots_.reset_size(ghost_count);
  uint64_t balance = 0;
  uint32_t* const local_indices = local_indices_.reset_size(ghost_count);
  uint32_t* const remote_indices = remote_indices_.reset_size(ghost_count);
  size_t local_count = 0;
  size_t updated_count = 0;
  // The local values of a batch arrive while the next one is prepared.
  for (size_t first = 0; first < ghost_count || updated_count < local_count; first += kBatchSize) {
    const size_t prefetched_count = local_count;
    size_t remote_count = 0;
    for (size_t index = first; index < std::min(first + kBatchSize, ghost_count); ++index) {
      prefetch_line(ghosts + index, kBatchSize * sizeof(Ghost));
      local_indices[local_count] = remote_indices[remote_count] = index;
      const size_t is_local = ghosts[index].peer == rank ? 1 : 0;
      local_count += is_local;
      remote_count += 1 - is_local;
    }
    for (const uint32_t index : std::span(local_indices + prefetched_count, local_indices + local_count))
      prefetch_line(&store.get_value(ghosts[index].slot_or_reply));
    for (const uint32_t index : std::span(remote_indices, remote_count)) {
      const Ghost& ghost = ghosts[index];
      const uint64_t code = operand_readers_[ghost.peer].read_varint();
      const auto value =
          static_cast<Value>(ghost.value + int64_t{matrix::unfold_sign(code - 1)} * group.get_operand_unit());
      const Value kept_mask = code != 0 ? -1 : 0;
      balance += weigh_message_value(value & kept_mask, ghost.component_hash);
      values[index] = (value & kept_mask) | (kRemovedValue & ~kept_mask);
    }
    const std::span updated_indices(local_indices + updated_count, local_indices + prefetched_count);
    for (const uint32_t index : updated_indices) values[index] = store.get_value(ghosts[index].slot_or_reply);
    for (const uint32_t index : updated_indices) {
      const Ghost& ghost = ghosts[index];
      const Value value = values[index];
      const Value kept_mask = group.stays_listed(value, ghost.value) ? -1 : 0;
      values[index] = (group.round_value(value) & kept_mask) | (kRemovedValue & ~kept_mask);
      *removed_slot = ghost.slot_or_reply;
      removed_slot += 1 + kept_mask;
    }
    updated_count = prefetched_count;
  }
  removed_slots_.set_end(removed_slot);
  totals_.message_balance -= balance;
  if (!std::ranges::all_of(operand_readers_, &ByteReader::is_at_end))
    throw std::runtime_error("a message has operands for no ghost");
}

void GhostProcessor::merge_ghosts(const Task& task, const Entries* old_entries) {
  constexpr size_t kKeyChunkBytes = 32;
  const SlotStore& store = *context_.store;
  const KeyPacker packer = store.get_packer();
  const uint32_t rank = rank_;
  resolver_.discard_requests();
  entries_.slots.clear();
  entries_.codes.clear();
  size_t key_byte_count = task.list.remote_keys.size();
  if (context_.map) {
    for (const Announcement& source : sources_) key_byte_count += packer.count_bytes(source.length);
  }
  char* key_output = remote_keys_.reset_size(key_byte_count);
  Ghost* output = ghosts_.reset_size(task.list.ghosts.size() + sources_.size());
  const Ghost* old_ghost = task.list.ghosts.begin();
  const Ghost* const old_ghost_end = task.list.ghosts.end();
  const Value* new_value = new_values_.data();
  const char* old_key = task.list.remote_keys.data();
  const bool has_old_keys = !task.list.remote_keys.empty();
  const bool has_old_entries = old_entries != nullptr && !old_entries->codes.empty();
  const Slot* old_slots = has_old_entries ? old_entries->slots.data() : nullptr;
  const EntryCode* old_codes = has_old_entries ? old_entries->codes.data() : nullptr;
  const size_t old_entry_count = has_old_entries ? old_entries->codes.size() : 0;
  size_t next_entry = 0;

  // Copies the old ghosts up to `max_hash`, but stops after one whose entries must be built, and then returns its key.
  const auto copy_old_ghosts = [&](uint32_t max_hash) -> std::optional<KeyView> {
    const size_t remaining_count = has_old_entries ? old_entry_count - next_entry : 0;
    Slot* slots = entries_.slots.reserve_tail(remaining_count);
    EntryCode* codes = entries_.codes.reserve_tail(remaining_count);
    std::optional<KeyView> key;
    while (old_ghost != old_ghost_end && old_ghost->component_hash <= max_hash) {
      const Ghost& ghost = *old_ghost++;
      const Value value = *new_value++;
      const size_t kept_mask = value != kRemovedValue ? SIZE_MAX : 0;
      const size_t entry_count = ghost.entry_count;
      const size_t first_entry = std::exchange(next_entry, next_entry + entry_count);
      const char* const key_bytes = old_key;
      if (has_old_keys) {
        const size_t byte_count = packer.count_bytes(ghost.length) * (ghost.peer != rank ? 1 : 0);
        prefetch_line(key_bytes, kKeyPrefetchBytes);
        copy_padded<kKeyChunkBytes>(key_bytes, byte_count, key_output);
        old_key += byte_count;
        key_output += byte_count & kept_mask;
      }
      *output = ghost;
      output->value = value;
      output += kept_mask & 1;
      const int32_t max_magnitude = old_entries != nullptr ? ghost.max_magnitude : -1;
      // The condition is false for kRemovedValue, whose magnitude has only the bit 31.
      if (static_cast<int32_t>(std::abs(int64_t{value})) > max_magnitude) [[unlikely]] {
        key = ghost.peer == rank ? store.get_key(ghost.slot_or_reply) : KeyView{key_bytes, ghost.length};
        break;
      }
      if (!has_old_entries) continue;
      prefetch_line(old_slots + first_entry, kEntryPrefetchDistance * sizeof(Slot));
      prefetch_line(old_codes + first_entry, kEntryPrefetchDistance * sizeof(EntryCode));
      copy_padded<EntryMultiplier::kChunkSize>(old_slots + first_entry, entry_count, slots);
      copy_padded<EntryMultiplier::kChunkSize>(old_codes + first_entry, entry_count, codes);
      slots += entry_count & kept_mask;
      codes += entry_count & kept_mask;
    }
    entries_.slots.set_end(slots);
    entries_.codes.set_end(codes);
    return key;
  };
  const auto prefetch_sources = [&](size_t first) {
    for (size_t index = first; index < std::min(first + kGhostBatchSize, source_order_.size()); ++index)
      prefetch_key(store, sources_[static_cast<uint32_t>(source_order_[index])].get_key());
  };

  prefetch_sources(0);
  for (size_t index = 0;;) {
    const bool is_end = index == source_order_.size();
    std::optional<KeyView> key = copy_old_ghosts(is_end ? UINT32_MAX : source_order_[index] >> 32);
    if (!key) {
      if (is_end) break;
      if (index % kGhostBatchSize == 0) prefetch_sources(index + kGhostBatchSize);
      const Announcement& source = sources_[static_cast<uint32_t>(source_order_[index++])];
      *output++ = {source.component_hash, source.value,  source.slot,       0,           0,
                   source.peer,           source.length, source.orbit_code, source.order};
      key = source.get_key();
      if (context_.map) {
        const size_t byte_count = packer.count_bytes(source.length);
        copy_key(source.key_bytes, byte_count, key_output);
        key_output += byte_count * (source.peer != rank ? 1 : 0);
      }
    }
    build_entries(task, output[-1], *key);
  }
  ghosts_.set_end(output);
  remote_keys_.set_end(key_output);
  store.clear_flags(removed_slots_, task.stage.flag);
  totals_.ghost_count += ghosts_.size();
  totals_.new_ghost_count += sources_.size();
}

__attribute__((noinline)) void GhostProcessor::build_entries(const Task& task, Ghost& ghost, KeyView key) {
  matrix::run_vectorized(context_.instruction_set, [&] { append_entries(task, ghost, key); });
}

void GhostProcessor::append_entries(const Task& task, Ghost& ghost, KeyView key) {
  const GroupTable& group = context_.groups[task.stage.group_index];
  const GroupTable::Branch* const branches = group.get_branches();
  const size_t branch_count = group.get_branch_count();
  const std::span<const Mode> modes = context_.store->get_packer().unpack_modes(key, modes_.data());
  const matrix::Label label = context_.map ? context_.map->get_label(modes) : 0;
  const auto listed_magnitude = static_cast<int64_t>(kListingMargin * std::abs(ghost.value));
  const size_t first_entry = entries_.codes.size();
  int64_t max_magnitude = INT32_MAX;
  const LayerRange layers = get_stage_layers(ghost.order, task.stage.index_in_group);
  for (uint32_t layer = layers.begin; layer < layers.end; ++layer) {
    PartnerLocator& locator = task.tools.locators[layer];
    const uint16_t* const branch_codes = locator.get_layer().branch_codes.data();
    locator.select_string(modes);
    std::span<uint32_t> gates = locator.list_gates(modes);
    const auto filter_gates = [&](const auto& is_kept) {
      size_t count = 0;
      for (const uint32_t gate : gates) {
        gates[count] = gate;
        count += is_kept(gate) ? 1 : 0;
      }
      gates = gates.first(count);
    };
    if (context_.map) filter_gates([&](uint32_t gate) { return locator.find_owner(label, gate) == rank_; });
    if (branches[0].min_magnitude > listed_magnitude) {
      filter_gates([&](uint32_t gate) {
        const int64_t min_magnitude = branches[branch_codes[gate]].min_magnitude;
        const bool is_listed = min_magnitude <= listed_magnitude;
        max_magnitude = std::min(max_magnitude, (min_magnitude - 1) | int64_t{is_listed} << 40);
        return is_listed;
      });
    }
    entries_.slots.reserve_tail(gates.size());
    EntryCode* code = entries_.codes.reserve_tail(gates.size());
    for (const uint32_t gate : gates) {
      const Partner partner = locator.locate_partner(gate);
      if (partner.vanishes) continue;
      *code = branch_codes[gate] + branch_count * partner.orbit_code;
      resolver_.request_slot(partner, locator.get_layer().get_generator(gate), modes, code++ - entries_.codes.data());
    }
    entries_.codes.set_end(code);
    entries_.slots.set_end(entries_.slots.data() + entries_.codes.size());
  }
  ghost.max_magnitude = static_cast<int32_t>(max_magnitude);
  ghost.entry_count = entries_.codes.size() - first_entry;
  totals_.built_entry_count += ghost.entry_count;
}

void GhostProcessor::expand_hubs(const Task& task) {
  const SlotStore& store = *context_.store;
  path_addends_.clear();
  for (const Announcement& hub : hubs_) prefetch_key(store, hub.get_key());
  for (const Announcement& hub : hubs_) {
    check_cancellation(context_.pool.get_cancellation_flag());
    const std::span<const Mode> modes = store.get_packer().unpack_modes(hub.get_key(), modes_.data());
    const double orbit_size = store.get_orbit_sizes().get_size(hub.orbit_code);
    task.tools.hubs.visit_paths(
        modes, hub.value, hub.order, task.stage.index_in_group, [&](const HubExpander::Path& path) {
          if (context_.map && path.locator.find_owner(path.parent_label, path.gate) != rank_) return;
          const double addend = task.tools.hubs.compute_addend(path);
          if (addend == 0) return;
          const Partner partner = path.locator.locate_partner(path.gate);
          if (partner.vanishes) return;
          const double weighted_addend = addend * (orbit_size * inverse_orbit_sizes_[partner.orbit_code]);
          path_addends_.push_back(static_cast<Value>(matrix::round_to_integer(weighted_addend)));
          entries_.slots.push_back(0);
          entries_.codes.push_back(0);
          resolver_.request_slot(partner, path.locator.get_layer().get_generator(path.gate), path.parent,
                                 entries_.codes.size() - 1);
        });
  }
  resolver_.resolve_requests();
}

// Each batch has whole components.
void GhostProcessor::apply_entries(const GroupTable& group) {
  const SlotStore& store = *context_.store;
  const OrbitSizes& orbit_sizes = store.get_orbit_sizes();
  const uint32_t rank = rank_;
  const int64_t min_magnitude = group.get_branches()[group.get_branch_count() - 1].min_magnitude;
  const Slot* slots = entries_.slots.data();
  const EntryCode* codes = entries_.codes.data();
  uint32_t* const offsets = entry_offsets_.reset_size(ghosts_.size() + 1);
  uint32_t* const local_indices = local_indices_.reset_size(ghosts_.size());
  uint32_t* const remote_indices = remote_indices_.reset_size(ghosts_.size());
  int64_t addend_sum = 0;
  uint64_t balance = 0;
  for (std::span<Ghost> ghosts(ghosts_.begin(), ghosts_.end()); !ghosts.empty();) {
    size_t ghost_count = 0;
    size_t local_count = 0;
    size_t remote_count = 0;
    size_t entry_count = offsets[0] = 0;
    EntryMultiplier::Input input = multiplier_.reserve_entries(0, 2 * kMinBatchEntryCount);
    do {
      const Ghost& ghost = ghosts[ghost_count];
      const size_t count = ghost.entry_count;
      const Value value = ghost.value;
      const size_t is_local = ghost.peer == rank ? 1 : 0;
      if (entry_count + count > input.capacity) [[unlikely]]
        input = multiplier_.reserve_entries(entry_count, 2 * (entry_count + count));
      input.store_entries(entry_count, slots, codes, count, value, orbit_sizes.get_size(ghost.orbit_code));
      slots += count;
      codes += count;
      // A ghost that stays listed while its value passes through 0 has no branch.
      const size_t is_source = std::abs(value) >= min_magnitude ? 1 : 0;
      entry_count += is_source * count;
      local_indices[local_count] = remote_indices[remote_count] = ghost_count;
      local_count += is_local & is_source;
      remote_count += 1 - is_local;
      offsets[++ghost_count] = entry_count;
    } while (ghost_count < ghosts.size() &&
             (entry_count < kMinBatchEntryCount ||
              ghosts[ghost_count].component_hash == ghosts[ghost_count - 1].component_hash));

    for (const uint32_t index : std::span(local_indices, local_count))
      prefetch_for_writing(&store.get_value(ghosts[index].slot_or_reply));
    const uint32_t* const sums = multiplier_.multiply_entries(store, group, entry_count, totals_);
    const auto get_reply = [&](size_t index) {
      return static_cast<Value>(sums[offsets[index]] - sums[offsets[index + 1]]);
    };
    for (const uint32_t index : std::span(local_indices, local_count)) {
      const Value reply = get_reply(index);
      store.get_value(ghosts[index].slot_or_reply) += reply;
      addend_sum += reply;
    }
    for (const uint32_t index : std::span(remote_indices, remote_count)) {
      const Value reply = get_reply(index);
      Ghost& ghost = ghosts[index];
      replies_[ghost.peer].write_varint(matrix::fold_sign(reply - static_cast<Value>(ghost.slot_or_reply)));
      ghost.slot_or_reply = reply;
      balance += weigh_message_value(reply, ghost.component_hash);
    }
    ghosts = ghosts.subspan(ghost_count);
  }
  totals_.addend_sum += addend_sum;
  totals_.message_balance += balance;
}

void GhostProcessor::apply_paths() {
  const SlotStore& store = *context_.store;
  const size_t first_path = entries_.codes.size() - path_addends_.size();
  for (size_t path = 0; path < path_addends_.size(); ++path) {
    const Value addend = entries_.codes[first_path + path] != 0 ? -path_addends_[path] : path_addends_[path];
    store.get_value(entries_.slots[first_path + path]) += addend;
    totals_.addend_sum += addend;
  }
  totals_.path_count += path_addends_.size();
}

void GhostProcessor::store_ghosts(GhostList& list, std::unique_ptr<Entries> cached_entries) {
  const size_t entry_count = entries_.codes.size() - path_addends_.size();
  // A cache that takes the last free memory would be evicted before its next use.
  const bool has_room = cache_budget_.get_free_bytes() > context_.budget.get_used_bytes() / 16 + 16 * entry_count;
  try {
    if (!cached_entries && has_room) cached_entries = std::make_unique<Entries>(cache_budget_);
    if (cached_entries) {
      assign_elements(cached_entries->slots, {entries_.slots.data(), entry_count});
      assign_elements(cached_entries->codes, {entries_.codes.data(), entry_count});
    }
  } catch (const LimitExceeded&) {
    cached_entries.reset();
  }
  list.store_entries(std::move(cached_entries));
  assign_elements(list.ghosts, {ghosts_.data(), ghosts_.size()});
  assign_elements(list.remote_keys, {remote_keys_.data(), remote_keys_.size()});
}

}  // namespace paulimesh::layers

#include "engine/layers/ghost_processor.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <stdexcept>
#include <utility>

#include "base/cancellation.h"

namespace paulimesh::layers {
namespace {

constexpr size_t kGhostBatchSize = 32;
constexpr size_t kEntryPrefetchDistance = 192;
constexpr size_t kKeyPrefetchBytes = 1024;
// The partners of this many entries stay in the processor's cache between their reading and their writing.
constexpr size_t kMinBatchEntryCount = 128;
// Weaker branches are listed in advance, so that a growing source is not built again in each period.
constexpr double kListingMargin = 1.25;

// Copies in whole vectors, for which both buffers have padding.
template <typename T>
void append_padded(Buffer<T>& buffer, const T* elements, size_t count) {
  constexpr size_t kVectorSize = 64 / sizeof(T);
  T* const output = buffer.reserve_tail(count);
  size_t index = 0;
  do {
    std::memcpy(output + index, elements + index, kVectorSize * sizeof(T));
    index += kVectorSize;
  } while (index < count);
  buffer.set_end(output + count);
}

template <typename T>
void append_copies(Buffer<T>& buffer, const T& element, size_t count) {
  constexpr size_t kVectorSize = 128 / sizeof(T);
  T* const output = buffer.reserve_tail(count);
  size_t index = 0;
  do {
    std::fill_n(output + index, kVectorSize, element);
    index += kVectorSize;
  } while (index < count);
  buffer.set_end(output + count);
}

// The merge prefetches only ahead of its position.
template <typename T>
void prefetch_head(const Buffer<T>& buffer) {
  constexpr size_t kHeadCount = 256;
  const auto* const bytes = reinterpret_cast<const char*>(buffer.data());
  for (size_t offset = 0; offset < std::min(buffer.size(), kHeadCount) * sizeof(T); offset += kCacheLineBytes)
    prefetch_line(bytes + offset);
}

// A half is rounded away from 0.
inline Value round_product(float product) { return static_cast<Value>(product + std::copysign(0.5F, product)); }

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
      entries_(context.budget),
      path_addends_(context.budget),
      operands_(context.budget),
      factors_(context.budget),
      addresses_(context.budget),
      addends_(context.budget),
      sums_(context.budget),
      resolver_(context, thread_index, entries_.slots) {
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
      merge_ghosts(task, cached_entries.get());
    });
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

void GhostProcessor::merge_ghosts(const Task& task, const Entries* old_entries) {
  const SlotStore& store = *context_.store;
  const GroupTable& group = context_.groups[task.stage.group_index];
  const Buffer<Ghost>& old_ghosts = task.list.ghosts;
  resolver_.discard_requests();
  removed_slots_.clear();
  remote_keys_.clear();
  entries_.slots.clear();
  entries_.codes.clear();
  Ghost* output = ghosts_.reset_size(old_ghosts.size() + sources_.size());
  size_t next_old = 0;
  size_t next_entry = 0;
  const char* next_key = task.list.remote_keys.data();

  const auto prefetch_sources = [&](size_t first) {
    for (size_t index = first; index < std::min(first + kGhostBatchSize, old_ghosts.size()); ++index)
      if (old_ghosts[index].peer == rank_) prefetch_line(&store.get_value(old_ghosts[index].slot_or_reply));
  };
  const auto update_old_ghosts = [&](uint32_t max_hash) {
    for (; next_old < old_ghosts.size() && old_ghosts[next_old].component_hash <= max_hash; ++next_old) {
      if (next_old % kGhostBatchSize == 0) prefetch_sources(next_old + kGhostBatchSize);
      prefetch_line(old_ghosts.data() + std::min(next_old + 4 * kGhostBatchSize, old_ghosts.size()));
      if (old_entries != nullptr) {
        const size_t later_entry = std::min(next_entry + kEntryPrefetchDistance, old_entries->codes.size());
        prefetch_line(old_entries->slots.data() + later_entry);
        prefetch_line(old_entries->codes.data() + later_entry);
      }
      Ghost& ghost = *output = old_ghosts[next_old];
      const size_t first_entry = std::exchange(next_entry, next_entry + ghost.entry_count);
      const char* const key_bytes = next_key;
      if (ghost.peer == rank_) {
        const Value value = store.get_value(ghost.slot_or_reply);
        if (!group.stays_listed(value, ghost.value)) {
          removed_slots_.push_back(ghost.slot_or_reply);
          continue;
        }
        ghost.value = group.round_value(value);
      } else {
        prefetch_line(key_bytes + std::min<size_t>(kKeyPrefetchBytes, task.list.remote_keys.end() - key_bytes));
        next_key += store.get_packer().count_bytes(ghost.length);
        const uint64_t code = operand_readers_[ghost.peer].read_varint();
        if (code == 0) continue;
        ghost.value =
            static_cast<Value>(ghost.value + int64_t{matrix::unfold_sign(code - 1)} * group.get_operand_unit());
        totals_.message_balance -= weigh_message_value(ghost.value, ghost.component_hash);
        append_padded(remote_keys_, key_bytes, next_key - key_bytes);
      }
      ++output;
      if (old_entries == nullptr || std::abs(ghost.value) > ghost.max_magnitude) {
        build_entries(task, ghost,
                      ghost.peer == rank_ ? store.get_key(ghost.slot_or_reply) : KeyView{key_bytes, ghost.length});
      } else if (ghost.entry_count != 0) {
        append_padded(entries_.slots, &old_entries->slots[first_entry], ghost.entry_count);
        append_padded(entries_.codes, &old_entries->codes[first_entry], ghost.entry_count);
      }
    }
  };

  prefetch_sources(0);
  for (size_t index = 0; index <= source_order_.size(); ++index) {
    const bool is_end = index == source_order_.size();
    update_old_ghosts(is_end ? UINT32_MAX : source_order_[index] >> 32);
    if (is_end) break;
    if (index % kGhostBatchSize == 0) {
      for (size_t later = index + kGhostBatchSize; later < std::min(index + 2 * kGhostBatchSize, source_order_.size());
           ++later)
        prefetch_key(store, sources_[static_cast<uint32_t>(source_order_[later])].get_key());
    }
    const Announcement& source = sources_[static_cast<uint32_t>(source_order_[index])];
    Ghost& ghost = *output++ = {source.component_hash, source.value,  source.slot,       0,           0,
                                source.peer,           source.length, source.orbit_code, source.order};
    if (source.peer != rank_) {
      const size_t byte_count = store.get_packer().count_bytes(source.length);
      remote_keys_.set_end(std::copy_n(source.key_bytes, byte_count, remote_keys_.reserve_tail(byte_count)));
    }
    build_entries(task, ghost, source.get_key());
  }
  ghosts_.set_end(output);
  store.clear_flags(removed_slots_, task.stage.flag);
  if (!std::ranges::all_of(operand_readers_, &ByteReader::is_at_end))
    throw std::runtime_error("a message has operands for no ghost");
  totals_.ghost_count += ghosts_.size();
  totals_.new_ghost_count += sources_.size();
}

void GhostProcessor::build_entries(const Task& task, Ghost& ghost, KeyView key) {
  const GroupTable::Branch* const branches = context_.groups[task.stage.group_index].get_branches();
  const std::span<const Mode> modes = context_.store->get_packer().unpack_modes(key, modes_.data());
  const matrix::Label label = context_.map ? context_.map->get_label(modes) : 0;
  const auto listed_magnitude = static_cast<int64_t>(kListingMargin * std::abs(ghost.value));
  const size_t first_entry = entries_.codes.size();
  const uint32_t orbit_code_count = context_.store->get_orbit_sizes().get_code_count();
  int64_t max_magnitude = INT32_MAX;
  resolver_.select_parent(modes);
  const LayerRange layers = get_stage_layers(ghost.order, task.stage.index_in_group);
  for (uint32_t layer = layers.begin; layer < layers.end; ++layer) {
    PartnerLocator& locator = task.tools.locators[layer];
    locator.select_string(modes);
    for (const uint32_t gate : locator.list_gates(modes)) {
      if (context_.map && locator.find_owner(label, gate) != rank_) continue;
      const uint16_t branch_code = locator.get_layer().branch_codes[gate];
      if (branches[branch_code].min_magnitude > listed_magnitude) {
        max_magnitude = std::min(max_magnitude, branches[branch_code].min_magnitude - 1);
        continue;
      }
      const Partner partner = locator.locate_partner(gate);
      if (partner.vanishes) continue;
      resolver_.request_slot(partner, locator.get_layer().branches.get_gates()[gate]);
      entries_.codes.push_back((branch_code ^ (partner.is_negative ? 1 : 0)) * orbit_code_count + partner.orbit_code);
    }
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
          resolver_.select_parent(path.parent);
          resolver_.request_slot(partner, path.locator.get_layer().branches.get_gates()[path.gate]);
          const double weighted_addend = addend * (orbit_size * inverse_orbit_sizes_[partner.orbit_code]);
          path_addends_.push_back(
              static_cast<Value>(matrix::round_to_integer(partner.is_negative ? -weighted_addend : weighted_addend)));
        });
  }
  resolver_.resolve_requests();
}

// Each batch has whole components, and reads all their old values before it writes any.
void GhostProcessor::apply_entries(const GroupTable& group) {
  const SlotStore& store = *context_.store;
  const Slot* const slots = entries_.slots.data();
  size_t prefetched_count = 0;
  for (size_t end_ghost = 0, end_entry = 0; end_ghost < ghosts_.size();) {
    const size_t first_ghost = end_ghost;
    const size_t first_entry = end_entry;
    operands_.clear();
    do {
      const Ghost& ghost = ghosts_[end_ghost++];
      append_copies(
          operands_,
          {static_cast<float>(ghost.value), static_cast<float>(store.get_orbit_sizes().get_size(ghost.orbit_code))},
          ghost.entry_count);
    } while (end_ghost < ghosts_.size() &&
             (operands_.size() < kMinBatchEntryCount ||
              ghosts_[end_ghost].component_hash == ghosts_[end_ghost - 1].component_hash));
    end_entry += operands_.size();
    for (const size_t end = std::min(end_entry + kMinBatchEntryCount, entries_.slots.size()); prefetched_count < end;
         ++prefetched_count)
      prefetch_line(&store.get_value(slots[prefetched_count]));
    for (const Ghost& ghost : std::span(&ghosts_[first_ghost], end_ghost - first_ghost))
      if (ghost.peer == rank_) prefetch_line(&store.get_value(ghost.slot_or_reply));
    multiply_batch(group, first_entry);

    const Value* sum = sums_.data();
    for (Ghost& ghost : std::span(&ghosts_[first_ghost], end_ghost - first_ghost)) {
      const auto reply = static_cast<Value>(static_cast<uint32_t>(sum[0]) - sum[ghost.entry_count]);
      sum += ghost.entry_count;
      if (ghost.peer == rank_) {
        store.get_value(ghost.slot_or_reply) += reply;
        totals_.addend_sum += reply;
      } else {
        replies_[ghost.peer].write_varint(matrix::fold_sign(reply - static_cast<Value>(ghost.slot_or_reply)));
        ghost.slot_or_reply = reply;
        totals_.message_balance += weigh_message_value(reply, ghost.component_hash);
      }
    }
  }
}

void GhostProcessor::multiply_batch(const GroupTable& group, size_t first_entry) {
  const SlotStore& store = *context_.store;
  const size_t count = operands_.size();
  const Slot* const slots = entries_.slots.data() + first_entry;
  const EntryCode* const codes = entries_.codes.data() + first_entry;
  const Operand* __restrict const operands = operands_.data();
  GroupTable::EntryFactors* __restrict const factors = factors_.reset_size(count);
  Value* __restrict const values = addends_.reset_size(4 * count);
  Value* __restrict const addends = values + count;
  Value* __restrict const hub_addends = addends + count;
  Value* __restrict const new_values = hub_addends + count;
  Value* __restrict const sums = sums_.reset_size(count + 1);
  ValueAddress* __restrict const addresses = addresses_.reset_size(count);
  const GroupTable::EntryFactors* const factors_by_code = group.get_entry_factors();
  const float max_midpoint_amplitude = group.get_max_midpoint_amplitude();
  for (size_t entry = 0; entry < count; ++entry) {
    addresses[entry].value = &store.get_value(slots[entry]);
    values[entry] = *addresses[entry].value;
    factors[entry] = factors_by_code[codes[entry]];
  }
  uint32_t applied_count = 0;
  uint64_t applied_norm = 0;
  int64_t addend_sum = 0;
  Value hub_bits = 0;
#pragma GCC ivdep
  for (size_t entry = 0; entry < count; ++entry) {
    const auto [value, orbit_size] = operands[entry];
    const auto [tangent, partner_tangent, min_magnitude, min_partner_magnitude] = factors[entry];
    const auto magnitude = static_cast<uint32_t>(static_cast<Value>(std::abs(value)));
    const Value applied_mask = magnitude >= min_magnitude ? -1 : 0;
    // A partner that is a source applies its own branch.
    const Value reply_mask = static_cast<uint32_t>(std::abs(values[entry])) < min_partner_magnitude ? applied_mask : 0;
    const Value reply = round_product(tangent * static_cast<float>(values[entry])) & reply_mask;
    const Value tallied_amplitude =
        round_product(tangent * value) & (magnitude < kMinLargeMagnitude ? applied_mask : 0);
    const Value addend = round_product(partner_tangent * value * orbit_size) & applied_mask;
    addends[entry] = std::abs(tangent * value) <= max_midpoint_amplitude ? addend : 0;
    hub_bits |= hub_addends[entry] = addend - addends[entry];
    sums[entry + 1] = reply;
    addend_sum += addend;
    applied_count -= applied_mask;
    applied_norm += uint64_t{static_cast<uint32_t>(tallied_amplitude) * tallied_amplitude + reply * reply} *
                    static_cast<uint32_t>(static_cast<Value>(orbit_size));
  }
  for (size_t entry = 0; entry < count; ++entry) *addresses[entry].value += addends[entry];
  for (size_t entry = 0; entry < count; ++entry) new_values[entry] = *addresses[entry].value;
  for (size_t entry = 0; hub_bits != 0 && entry < count; ++entry) *addresses[entry].value += hub_addends[entry];
    // Half of what the other sources have added to a partner gives the paths of two gates from them to this source.
#pragma GCC ivdep
  for (size_t entry = 0; entry < count; ++entry) {
    const float tangent = factors[entry].tangent;
    const float value = operands[entry].value;
    const float own_amplitude = std::abs(tangent * value) <= max_midpoint_amplitude ? tangent * value : 0;
    const Value applied_mask =
        static_cast<uint32_t>(static_cast<Value>(std::abs(value))) >= factors[entry].min_magnitude ? -1 : 0;
    const auto change = static_cast<float>(new_values[entry] - values[entry]);
    sums[entry + 1] += round_product(0.5F * tangent * (change - own_amplitude)) & applied_mask;
  }
  uint32_t sum = sums[0] = 0;
  for (size_t entry = 0; entry < count; ++entry) sums[entry + 1] = static_cast<Value>(sum += sums[entry + 1]);
  totals_.entry_count += applied_count;
  totals_.applied_norm += applied_norm;
  totals_.addend_sum += addend_sum;
}

void GhostProcessor::apply_paths() {
  const SlotStore& store = *context_.store;
  const Slot* const slots = entries_.slots.data() + entries_.codes.size();
  for (size_t path = 0; path < path_addends_.size(); ++path) {
    store.get_value(slots[path]) += path_addends_[path];
    totals_.addend_sum += path_addends_[path];
  }
  totals_.path_count += path_addends_.size();
}

void GhostProcessor::store_ghosts(GhostList& list, std::unique_ptr<Entries> cached_entries) {
  const size_t entry_count = entries_.codes.size();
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

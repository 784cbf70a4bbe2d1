#pragma once

#include "engine/kernels/activator.h"
#include "engine/kernels/pair_kernel.h"

namespace paulimesh::PAULIMESH_TARGET {

// The sub-rounds of a lane. Each is a sequence of loops over all of its pairs, so that the loops can be vectorized or
// overlap their cache misses, and so that all old values are read before any new one is written.
template <uint32_t kColumnCount>
class LaneKernel {
 public:
  LaneKernel(const RoundContext& context, const KeyKernel& keys, Lane& lane, Workspace& workspace)
      : context_(context),
        table_(context.table),
        store_(table_.get_store()),
        gates_(context.round.gates.data()),
        keys_(keys),
        lane_(lane),
        workspace_(workspace),
        activator_(context, keys, lane, workspace) {}

  bool run_local_gates() const {
    while (insert_new_terms()) {
      if (lane_.running.empty()) return true;
      if (context_.routing != nullptr) block_crossing_terms();
      select_branching_terms();
      rotate_local_pairs();
    }
    return false;
  }

 protected:
  using Batch = PairBatch<kColumnCount>;

  [[nodiscard]] const GateTable& get_gate(GateItem item) const { return gates_[item & kGateIndexMask]; }
  [[nodiscard]] static const uint64_t* get_key_words(const ActiveTerm& term) {
    return reinterpret_cast<const uint64_t*>(term.columns + kColumnCount);
  }

  // Copies the running terms that pass the branch test of their next gate to Workspace::branching, and keeps those that
  // remain active after that gate.
  void select_branching_terms() const {
    ActiveTerm* const terms = lane_.running.data();
    const size_t count = lane_.running.size();
    double* magnitudes = workspace_.columns.reset_size(2 * (count + kRealsPerVector));
    auto* attenuations = reinterpret_cast<Attenuation*>(magnitudes + count + kRealsPerVector);
    for (size_t index = 0; index < count; ++index) {
      magnitudes[index] = get_magnitude<kColumnCount>(terms[index].columns);
      attenuations[index] = terms[index].attenuation;
    }
    store_value(magnitudes + count, Reals{});
    store_value(attenuations + count, Words{});
    for (size_t first = 0; first < count; first += kRealsPerVector) {
      store_value(magnitudes + first,
                  load_value<Reals>(magnitudes + first) * compute_factors(load_value<Words>(attenuations + first)));
    }

    const double branch_cutoff = context_.truncation.branch_cutoff;
    const double max_strength = context_.round.max_strength;
    const GateItem* items = lane_.items.data();
    ActiveTerm* branching = workspace_.branching.reset_size(count);
    ActiveTerm* remaining = terms;
    for (size_t index = 0; index < count; ++index) {
      const ActiveTerm& term = terms[index];
      const GateItem item = items[term.item_index];
      const GateTable& gate = get_gate(item);
      *branching = term;
      const Attenuation next_attenuation = term.attenuation + gate.constants.attenuation;
      const uint32_t next_item_index = term.item_index + 1;
      *remaining = term;
      remaining->attenuation = next_attenuation;
      remaining->item_index = next_item_index;
      branching += static_cast<size_t>(magnitudes[index] * gate.strength > branch_cutoff);
      remaining += static_cast<size_t>(magnitudes[index] * max_strength > branch_cutoff) &
                   static_cast<size_t>((item & kLastGateFlag) == 0);
    }
    workspace_.branching.set_end(branching);
    lane_.running.set_end(remaining);
    workspace_.tally.branch_count += workspace_.branching.size();
  }

  // Describes the source and the gate of a pair.
  PAULIMESH_INLINE void set_source(const Batch& batch, size_t pair, const ActiveTerm& term) const {
    const GateItem item = lane_.items[term.item_index];
    workspace_.items[pair] = item;
    batch.set_gate(pair, get_gate(item), item);
    Batch::set_columns(batch.source, pair, term.columns);
    batch.source.attenuations[pair] = term.attenuation;
  }

  // Rotates the pairs of Workspace::branching, whose targets are on this worker.
  void rotate_local_pairs() const {
    const size_t count = workspace_.branching.size();
    const ActiveTerm* sources = workspace_.branching.data();
    const Batch batch(workspace_.columns, count);
    PackedKey* keys = workspace_.keys.reset_size(count);
    workspace_.items.reset_size(count);
    const GateItem* items = workspace_.items.data();
    const Attenuation* changes = lane_.attenuation_changes.data();
    find_targets(batch, count, [&](size_t begin, size_t end) {
      for (size_t pair = begin; pair < end; ++pair) {
        set_source(batch, pair, sources[pair]);
        batch.target.attenuations[pair] = sources[pair].attenuation + changes[sources[pair].item_index];
      }
      for (size_t pair = begin; pair < end; ++pair) {
        keys_.multiply_key(get_key_words(sources[pair]), sources[pair].size_class, get_gate(items[pair]),
                           lane_.long_keys, keys + pair);
      }
    });
    batch.template rotate_pairs<PairSides::kBoth>(context_, count, workspace_.tally);
    write_pairs<PairSides::kBoth>(batch, count);
  }

  // Calls `prepare_pairs` for ranges of pairs to produce Workspace::keys, looks them up, and reads their stored values.
  // The ranges form a software pipeline: each stage prefetches what the next one reads an iteration later. A prefetch
  // waits for its address translation, so prefetches are issued in loops of their own, where many translations overlap.
  template <typename Preparer>
  void find_targets(const Batch& batch, size_t count, const Preparer& prepare_pairs) const {
    const TermIndex& index = table_.get_index();
    const TermStore& store = store_;
    const PackedKey* keys = workspace_.keys.data();
    uint64_t* hashes = workspace_.hashes.reset_size(count);
    TermId* ids = workspace_.target_ids.reset_size(count);
    uint64_t* has_other_candidates = batch.actions;
    uint32_t* const unresolved_begin = workspace_.positions.reset_size(count);
    uint32_t* unresolved_end = unresolved_begin;
    std::array<const void*, 2 * kKeyBatchSize> addresses;

    const auto clamp_pair = [&](size_t pair, size_t delay) {
      return std::min(pair - std::min(pair, delay * kKeyBatchSize), count);
    };
    for (size_t first = 0; first < count + 2 * kKeyBatchSize; first += kKeyBatchSize) {
      size_t begin = clamp_pair(first, 0);
      size_t end = clamp_pair(first + kKeyBatchSize, 0);
      prepare_pairs(begin, end);
      for (size_t pair = begin; pair < end; ++pair) {
        hashes[pair] = table_.get_format().hash_key(keys[pair]);
        addresses[pair - begin] = index.get_home_bucket(hashes[pair]);
      }
      for (const void* address : std::span(addresses.data(), end - begin)) prefetch_address(address);

      begin = clamp_pair(first, 2);
      end = clamp_pair(first + kKeyBatchSize, 2);
      for (size_t pair = begin; pair < end; ++pair) {
        const TermId id = ids[pair];
        const bool is_found = keys_.matches_key(keys[pair], store.get_key_words(id), store.get_size_class(id));
        set_target(batch, pair, id & -static_cast<uint32_t>(is_found));
        *unresolved_end = static_cast<uint32_t>(pair);
        unresolved_end += static_cast<size_t>(!is_found) & has_other_candidates[pair];
      }

      begin = clamp_pair(first, 1);
      end = clamp_pair(first + kKeyBatchSize, 1);
      for (size_t pair = begin; pair < end; ++pair) {
        const TermIndex::Bucket* bucket = index.get_home_bucket(hashes[pair]);
        const uint32_t matches = bucket->match_tags(TermIndex::get_tag(hashes[pair]));
        const int entry = std::countr_zero(matches | 1U << (TermIndex::kBucketSize - 1));
        const TermId id = bucket->ids[entry].load(std::memory_order_acquire) & -static_cast<uint32_t>(matches != 0);
        ids[pair] = id;
        has_other_candidates[pair] = static_cast<uint64_t>((matches & (matches - 1)) != 0) |
                                     static_cast<uint64_t>(bucket->may_have_overflowed(hashes[pair]));
        const double* columns = store.get_columns(id);
        addresses[2 * (pair - begin)] = columns;
        addresses[2 * (pair - begin) + 1] = columns + store.get_stride(id) - 1;
      }
      for (const void* address : std::span(addresses.data(), 2 * (end - begin))) prefetch_address(address);
    }

    for (const uint32_t* pair = unresolved_begin; pair != unresolved_end; ++pair) {
      prefetch_address(index.get_home_bucket(hashes[*pair]) + 1);
    }
    const std::span<const uint32_t> unresolved(unresolved_begin, unresolved_end);
    for (const uint32_t pair : unresolved) {
      index.find_id(hashes[pair], [&](TermId id) {
        prefetch_term(store_, id);
        return false;
      });
    }
    for (const uint32_t pair : unresolved) set_target(batch, pair, table_.find_term(keys[pair], hashes[pair]));
  }

  // Stores the results of rotate_pairs. The sources, if they are on this worker, are Workspace::branching.
  template <PairSides kSides>
  void write_pairs(const Batch& batch, size_t count) const {
    constexpr uint64_t kRareActions = kCreateTarget | kActivateTarget | kRaiseTargetLevel | kRaiseSourceLevel;
    const ActiveTerm* sources = workspace_.branching.data();
    const TermId* target_ids = workspace_.target_ids.data();
    uint32_t* const rare_begin = workspace_.positions.reset_size(count);
    uint32_t* rare_end = rare_begin;
    std::array<double, kColumnCount> discarded;
    for (size_t pair = 0; pair < count; ++pair) {
      const uint64_t actions = batch.actions[pair];
      if constexpr (kSides != PairSides::kTarget) Batch::get_columns(batch.source, pair, sources[pair].columns);
      if constexpr (kSides != PairSides::kSource) {
        const std::array<double*, 2> destinations = {discarded.data(), store_.get_columns(target_ids[pair])};
        Batch::get_columns(batch.target, pair, destinations[actions & kWriteTarget]);
      }
      *rare_end = static_cast<uint32_t>(pair);
      rare_end += static_cast<size_t>((actions & kRareActions) != 0);
    }
    if (kColumnCount > 1 && context_.is_backward) {
      FixedPoint* sums = workspace_.sums.data() + size_t{context_.round.first_word} * 64;
      for (size_t pair = 0; pair < count; ++pair)
        sums[workspace_.items[pair] & kGateIndexMask] += batch.derivatives[pair];
    }

    Activation* activations = workspace_.activations.reset_size(rare_end - rare_begin);
    for (const uint32_t pair : std::span(rare_begin, rare_end)) {
      const uint64_t actions = batch.actions[pair];
      if ((actions & kRaiseSourceLevel) != 0) table_.update_level(sources[pair].id);
      if ((actions & kCreateTarget) != 0) {
        create_target(batch, pair);
        continue;
      }
      if ((actions & kRaiseTargetLevel) != 0) table_.update_level(target_ids[pair]);
      *activations = {target_ids[pair], (workspace_.items[pair] & kGateIndexMask) + 1U};
      activations += static_cast<size_t>((actions & kActivateTarget) != 0);
    }
    activator_.activate_terms({workspace_.activations.data(), activations});
  }

  const RoundContext& context_;
  TermTable& table_;
  const TermStore& store_;
  const GateTable* gates_;
  const KeyKernel& keys_;
  Lane& lane_;
  Workspace& workspace_;

 private:
  void block_crossing_terms() const {
    ActiveTerm* running = lane_.running.data();
    ActiveTerm* blocked = lane_.blocked.reserve_tail(lane_.running.size());
    for (const ActiveTerm term : lane_.running) {
      const auto is_crossing = static_cast<size_t>((lane_.items[term.item_index] & kCrossingGateFlag) != 0);
      *running = term;
      *blocked = term;
      running += 1 - is_crossing;
      blocked += is_crossing;
    }
    lane_.running.set_end(running);
    lane_.blocked.set_end(blocked);
  }

  PAULIMESH_INLINE void set_target(const Batch& batch, size_t pair, TermId id) const {
    workspace_.target_ids[pair] = id;
    Batch::set_columns(batch.target, pair, store_.get_columns(id));
    batch.target_exists[pair] = -static_cast<uint64_t>(id != kNoTerm);
  }

  void create_target(const Batch& batch, size_t pair) const {
    NewTerm term{workspace_.keys[pair],
                 workspace_.hashes[pair],
                 {},
                 batch.target_coefficients[pair],
                 static_cast<uint16_t>(workspace_.items[pair] & kGateIndexMask),
                 (batch.actions[pair] & kActivateTarget) != 0};
    Batch::get_columns(batch.target, pair, term.columns.data());
    lane_.new_terms.push_back(term);
  }

  void drop_heavy_new_terms() const {
    const KeyFormat& format = table_.get_format();
    const LinearTable<uint64_t>& function = context_.weights->get_masks();
    uint64_t* masks = workspace_.masks.reset_size(kKeyBatchSize * function.get_stride());
    NewTerm* kept = lane_.new_terms.data();
    for (size_t first = 0; first < lane_.new_terms.size(); first += kKeyBatchSize) {
      const std::span<const NewTerm> terms(&lane_.new_terms[first],
                                           std::min(kKeyBatchSize, lane_.new_terms.size() - first));
      std::array<StoredKey, kKeyBatchSize> keys;
      for (size_t index = 0; index < terms.size(); ++index) {
        keys[index] = {format.get_words(terms[index].key), format.get_size_class(terms[index].key)};
      }
      RowBatch(keys_, {keys.data(), terms.size()}, workspace_.key_rows)
          .evaluate_masks(function, function.get_stride(), masks, function.get_stride());
      for (size_t index = 0; index < terms.size(); ++index) {
        const NewTerm& term = terms[index];
        if (!context_.weights->exceeds_limit(masks + index * function.get_stride())) {
          *kept++ = term;
          continue;
        }
        // rotate_pairs counted the term as stored, so it is folded and removed.
        const double stored = term.columns[kCoefficientColumn];
        workspace_.tally.skipped_norm +=
            convert_to_fixed_point(stored * stored) - convert_to_fixed_point(term.coefficient * term.coefficient);
        workspace_.tally.drop_coefficient(term.coefficient);
      }
    }
    lane_.new_terms.set_end(kept);
  }

  [[nodiscard]] bool insert_new_terms() const {
    if (context_.weights != nullptr) drop_heavy_new_terms();
    const size_t count = lane_.new_terms.size();
    if (count != 0) {
      if (!table_.reserve_entries(count)) return false;
      // An insertion waits for all earlier stores, so the stores of all terms are issued first.
      TermId* ids = workspace_.target_ids.reset_size(count);
      for (size_t index = 0; index < count; ++index) {
        const NewTerm& term = lane_.new_terms[index];
        __builtin_prefetch(table_.get_index().get_home_bucket(term.hash), 1);
        ids[index] = table_.store_term(term.key, term.columns.data(), workspace_.thread_index);
      }
      for (size_t index = 0; index < count; ++index)
        table_.get_index().insert_id(lane_.new_terms[index].hash, ids[index]);
      Activation* activations = workspace_.activations.reset_size(count);
      for (size_t index = 0; index < count; ++index) {
        *activations = {ids[index], lane_.new_terms[index].gate_index + 1U};
        activations += static_cast<size_t>(lane_.new_terms[index].is_active);
      }
      activator_.activate_terms({workspace_.activations.data(), activations});
      workspace_.tally.created_count += count;
      lane_.new_terms.clear();
    }
    lane_.long_keys.release();
    return true;
  }

  Activator<kColumnCount> activator_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

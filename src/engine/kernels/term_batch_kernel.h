#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "engine/kernels/activator.h"
#include "engine/kernels/kernels.h"
#include "engine/kernels/target_batch.h"

namespace paulimesh::PAULIMESH_TARGET {

// The sub-rounds of a term batch.
//
// The branches of the two terms of a pair have opposite signs. A sub-round first rotates the pairs of the sources with
// positive branches, and then those of the sources with negative branches that the first half has not reached. So each
// pair is looked up once, and within each half the pairs are independent.
template <ColumnLayout kLayout>
class TermBatchKernel {
 public:
  TermBatchKernel(const RoundContext& context, const KeyKernel& keys, TermBatch& term_batch, Workspace& workspace)
      : context_(context),
        table_(context.table),
        gates_(context.round.gates.data()),
        keys_(keys),
        term_batch_(term_batch),
        workspace_(workspace) {}

  bool run_local_gates() {
    while (insert_new_terms()) {
      Activator<kLayout>(context_, keys_, term_batch_, workspace_).activate_terms(term_batch_.activations);
      term_batch_.activations.clear();
      if (term_batch_.running.empty()) return true;
      if (context_.routing != nullptr) block_crossing_terms();
      select_sources();
      rotate_local_pairs();
    }
    return false;
  }

 protected:
  struct Batch {
    PairBatch<kLayout> pairs;
    TargetBatch<kLayout> targets;
  };

  [[nodiscard]] const GateTable& get_gate(GateItem item) const { return gates_[item & kGateIndexMask]; }

  // Between two sub-rounds of a crossing term batch, the other term batches evict its data from the cache.
  PAULIMESH_INLINE void prefetch_active_term(const ActiveTerm& term) const {
    __builtin_prefetch(term.columns, 1);
    __builtin_prefetch(term_batch_.items.data() + term.item_index);
    if (!term_batch_.attenuation_changes.empty())
      __builtin_prefetch(term_batch_.attenuation_changes.data() + term.item_index);
  }

  // Copies the running terms that pass the branch test of their next gate to Workspace::sources, and keeps those that
  // remain active after that gate.
  void select_sources() {
    const std::span<const ActiveTerm> running = term_batch_.running;
    const Truncation truncation = context_.truncation;
    const Reals max_strength = Reals{} + context_.round.max_strength;
    const GateTable* gates = gates_;
    const GateItem* items = term_batch_.items.data();
    ActiveTerm* remaining = term_batch_.running.data();
    for (Buffer<ActiveTerm>& sources : workspace_.sources) sources.clear();
    alignas(kCacheLineBytes) std::array<double, kPairBatchSize> magnitudes{};
    std::array<Attenuation, kPairBatchSize> attenuations{};
    std::array<double, kPairBatchSize> strengths{};
    std::array<uint64_t, kPairBatchSize> batch_items{};
    for (size_t first = 0; first < running.size(); first += kPairBatchSize) {
      const size_t count = std::min(kPairBatchSize, running.size() - first);
      ActiveTerm* terms = &term_batch_.running[first];
      if (context_.routing != nullptr) {
        for (size_t index = first + count; index < std::min(first + count + kPairBatchSize, running.size()); ++index)
          prefetch_active_term(running[index]);
      }
      for (size_t index = 0; index < count; ++index) {
        const GateItem item = items[terms[index].item_index];
        magnitudes[index] = kLayout.get_magnitude(terms[index].columns);
        attenuations[index] = terms[index].attenuation;
        strengths[index] = gates[item & kGateIndexMask].strength;
        batch_items[index] = item;
        terms[index].signature = get_signature(terms[index].columns);
      }
      uint64_t branching = 0;
      uint64_t negative = 0;
      uint64_t staying = 0;
      for (size_t index = 0; index < count; index += kRealsPerVector) {
        const Reals scaled =
            load_value<Reals>(&magnitudes[index]) * compute_factors(load_value<Words>(&attenuations[index]));
        const auto flags = load_value<Words>(&batch_items[index]);
        branching |= passes_branch_test(scaled, load_value<Reals>(&strengths[index]), truncation) << index;
        negative |= find_equal(flags & kNegativeGateFlag, Words{} + kNegativeGateFlag) << index;
        staying |= (passes_branch_test(scaled, max_strength, truncation) & find_equal(flags & kLastGateFlag, Words{}))
                   << index;
      }
      const uint64_t valid = UINT64_MAX >> (kPairBatchSize - count);
      append_terms(terms, branching & valid & ~negative, workspace_.sources[0]);
      append_terms(terms, branching & valid & negative, workspace_.sources[1]);
      visit_bits(staying & valid, [&](size_t index) {
        const uint32_t next_item_index = terms[index].item_index + 1;
        *remaining = terms[index];
        remaining->attenuation = attenuations[index] + gates[batch_items[index] & kGateIndexMask].constants.attenuation;
        remaining++->item_index = next_item_index;
      });
    }
    term_batch_.running.set_end(remaining);
    workspace_.totals.branch_count += workspace_.sources[0].size() + workspace_.sources[1].size();
  }

  // Rotates the pairs of Workspace::sources, whose targets are on this worker.
  void rotate_local_pairs() {
    Buffer<TermId>& unmarked = workspace_.target_ids;
    unmarked.clear();
    rotate_sources(workspace_.sources[0]);

    // A source that was a target has another signature now, or else is in `unmarked`.
    std::sort(unmarked.begin(), unmarked.end());
    const bool has_unmarked = !unmarked.empty();
    ActiveTerm* remaining = workspace_.sources[1].data();
    for (const ActiveTerm& source : workspace_.sources[1]) {
      bool is_pending = source.signature == get_signature(source.columns);
      if (has_unmarked) [[unlikely]]
        is_pending = is_pending && !std::binary_search(unmarked.begin(), unmarked.end(), source.id);
      *remaining = source;
      remaining += static_cast<size_t>(is_pending);
    }
    rotate_sources({workspace_.sources[1].data(), remaining});
  }

  // Describes the sources and the gates of a batch.
  void set_sources(Batch& batch, std::span<const ActiveTerm> sources) {
    const GateTable* gates = gates_;
    const GateItem* items = term_batch_.items.data();
    const Attenuation* changes = term_batch_.attenuation_changes.data();
    const bool has_changes = !term_batch_.attenuation_changes.empty();
    for (size_t pair = 0; pair < sources.size(); ++pair) {
      const ActiveTerm source = sources[pair];
      const GateItem item = items[source.item_index];
      batch.pairs.set_gate(pair, gates[item & kGateIndexMask], item);
      batch.pairs.source.set_columns(pair, source.columns);
      batch.pairs.source.attenuations[pair] = source.attenuation;
      batch.pairs.target.attenuations[pair] = source.attenuation + (has_changes ? changes[source.item_index] : 0);
    }
  }

  // Computes the keys of the targets, after set_sources.
  void multiply_keys(Batch& batch, std::span<const ActiveTerm> sources) {
    keys_.template multiply_keys<kLayout>(sources, batch.pairs.items.data(), context_.round, term_batch_.long_keys,
                                          batch.targets.keys.data());
  }

  void write_sources(const Batch& batch, std::span<const ActiveTerm> sources, const PairOutcomes& outcomes) {
    for (size_t pair = 0; pair < sources.size(); ++pair) batch.pairs.source.get_columns(pair, sources[pair].columns);
    visit_bits(outcomes.raised_sources, [&](size_t pair) { table_.update_magnitude_bucket(sources[pair].id); });
  }

  void write_targets(const Batch& batch, size_t count, const PairOutcomes& outcomes) {
    for (size_t pair = 0; pair < count; ++pair) batch.pairs.target.get_columns(pair, batch.targets.columns[pair]);
    visit_bits(outcomes.raised_targets, [&](size_t pair) { table_.update_magnitude_bucket(batch.targets.ids[pair]); });
    Activation* activations = term_batch_.activations.reserve_tail(count);
    visit_bits(outcomes.activated_targets & ~outcomes.created_targets, [&](size_t pair) {
      *activations++ = {batch.targets.ids[pair], (batch.pairs.items[pair] & kGateIndexMask) + 1U};
    });
    term_batch_.activations.set_end(activations);
    NewTerm* term = term_batch_.new_terms.reserve_tail(count);
    visit_bits(outcomes.created_targets, [&](size_t pair) {
      term->key = batch.targets.keys[pair];
      term->hash = batch.targets.hashes[pair];
      batch.pairs.target.get_columns(pair, term->columns.data());
      term->coefficient = batch.pairs.target_coefficients[pair];
      if constexpr (kLayout.has_gradient) term->tangent = static_cast<float>(batch.pairs.get_target_tangent(pair));
      term->gate_index = batch.pairs.items[pair] & kGateIndexMask;
      term++->is_active = (outcomes.activated_targets >> pair & 1) != 0;
    });
    term_batch_.new_terms.set_end(term);
  }

  Batch batch_;
  Batch other_batch_;
  const RoundContext& context_;
  TermTable& table_;
  const GateTable* gates_;
  const KeyKernel& keys_;
  TermBatch& term_batch_;
  Workspace& workspace_;

 private:
  static PAULIMESH_INLINE uint32_t get_signature(const double* columns) {
    const uint64_t tangent_bits = kLayout.has_gradient ? std::bit_cast<uint64_t>(columns[kTangentColumn]) : 0;
    return static_cast<uint32_t>(compute_signature(std::bit_cast<uint64_t>(columns[kCoefficientColumn]), tangent_bits));
  }

  static PAULIMESH_INLINE void append_terms(const ActiveTerm* terms, uint64_t selected, Buffer<ActiveTerm>& list) {
    ActiveTerm* output = list.reserve_tail(kPairBatchSize);
    visit_bits(selected, [&](size_t index) { *output++ = terms[index]; });
    list.set_end(output);
  }

  // Two batches alternate, so that one computes while the other waits for memory.
  void rotate_sources(std::span<const ActiveTerm> all_sources) {
    const auto get_sources = [&](size_t first) {
      first = std::min(first, all_sources.size());
      return all_sources.subspan(first, std::min(kPairBatchSize, all_sources.size() - first));
    };
    Batch* current = &batch_;
    Batch* next = &other_batch_;
    set_sources(*current, get_sources(0));
    multiply_keys(*current, get_sources(0));
    current->targets.hash_keys(table_, get_sources(0).size());
    for (size_t first = 0; first < all_sources.size(); first += kPairBatchSize, std::swap(current, next)) {
      const auto sources = get_sources(first);
      const auto next_sources = get_sources(first + kPairBatchSize);
      set_sources(*next, next_sources);
      current->targets.match_tags(table_.get_store());
      multiply_keys(*next, next_sources);
      current->targets.prefetch_other_candidates(table_);
      next->targets.hash_keys(table_, next_sources.size());

      const uint64_t present = current->targets.read_targets(table_, current->pairs.target);
      current->pairs.source.set_factors(sources.size());
      current->pairs.target.set_factors(sources.size());
      const PairOutcomes outcomes =
          current->pairs.template rotate_pairs<PairSides::kBoth>(context_, sources.size(), present, workspace_.totals);
      write_sources(*current, sources, outcomes);
      write_targets(*current, sources.size(), outcomes);
      current->pairs.add_derivatives(context_, sources.size(), workspace_);
      visit_bits(outcomes.branching_targets & outcomes.same_signatures,
                 [&](size_t pair) { workspace_.target_ids.push_back(current->targets.ids[pair]); });
    }
  }

  void block_crossing_terms() const {
    ActiveTerm* running = term_batch_.running.data();
    ActiveTerm* blocked = term_batch_.blocked.reserve_tail(term_batch_.running.size());
    for (const ActiveTerm term : term_batch_.running) {
      const auto is_crossing = static_cast<size_t>((term_batch_.items[term.item_index] & kCrossingGateFlag) != 0);
      *running = term;
      *blocked = term;
      running += 1 - is_crossing;
      blocked += is_crossing;
    }
    term_batch_.running.set_end(running);
    term_batch_.blocked.set_end(blocked);
  }

  void drop_heavy_new_terms() const {
    const KeyFormat& format = table_.get_format();
    const LinearTable<uint64_t>& function = context_.weights->get_masks();
    uint64_t* masks = workspace_.masks.reset_size(kKeyBatchSize * function.get_stride());
    NewTerm* kept = term_batch_.new_terms.data();
    for (size_t first = 0; first < term_batch_.new_terms.size(); first += kKeyBatchSize) {
      const std::span<const NewTerm> terms(&term_batch_.new_terms[first],
                                           std::min(kKeyBatchSize, term_batch_.new_terms.size() - first));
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
        workspace_.totals.drop_created_term(term.columns[kCoefficientColumn], term.coefficient);
        if constexpr (kLayout.has_gradient) workspace_.drop_tangent(term.tangent);
      }
    }
    term_batch_.new_terms.set_end(kept);
  }

  [[nodiscard]] bool insert_new_terms() const {
    if (context_.weights != nullptr) drop_heavy_new_terms();
    const size_t count = term_batch_.new_terms.size();
    if (count != 0) {
      if (!table_.reserve_entries(count)) return false;
      // An insertion waits for all earlier stores, so the stores of all terms are issued first.
      TermId* ids = workspace_.target_ids.reset_size(count);
      for (size_t index = 0; index < count; ++index) {
        const NewTerm& term = term_batch_.new_terms[index];
        __builtin_prefetch(table_.get_index().get_home_bucket(term.hash), 1);
        ids[index] = table_.store_term(term.key, term.columns.data(), workspace_.thread_index);
      }
      for (size_t index = 0; index < count; ++index)
        table_.get_index().insert_id(term_batch_.new_terms[index].hash, ids[index]);
      Activation* activations = term_batch_.activations.reserve_tail(count);
      for (size_t index = 0; index < count; ++index) {
        *activations = {ids[index], term_batch_.new_terms[index].gate_index + 1U};
        activations += static_cast<size_t>(term_batch_.new_terms[index].is_active);
      }
      term_batch_.activations.set_end(activations);
      workspace_.totals.created_count += count;
      term_batch_.new_terms.clear();
    }
    term_batch_.long_keys.release();
    return true;
  }
};

}  // namespace paulimesh::PAULIMESH_TARGET

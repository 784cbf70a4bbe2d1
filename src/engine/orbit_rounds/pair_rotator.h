#pragma once

#include "engine/orbit_rounds/open_shard.h"

namespace paulimesh::PAULIMESH_TARGET {

// Runs one sub-round of the open shard at a time: selects pairs, finds their partners, and rotates them.
//
// The pairs of a sub-round are disjoint, so their order is free. They pass through two batches in turn: one is rotated
// while the partners of the other are loaded. The pairs without a cached partner come last.
class PairRotator {
 public:
  explicit PairRotator(OpenShard& shard)
      : shard_(shard),
        sources_(shard.terms.context.budget),
        values_(shard.terms.context.budget),
        unresolved_indices_(shard.terms.context.budget),
        source_ids_(shard.terms.context.budget) {}

  // Tests each active source against its next gate, and rotates most of the selected pairs. With kHasCrossingGates, the
  // sources that have completed the stage move to ShardState::waiting_sources.
  template <bool kHasCrossingGates>
  __attribute__((noinline)) void select_pairs() {
    std::swap(sources_, shard_.active_sources);
    const std::span<const ActiveSource> sources = sources_;
    shard_.active_sources.clear();
    shard_.active_sources.reserve_tail(sources.size());
    if (kHasCrossingGates) shard_.state->waiting_sources.reserve_tight_tail(sources.size());
    prefetch_branches(get_batch(sources, 0));
    double* values = values_.reset_size(sources.size());
#pragma GCC unroll 8
    for (const ActiveSource& source : sources) *values++ = *source.value;
    for (size_t first = 0; first < sources.size(); first += ValueBatch::kSize) {
      prefetch_branches(get_batch(sources, first + ValueBatch::kSize));
      select_batch(first);
      advance_sources<kHasCrossingGates>(*next_batch_);
      advance_batches();
    }
  }

  // Finds the partners that the selected pairs lack. Returns false if the index is too full.
  __attribute__((noinline)) bool resolve_partners() {
    const BranchList& list = *shard_.list;
    std::ranges::transform(unresolved_indices_, source_ids_.reset_size(unresolved_indices_.size()),
                           [&](uint32_t index) { return list.records[sources_[index].record].id; });
    shard_.store->prefetch_keys(source_ids_);
    advance_batches();
    for (const uint32_t index : unresolved_indices_) {
      if (is_rotated(index)) continue;
      const ActiveSource& source = sources_[index];
      const SourceRecord& record = list.records[source.record];
      shard_.builder.load_record(record);
      shard_.builder.request_expected_partners(
          source, shard_.state->sources[source.record].first_branch + record.get_branch_count());
    }
    return shard_.builder.flush_requests();
  }

  // Rotates the remaining pairs. All rotations append to OpenShard::grown_partners.
  __attribute__((noinline)) void rotate_pairs() {
    size_t count = 0;
    for (const uint32_t index : unresolved_indices_) {
      if (is_rotated(index)) continue;
      sources_[count] = sources_[index];
      values_[count++] = values_[index];
    }
    unresolved_indices_.clear();
    sources_.set_end(sources_.data() + count);
    for (size_t first = 0; first < count; first += ValueBatch::kSize) {
      select_batch(first);
      advance_batches();
    }
    advance_batches();
  }

 private:
  // The next branches of consecutive sources.
  struct PairBatch {
    template <typename T>
    using Column = std::array<T, ValueBatch::kSize>;
    ValueBatch sources;
    ValueBatch partners;
    Column<uint64_t> partner_ids{};
    Column<double*> partner_addresses{};
    Column<uint64_t> branch_bits{};
    Column<double> tangents{};
    Column<double> factors{};  // The sources' deferred cosines after the gate.
    Column<uint64_t> orbit_sizes{};
    std::span<const ActiveSource> active_sources;
    uint64_t selected = 0;    // One bit for each pair that remains to be rotated.
    uint64_t unresolved = 0;  // Those without a cached partner.
  };

  // Whether the partner of an unresolved pair has selected and rotated it.
  [[nodiscard]] bool is_rotated(uint32_t index) const { return *sources_[index].value != values_[index]; }

  PAULIMESH_INLINE void prefetch_branches(std::span<const ActiveSource> sources) const {
    const Branch* branches = shard_.list->branches.data();
    prefetch_each(sources, [&](const ActiveSource& source) -> const void* { return &branches[source.branch].bits; });
  }

  // Fills `next_batch_` with the sources from `first` on.
  __attribute__((noinline)) void select_batch(size_t first) {
    const Branch* branches = shard_.list->branches.data();
    const FrameTable::Angle* angles = shard_.angles;
    PairBatch& batch = *next_batch_;
    const std::span sources = batch.active_sources = get_batch<ActiveSource>(sources_, first);
    // No address of a store depends on the test, which would make the later loads wait for it.
#pragma GCC unroll 4
    for (size_t index = 0, count = sources.size(); index < count; ++index) {
      const ActiveSource& source = sources[index];
      const Branch& branch = branches[source.branch];
      const uint64_t bits = branch.bits;
      const FrameTable::Angle& angle = angles[bits & Branch::kGateMask];
      batch.partner_ids[index] = branch.partner;
      batch.branch_bits[index] = bits;
      batch.factors[index] = source.factor;
      batch.orbit_sizes[index] = source.weight;
      batch.tangents[index] = angle.tangent;
      sines_[index] = angle.sine;
      cosines_[index] = angle.cosine;
    }
    const Truncation truncation = shard_.terms.truncation;
    const double* source_values = &values_[first];
    uint64_t selected = 0;
    uint64_t unresolved = 0;
    for (size_t index = 0; index < sources.size(); index += kRealsPerVector) {
      const auto values = load_value<Reals>(source_values + index);
      const auto factors = load_value<Reals>(&batch.factors[index]);
      selected |= passes_branch_test(get_absolute(values) * factors, load_value<Reals>(&sines_[index]), truncation)
                  << index;
      unresolved |= find_equal(load_value<Words>(&batch.partner_ids[index]), Words{} + kNoTerm) << index;
      store_value(&batch.sources.old_values[index], values);
      store_value(&batch.factors[index], factors * load_value<Reals>(&cosines_[index]));
    }
    selected &= UINT64_MAX >> (64 - sources.size());
    batch.selected = selected;
    batch.unresolved = selected & unresolved;
  }

  // Appends the sources of `batch` that have further gates to OpenShard::active_sources or to the waiting sources.
  template <bool kHasCrossingGates>
  PAULIMESH_INLINE void advance_sources(const PairBatch& batch) const {
    const Neighborhood* neighborhood = shard_.context->neighborhood;
    const Branch* branches = shard_.list->branches.data();
    const FrameTable::Angle* angles = shard_.angles;
    ActiveSource* active_end = shard_.active_sources.end();
    ActiveSource* waiting_end = shard_.state->waiting_sources.end();
    uint64_t remote = 0;
    const std::span sources = batch.active_sources;
#pragma GCC unroll 4
    for (size_t index = 0, count = sources.size(); index < count; ++index) {
      const ActiveSource& source = sources[index];
      const uint32_t next_branch = source.branch + 1;
      size_t is_active = next_branch != source.end_branch;
      const auto write_advanced_source = [&](ActiveSource* target) {
        *target = source;
        target->factor = batch.factors[index];
        target->branch = next_branch;
      };
      if constexpr (kHasCrossingGates) {
        const FrameTable::Angle& angle = angles[batch.branch_bits[index] & Branch::kGateMask];
        const size_t is_waiting = ShardStage::starts_stage(
            angles[branches[source.branch + is_active].get_gate()].is_crossing, angle.is_crossing);
        remote |= static_cast<uint64_t>(neighborhood->is_remote(source.label ^ angle.label)) << index;
        write_advanced_source(waiting_end);
        waiting_end += is_active & is_waiting;
        is_active &= ~is_waiting;
      }
      write_advanced_source(active_end);
      active_end += is_active;
    }
    // The source of an announced pair is pending, and its NaN fails the test.
    if ((remote & batch.selected) != 0) throw std::logic_error("a selected crossing branch was not announced");
    shard_.active_sources.set_end(active_end);
    shard_.state->waiting_sources.set_end(waiting_end);
  }

  // Starts to load the partners of `next_batch_`, rotates `loaded_batch_`, and exchanges the two.
  __attribute__((noinline)) void advance_batches() {
    const TermStore& store = *shard_.store;
    PairBatch& next = *next_batch_;
    const ActiveSource* sources = next.active_sources.data();
    next.selected &= ~next.unresolved;
    visit_bits(std::exchange(next.unresolved, 0), [&](size_t index) {
      unresolved_indices_.push_back(static_cast<uint32_t>(sources + index - sources_.data()));
    });
    visit_bits(next.selected, [&](size_t index) {
      prefetch_address(next.partner_addresses[index] = store.get_value(static_cast<TermId>(next.partner_ids[index])));
      prefetch_address(sources[index].value);
    });
    if (loaded_batch_->selected != 0)
      shard_.is_unfolded ? rotate_batch<true>(*loaded_batch_) : rotate_batch<false>(*loaded_batch_);
    std::swap(next_batch_, loaded_batch_);
  }

  template <bool kIsUnfolded>
  __attribute__((noinline)) void rotate_batch(PairBatch& batch) {
    const BranchList& list = *shard_.list;
    if constexpr (kIsUnfolded) unfold_partners(batch);
    visit_bits(batch.selected,
               [&](size_t index) { batch.partners.old_values[index] = *batch.partner_addresses[index]; });
    const auto [candidates, grown] = compute_rotations(batch);
    const uint64_t rotated = write_pairs(batch, candidates & std::exchange(batch.selected, 0));
    shard_.totals.branch_count += std::popcount(rotated);
    const auto get_partner_id = [&](size_t index) { return static_cast<TermId>(batch.partner_ids[index]); };
    if constexpr (!kIsUnfolded) {
      shard_.account_changes(batch.sources, rotated, batch.orbit_sizes.data(),
                             [&](size_t index) { return list.records[batch.active_sources[index].record].id; });
      shard_.account_changes(batch.partners, rotated, batch.orbit_sizes.data(), get_partner_id);
    }
    const bool is_last_layer = shard_.layer + 1 == shard_.get_table().get_layers().size();
    visit_bits(grown & rotated, [&](size_t index) {
      const ActiveSource& source = batch.active_sources[index];
      const auto remaining_count = static_cast<uint16_t>(source.end_branch - source.branch - 1);
      if (is_last_layer && remaining_count == 0) return;
      shard_.grown_partners.push_back({batch.partner_addresses[index], get_partner_id(index), remaining_count});
    });
  }

  // Replaces the addresses of the partners' stored terms with those of their strings.
  PAULIMESH_INLINE void unfold_partners(PairBatch& batch) const {
    const OrbitPosition* positions = shard_.list->positions.data();
    UnfoldedValues& unfolded_values = shard_.state->unfolded_values;
    const std::span sources = batch.active_sources;
    visit_bits(batch.selected, [&](size_t index) {
      unfolded_values.prefetch_value(batch.partner_addresses[index], index / 2);
      prefetch_address(&positions[sources[index].branch]);
    });
    visit_bits(batch.selected, [&](size_t index) {
      double*& address = batch.partner_addresses[index];
      address = unfolded_values.find_value(static_cast<TermId>(batch.partner_ids[index]), address,
                                           positions[sources[index].branch], sources[index].weight);
    });
  }

  // Sets the new values. Returns one bit for each candidate of write_pairs, and one for each partner that may have to
  // become active. PairWeights and AddendRounding have the scalar form.
  PAULIMESH_INLINE std::pair<uint64_t, uint64_t> compute_rotations(PairBatch& batch) const {
    const size_t count = batch.active_sources.size();
    const AddendRounding rounding = shard_.context->rounding;
    const Reals source_threshold = Reals{} + shard_.context->source_threshold;
    const Reals active_threshold = source_threshold * (1 + 2 * kFactorMargin);
    uint64_t candidates = 0;
    uint64_t grown = 0;
    for (size_t first = 0; first < count; first += kRealsPerVector) {
      const auto bits = load_value<Words>(&batch.branch_bits[first]);
      const Reals ratios = Branch::kRatioOffset - Reals(bits >> Branch::kRatioShift | std::bit_cast<uint64_t>(2.0));
      const Reals inverses = 1 / ratios;
      const uint64_t is_inverse = ~find_equal(bits & Branch::kInverseBit, Words{});
      const Reals partner_ratios = select_reals(is_inverse, inverses, ratios);
      const Reals source_ratios = select_reals(is_inverse, ratios, inverses);
      const auto tangents = Reals(load_value<Words>(&batch.tangents[first]) ^ bits / Branch::kNegativeBit << 63);
      const auto sources = load_value<Reals>(&batch.sources.old_values[first]);
      const auto partners = load_value<Reals>(&batch.partners.old_values[first]);

      // A partner that is clearly larger has selected the pair too, and rotates it.
      candidates |= find_greater(get_absolute(sources) * (1 + kFactorMargin), get_absolute(partners) * partner_ratios)
                    << first;

      const Reals new_partners = partners + compute_addends(rounding, tangents * source_ratios, sources);
      store_value(&batch.sources.new_values[first],
                  sources - compute_addends(rounding, tangents * partner_ratios, partners));
      store_value(&batch.partners.new_values[first], new_partners);
      // A partner that was above `active_threshold` is active already.
      const Reals partner_factors = load_value<Reals>(&batch.factors[first]) * partner_ratios;
      grown |= (find_greater(get_absolute(new_partners) * partner_factors, source_threshold) &
                ~find_greater(get_absolute(partners) * partner_factors, active_threshold))
               << first;
    }
    return {candidates, grown};
  }

  // Returns the pairs that were written. If both strings of a pair are candidates, the later one finds its value
  // changed.
  [[nodiscard]] static PAULIMESH_INLINE uint64_t write_pairs(const PairBatch& batch, uint64_t candidates) {
    visit_bits(candidates, [&](size_t index) {
      if (*batch.active_sources[index].value == batch.sources.old_values[index]) [[likely]] {
        *batch.active_sources[index].value = batch.sources.new_values[index];
        *batch.partner_addresses[index] = batch.partners.new_values[index];
      } else {
        candidates ^= uint64_t{1} << index;
      }
    });
    return candidates;
  }

  static PAULIMESH_INLINE Reals select_reals(uint64_t bits, Reals if_set, Reals if_clear) {
    return Reals(add_where(bits, Words(if_clear), Words(if_set) - Words(if_clear)));
  }
  static PAULIMESH_INLINE Reals round_values(const RoundingGrid& grid, Reals values) {
    return get_absolute(values) <= grid.limit ? values + grid.offset - grid.offset : values;
  }
  static PAULIMESH_INLINE Reals compute_addends(const AddendRounding& rounding, Reals weights, Reals operands) {
    return round_values(rounding.addends, weights * round_values(rounding.operands, operands));
  }

  std::array<PairBatch, 2> batches_;
  PairBatch* next_batch_ = &batches_.front();
  PairBatch* loaded_batch_ = &batches_.back();
  alignas(kCacheLineBytes) std::array<double, ValueBatch::kSize> sines_{};  // These two are those of select_batch.
  std::array<double, ValueBatch::kSize> cosines_{};

  OpenShard& shard_;
  Buffer<ActiveSource> sources_;         // Of the current sub-round.
  Buffer<double> values_;                // Of `sources_`, at its start.
  Buffer<uint32_t> unresolved_indices_;  // In `sources_`, of the selected pairs without a cached partner.
  Buffer<TermId> source_ids_;            // Of those pairs.
};

}  // namespace paulimesh::PAULIMESH_TARGET

#pragma once

#include "engine/orbit_rounds/open_shard.h"

namespace paulimesh::PAULIMESH_TARGET {

// Runs one sub-round of the open shard at a time: selects pairs, finds their partners, and rotates them.
class PairRotator {
 public:
  explicit PairRotator(OpenShard& shard)
      : shard_(shard), selected_(shard.terms.budget), unresolved_pairs_(shard.terms.budget) {}

  // Tests each active source against its next gate. With kHasCrossingGates, it skips the pairs with a remote partner,
  // and the sources that have completed the stage move to ShardState::waiting_sources.
  template <bool kHasCrossingGates>
  __attribute__((noinline)) void select_pairs() {
    const TermStore& store = *shard_.store;
    const Neighborhood* neighborhood = shard_.context->neighborhood;
    const Branch* branches = shard_.list->branches.data();
    const FrameTable::Angle* angles = shard_.angles;
    const Truncation truncation = shard_.terms.truncation;
    const std::span<const ActiveSource> sources = shard_.active_sources;
    SelectedPair* selected_end = selected_.reset_size(sources.size());
    ActiveSource* active_end = shard_.active_sources.begin();
    Buffer<ActiveSource>& waiting = shard_.state->waiting_sources;
    ActiveSource* waiting_end = kHasCrossingGates ? waiting.reserve_tight_tail(sources.size()) : nullptr;
    uint32_t unannounced_count = 0;
    for (size_t index = 0; index < sources.size(); ++index) {
      const ActiveSource& later = sources[std::min(index + kSelectionDistance, sources.size() - 1)];
      prefetch_address(later.value);
      prefetch_address(&branches[later.branch].bits);
      const ActiveSource source = sources[index];
      const Branch& branch = branches[source.branch];
      const FrameTable::Angle& angle = angles[branch.get_gate()];
      const double value = *source.value;
      const double next_factor = source.factor * angle.cosine;
      const auto write_advanced_source = [&](ActiveSource* target) {
        *target = source;
        target->factor = next_factor;
        target->branch = source.branch + 1;
      };
      uint32_t is_selected = passes_branch_test(std::abs(value) * source.factor, angle.sine, truncation);
      uint32_t is_active = source.branch + 1 != source.end_branch;
      if constexpr (kHasCrossingGates) {
        const uint32_t is_waiting =
            ShardStage::starts_stage(angles[(&branch)[is_active].get_gate()].is_crossing, angle.is_crossing);
        // The source of an announced pair is pending, and its NaN fails the test.
        unannounced_count += is_selected & neighborhood->is_remote(source.label ^ angle.label);
        write_advanced_source(waiting_end);
        waiting_end += is_active & is_waiting;
        is_active &= ~is_waiting;
      }
      double* stored_partner = store.get_columns(branch.partner & -is_selected);
      prefetch_address(stored_partner);
      write_advanced_source(selected_end);
      selected_end->source_value = value;
      selected_end->stored_partner = stored_partner;
      selected_end += is_selected;
      write_advanced_source(active_end);
      active_end += is_active;
    }
    selected_.set_end(selected_end);
    shard_.active_sources.set_end(active_end);
    if constexpr (kHasCrossingGates) {
      waiting.set_end(waiting_end);
      if (unannounced_count != 0) throw std::logic_error("a selected crossing branch was not announced");
    }
  }

  // Finds the partners that the selected pairs lack. Returns false if the index is too full.
  __attribute__((noinline)) bool resolve_partners() {
    const BranchList& list = *shard_.list;
    const double* no_partner = shard_.store->get_columns(kNoTerm);
    unresolved_pairs_.clear();
    for (const SelectedPair& pair : selected_) {
      if (pair.stored_partner != no_partner) [[likely]]
        continue;
      unresolved_pairs_.push_back(static_cast<uint32_t>(&pair - selected_.data()));
      const SourceRecord& record = list.records[pair.record];
      shard_.builder.load_record(record);
      shard_.builder.request_partner(pair.branch - 1);
      shard_.builder.request_expected_partners(
          pair, shard_.state->sources[pair.record].first_branch + record.get_branch_count());
    }
    if (!shard_.builder.flush_requests()) return false;
    for (const uint32_t index : unresolved_pairs_)
      selected_[index].stored_partner = shard_.store->get_columns(list.branches[selected_[index].branch - 1].partner);
    return true;
  }

  // Consumes the selected pairs, and appends to OpenShard::grown_partners.
  template <bool kIsUnfolded>
  __attribute__((noinline)) void rotate_pairs() {
    const BranchList& list = *shard_.list;
    // The stages of other shards have evicted these from the processor's cache.
    for (size_t index = 0; kIsUnfolded && shard_.context->neighborhood != nullptr && index < selected_.size();
         ++index) {
      shard_.state->unfolded_values.prefetch_value(selected_[index].stored_partner, index / 2);
      prefetch_address(&list.positions[selected_[index].branch - 1]);
    }
    const bool is_last_layer = shard_.layer + 1 == shard_.get_table().get_layers().size();
    for (size_t first = 0; first < selected_.size(); first += ValueBatch::kSize) {
      const std::span pairs(&selected_[first], std::min(ValueBatch::kSize, selected_.size() - first));
      load_pairs<kIsUnfolded>(pairs);
      const auto [candidates, grown] = compute_rotations(pairs.size());
      const uint64_t rotated = write_pairs(candidates);
      shard_.totals.branch_count += std::popcount(rotated);
      if constexpr (!kIsUnfolded) {
        shard_.account_changes(sources_, rotated, orbit_sizes_.data(),
                               [&](size_t index) { return list.records[pairs[index].record].id; });
        shard_.account_changes(partners_, rotated, orbit_sizes_.data(),
                               [&](size_t index) { return list.branches[pairs[index].branch - 1].partner; });
      }
      visit_bits(grown & rotated, [&](size_t index) {
        const Branch& branch = list.branches[pairs[index].branch - 1];
        const auto remaining_count = static_cast<uint16_t>(pairs[index].end_branch - pairs[index].branch);
        if (is_last_layer && remaining_count == 0) return;
        shard_.grown_partners.push_back({partners_.addresses[index], branch.partner, remaining_count});
      });
    }
    selected_.clear();
  }

 private:
  static constexpr size_t kSelectionDistance = 2 * kPrefetchDistance;

  // The source has already advanced past the branch of the pair.
  struct SelectedPair : ActiveSource {
    double source_value;
    double* stored_partner;
  };

  template <bool kIsUnfolded>
  PAULIMESH_INLINE void load_pairs(std::span<const SelectedPair> pairs) {
    const Branch* branches = shard_.list->branches.data();
    const OrbitPosition* positions = shard_.list->positions.data();
    const FrameTable::Angle* angles = shard_.angles;
    UnfoldedValues& unfolded_values = shard_.state->unfolded_values;
    for (size_t index = 0; index < pairs.size(); ++index) {
      const SelectedPair& pair = pairs[index];
      const Branch& branch = branches[pair.branch - 1];
      double* partner = pair.stored_partner;
      if constexpr (kIsUnfolded)
        partner = unfolded_values.find_value(branch.partner, partner, positions[pair.branch - 1], pair.weight);
      sources_.addresses[index] = pair.value;
      sources_.old_values[index] = pair.source_value;
      partners_.addresses[index] = partner;
      partners_.old_values[index] = *partner;
      branch_bits_[index] = branch.bits;
      tangents_[index] = angles[branch.get_gate()].tangent;
      factors_[index] = pair.factor;
      orbit_sizes_[index] = pair.weight;
    }
  }

  // Sets the new values. Returns one bit for each candidate of write_pairs, and one for each partner that may have to
  // become active. PairWeights and AddendRounding have the scalar form.
  PAULIMESH_INLINE std::pair<uint64_t, uint64_t> compute_rotations(size_t count) {
    const AddendRounding rounding = shard_.context->rounding;
    const Reals source_threshold = Reals{} + shard_.context->source_threshold;
    const Reals active_threshold = source_threshold * (1 + 2 * kFactorMargin);
    uint64_t candidates = 0;
    uint64_t grown = 0;
    for (size_t first = 0; first < count; first += kRealsPerVector) {
      const auto bits = load_value<Words>(&branch_bits_[first]);
      const Reals ratios = Branch::kRatioOffset - Reals(bits >> Branch::kRatioShift | std::bit_cast<uint64_t>(2.0));
      const Reals inverses = 1 / ratios;
      const uint64_t is_inverse = ~find_equal(bits & Branch::kInverseBit, Words{});
      const Reals partner_ratios = select_reals(is_inverse, inverses, ratios);
      const Reals source_ratios = select_reals(is_inverse, ratios, inverses);
      const auto tangents = Reals(load_value<Words>(&tangents_[first]) ^ bits / Branch::kNegativeBit << 63);
      const auto sources = load_value<Reals>(&sources_.old_values[first]);
      const auto partners = load_value<Reals>(&partners_.old_values[first]);

      // A partner that is clearly larger has selected the pair too, and rotates it.
      candidates |= find_greater(get_absolute(sources) * (1 + kFactorMargin), get_absolute(partners) * partner_ratios)
                    << first;

      const Reals new_partners = partners + compute_addends(rounding, tangents * source_ratios, sources);
      store_value(&sources_.new_values[first],
                  sources - compute_addends(rounding, tangents * partner_ratios, partners));
      store_value(&partners_.new_values[first], new_partners);
      // A partner that was above `active_threshold` is active already.
      const Reals partner_factors = load_value<Reals>(&factors_[first]) * partner_ratios;
      grown |= (find_greater(get_absolute(new_partners) * partner_factors, source_threshold) &
                ~find_greater(get_absolute(partners) * partner_factors, active_threshold))
               << first;
    }
    return {candidates & UINT64_MAX >> (64 - count), grown};
  }

  // Returns the pairs that were written. If both strings of a pair are candidates, the later one finds its value
  // changed.
  [[nodiscard]] PAULIMESH_INLINE uint64_t write_pairs(uint64_t candidates) const {
    visit_bits(candidates, [&](size_t index) {
      if (*sources_.addresses[index] == sources_.old_values[index]) [[likely]] {
        *sources_.addresses[index] = sources_.new_values[index];
        *partners_.addresses[index] = partners_.new_values[index];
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

  // One batch of pairs.
  ValueBatch sources_;
  ValueBatch partners_;
  std::array<uint64_t, ValueBatch::kSize> branch_bits_{};
  std::array<double, ValueBatch::kSize> tangents_{};
  std::array<double, ValueBatch::kSize> factors_{};  // The sources' deferred cosines after the gate.
  std::array<uint64_t, ValueBatch::kSize> orbit_sizes_{};

  OpenShard& shard_;
  Buffer<SelectedPair> selected_;
  Buffer<uint32_t> unresolved_pairs_;  // Indices into `selected_`.
};

}  // namespace paulimesh::PAULIMESH_TARGET

#pragma once

#include "engine/kernels/key_kernel.h"

namespace paulimesh::PAULIMESH_TARGET {

// The gates of a round that one key anticommutes with.
class GateList {
 public:
  GateList(const RoundContext& context, const KeyKernel& keys, const uint64_t* words, SizeClass size_class)
      : context_(context) {
    const RoundTable& round = context.round;
    keys.list_rows(words, size_class, rows_);
    evaluate_mask(context.window.masks, rows_, round.first_word + round.word_count, mask_);
    uint16_t* end = gate_indices_.data();
    for (uint32_t word = 0; word < round.word_count; ++word) {
      end = append_bit_positions(mask_.words[round.first_word + word], word * 64, end);
    }
    gate_count_ = static_cast<uint32_t>(end - gate_indices_.data());
    if (gate_count_ == 0) return;

    // With h from has_imaginary_phase, i G P is the partner's string times -(-1)^(reordering + (h(G) or h(P))).
    evaluate_mask(round.reordering_signs, rows_, round.word_count, negative_gates_);
    const uint64_t is_imaginary =
        -static_cast<uint64_t>(keys.has_imaginary_phase(context.algebra, words, size_class, rows_));
    for (uint32_t word = 0; word < round.word_count; ++word) {
      negative_gates_.words[word] ^= ~(round.imaginary_generators[word] | is_imaginary);
    }
  }

  [[nodiscard]] std::span<const uint16_t> get_gate_indices() const { return {gate_indices_.data(), gate_count_}; }
  [[nodiscard]] Label get_label() const { return evaluate_scalar(*context_.routing->labels, rows_); }
  [[nodiscard]] Attenuation get_attenuation_before_round() const {
    return sum_attenuations(context_.window, context_.round.earlier_rounds, mask_);
  }
  [[nodiscard]] bool is_crossing(uint32_t gate_index) const {
    return (context_.routing->crossing_gates[gate_index / 64] >> (gate_index % 64) & 1) != 0;
  }
  [[nodiscard]] GateItem make_item(uint32_t gate_index) const {
    return static_cast<GateItem>(gate_index |
                                 (negative_gates_.words[gate_index / 64] >> (gate_index % 64) & 1) * kNegativeGateFlag);
  }
  // Returns the attenuation of the partner under `gate`, less that of this key.
  [[nodiscard]] Attenuation get_attenuation_change(const GateTable& gate) const {
    Attenuation change = gate.neighbor_attenuation;
    const NeighborGroup* groups = context_.round.neighbor_groups.data() + gate.first_neighbor_group;
    for (const NeighborGroup& group : std::span(groups, gate.neighbor_group_count)) {
      change -= std::popcount(mask_.words[group.word] & group.bits) * group.doubled_attenuation;
    }
    return change;
  }

 private:
  const RoundContext& context_;
  uint32_t gate_count_;
  GateMask mask_;
  GateMask negative_gates_;
  std::array<uint16_t, kMaxRoundGateCount + 64> gate_indices_;
  KeyRows rows_;
};

// Adds terms to a lane.
template <uint32_t kColumnCount>
class Activator {
 public:
  Activator(const RoundContext& context, const KeyKernel& keys, Lane& lane)
      : context_(context), keys_(keys), lane_(lane) {}

  // Makes the term run through the gates from `first_gate_index` on, unless it cannot branch at any of them.
  void activate_term(TermId id, uint32_t first_gate_index) const {
    const TermStore& store = context_.table.get_store();
    ActiveTerm term{store.get_columns(id),    0, id, static_cast<uint32_t>(lane_.items.size()),
                    store.get_size_class(id), 0};
    if (!(get_magnitude<kColumnCount>(term.columns) * context_.round.max_strength > context_.truncation.branch_cutoff))
      return;
    const GateList list(context_, keys_, store.get_key_words(id), term.size_class);
    std::span<const uint16_t> gate_indices = list.get_gate_indices();
    if (gate_indices.empty() || gate_indices.back() < first_gate_index) return;

    const GateTable* gates = context_.round.gates.data();
    term.attenuation = list.get_attenuation_before_round();
    for (; gate_indices.front() < first_gate_index; gate_indices = gate_indices.subspan(1)) {
      term.attenuation += gates[gate_indices.front()].constants.attenuation;
    }
    GateItem* items = lane_.items.reserve_tail(gate_indices.size());
    Attenuation* changes = lane_.attenuation_changes.reserve_tail(gate_indices.size());
    for (size_t index = 0; index < gate_indices.size(); ++index) {
      items[index] = list.make_item(gate_indices[index]);
      changes[index] = list.get_attenuation_change(gates[gate_indices[index]]);
    }
    items[gate_indices.size() - 1] |= kLastGateFlag;
    lane_.items.set_end(items + gate_indices.size());
    lane_.attenuation_changes.set_end(changes + gate_indices.size());

    if (context_.routing != nullptr) {
      term.label = list.get_label();
      uint32_t crossing_count = 0;
      for (size_t index = 0; index < gate_indices.size(); ++index) {
        const uint32_t is_crossing = list.is_crossing(gate_indices[index]) ? 1 : 0;
        items[index] |= is_crossing * kCrossingGateFlag;
        crossing_count += is_crossing;
      }
      lane_.max_crossing_count = std::max(lane_.max_crossing_count, crossing_count);
    }
    lane_.running.push_back(term);
  }

 private:
  const RoundContext& context_;
  const KeyKernel& keys_;
  Lane& lane_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

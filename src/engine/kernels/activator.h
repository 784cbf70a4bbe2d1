#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "engine/kernels/kernels.h"
#include "engine/kernels/key_kernel.h"

namespace paulimesh::PAULIMESH_TARGET {

// For a batch of keys, the gates of a round that each anticommutes with.
class GateLists {
 public:
  // Appends the lists, without kLastGateFlag, to `items`.
  GateLists(const RoundContext& context, const KeyKernel& keys, std::span<const StoredKey> batch, Workspace& workspace,
            Buffer<GateItem>& items)
      : context_(context), rows_(keys, batch, workspace.key_rows) {
    const RoundTable& round = context.round;
    rows_.evaluate_masks(context.scaling_span.masks, round.first_word + round.word_count, masks_.data());
    std::array<GateMask, kKeyBatchSize> signs;
    rows_.evaluate_masks(round.reordering_signs, round.word_count, signs.data());
    std::array<uint64_t, kKeyBatchSize> is_imaginary;
    for (size_t index = 0; index < batch.size(); ++index) {
      is_imaginary[index] =
          -static_cast<uint64_t>(keys.has_imaginary_phase(context.algebra, batch[index], rows_.get_rows(index).data()));
    }

    const std::array<uint64_t, kMaxRoundWordCount> crossing_gates =
        context.routing != nullptr ? context.routing->crossing_gates : std::array<uint64_t, kMaxRoundWordCount>{};
    const uint32_t first_word = round.first_word;
    // The gates before the range stay in the lists, because they count toward the attenuation.
    const uint32_t word_count = (context.gates.end + 63) / 64;
    const uint64_t last_word_gates = UINT64_MAX >> (word_count * 64 - context.gates.end);
    GateItem* end = items.reserve_tail(batch.size() * round.gates.size());
    const GateItem* begin = items.data();
    item_offsets_[0] = static_cast<uint32_t>(end - begin);
    for (size_t index = 0; index < batch.size(); ++index) {
      masks_[index].words[first_word + word_count - 1] &= last_word_gates;
      for (uint32_t word = 0; word < word_count; ++word) {
        // With h from has_imaginary_phase, i G P is the partner's string times -(-1)^(reordering + (h(G) or h(P))).
        const uint64_t negative_gates =
            signs[index].words[word] ^ ~(round.imaginary_generators[word] | is_imaginary[index]);
        end = append_gate_items(masks_[index].words[first_word + word], word * 64, negative_gates, crossing_gates[word],
                                end);
      }
      item_offsets_[index + 1] = static_cast<uint32_t>(end - begin);
    }
    items.set_end(end);

    for (size_t index = 0; index < batch.size(); ++index) {
      attenuations_[index] =
          first_word == 0 ? 0 : sum_attenuations(context.scaling_span, round.earlier_rounds, masks_[index]);
    }
  }

  [[nodiscard]] uint32_t get_first_item(size_t index) const { return item_offsets_[index]; }
  [[nodiscard]] uint32_t get_end_item(size_t index) const { return item_offsets_[index + 1]; }
  [[nodiscard]] Attenuation get_attenuation_before_round(size_t index) const { return attenuations_[index]; }
  [[nodiscard]] Label get_label(size_t index) const {
    return evaluate_scalar(*context_.routing->labels, rows_.get_rows(index));
  }

  // For each item of the first `key_count` lists, stores the attenuation of the partner less that of the key.
  void compute_attenuation_changes(size_t key_count, const GateItem* items, Attenuation* changes) const {
    switch (context_.round.padded_group_count) {
      case 2:
        return sum_neighbor_groups<2>(key_count, items, changes);
      case 4:
        return sum_neighbor_groups<4>(key_count, items, changes);
      case 6:
        return sum_neighbor_groups<6>(key_count, items, changes);
      case 8:
        return sum_neighbor_groups<8>(key_count, items, changes);
      default:
        return sum_neighbor_groups<0>(key_count, items, changes);
    }
  }

 private:
  // kGroupCount is RoundTable::padded_group_count.
  template <size_t kGroupCount>
  void sum_neighbor_groups(size_t key_count, const GateItem* items, Attenuation* changes) const {
    // One loop over all items avoids a mispredicted loop exit for each key. It reads each item's mask from its result.
    for (size_t index = 0; index < key_count; ++index) {
      const Words address = Words{} + std::bit_cast<uint64_t>(masks_[index].words.data());
      uint32_t item = item_offsets_[index];
      do {
        for (size_t offset = 0; offset < 16; offset += kRealsPerVector) store_value(changes + item + offset, address);
        item += 16;
      } while (item < item_offsets_[index + 1]);
    }
    const GateTable* gates = context_.round.gates.data();
    const NeighborGroup* all_groups = context_.round.neighbor_groups.data();
    const size_t end_item = item_offsets_[key_count];
    for (size_t item = item_offsets_[0]; item < end_item; ++item) {
      const auto* mask = std::bit_cast<const uint64_t*>(changes[item]);
      const GateTable& gate = gates[items[item] & kGateIndexMask];
      const NeighborGroup* groups = all_groups + gate.first_neighbor_group;
      const size_t group_count = kGroupCount != 0 ? kGroupCount : gate.neighbor_group_count;
      Attenuation change = gate.neighbor_attenuation;
#pragma GCC unroll 8
      for (size_t group = 0; group < group_count; ++group) {
        change -= static_cast<uint64_t>(std::popcount(mask[groups[group].word] & groups[group].bits)) *
                  groups[group].doubled_attenuation;
      }
      changes[item] = change;
    }
  }

  // Appends an item for each set bit of `gates`, and returns the new end. It may overwrite 64 elements.
  static PAULIMESH_INLINE GateItem* append_gate_items(uint64_t gates, uint32_t first_index, uint64_t negative_gates,
                                                      uint64_t crossing_gates, GateItem* output) {
#if PAULIMESH_VECTOR_BYTES == 64
    // Each byte is a gate's position in the word, with the two flags in its high bits.
    static_assert(kNegativeGateFlag == 0x8000 && kCrossingGateFlag == 0x4000);
    auto bytes = load_value<__m512i>(kBytePositions.data());
    bytes = _mm512_mask_add_epi8(bytes, negative_gates, bytes, _mm512_set1_epi8(INT8_MIN));
    bytes = _mm512_mask_add_epi8(bytes, crossing_gates, bytes, _mm512_set1_epi8(0x40));
    const auto selected = Words(_mm512_maskz_compress_epi8(gates, bytes));
    const auto store_half = [&](Vector<uint64_t, 32> half, GateItem* destination) {
      const auto wide = Vector<uint16_t>(_mm512_cvtepu8_epi16(__m256i(half)));
      store_value(destination, ((wide | wide << 8) & 0xc03f) + static_cast<uint16_t>(first_index));
    };
    store_half(__builtin_shufflevector(selected, selected, 0, 1, 2, 3), output);
    if (std::popcount(gates) > 32) [[unlikely]]
      store_half(__builtin_shufflevector(selected, selected, 4, 5, 6, 7), output + 32);
    return output + std::popcount(gates);
#else
    for (; gates != 0; gates &= gates - 1) {
      const int bit = std::countr_zero(gates);
      *output++ = static_cast<GateItem>(first_index + bit + (negative_gates >> bit & 1) * kNegativeGateFlag +
                                        (crossing_gates >> bit & 1) * kCrossingGateFlag);
    }
    return output;
#endif
  }

  const RoundContext& context_;
  RowBatch rows_;
  std::array<GateMask, kKeyBatchSize> masks_;
  std::array<uint32_t, kKeyBatchSize + 1> item_offsets_;
  std::array<Attenuation, kKeyBatchSize> attenuations_;
};

// Adds terms to a term batch.
template <ColumnLayout kLayout>
class Activator {
 public:
  Activator(const RoundContext& context, const KeyKernel& keys, TermBatch& term_batch, Workspace& workspace)
      : context_(context),
        store_(context.table.get_store()),
        keys_(keys),
        term_batch_(term_batch),
        workspace_(workspace) {}

  // Makes each term run through its gates from Activation::first_gate_index on, unless it cannot branch at any of them.
  void activate_terms(std::span<const Activation> activations) const {
    const double max_strength = context_.round.max_strength;
    const Truncation truncation = context_.truncation;
    std::array<Activation, kKeyBatchSize> selected;
    std::array<StoredKey, kKeyBatchSize> keys;
    for (size_t next = 0, prefetched = 0; next < activations.size();) {
      for (; prefetched < std::min(next + 3 * kKeyBatchSize, activations.size()); ++prefetched) {
        prefetch_term(store_, activations[prefetched].id);
      }
      size_t count = 0;
      for (; count < kKeyBatchSize && next < activations.size(); ++next) {
        const TermId id = activations[next].id;
        selected[count] = activations[next];
        keys[count] = {store_.get_key_words(id), store_.get_size_class(id)};
        count += static_cast<size_t>(
            passes_branch_test(kLayout.get_magnitude(store_.get_columns(id)), max_strength, truncation));
      }
      activate_batch(selected.data(), {keys.data(), count});
    }
  }

 private:
  void activate_batch(const Activation* activations, std::span<const StoredKey> keys) const {
    const GateLists lists(context_, keys_, keys, workspace_, term_batch_.items);
    GateItem* items = term_batch_.items.data();
    if (!context_.round.neighbor_groups.empty()) {
      Buffer<Attenuation>& changes = term_batch_.attenuation_changes;
      changes.reserve_tail(term_batch_.items.size() - changes.size());
      changes.set_end(changes.data() + term_batch_.items.size());
      lists.compute_attenuation_changes(keys.size(), items, changes.data());
    }

    const GateTable* gates = context_.round.gates.data();
    ActiveTerm* output = term_batch_.running.reserve_tail(keys.size());
    for (size_t index = 0; index < keys.size(); ++index) {
      const uint32_t end_item = lists.get_end_item(index);
      uint32_t item = lists.get_first_item(index);
      Attenuation attenuation = lists.get_attenuation_before_round(index);
      for (; item < end_item && (items[item] & kGateIndexMask) < activations[index].first_gate_index; ++item) {
        attenuation += gates[items[item] & kGateIndexMask].constants.attenuation;
      }
      if (item == end_item) continue;
      items[end_item - 1] |= kLastGateFlag;
      const TermId id = activations[index].id;
      *output = {store_.get_columns(id), attenuation, id, item, 0, static_cast<uint16_t>(keys[index].size_class), 0};
      if (context_.routing != nullptr) output->label = lists.get_label(index);
      ++output;
    }
    term_batch_.running.set_end(output);
  }

  const RoundContext& context_;
  const TermStore& store_;
  const KeyKernel& keys_;
  TermBatch& term_batch_;
  Workspace& workspace_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

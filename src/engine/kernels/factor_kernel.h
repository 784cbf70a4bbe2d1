#pragma once

#include "engine/kernels/transposed_block.h"

namespace paulimesh::PAULIMESH_TARGET {

// A bound on the number of the scaling span's gates that a term of `size_class` anticommutes with.
inline uint64_t bound_gate_count(const ScalingContext& context, SizeClass size_class) {
  return context.scaling_span.bound_gate_count(context.table.get_format(), size_class);
}

// Finds the product of the scaling span's cosines for each term of a scaling pass. The factor is negated if the term
// may have an expectation value.
//
// Both follow from the key. If the scaling pass repeats the previous one, the older terms have their factors as codes,
// and only the keys of the new terms are gathered, from several blocks, and transposed.
class FactorKernel {
 public:
  FactorKernel(const ScalingContext& context, const KeyKernel& keys, Workspace& workspace)
      : context_(context), store_(context.table.get_store()), keys_(keys), workspace_(workspace) {}

  // Calls `visit_block` for each of `blocks` that has a term, with a number of slots that covers its terms and is a
  // multiple of 8, and with the factors of those slots.
  template <typename Visitor>
  void visit_blocks(std::span<const TermId> blocks, const Visitor& visit_block) {
    const FactorDictionaries* dictionaries = context_.dictionaries;
    for (SizeClass size_class = 0; size_class < kSizeClassCount; ++size_class) {
      const auto uses_codes = [&] {
        return dictionaries != nullptr &&
               (dictionaries->slot_factors || !dictionaries->by_size_class[size_class].has_overflowed());
      };
      for (size_t begin = 0, end = 0; begin < blocks.size(); begin = end) {
        end = uses_codes() ? begin + encode_new_terms(blocks.subspan(begin), size_class) : blocks.size();
        const bool has_codes = uses_codes();
        for (const TermId block : blocks.subspan(begin, end - begin)) {
          const uint32_t slot_count = store_.get_size_class(block) == size_class ? count_used_slots(block) : 0;
          if (slot_count == 0) continue;
          if (!has_codes)
            compute_key_factors(store_.get_key_words(block), store_.get_key_stride(block), size_class, slot_count);
          visit_block(block, slot_count, has_codes ? decode_factors(block, slot_count) : factors_.data());
        }
      }
    }
  }

 private:
  // So many blocks stay in a core's L2 cache between the gathering of their keys and their scaling.
  static constexpr size_t kMaxGatheredBlockCount = 16;

  [[nodiscard]] uint32_t count_used_slots(TermId block) const {
    const BlockBitmap& occupied = store_.get_bitmap(block);
    uint32_t slot_count = 0;
    for (uint32_t word = 0; word < occupied.size(); ++word) {
      if (occupied[word] != 0) slot_count = word * 64 + (std::bit_width(occupied[word]) + 7) / 8 * 8;
    }
    return slot_count;
  }

  const double* decode_factors(TermId block, uint32_t slot_count) {
    const auto& [dictionaries, slot_factors] = *context_.dictionaries;
    if (slot_factors) return slot_factors->get_factors(block);
    const FactorDictionary& dictionary = dictionaries[store_.get_size_class(block)];
    const FactorCode* codes = store_.get_factor_code(block);
    for (uint32_t slot = 0; slot < slot_count; ++slot) factors_[slot] = dictionary.get_factor(codes[slot]);
    return factors_.data();
  }

  // Sets `factors_`. The arguments are those of TransposedBlock.
  void compute_key_factors(const uint64_t* keys, size_t stride, SizeClass size_class, uint32_t key_count) {
    const TransposedBlock transposed(keys_, keys, stride, size_class, key_count, workspace_);
    alignas(kCacheLineBytes) std::array<Attenuation, kBlockSize> attenuations;
    transposed.sum_attenuations(context_.scaling_span, bound_gate_count(context_, size_class), attenuations.data());
    for (uint32_t first = 0; first < key_count; first += kRealsPerVector)
      store_value(&factors_[first], compute_factors(load_value<Words>(&attenuations[first])));
    if (context_.evaluator == nullptr) return;
    BlockBitmap diagonal_slots{};
    for (const ParitySet& checks : context_.evaluator->get_checks()) {
      const BlockBitmap rejected = transposed.find_odd_slots(checks);
      for (size_t word = 0; word < rejected.size(); ++word) diagonal_slots[word] |= ~rejected[word];
    }
    for (uint32_t first = 0; first < key_count; first += 64) {
      visit_bits(diagonal_slots[first / 64] & UINT64_MAX >> (64 - std::min(key_count - first, 64U)),
                 [&](size_t bit) { factors_[first + bit] = -factors_[first + bit]; });
    }
  }

  // Gives codes to the new terms of `size_class` in a nonempty prefix of `blocks`, and returns its length.
  size_t encode_new_terms(std::span<const TermId> blocks, SizeClass size_class) {
    auto& [dictionaries, slot_factors] = *context_.dictionaries;
    const size_t word_count = keys_.get_format().get_word_count(size_class);
    uint64_t* const keys = workspace_.gathered_keys.reset_size(kBlockSize * word_count);
    std::array<const uint64_t*, kBlockSize> stored_keys;
    std::array<FactorCode*, kBlockSize> codes;
    std::array<double*, kBlockSize> targets;  // Of the factors. Without `slot_factors`, they are not used.
    uint32_t key_count = 0;
    size_t index = 0;
    for (size_t gathered_count = 0; index < blocks.size() && gathered_count < kMaxGatheredBlockCount; ++index) {
      const TermId block = blocks[index];
      if (store_.get_size_class(block) != size_class) continue;
      FactorCode* block_codes = store_.get_factor_code(block);
      std::array<uint16_t, kBlockSize + 64> slots;
      uint16_t* slots_end = slots.data();
      for (uint32_t first = 0; first < kBlockSize; first += 64) {
        prefetch_address(block_codes + 4 * size_t{kBlockSize} + first);
        const uint64_t new_slots = store_.get_bitmap(block)[first / 64] & ~find_bytes_at_least(block_codes + first, 1);
        slots_end = append_bit_positions(new_slots, first, slots_end);
      }
      if (key_count + (slots_end - slots.data()) > kBlockSize) break;
      const uint64_t* block_keys = store_.get_key_words(block);
      const size_t stride = store_.get_key_stride(block);
      double* block_factors = slot_factors ? slot_factors->get_factors(block) : factors_.data();
      for (const uint16_t slot : std::span(slots.data(), slots_end)) {
        prefetch_address(stored_keys[key_count] = block_keys + slot * stride);
        targets[key_count] = block_factors + slot;
        codes[key_count++] = block_codes + slot;
      }
      ++gathered_count;
    }
    if (key_count == 0) return index;
    for (size_t key = 0; key < key_count; ++key) copy_key(stored_keys[key], word_count, keys + key * word_count);
    std::fill_n(keys + key_count * word_count, (kBlockSize - key_count) % 64 * word_count, 0);
    compute_key_factors(keys, word_count, size_class, key_count);
    for (uint32_t key = 0; key < key_count; ++key) {
      if (slot_factors) *targets[key] = factors_[key];
      *codes[key] = slot_factors ? kNoFactorCode + 1 : dictionaries[size_class].encode_factor(factors_[key]);
    }
    return index;
  }

  // A key has at least two words, so that overlapping pairs of words cover it without a library call.
  static PAULIMESH_INLINE void copy_key(const uint64_t* source, size_t word_count, uint64_t* target) {
    using WordPair = Vector<uint64_t, 16>;
    if (word_count > kPackedWordCount) [[unlikely]]
      std::copy_n(source, word_count, target);
    store_value(target, load_value<WordPair>(source));
    store_value(target + word_count - 2, load_value<WordPair>(source + word_count - 2));
  }

  const ScalingContext& context_;
  const TermStore& store_;
  const KeyKernel& keys_;
  Workspace& workspace_;
  alignas(kCacheLineBytes) std::array<double, kBlockSize> factors_;
};

}  // namespace paulimesh::PAULIMESH_TARGET

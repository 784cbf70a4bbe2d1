#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "engine/streaming/kernels/gathers.h"
#include "engine/streaming/kernels/stream_kernels.h"

namespace paulimesh::PAULIMESH_TARGET {

// Calls `function<kGateWordCount>(...)` for the gate word count `count` of a StreamedPass. It is a macro, because a
// lambda would be compiled without the target's instructions.
// NOLINTBEGIN(bugprone-macro-parentheses): the argument is the name of a template.
#define PAULIMESH_DISPATCH_GATE_WORDS(count, function, ...) \
  ((count) == 1   ? function<1>(__VA_ARGS__)                \
   : (count) == 2 ? function<2>(__VA_ARGS__)                \
   : (count) == 4 ? function<4>(__VA_ARGS__)                \
                  : function<kMaxRoundWordCount>(__VA_ARGS__))
// NOLINTEND(bugprone-macro-parentheses)

// kRealsPerVector elements of ActiveTermArrays.
template <size_t kGateWordCount>
struct ActiveTermVectors {
  // Returns one bit for each element that has a remaining gate, and arbitrary higher bits.
  [[nodiscard]] PAULIMESH_INLINE uint64_t find_unfinished_terms() const {
    Words remaining{};
    for (const Words word : gates) remaining |= word;
    return ~find_equal(remaining, Words{});
  }

  Words terms;
  Words attenuations;
  Words gates[kGateWordCount];  // NOLINT(modernize-avoid-c-arrays): std::array would drop the vector attribute.
};

// The addresses of ActiveTermArrays, which a loop can keep in registers.
template <size_t kGateWordCount>
struct ActiveTermView {
  using Vectors = ActiveTermVectors<kGateWordCount>;

  explicit ActiveTermView(const ActiveTermArrays& active)
      : terms(active.arrays[ActiveTermArrays::kTerms].data()),
        attenuations(active.arrays[ActiveTermArrays::kAttenuations].data()) {
    for (size_t word = 0; word < kGateWordCount; ++word)
      gates[word] = active.arrays[ActiveTermArrays::kFirstGateWord + word].data();
  }

  [[nodiscard]] PAULIMESH_INLINE Vectors load_terms(size_t first) const {
    Vectors vectors{load_value<Words>(terms + first), load_value<Words>(attenuations + first), {}};
    for (size_t word = 0; word < kGateWordCount; ++word) vectors.gates[word] = load_value<Words>(gates[word] + first);
    return vectors;
  }

  // Stores the elements that the low bits of `selected` select from index `count` on, and returns the new count.
  [[nodiscard]] PAULIMESH_INLINE size_t append_terms(size_t count, uint64_t selected, const Vectors& vectors) const {
    selected &= kAllElements;
    store_value(terms + count, compress_words(selected, vectors.terms));
    store_value(attenuations + count, compress_words(selected, vectors.attenuations));
    for (size_t word = 0; word < kGateWordCount; ++word)
      store_value(gates[word] + count, compress_words(selected, vectors.gates[word]));
    return count + std::popcount(selected);
  }

  uint64_t* terms;
  Attenuation* attenuations;
  std::array<uint64_t*, kGateWordCount> gates;
};

// Appends the sources that the low bits of `selected` select. The list has room for them.
PAULIMESH_INLINE void append_sources(SourceList& list, size_t& count, uint64_t selected, Words items, Words elements) {
  selected &= kAllElements;
  store_value(list.items.data() + count, compress_words(selected, items));
  store_value(list.elements.data() + count, compress_words(selected, elements));
  count += std::popcount(selected);
}

// Ends the list after `count` sources, and fills its last vector with valid indices.
PAULIMESH_INLINE void close_sources(SourceList& list, size_t count) {
  store_value(list.items.data() + count, Words{});
  store_value(list.elements.data() + count, Words{});
  list.count = count;
}

}  // namespace paulimesh::PAULIMESH_TARGET

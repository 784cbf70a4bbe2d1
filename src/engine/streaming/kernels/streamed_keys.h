#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "engine/streaming/kernels/gathers.h"
#include "engine/streaming/kernels/stream_kernels.h"

// Operations on the keys of streamed rounds, which have one bit for each mode.
namespace paulimesh::PAULIMESH_TARGET {

template <uint32_t kWordCount>
struct StreamedKey {
  std::array<uint64_t, kWordCount> words;

  static PAULIMESH_INLINE StreamedKey load_words(const void* address) { return load_value<StreamedKey>(address); }
  // Loads a key of `byte_count` bytes. The bytes of a short key after those are read, and replaced with zeros.
  static PAULIMESH_INLINE StreamedKey load_prefix(const char* address, size_t byte_count) {
    constexpr size_t kPartBytes = kWordCount == kMaxShortKeyWordCount ? std::min(sizeof(words), kVectorBytes) : 16;
    using Part = Vector<uint64_t, kPartBytes>;
    alignas(kCacheLineBytes) static constexpr auto kMasks = [] {
      std::array<uint8_t, 2 * sizeof(words)> masks{};
      std::fill_n(masks.begin(), sizeof(words), UINT8_MAX);
      return masks;
    }();
    StreamedKey key;
#pragma GCC unroll 8
    for (size_t byte = 0; byte < sizeof(words); byte += kPartBytes) {
      const size_t offset = byte < kMaxShortKeyWordCount * sizeof(uint64_t) || byte < byte_count ? byte : 0;
      store_value(&key.words[byte / sizeof(uint64_t)],
                  load_value<Part>(address + offset) & load_value<Part>(&kMasks[sizeof(words) - byte_count + byte]));
    }
    return key;
  }

  // Returns the index of the least element of kKeyByteCounts that covers all modes.
  [[nodiscard]] PAULIMESH_INLINE uint32_t get_size_index() const {
    static constexpr auto kIndices = [] {
      std::array<uint8_t, 64 * kWordCount + 1> indices{};  // By the number of leading zeros.
      for (size_t count = 0; count < indices.size(); ++count) {
        while (8 * kKeyByteCounts.at(indices[count]) + count < 64 * kWordCount) ++indices[count];
      }
      return indices;
    }();
    size_t zero_count = 0;
    for (const uint64_t word : words)
      zero_count = std::countl_zero(word) + (zero_count & -static_cast<size_t>(word == 0));
    return kIndices[zero_count];
  }
  [[nodiscard]] PAULIMESH_INLINE uint32_t count_modes() const {
    uint32_t count = 0;
    for (const uint64_t word : words) count += std::popcount(word);
    return count;
  }
  template <size_t kSize>
  [[nodiscard]] PAULIMESH_INLINE StreamedKey toggle_modes(const std::array<uint64_t, kSize>& modes) const {
    StreamedKey product;
    for (uint32_t word = 0; word < kWordCount; ++word) product.words[word] = words[word] ^ modes[word];
    return product;
  }
  [[nodiscard]] PAULIMESH_INLINE bool operator==(const StreamedKey& other) const {
    uint64_t difference = 0;
    for (uint32_t word = 0; word < kWordCount; ++word) difference |= words[word] ^ other.words[word];
    return difference == 0;
  }
};

// The hash of a batch's index. `Integer` is uint64_t or Words.
template <uint32_t kWordCount, typename Integer>
PAULIMESH_INLINE Integer hash_key_words(const Integer* words) {
  constexpr uint32_t kMultiplier = 0x9e3779b1;
  Integer sum{};
  uint32_t factor = 0x85ebca6b;
#pragma GCC unroll 16
  for (uint32_t word = 0; word < kWordCount; ++word) {
    sum += multiply_low_half(words[word], factor *= kMultiplier);
    sum += multiply_low_half(words[word] >> 32, factor *= kMultiplier);
  }
  const Integer product = multiply_low_half(sum ^ sum >> 32, kMultiplier);
  return product ^ product >> 32;
}

// kRealsPerVector keys, with one vector for each word.
template <uint32_t kWordCount>
struct KeyVectors {
  template <typename Getter>
  static PAULIMESH_INLINE KeyVectors gather_keys(const Getter& get_address) {
    KeyVectors keys;
#pragma GCC unroll 8
    for (uint32_t word = 0; word < kWordCount; word += 2) {
      const WordVectors pairs =
          gather_pairs([&](size_t lane) { return reinterpret_cast<const uint64_t*>(get_address(lane)) + word; });
      keys.words[word] = pairs.low;
      keys.words[word + 1] = pairs.high;
    }
    return keys;
  }
  static PAULIMESH_INLINE KeyVectors load_keys(const StreamedKey<kWordCount>* keys) {
    if constexpr (kWordCount == 2) {
      const WordVectors pairs = load_pairs(keys);
      return {pairs.low, pairs.high};
    } else {
      return gather_keys([&](size_t lane) { return keys + lane; });
    }
  }

  [[nodiscard]] PAULIMESH_INLINE Words count_modes() const {
    Words counts{};
    for (const Words word : words) counts += count_set_bits(word);
    return counts;
  }

  // Returns one bit for each key P for which i G P is minus the partner's string, as for kNegativeGateFlag. The
  // elements of `real_generators` are 0 if G has StreamedGate::kImaginaryFlag, and otherwise all ones.
  [[nodiscard]] PAULIMESH_INLINE uint64_t find_negative_branches(const KeyVectors& reordering_modes,
                                                                 Words real_generators, Algebra algebra) const {
    // The parity of these bits tells whether the string's phase is real.
    Words real_phases = Words{} + 2;
    if (algebra == Algebra::kMajorana) {
      real_phases ^= count_modes() & 2;
    } else {
      for (const Words word : words) real_phases ^= word & word >> 1 & 0x5555555555555555;
    }
    Words signs = real_phases & real_generators;
    for (uint32_t word = 0; word < kWordCount; ++word) signs ^= words[word] & reordering_modes.words[word];
    return find_equal(count_set_bits(signs) & 1, Words{} + 1);
  }

  Words words[kWordCount];  // NOLINT(modernize-avoid-c-arrays): std::array would drop the vector attribute.
};

}  // namespace paulimesh::PAULIMESH_TARGET

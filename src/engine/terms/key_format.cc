#include "engine/terms/key_format.h"

#include <xxhash.h>

#include <algorithm>

namespace paulimesh {

KeyFormat::KeyFormat(uint32_t mode_count, Algebra algebra)
    : mode_count_(mode_count),
      dense_word_count_((mode_count + 63) / 64),
      is_sparse_(dense_word_count_ > (algebra == Algebra::kMajorana ? 2 : kPackedWordCount)),
      field_bits_(std::max<uint32_t>(kMinFieldBits, (std::bit_width(mode_count) + 1) / 2 * 2)) {
  max_lengths_.fill(mode_count);
  for (SizeClass size_class = 0; size_class < kLongClass; ++size_class) {
    // A last field whose high bits are zero may extend past the stored words.
    const uint32_t bit_count = 64 * get_word_count(size_class);
    max_lengths_[size_class] =
        is_sparse_ ? std::min((bit_count + field_bits_ - 1) / field_bits_, 64 * kPackedWordCount / field_bits_)
                   : std::min(bit_count, mode_count);
  }
}

uint64_t KeyFormat::hash_words(const uint64_t* words, uint32_t word_count) {
  return XXH3_64bits(words, word_count * sizeof(uint64_t));
}

uint32_t KeyFormat::get_field(const PackedKey& key, uint32_t index) const {
  const uint32_t bit = index * field_bits_;
  uint64_t field = key.words[bit / 64] >> (bit % 64);
  if (bit % 64 + field_bits_ > 64) field |= key.words[bit / 64 + 1] << (64 - bit % 64);
  return field & ((1U << field_bits_) - 1);
}

void KeyFormat::set_field(PackedKey& key, uint32_t index, uint64_t field) const {
  const uint32_t bit = index * field_bits_;
  key.words[bit / 64] |= field << (bit % 64);
  if (bit % 64 + field_bits_ > 64) key.words[bit / 64 + 1] |= field >> (64 - bit % 64);
}

PackedKey KeyFormat::pack_dense_words(const uint64_t* words) const {
  PackedKey key{};
  if (!is_sparse_) {
    std::copy_n(words, dense_word_count_, key.words.begin());
    return key;
  }
  uint32_t length = 0;
  for (uint32_t word = 0; word < dense_word_count_; ++word) length += std::popcount(words[word]);
  if (length > max_lengths_[kLongClass - 1]) return make_long_key(words);
  for (uint32_t word = 0; word < dense_word_count_; ++word) {
    for (uint64_t bits = words[word]; bits != 0; bits &= bits - 1) {
      set_field(key, --length, word * 64 + std::countr_zero(bits) + 1);
    }
  }
  return key;
}

PackedKey KeyFormat::pack_modes(std::span<const Mode> modes, uint64_t* long_words) const {
  if (is_sparse_ && modes.size() <= max_lengths_[kLongClass - 1]) {
    PackedKey key{};
    uint64_t* output = key.words.data();
    uint64_t word = 0;
    uint32_t bit = 0;
    for (size_t index = modes.size(); index-- > 0;) {
      const uint64_t field = modes[index] + 1;
      word |= field << bit;
      bit += field_bits_;
      if (bit < 64) continue;
      *output++ = word;
      bit -= 64;
      word = field >> (field_bits_ - bit);
    }
    if (bit != 0) *output = word;
    return key;
  }
  std::fill_n(long_words, dense_word_count_, 0);
  for (const Mode mode : modes) long_words[mode / 64] |= uint64_t{1} << (mode % 64);
  return pack_dense_words(long_words);
}

void KeyFormat::unpack_dense_words(const PackedKey& key, uint64_t* words) const {
  if (!is_sparse_ || is_long(key)) {
    std::copy_n(get_words(key), dense_word_count_, words);
    return;
  }
  for (uint32_t index = 0; index < max_lengths_[kLongClass - 1]; ++index) {
    const uint32_t field = get_field(key, index);
    if (field == 0) break;
    words[(field - 1) / 64] |= uint64_t{1} << ((field - 1) % 64);
  }
}

PackedKey KeyFormat::toggle_modes(const PackedKey& key, std::span<const Mode> modes, uint64_t* long_words) const {
  if (is_sparse_ && !is_long(key)) std::fill_n(long_words, dense_word_count_, 0);
  unpack_dense_words(key, long_words);
  for (const Mode mode : modes) long_words[mode / 64] ^= uint64_t{1} << (mode % 64);
  return pack_dense_words(long_words);
}

void KeyFormat::unpack_modes(const PackedKey& key, ModeList& modes) const {
  if (is_sparse_ && !is_long(key)) {
    // The last field has the highest bit that is set.
    const uint32_t last_word = key.words[1] == 0 && get_size_class(key) == 0 ? 0 : get_size_class(key) + 1;
    const uint32_t length = (64 * last_word + std::bit_width(key.words[last_word]) + field_bits_ - 1) / field_bits_;
    std::array<char, sizeof(PackedKey) + sizeof(uint32_t)> bytes{};
    std::memcpy(bytes.data(), &key, sizeof(key));
    modes.resize(length);
    const uint32_t mask = (1U << field_bits_) - 1;
    for (uint32_t index = length, bit = 0; index-- > 0; bit += field_bits_) {
      uint32_t field = 0;
      std::memcpy(&field, &bytes[bit / 8], sizeof(field));
      modes[index] = static_cast<Mode>((field >> (bit % 8) & mask) - 1);
    }
    return;
  }
  modes.clear();
  const uint64_t* words = get_words(key);
  for (uint32_t word = 0; word < dense_word_count_; ++word) {
    for (uint64_t bits = words[word]; bits != 0; bits &= bits - 1) {
      modes.push_back(static_cast<Mode>(word * 64 + std::countr_zero(bits)));
    }
  }
}

}  // namespace paulimesh

#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <memory_resource>
#include <stdexcept>
#include <string>
#include <string_view>

#include "engine/terms/column_layout.h"
#include "engine/terms/key_format.h"

namespace paulimesh {

// The encoding of a term in checkpoints and when terms move: a byte count, that many bytes of the key without its
// trailing zeros, and the columns as doubles, all little-endian. A byte count of 0 is followed by the dense words of a
// long key.
class RecordCodec {
 public:
  RecordCodec(const KeyFormat& format, uint32_t column_count)
      : format_(format), column_bytes_(column_count * sizeof(double)) {}

  // The room that write_record needs; it may write past the record that it returns.
  [[nodiscard]] size_t get_max_bytes(const PackedKey& key) const {
    return 1 + std::max(format_.is_long(key) ? get_long_bytes() : 0, sizeof(PackedKey)) + column_bytes_;
  }

  // Returns the end of the record.
  char* write_record(const PackedKey& key, const double* columns, char* output) const {
    if (format_.is_long(key)) [[unlikely]] {
      *output = 0;
      std::memcpy(output + 1, format_.get_words(key), get_long_bytes());
      output += 1 + get_long_bytes();
    } else {
      uint32_t last_word = 0;
      for (uint32_t word = 1; word < kPackedWordCount; ++word) last_word = key.words[word] != 0 ? word : last_word;
      const uint32_t byte_count = 8 * (last_word + 1) - std::countl_zero(key.words[last_word]) / 8;
      *output = static_cast<char>(byte_count);
      std::memcpy(output + 1, &key, sizeof(key));
      output += 1 + byte_count;
    }
    copy_columns(output, columns);
    return output + column_bytes_;
  }

  void append_record(const PackedKey& key, const double* columns, std::string& output) const {
    const size_t offset = output.size();
    output.resize(offset + get_max_bytes(key));
    output.resize(write_record(key, columns, output.data() + offset) - output.data());
  }

  // Returns the end of the record at `input`. The words of a long key are allocated from `long_keys`.
  const char* read_record(const char* input, const char* end, PackedKey& key, double* columns,
                          std::pmr::memory_resource& long_keys) const {
    const size_t byte_count = static_cast<uint8_t>(*input++);
    const size_t key_bytes = byte_count == 0 ? get_long_bytes() : byte_count;
    const auto available_bytes = static_cast<size_t>(end - input);
    if (byte_count > sizeof(key) || key_bytes + column_bytes_ > available_bytes) {
      throw std::runtime_error("a term record is truncated or has an invalid key length");
    }
    if (byte_count == 0) [[unlikely]] {
      void* words = std::memcpy(long_keys.allocate(key_bytes), input, key_bytes);
      key = KeyFormat::make_long_key(static_cast<const uint64_t*>(words));
    } else if (available_bytes >= sizeof(key)) [[likely]] {
      key = KeyFormat::load_key_prefix(input, byte_count);
    } else {
      key = {};
      std::memcpy(&key, input, byte_count);
    }
    copy_columns(columns, input + key_bytes);
    return input + key_bytes + column_bytes_;
  }

  // Calls `visit_term` with the key and the columns of each of `records`.
  template <typename Visitor>
  void visit_records(std::string_view records, const Visitor& visit_term) const {
    std::pmr::monotonic_buffer_resource long_keys;
    const char* end = records.data() + records.size();
    for (const char* input = records.data(); input != end;) {
      PackedKey key;
      std::array<double, kMaxColumnCount> columns{};
      input = read_record(input, end, key, columns.data(), long_keys);
      visit_term(key, columns.data());
    }
  }

 private:
  [[nodiscard]] size_t get_long_bytes() const { return format_.get_word_count(kLongClass) * sizeof(uint64_t); }
  void copy_columns(void* target, const void* source) const {
    if (column_bytes_ == sizeof(double)) [[likely]] {
      std::memcpy(target, source, sizeof(double));
    } else {
      std::memcpy(target, source, column_bytes_);
    }
  }

  const KeyFormat& format_;
  size_t column_bytes_;
};

}  // namespace paulimesh

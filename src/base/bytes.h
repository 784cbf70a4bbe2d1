#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

// Trivially copyable values as little-endian bytes, which is the byte order of every supported processor.
namespace paulimesh {

template <typename T>
void append_value(std::string& output, const T& value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

// Returns the end.
template <typename T>
char* write_value(char* output, const T& value) {
  std::memcpy(output, &value, sizeof(value));
  return output + sizeof(value);
}

inline constexpr size_t kMaxVarintBytes = 10;

// Writes seven bits in each byte, lowest first, and returns the end. The high bit marks all bytes but the last.
inline char* write_varint(char* output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output++ = static_cast<char>(value);
  return output;
}

inline void append_varint(std::string& output, uint64_t value) {
  std::array<char, kMaxVarintBytes> bytes;
  output.append(bytes.data(), write_varint(bytes.data(), value) - bytes.data());
}

// Appends the number of elements and the elements.
template <typename T>
void append_array(std::string& output, const std::vector<T>& values) {
  append_value(output, static_cast<uint32_t>(values.size()));
  output.append(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T));
}

// Reads what the append functions wrote. Throws std::runtime_error at the end of the input.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : input_(input) {}

  [[nodiscard]] bool is_at_end() const { return input_.empty(); }

  std::string_view read_bytes(size_t byte_count) {
    if (byte_count > input_.size()) throw std::runtime_error("a message or a checkpoint chunk is truncated");
    const std::string_view bytes = input_.substr(0, byte_count);
    input_.remove_prefix(byte_count);
    return bytes;
  }

  template <typename T>
  T read_value() {
    T value;
    std::memcpy(&value, read_bytes(sizeof(T)).data(), sizeof(T));
    return value;
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = read_value<uint8_t>();
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    throw std::runtime_error("a message has an integer of more than 64 bits");
  }

  template <typename T>
  std::vector<T> read_array() {
    const std::string_view bytes = read_bytes(read_value<uint32_t>() * sizeof(T));
    std::vector<T> values(bytes.size() / sizeof(T));
    bytes.copy(reinterpret_cast<char*>(values.data()), bytes.size());
    return values;
  }

 private:
  std::string_view input_;
};

}  // namespace paulimesh

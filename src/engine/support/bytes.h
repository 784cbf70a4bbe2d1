#pragma once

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

// Appends the number of elements and the elements.
template <typename T>
void append_array(std::string& output, const std::vector<T>& values) {
  append_value(output, static_cast<uint32_t>(values.size()));
  output.append(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T));
}

// Reads what append_value and append_array wrote. Throws std::runtime_error at the end of the input.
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

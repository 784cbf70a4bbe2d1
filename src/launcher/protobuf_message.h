#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace paulimesh {

// The integer and length-delimited fields of a protobuf message by number, as far as etcd's files need them. Of a
// repeated field it has the last value.
struct MessageFields {
  std::array<uint64_t, 12> integers{};
  std::array<std::string_view, 12> strings{};
};

// Gets the length of a length-delimited field as `integer`, and no `text` for an integer field.
using FieldVisitor = std::function<void(uint64_t number, uint64_t integer, std::optional<std::string_view> text)>;

// Returns false for an invalid encoding.
bool visit_fields(std::string_view bytes, const FieldVisitor& visit_field);

// Returns no value for an invalid encoding. The strings are views of `bytes`.
std::optional<MessageFields> parse_message(std::string_view bytes);

// A message is the concatenation of its fields.
std::string encode_field(uint64_t number, uint64_t integer);
std::string encode_field(uint64_t number, std::string_view text);

}  // namespace paulimesh

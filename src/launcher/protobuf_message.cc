#include "launcher/protobuf_message.h"

namespace paulimesh {
namespace {

constexpr uint64_t kVarintType = 0;
constexpr uint64_t kLengthDelimitedType = 2;

std::optional<uint64_t> consume_varint(std::string_view& bytes) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    value |= static_cast<uint64_t>(byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  return std::nullopt;
}

std::string encode_varint(uint64_t value) {
  std::string bytes;
  for (; value >= 0x80; value >>= 7) bytes.push_back(static_cast<char>(value | 0x80));
  return bytes + static_cast<char>(value);
}

}  // namespace

bool visit_fields(std::string_view bytes, const FieldVisitor& visit_field) {
  while (!bytes.empty()) {
    const std::optional<uint64_t> tag = consume_varint(bytes);
    const std::optional<uint64_t> value = consume_varint(bytes);
    if (!tag || !value) return false;
    if ((*tag & 7) == kVarintType) {
      visit_field(*tag >> 3, *value, std::nullopt);
    } else if ((*tag & 7) == kLengthDelimitedType && *value <= bytes.size()) {
      visit_field(*tag >> 3, *value, bytes.substr(0, *value));
      bytes.remove_prefix(*value);
    } else {
      return false;
    }
  }
  return true;
}

std::optional<MessageFields> parse_message(std::string_view bytes) {
  MessageFields fields;
  const auto store_field = [&](uint64_t number, uint64_t integer, std::optional<std::string_view> text) {
    if (number >= fields.integers.size()) return;
    if (text) {
      fields.strings[number] = *text;
    } else {
      fields.integers[number] = integer;
    }
  };
  return visit_fields(bytes, store_field) ? std::optional(fields) : std::nullopt;
}

std::string encode_field(uint64_t number, uint64_t integer) {
  return encode_varint(number << 3 | kVarintType) + encode_varint(integer);
}

std::string encode_field(uint64_t number, std::string_view text) {
  return encode_varint(number << 3 | kLengthDelimitedType) + encode_varint(text.size()) + std::string(text);
}

}  // namespace paulimesh

#include "launcher/protobuf_message.h"

namespace paulimesh {
namespace {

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

}  // namespace

std::optional<MessageFields> parse_message(std::string_view bytes) {
  constexpr uint64_t kVarintType = 0;
  constexpr uint64_t kLengthDelimitedType = 2;
  MessageFields fields;
  while (!bytes.empty()) {
    const std::optional<uint64_t> tag = consume_varint(bytes);
    const std::optional<uint64_t> value = consume_varint(bytes);
    if (!tag || !value) return std::nullopt;
    if ((*tag & 7) == kVarintType) {
      if ((*tag >> 3) < fields.integers.size()) fields.integers[*tag >> 3] = *value;
    } else if ((*tag & 7) == kLengthDelimitedType && *value <= bytes.size()) {
      if ((*tag >> 3) < fields.strings.size()) fields.strings[*tag >> 3] = bytes.substr(0, *value);
      bytes.remove_prefix(*value);
    } else {
      return std::nullopt;
    }
  }
  return fields;
}

}  // namespace paulimesh

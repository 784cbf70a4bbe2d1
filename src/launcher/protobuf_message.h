#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace paulimesh {

// The integer and length-delimited fields of a protobuf message by number, as far as etcd's files need them.
struct MessageFields {
  std::array<uint64_t, 6> integers{};
  std::array<std::string_view, 6> strings{};
};

// Returns no value for an invalid encoding. The strings are views of `bytes`.
std::optional<MessageFields> parse_message(std::string_view bytes);

}  // namespace paulimesh

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace paulimesh {

// Parses a positive size such as "1.5GiB", in any letter case. G and GiB are 2^30 bytes and GB is 10^9; likewise K, M
// and T. A number without a unit counts bytes.
std::optional<uint64_t> parse_byte_size(std::string_view text);

// Returns a rounded size for people, such as "1.5 GiB".
std::string format_byte_size(uint64_t byte_count);

}  // namespace paulimesh

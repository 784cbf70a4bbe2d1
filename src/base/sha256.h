#pragma once

#include <string>
#include <string_view>

namespace paulimesh {

// Returns the digest as 64 hexadecimal digits in lowercase.
std::string compute_sha256(std::string_view text);

}  // namespace paulimesh

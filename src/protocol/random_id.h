#pragma once

#include <cstddef>
#include <string>

namespace paulimesh {

// Returns `byte_count` cryptographically random bytes in hexadecimal.
std::string generate_random_id(size_t byte_count);

}  // namespace paulimesh

#include "protocol/random_id.h"

#include <stdexcept>
#include <vector>

#include <fmt/format.h>
#include <openssl/rand.h>

namespace paulimesh {

std::string generate_random_id(size_t byte_count) {
  std::vector<unsigned char> bytes(byte_count);
  if (RAND_bytes(bytes.data(), static_cast<int>(byte_count)) != 1) {
    throw std::runtime_error("RAND_bytes failed");
  }
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace paulimesh

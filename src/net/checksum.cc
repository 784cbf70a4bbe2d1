#include "net/checksum.h"

#include <xxhash.h>

namespace paulimesh {

uint64_t compute_checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace paulimesh

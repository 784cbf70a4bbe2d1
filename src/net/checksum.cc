#include "net/checksum.h"

#include <xxhash.h>
#ifdef PAULIMESH_HAS_XXH3_DISPATCH
// Redefines the hash functions to select the processor's widest vectors. The hashes are the same.
#include <xxh_x86dispatch.h>
#endif

namespace paulimesh {

uint64_t compute_checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace paulimesh

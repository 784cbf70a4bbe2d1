#include "engine/matrix/orbit_hasher.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "compiler/symmetry/symmetry_finder.h"

namespace paulimesh::matrix {

static_assert(kMaxSymmetryOrder <= kElementMask + 1);

OrbitHasher::OrbitHasher(const OrbitMap& orbits)
    : orbits_(orbits),
      signs_(orbits),
      order_(orbits.get_order()),
      mode_hashes_(orbits.get_mode_count() * get_hash_count()) {
  // The hashes determine the representatives, so they belong to kArithmeticVersion.
  constexpr uint64_t kSequenceIncrement = 0x9e3779b97f4a7c15;
  for (uint32_t element = 0; element < order_; ++element) {
    for (uint32_t mode = 0; mode < orbits.get_mode_count(); ++mode) {
      const uint64_t image = orbits.get_signed_images(element)[mode] / 2;
      uint64_t* hashes = &mode_hashes_[mode * get_hash_count()];
      hashes[element] = mix_bits((2 * image + 1) * kSequenceIncrement) & ~kElementMask;
      hashes[order_ + element] = mix_bits((2 * image + 2) * kSequenceIncrement);
    }
  }
}

OrbitAnalyzer::OrbitAnalyzer(const OrbitHasher& hasher)
    : hasher_(hasher), mapper_(hasher.get_orbits()), hashes_(hasher.get_hash_count()) {}

SignedString OrbitAnalyzer::find_representative(std::span<const Mode> modes) {
  hasher_.hash_images(modes, hashes_.data());
  const auto least = std::min_element(hashes_.begin(), hashes_.begin() + hasher_.get_order());
  const SignedString image = mapper_.map_string(least - hashes_.begin(), modes);
  representative_.assign(image.modes.begin(), image.modes.end());
  return {representative_, image.is_negative};
}

std::optional<uint32_t> OrbitAnalyzer::resolve_ties(std::span<const Mode> representative) {
  uint32_t stabilizer_order = 1;
  for (uint32_t element = 1; element < hasher_.get_order(); ++element) {
    if (hashes_[element] != hashes_[0]) continue;
    const SignedString image = mapper_.map_string(element, representative);
    if (!std::ranges::equal(image.modes, representative)) return std::nullopt;
    if (image.is_negative) return 0;
    ++stabilizer_order;
  }
  return hasher_.get_order() / stabilizer_order;
}

}  // namespace paulimesh::matrix

#include "engine/orbits/orbit_map.h"

#include "base/arithmetic.h"

namespace paulimesh {
namespace {

// The hashes determine the representatives, so they belong to kArithmeticVersion.
std::vector<uint16_t> list_mode_hashes(uint32_t mode_count) {
  std::vector<uint16_t> hashes(mode_count);
  for (uint32_t mode = 0; mode < mode_count; ++mode) hashes[mode] = static_cast<uint16_t>(mix_bits(mode + 1));
  return hashes;
}

}  // namespace

OrbitMap::OrbitMap(const SymmetryGroup& group, Algebra algebra, uint32_t mode_count)
    : group_(group),
      algebra_(algebra),
      mode_count_(mode_count),
      hashes_(group, list_mode_hashes(mode_count)),
      negates_observable_(get_order()),
      codes_(get_order() + 1) {
  for (uint32_t mode = 0; mode < mode_count; ++mode) signed_images_.push_back(static_cast<uint16_t>(2 * mode));
  for (uint32_t index = 1; index < get_order(); ++index) {
    const ModePermutation& element = group.elements[index];
    negates_observable_[index] = element.negates_observable ? 1 : 0;
    for (uint32_t mode = 0; mode < mode_count; ++mode)
      signed_images_.push_back(static_cast<uint16_t>(2 * element.images[mode] + element.is_negated[mode]));
  }
  // The order of a stabilizer divides that of the group.
  for (uint32_t divisor = 1, code = 0; divisor <= get_order(); ++divisor) {
    if (get_order() % divisor != 0) continue;
    codes_[divisor] = static_cast<OrbitCode>(code);
    orbit_sizes_.at(code++) = get_order() / divisor;
  }
}

}  // namespace paulimesh

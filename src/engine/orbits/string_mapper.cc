#include "engine/orbits/string_mapper.h"

namespace paulimesh {

StringMapper::StringMapper(const OrbitMap& orbits)
    : orbits_(orbits),
      keys_(2 * (orbits.get_mode_count() + kShortVectorLength)),
      ranks_(keys_.size()),
      qubit_flags_(orbits.get_mode_count() / 2),
      modes_(keys_.size()),
      hashes_(orbits.get_hashes().get_vector_count()),
      elements_(orbits.get_order()) {}

uint32_t StringMapper::get_long_permutation_parity(size_t count) const {
  std::vector<int16_t> ranks(ranks_.begin(), ranks_.begin() + static_cast<ptrdiff_t>(count));
  uint32_t swap_count = 0;
  for (size_t index = 0; index < count; ++index) {
    for (; static_cast<size_t>(ranks[index]) != index; ++swap_count) std::swap(ranks[index], ranks[ranks[index]]);
  }
  return swap_count % 2;
}

Representative StringMapper::compare_images(std::span<const ElementIndex> elements, std::span<const Mode> left,
                                            std::span<const Mode> right) {
  Representative least;
  uint32_t stabilizer_order = 0;
  for (const ElementIndex element : elements) {
    const SignedString image = map_product(element, left, right);
    if (stabilizer_order != 0 && std::ranges::equal(image.modes, least_modes_)) {
      ++stabilizer_order;
      least.vanishes |= image.is_negative != least.is_negative;
    } else if (stabilizer_order == 0 || std::ranges::lexicographical_compare(image.modes, least_modes_)) {
      least_modes_.assign(image.modes.begin(), image.modes.end());
      least = {{least_modes_, image.is_negative}, element};
      stabilizer_order = 1;
    }
  }
  least.orbit_code = orbits_.encode_stabilizer(stabilizer_order);
  return least;
}

std::vector<std::pair<ModeList, bool>> StringMapper::list_orbit(std::span<const Mode> modes) {
  std::vector<std::pair<ModeList, bool>> images;
  for (uint32_t element = 0; element < orbits_.get_order(); ++element) {
    const SignedString image = map_string(static_cast<ElementIndex>(element), modes);
    images.emplace_back(ModeList(image.modes.begin(), image.modes.end()), image.is_negative);
  }
  std::ranges::sort(images);
  images.erase(std::unique(images.begin(), images.end()), images.end());
  return images;
}

}  // namespace paulimesh

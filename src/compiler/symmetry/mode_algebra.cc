#include "compiler/symmetry/mode_algebra.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <numeric>

namespace paulimesh {

bool permute_mode_list(Algebra algebra, const ModePermutation& permutation, std::span<const Mode> modes,
                       ShortModeList& image) {
  image.assign(modes.begin(), modes.end());
  uint32_t negation_count = replace_by_images(algebra, permutation.images, {image.data(), image.size()});
  for (const Mode mode : modes) negation_count += permutation.is_negated[mode];
  return negation_count % 2 == 1;
}

ModePermutation make_identity_permutation(size_t mode_count) {
  ModePermutation identity{std::vector<Mode>(mode_count), std::vector<uint8_t>(mode_count), false};
  std::iota(identity.images.begin(), identity.images.end(), Mode{0});
  return identity;
}

ModePermutation compose_permutations(const ModePermutation& first, const ModePermutation& second) {
  ModePermutation product = first;
  product.negates_observable ^= second.negates_observable;
  for (size_t mode = 0; mode < first.images.size(); ++mode) {
    product.images[mode] = second.images[first.images[mode]];
    product.is_negated[mode] ^= second.is_negated[first.images[mode]];
  }
  return product;
}

std::vector<ModePermutation> list_group_elements(std::span<const ModePermutation> generators) {
  std::vector<ModePermutation> elements{make_identity_permutation(generators.front().images.size())};
  boost::unordered_flat_set<std::vector<Mode>> known_images{elements.front().images};
  for (size_t index = 0; index < elements.size(); ++index) {
    for (const ModePermutation& generator : generators) {
      ModePermutation product = compose_permutations(elements[index], generator);
      if (known_images.insert(product.images).second) elements.push_back(std::move(product));
    }
  }
  std::ranges::sort(elements, {}, &ModePermutation::images);
  return elements;
}

}  // namespace paulimesh

#include "compiler/symmetry/mode_algebra.h"

#include <numeric>

#include "pauli/mode_products.h"

namespace paulimesh {

uint32_t multiply_mode_lists(Algebra algebra, std::span<const Mode> left, std::span<const Mode> right,
                             ShortModeList& product) {
  product.resize(left.size() + right.size(), boost::container::default_init);
  const auto [length, exchange_count] = merge_modes(algebra, left, right, product.data());
  product.resize(length);
  const auto get_exponent = [&](std::span<const Mode> modes) { return has_imaginary_phase(algebra, modes) ? 1U : 0U; };
  return (get_exponent(left) + get_exponent(right) - get_exponent(view_modes(product)) + 2 * exchange_count) & 3;
}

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

}  // namespace paulimesh

#include "compiler/symmetry/mode_algebra.h"

#include <numeric>
#include <utility>

namespace paulimesh {
namespace {

bool do_modes_anticommute(Algebra algebra, Mode first, Mode second) {
  return algebra == Algebra::kMajorana ? first != second : (first ^ second) == 1;
}

}  // namespace

uint32_t multiply_mode_lists(Algebra algebra, std::span<const Mode> left, std::span<const Mode> right,
                             ShortModeList& product) {
  uint32_t exponent = (has_imaginary_phase(algebra, left) ? 1 : 0) + (has_imaginary_phase(algebra, right) ? 1 : 0);
  product.clear();
  for (const Mode mode : right) {
    for (; !left.empty() && left.front() < mode; left = left.subspan(1)) product.push_back(left.front());
    if (!left.empty() && left.front() == mode) {
      left = left.subspan(1);
    } else {
      product.push_back(mode);
    }
    // `mode` moves past the remaining modes of `left`, which are all greater.
    if (algebra == Algebra::kMajorana) {
      exponent += 2 * left.size();
    } else if (!left.empty() && do_modes_anticommute(algebra, mode, left.front())) {
      exponent += 2;
    }
  }
  product.insert(product.end(), left.begin(), left.end());
  return (exponent + (has_imaginary_phase(algebra, view_modes(product)) ? 3 : 0)) & 3;
}

bool permute_mode_list(Algebra algebra, const ModePermutation& permutation, std::span<const Mode> modes,
                       ShortModeList& image) {
  bool is_negated = false;
  image.clear();
  for (const Mode mode : modes) {
    is_negated ^= permutation.is_negated[mode] != 0;
    image.push_back(permutation.images[mode]);
    for (size_t index = image.size() - 1; index > 0 && image[index - 1] > image[index]; --index) {
      is_negated ^= do_modes_anticommute(algebra, image[index - 1], image[index]);
      std::swap(image[index - 1], image[index]);
    }
  }
  return is_negated;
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

#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "pauli/symmetry_group.h"

namespace paulimesh {

// Elements of a group under which the images of any string have the same value in a state, up to their signs.
class ImageClass {
 public:
  // The class has `member_count` elements, and `images` are those of the first.
  ImageClass(std::vector<Mode> images, size_t member_count);

  // The image of a string under member `index` has the value of its unsigned image under the first member, negated once
  // for each of its modes with `is_negated`, and once more with `negates_observable`.
  void set_member_signs(size_t index, std::span<const uint8_t> is_negated, bool negates_observable);

  [[nodiscard]] const std::vector<Mode>& get_images() const { return images_; }
  // Returns the sum of the members' signs for `modes`.
  [[nodiscard]] int sum_signs(std::span<const Mode> modes) const;

 private:
  std::vector<Mode> images_;
  int member_count_;
  std::vector<uint64_t> signs_;  // [word of members][mode, and then the observable]
};

// Returns for each mode whether it has to be negated, so that the permutation with `images` leaves the state invariant.
// Returns nothing if there are no such signs.
using StateSymmetryTest = std::function<std::optional<std::vector<uint8_t>>(std::span<const Mode> images)>;

// Returns the cosets of the elements of `group` that leave a state invariant. At most log2 of the order of the tests
// succeed, since the other members are products.
std::vector<ImageClass> list_image_classes(const SymmetryGroup& group, size_t mode_count,
                                           const StateSymmetryTest& find_invariant_signs);

}  // namespace paulimesh

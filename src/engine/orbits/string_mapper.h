#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "engine/orbits/orbit_map.h"

namespace paulimesh {

struct SignedString {
  std::span<const Mode> modes;
  bool is_negative = false;
};

// The representative of a string's orbit. The string's coefficient is that of `modes`, negated if `is_negative`.
struct Representative : SignedString {
  ElementIndex element = 0;  // The first element that maps the string to `modes`.
  OrbitCode orbit_code = 0;
  bool vanishes = false;  // An element maps the string to its negative, so its coefficient is 0.
};

// Applies the elements of a group to strings, for one thread. A result is valid until the next call.
class StringMapper {
 public:
  explicit StringMapper(const OrbitMap& orbits);

  // Returns the image of the product of the modes of `left` and then those of `right`, without the phases that make
  // strings Hermitian. The sign includes the element's effect on the observable, so it relates coefficients.
  SignedString map_product(ElementIndex element, std::span<const Mode> left, std::span<const Mode> right) {
    const uint16_t* images = orbits_.get_signed_images(element);
    const size_t count = left.size() + right.size();
    // A sort key is twice the image, plus 1 for `right`, so keys are distinct and equal modes keep their order.
    uint32_t sign = orbits_.negates_observable(element) ? 1 : 0;
    int16_t* key = keys_.data();
    for (const Mode mode : left) {
      sign ^= images[mode];
      *key++ = static_cast<int16_t>(images[mode] & ~1);
    }
    for (const Mode mode : right) {
      sign ^= images[mode];
      *key++ = static_cast<int16_t>(images[mode] | 1);
    }
    rank_keys(count);
    sign ^= orbits_.get_algebra() == Algebra::kMajorana ? get_permutation_parity(count) : get_qubit_swap_parity(count);
    return {write_modes(count), (sign & 1) != 0};
  }
  SignedString map_string(ElementIndex element, std::span<const Mode> modes) { return map_product(element, {}, modes); }

  // `right_hashes` are those of `right` under OrbitMap::get_hashes. The product is as in map_product.
  Representative find_representative(std::span<const Mode> left, std::span<const Mode> right,
                                     const ShortVector* right_hashes) {
    if (orbits_.get_order() == 1) return {map_product(0, left, right)};
    orbits_.get_hashes().hash_product(left, right_hashes, hashes_.data());
    const uint32_t count = orbits_.get_hashes().find_least(hashes_.data(), elements_.data());
    if (count > 1) [[unlikely]]
      return compare_images({elements_.data(), count}, left, right);
    return {map_product(elements_[0], left, right), elements_[0]};
  }
  Representative find_representative(std::span<const Mode> modes) { return find_representative(modes, {}, nullptr); }

  OrbitCode find_orbit_code(std::span<const Mode> modes) {
    orbits_.get_hashes().hash_product(modes, nullptr, hashes_.data());
    const uint32_t count = orbits_.get_hashes().find_least(hashes_.data(), elements_.data());
    return count > 1 ? compare_images({elements_.data(), count}, modes, {}).orbit_code : 0;
  }

  // Returns each string of the orbit of `modes` once. The signs relate their coefficients to that of `modes`.
  std::vector<std::pair<ModeList, bool>> list_orbit(std::span<const Mode> modes);

 private:
  static ShortVector load_vector(const int16_t* values) {
    ShortVector vector;
    std::memcpy(&vector, values, sizeof(vector));
    return vector;
  }

  // Counting the smaller keys has no branch that depends on the data, unlike a sort.
  void rank_keys(size_t count) {
    const int16_t* keys = keys_.data();
    for (size_t first = 0; first < count; first += 2 * kShortVectorLength) {
      const ShortVector low = load_vector(keys + first);
      const ShortVector high = load_vector(keys + first + kShortVectorLength);
      std::array<ShortVector, 2> ranks{};
      for (size_t index = 0; index < count; ++index) {
        ranks[0] -= low > keys[index];
        ranks[1] -= high > keys[index];
      }
      std::memcpy(&ranks_[first], &ranks, sizeof(ranks));
    }
  }

  [[nodiscard]] uint32_t get_permutation_parity(size_t count) const {
    if (count > 64) [[unlikely]]
      return get_long_permutation_parity(count);
    uint64_t earlier_ranks = 0;
    uint64_t inversions = 0;
    for (size_t index = 0; index < count; ++index) {
      inversions ^= earlier_ranks >> ranks_[index];
      earlier_ranks |= uint64_t{1} << ranks_[index];
    }
    return __builtin_parityll(inversions);
  }
  [[nodiscard]] uint32_t get_long_permutation_parity(size_t count) const;

  // Counts how often the odd mode of a qubit precedes its even mode.
  uint32_t get_qubit_swap_parity(size_t count) {
    uint32_t parity = 0;
    for (size_t index = 0; index < count; ++index) {
      const int mode = keys_[index] >> 1;
      uint8_t& has_odd_mode = qubit_flags_[mode / 2];
      parity ^= has_odd_mode & ~mode;
      has_odd_mode ^= mode & 1;
    }
    for (size_t index = 0; index < count; ++index) qubit_flags_[keys_[index] / 4] = 0;
    return parity;
  }

  // Sorts the modes by their ranks. A mode that occurs twice cancels.
  std::span<const Mode> write_modes(size_t count) {
    Mode* modes = modes_.data();
    for (size_t index = 0; index < count; ++index) modes[ranks_[index]] = static_cast<Mode>(keys_[index] >> 1);
    size_t length = 0;
    uint32_t previous = UINT32_MAX;
    for (size_t index = 0; index < count; ++index) {
      const Mode mode = modes[index];
      modes[length] = mode;
      length += mode == previous ? -1 : 1;
      previous = mode;
    }
    return {modes, length};
  }

  Representative compare_images(std::span<const ElementIndex> elements, std::span<const Mode> left,
                                std::span<const Mode> right);

  const OrbitMap& orbits_;
  std::vector<int16_t> keys_;
  std::vector<int16_t> ranks_;
  std::vector<uint8_t> qubit_flags_;  // All 0 between calls.
  ModeList modes_;
  ModeList least_modes_;
  std::vector<ShortVector> hashes_;
  std::vector<ElementIndex> elements_;
};

}  // namespace paulimesh

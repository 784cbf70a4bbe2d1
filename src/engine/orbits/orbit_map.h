#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/orbits/image_hashes.h"
#include "engine/terms/term_store.h"

namespace paulimesh {

// Which string of a stored term's orbit is meant. See Representative.
struct OrbitPosition {
  ElementIndex element = 0;
  OrbitCode orbit_code = 0;
  bool vanishes = false;
};

// The action of a symmetry group on strings. The operator's coefficients are equal, up to signs, on each orbit, so only
// one representative is stored: the image with the least hash, and the lexicographically first of several such.
class OrbitMap {
 public:
  // `group` must outlive the map. It may be empty.
  OrbitMap(const SymmetryGroup& group, Algebra algebra, uint32_t mode_count);

  [[nodiscard]] const SymmetryGroup& get_group() const { return group_; }
  [[nodiscard]] uint32_t get_order() const { return group_.get_order(); }
  [[nodiscard]] Algebra get_algebra() const { return algebra_; }
  [[nodiscard]] uint32_t get_mode_count() const { return mode_count_; }
  [[nodiscard]] const ImageHashes& get_hashes() const { return hashes_; }
  // For each mode, twice its image, plus 1 if it is negated.
  [[nodiscard]] const uint16_t* get_signed_images(ElementIndex element) const {
    return &signed_images_[size_t{element} * mode_count_];
  }
  [[nodiscard]] bool negates_observable(ElementIndex element) const { return negates_observable_[element] != 0; }

  // `stabilizer_order` is the number of elements that map a string to itself.
  [[nodiscard]] OrbitCode encode_stabilizer(uint32_t stabilizer_order) const { return codes_[stabilizer_order]; }
  [[nodiscard]] uint64_t get_orbit_size(OrbitCode code) const { return orbit_sizes_[code]; }

 private:
  const SymmetryGroup& group_;
  Algebra algebra_;
  uint32_t mode_count_;
  ImageHashes hashes_;
  std::vector<uint16_t> signed_images_;
  std::vector<uint8_t> negates_observable_;
  std::vector<OrbitCode> codes_;
  std::array<uint64_t, UINT8_MAX + 1> orbit_sizes_{};
};

}  // namespace paulimesh

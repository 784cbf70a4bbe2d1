#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/matrix/image_signs.h"
#include "engine/orbits/orbit_map.h"
#include "engine/orbits/string_mapper.h"

namespace paulimesh::matrix {

// The low bits of a first hash are 0, which leaves room for the index of a group element.
inline constexpr uint64_t kElementMask = 2047;

// Identifies a string by 117 bits. It is the exclusive or of its modes' hashes, so that of a product needs no key.
struct Fingerprint {
  uint64_t first = 0;
  uint64_t second = 0;
};

// The matrix engine represents an orbit by the string with the least first hash.
struct OrbitLocation {
  Fingerprint fingerprint;   // Of the representative.
  ElementIndex element = 0;  // The first one that maps the string to the representative.
};

// The hashes of a string's images under all elements of a group.
class OrbitHasher {
 public:
  // `orbits` must outlive the hasher.
  explicit OrbitHasher(const OrbitMap& orbits);

  [[nodiscard]] const OrbitMap& get_orbits() const { return orbits_; }
  [[nodiscard]] const ImageSigns& get_signs() const { return signs_; }
  [[nodiscard]] uint32_t get_order() const { return order_; }
  [[nodiscard]] size_t get_hash_count() const { return size_t{2} * order_; }

  [[nodiscard]] Fingerprint hash_string(std::span<const Mode> modes) const {
    Fingerprint fingerprint;
    for (const Mode mode : modes) {
      fingerprint.first ^= mode_hashes_[mode * get_hash_count()];
      fingerprint.second ^= mode_hashes_[mode * get_hash_count() + order_];
    }
    return fingerprint;
  }

  // Writes get_hash_count() words: the first hash of each image, and then the second hashes.
  void hash_images(std::span<const Mode> modes, uint64_t* __restrict hashes) const {
    call_with_order([&](size_t order) {
      // Each pass waits for the stores of the previous one, so it takes several modes.
      const auto add_modes = [&](auto... added_modes) {
        for (size_t index = 0; index < 2 * order; ++index)
          hashes[index] ^= (mode_hashes_[2 * order * added_modes + index] ^ ...);
      };
      std::fill_n(hashes, 2 * order, 0);
      for (; modes.size() >= 4; modes = modes.subspan(4)) add_modes(modes[0], modes[1], modes[2], modes[3]);
      if (modes.size() >= 2) add_modes(modes[0], modes[1]);
      if (modes.size() % 2 != 0) add_modes(modes.back());
    });
  }

  // Locates the product of two strings, given the results of hash_images for both.
  [[nodiscard]] OrbitLocation locate_product(const uint64_t* left, const uint64_t* right) const {
    uint64_t least = UINT64_MAX;
    call_with_order([&](uint64_t order) {
#pragma GCC unroll 1
      for (uint64_t element = 0; element < order; ++element)
        least = std::min(least, (left[element] ^ right[element]) | element);
    });
    const auto element = static_cast<ElementIndex>(least & kElementMask);
    return {{least & ~kElementMask, left[order_ + element] ^ right[order_ + element]}, element};
  }

  // Whether another element than that of `location` gives the product the same first hash.
  [[nodiscard]] bool has_tie(const uint64_t* left, const uint64_t* right, const OrbitLocation& location) const {
    uint64_t count = 0;
    call_with_order([&](uint64_t order) {
#pragma GCC unroll 1
      for (uint64_t element = 0; element < order; ++element)
        count += (left[element] ^ right[element]) == location.fingerprint.first ? 1 : 0;
    });
    return count > 1;
  }

 private:
  // Calls `action` with the group's order, which is a constant in the usual cases.
  template <typename Action>
  void call_with_order(const Action& action) const {
    if (order_ == 16) return action(16);
    if (order_ == 8) return action(8);
    if (order_ == 4) return action(4);
    if (order_ == 1) return action(1);
    action(order_);
  }

  const OrbitMap& orbits_;
  ImageSigns signs_;
  uint32_t order_;
  AlignedVector<uint64_t> mode_hashes_;  // The result of hash_images for each mode.
};

// Finds representatives and the sizes of their orbits, for one thread.
class OrbitAnalyzer {
 public:
  explicit OrbitAnalyzer(const OrbitHasher& hasher);

  // The result is valid until the next call. Its sign relates its coefficient to that of `modes`.
  SignedString find_representative(std::span<const Mode> modes);
  // Returns 0 if an element maps `representative` to its negative, so that its coefficient is always 0. Returns nothing
  // if two of its images have equal first hashes, with a probability of 2^-53 each; such an orbit cannot be stored.
  std::optional<uint32_t> compute_orbit_size(std::span<const Mode> representative) {
    hasher_.hash_images(representative, hashes_.data());
    uint64_t tie_count = 0;
    for (size_t element = 0; element < hasher_.get_order(); ++element)
      tie_count += hashes_[element] == hashes_[0] ? 1 : 0;
    return tie_count == 1 ? hasher_.get_order() : resolve_ties(representative);
  }

 private:
  // The rest of compute_orbit_size, once `hashes_` is set.
  std::optional<uint32_t> resolve_ties(std::span<const Mode> representative);

  const OrbitHasher& hasher_;
  StringMapper mapper_;
  AlignedVector<uint64_t> hashes_;
  ModeList representative_;
};

}  // namespace paulimesh::matrix

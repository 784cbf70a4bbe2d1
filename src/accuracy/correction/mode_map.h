#pragma once

#include <boost/dynamic_bitset.hpp>
#include <span>
#include <vector>

#include "pauli/basis.h"

namespace paulimesh::correction {

// Rewrites mode lists as a sequence of basis changes does, without their signs. Initially the identity.
class ModeMap {
 public:
  // Makes the change from the basis `from` to the basis `to` the first of the sequence.
  void prepend_change(const Basis& from, const Basis& to);

  [[nodiscard]] ModeList map_modes(std::span<const Mode> modes) const;
  [[nodiscard]] size_t get_byte_count() const { return images_.size() * images_.size() / 8; }

 private:
  using ModeSet = boost::dynamic_bitset<>;

  [[nodiscard]] ModeSet multiply_images(std::span<const Mode> modes) const;

  std::vector<ModeSet> images_;  // By mode. Empty before the first change.
};

}  // namespace paulimesh::correction

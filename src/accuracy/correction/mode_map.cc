#include "accuracy/correction/mode_map.h"

#include <utility>

#include "compiler/encoding.h"

namespace paulimesh::correction {

void ModeMap::prepend_change(const Basis& from, const Basis& to) {
  const size_t mode_count = from.modes.size();
  for (size_t mode = images_.size(); mode < mode_count; ++mode) images_.emplace_back(mode_count).set(mode);
  const Encoding encoding = derive_encoding(to);
  std::vector<ModeSet> images;
  images.reserve(mode_count);
  for (const PauliString& string : from.modes)
    images.push_back(multiply_images(encoding.encode_pauli(BlockString(string)).modes));
  images_ = std::move(images);
}

ModeList ModeMap::map_modes(std::span<const Mode> modes) const {
  if (images_.empty()) return {modes.begin(), modes.end()};
  const ModeSet product = multiply_images(modes);
  ModeList result;
  for (size_t mode = product.find_first(); mode != ModeSet::npos; mode = product.find_next(mode))
    result.push_back(static_cast<Mode>(mode));
  return result;
}

ModeMap::ModeSet ModeMap::multiply_images(std::span<const Mode> modes) const {
  ModeSet product(images_.size());
  for (const Mode mode : modes) product ^= images_[mode];
  return product;
}

}  // namespace paulimesh::correction

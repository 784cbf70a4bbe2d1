#include "engine/matrix/placement/label_classes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace paulimesh::matrix {
namespace {

using BitImages = std::array<Label, kMaxLabelBitCount>;

// Returns the XOR of the `images` of the set bits of `label`.
Label apply_linear_map(const BitImages& images, Label label) {
  Label image = 0;
  for (; label != 0; label &= label - 1) image ^= images[std::countr_zero(label)];
  return image;
}

// Modes whose labels span all labels. Their images under an element determine its action.
class SpanningModes {
 public:
  explicit SpanningModes(std::span<const Label> mode_labels) : mode_labels_(mode_labels) {
    BitImages rows{};  // In echelon form, by leading bit.
    for (size_t mode = 0; mode < mode_labels.size() && modes_.size() < kMaxLabelBitCount; ++mode) {
      Label label = mode_labels[mode];
      Label subset = 1U << modes_.size();
      while (label != 0 && rows[std::bit_width(label) - 1] != 0) {
        subset ^= subsets_[std::bit_width(label) - 1];
        label ^= rows[std::bit_width(label) - 1];
      }
      if (label == 0) continue;
      rows[std::bit_width(label) - 1] = label;
      subsets_[std::bit_width(label) - 1] = subset;
      modes_.push_back(static_cast<Mode>(mode));
    }
    for (size_t bit = 0; bit < modes_.size(); ++bit) subsets_[bit] ^= apply_linear_map(subsets_, rows[bit] ^ 1U << bit);
  }

  [[nodiscard]] size_t size() const { return modes_.size(); }
  [[nodiscard]] BitImages compute_bit_images(const uint16_t* signed_images) const {
    BitImages mode_images{};
    for (size_t index = 0; index < size(); ++index) mode_images[index] = mode_labels_[signed_images[modes_[index]] / 2];
    BitImages bit_images{};
    for (size_t bit = 0; bit < size(); ++bit) bit_images[bit] = apply_linear_map(mode_images, subsets_[bit]);
    return bit_images;
  }

 private:
  std::span<const Label> mode_labels_;
  ModeList modes_;
  BitImages subsets_{};  // For each bit, the subset of `modes_` whose label has only that bit.
};

// Returns the distinct linear maps by which the elements act on labels.
std::vector<BitImages> list_label_maps(const OrbitMap& orbits, const SpanningModes& modes) {
  std::vector<BitImages> maps(orbits.get_order());
  for (uint32_t element = 0; element < maps.size(); ++element)
    maps[element] = modes.compute_bit_images(orbits.get_signed_images(element));
  std::ranges::sort(maps);
  maps.erase(std::ranges::unique(maps).begin(), maps.end());
  return maps;
}

}  // namespace

LabelClasses::LabelClasses(const OrbitMap& orbits, std::vector<Label> labels) : mode_labels(std::move(labels)) {
  constexpr uint32_t kNoClass = UINT32_MAX;
  const SpanningModes modes(mode_labels);
  const std::vector<BitImages> maps = list_label_maps(orbits, modes);
  class_of_label.assign(size_t{1} << modes.size(), kNoClass);
  std::vector<Label> images(maps.size());
  Label previous_label = 0;
  for (Label label = 0; label < class_of_label.size(); ++label) {
    if (class_of_label[label] != kNoClass) continue;
    uint16_t label_count = 0;
    for (size_t index = 0; index < maps.size(); ++index) {
      images[index] ^= apply_linear_map(maps[index], label ^ previous_label);
      if (std::exchange(class_of_label.at(images[index]), size()) == kNoClass) ++label_count;
    }
    previous_label = label;
    first_labels.push_back(label);
    label_counts.push_back(label_count);
  }
}

size_t bound_class_count(const OrbitMap& orbits, std::span<const Label> mode_labels) {
  const SpanningModes modes(mode_labels);
  return (size_t{1} << modes.size()) / list_label_maps(orbits, modes).size();
}

bool is_closed_under_group(const OrbitMap& orbits, std::span<const Label> mode_labels) {
  const SpanningModes modes(mode_labels);
  if (std::ranges::any_of(mode_labels, [&](Label label) { return label >> modes.size() != 0; })) return false;
  for (uint32_t element = 1; element < orbits.get_order(); ++element) {
    const uint16_t* signed_images = orbits.get_signed_images(element);
    const BitImages bit_images = modes.compute_bit_images(signed_images);
    for (size_t mode = 0; mode < mode_labels.size(); ++mode) {
      if (apply_linear_map(bit_images, mode_labels[mode]) != mode_labels[signed_images[mode] / 2]) return false;
    }
  }
  return true;
}

}  // namespace paulimesh::matrix

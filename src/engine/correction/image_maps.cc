#include "engine/correction/image_maps.h"

#include <algorithm>
#include <cmath>

#include "compiler/symmetry/mode_algebra.h"
#include "engine/correction/mode_algebra.h"

namespace paulimesh::correction {
namespace {

// Two roundings of a table entry.
constexpr float kInvarianceTolerance = 0x1p-23;

ImageMap make_image_map(const ModePermutation& element, const ReferenceModel& model) {
  ImageMap map{element.images, element.is_negated};
  for (Mode& image : map.images) image = model.model_modes[image];
  return map;
}

// Calls `visit_image` with each entry and its image until it returns false or an image is no entry. Returns true if
// neither happens.
template <typename Visitor>
bool visit_entry_images(const ModePermutation& permutation, const ReferenceModel& model, const Visitor& visit_image) {
  const ImageMap map = make_image_map(permutation, model);
  ModeList modes;
  for (uint32_t entry = 0; entry < model.entry_count; ++entry) {
    model.get_entry_modes(entry, modes);
    double sign = map_modes(model.algebra, model.program_modes, modes);
    sign *= map.map_term(model.algebra, modes);
    const std::optional<uint32_t> image = model.find_entry(modes);
    if (!image || !visit_image(entry, SignedEntry{*image, sign})) return false;
  }
  return true;
}

bool is_invariant(const ModePermutation& element, const ReferenceModel& model, const Table& table) {
  return visit_entry_images(element, model, [&](uint32_t entry, const SignedEntry& image) {
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const double difference = table[entry].values[lane] - image.sign * table[image.entry].values[lane];
      if (std::abs(difference) > kInvarianceTolerance) return false;
    }
    return true;
  });
}

// Returns true if `product` permutes the modes like `second` after `first`.
bool is_product(const ModePermutation& product, const ModePermutation& second, const ModePermutation& first) {
  return std::ranges::equal(product.images, first.images, {}, {}, [&](Mode mode) { return second.images[mode]; });
}

std::vector<ImageMap> merge_equivalent_maps(const SymmetryGroup& symmetry, const ModePermutation& frame,
                                            const ModePermutation& inverse_frame, const ReferenceModel& model,
                                            const Table& table) {
  const std::vector<ModePermutation>& elements = symmetry.elements;
  if (elements.size() <= 1) return {make_image_map(inverse_frame, model)};
  std::vector<const ModePermutation*> invariant_elements = {&elements.front()};
  for (const ModePermutation& element : std::span(elements).subspan(1)) {
    const ModePermutation conjugate = compose_permutations(compose_permutations(frame, element), inverse_frame);
    if (!is_invariant(conjugate, model, table)) continue;
    // The operator is odd under an element that leaves the state invariant, so its value is 0.
    if (element.negates_observable) return {};
    invariant_elements.push_back(&element);
  }
  // A product of listed elements may differ from the listed one by a map that only changes signs. That map is a
  // symmetry too, so it has the same effect on every stored term, which negates_observable accounts for.
  std::vector<ImageMap> maps;
  std::vector<const ModePermutation*> mapped_elements;
  for (const ModePermutation& element : elements) {
    const auto mapped = std::ranges::find_if(mapped_elements, [&](const ModePermutation* first) {
      return std::ranges::any_of(invariant_elements,
                                 [&](const ModePermutation* second) { return is_product(element, *second, *first); });
    });
    const size_t index = mapped - mapped_elements.begin();
    if (index == maps.size()) {
      mapped_elements.push_back(&element);
      maps.push_back(make_image_map(compose_permutations(element, inverse_frame), model));
      maps.back().weight = 0;
    }
    maps[index].weight += (mapped_elements[index]->negates_observable ? -1.0 : 1.0) / symmetry.get_order();
  }
  return maps;
}

}  // namespace

double ImageMap::map_term(Algebra algebra, std::span<Mode> modes) const {
  uint32_t negated_count = 0;
  for (const Mode mode : modes) negated_count += is_negated[mode];
  return weight * convert_phase_to_sign(2 * negated_count) * map_modes(algebra, images, modes);
}

std::vector<SignedEntry> permute_entries(const ModePermutation& permutation, const ReferenceModel& model) {
  std::vector<SignedEntry> images;
  const bool is_closed = visit_entry_images(permutation, model, [&](uint32_t, const SignedEntry& image) {
    images.push_back(image);
    return true;
  });
  if (!is_closed) images.clear();
  return images;
}

std::vector<ImageMap> list_image_maps(const SymmetryGroup& symmetry, const ModePermutation& frame,
                                      const ModePermutation& inverse_frame, const ReferenceModel& model,
                                      const Table& table, const ModeSignatures& signatures) {
  std::vector<ImageMap> maps = merge_equivalent_maps(symmetry, frame, inverse_frame, model, table);
  for (ImageMap& map : maps) {
    for (const Mode image : map.images) map.signatures.push_back(signatures[model.program_modes[image]]);
  }
  return maps;
}

}  // namespace paulimesh::correction

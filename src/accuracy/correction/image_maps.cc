#include "accuracy/correction/image_maps.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "accuracy/correction/mode_algebra.h"
#include "compiler/symmetry/mode_algebra.h"

namespace paulimesh::correction {
namespace {

// Two roundings of a table entry.
constexpr float kInvarianceTolerance = 0x1p-23;
constexpr size_t kComparedEntryCount = 2048;

// Returns the image of `entry` under `map`, or nothing if that is no entry. `modes` is scratch space.
std::optional<SignedEntry> find_entry_image(const ImageMap& map, const ReferenceModel& model, uint32_t entry,
                                            ModeList& modes) {
  model.get_entry_modes(entry, modes);
  double sign = map_modes(model.algebra, model.program_modes, modes);
  sign *= map.map_term(model.algebra, modes);
  const std::optional<uint32_t> image = model.find_entry(modes);
  return image ? std::optional(SignedEntry{*image, sign}) : std::nullopt;
}

// A symmetry of the circuit that keeps the groups and the initial state nearly always keeps the evolved states. If it
// does not, then many entries differ, so a large table is compared only at a sample of them.
std::vector<uint32_t> list_compared_entries(const ReferenceState& initial_state) {
  const size_t stride = initial_state.size() / kComparedEntryCount + 1;
  std::vector<uint32_t> entries;
  for (uint32_t entry = 0; entry < initial_state.size(); ++entry) {
    if (initial_state[entry] != 0) entries.push_back(entry);
  }
  for (size_t entry = 0; entry < initial_state.size(); entry += stride) entries.push_back(static_cast<uint32_t>(entry));
  return entries;
}

bool keeps_groups(const ImageMap& map, const ReferenceModel& model) {
  const auto get_image_group = [&](size_t mode) { return model.layouts[map.images[model.program_modes[mode]]].group; };
  for (size_t mode = 1; mode < model.layouts.size(); ++mode) {
    if (model.layouts[mode].group == model.layouts[mode - 1].group &&
        get_image_group(mode) != get_image_group(mode - 1))
      return false;
  }
  return true;
}

bool is_invariant(const ModePermutation& element, const ReferenceModel& model, const Table& table,
                  const ReferenceState& initial_state, std::span<const uint32_t> entries) {
  const ImageMap map = make_image_map(element, model);
  ModeList modes;
  return keeps_groups(map, model) && std::ranges::all_of(entries, [&](uint32_t entry) {
           const std::optional<SignedEntry> image = find_entry_image(map, model, entry, modes);
           const auto is_equal = [sign = image ? image->sign : 0](double value, double image_value) {
             return std::abs(value - sign * image_value) <= kInvarianceTolerance;
           };
           return image && is_equal(initial_state[entry], initial_state[image->entry]) &&
                  std::ranges::equal(table.get_lanes(entry), table.get_lanes(image->entry), is_equal);
         });
}

}  // namespace

ImageMap make_image_map(const ModePermutation& element, const ReferenceModel& model) {
  ImageMap map{element.images, element.is_negated};
  for (Mode& image : map.images) image = model.model_modes[image];
  return map;
}

std::vector<ImageMap> list_image_maps(const SymmetryGroup& symmetry, const ModePermutation& frame,
                                      const ModePermutation& inverse_frame, const ReferenceModel& model,
                                      const Table& table, const ReferenceState& initial_state) {
  const std::vector<ModePermutation>& elements = symmetry.elements;
  if (elements.size() <= 1) return {make_image_map(inverse_frame, model)};
  const std::vector<uint32_t> entries = list_compared_entries(initial_state);
  // Products of invariant elements are invariant, so only generators are tested.
  std::vector<ModePermutation> invariant_elements = {elements.front()};
  std::vector<ModePermutation> generators;
  for (const ModePermutation& element : elements) {
    if (std::ranges::binary_search(invariant_elements, element.images, {}, &ModePermutation::images)) continue;
    const ModePermutation conjugate = compose_permutations(compose_permutations(frame, element), inverse_frame);
    if (!is_invariant(conjugate, model, table, initial_state, entries)) continue;
    // The operator is odd under an element that leaves the state invariant, so its value is 0.
    if (element.negates_observable) return {};
    generators.push_back(element);
    invariant_elements = list_group_elements(generators);
  }
  // A product of listed elements may differ from the listed one by a map that only changes signs. That map is a
  // symmetry too, so it has the same effect on every stored term, which negates_observable accounts for.
  std::vector<ImageMap> maps;
  std::vector<const ModePermutation*> mapped_elements;
  std::map<ModeList, size_t> map_indices;
  for (const ModePermutation& element : elements) {
    const size_t index = map_indices.try_emplace(element.images, maps.size()).first->second;
    if (index == maps.size()) {
      for (const ModePermutation& invariant : invariant_elements)
        map_indices.try_emplace(compose_permutations(element, invariant).images, index);
      mapped_elements.push_back(&element);
      maps.push_back(make_image_map(compose_permutations(element, inverse_frame), model));
      maps.back().weight = 0;
    }
    maps[index].weight += (mapped_elements[index]->negates_observable ? -1.0 : 1.0) / symmetry.get_order();
  }
  return maps;
}

double ImageMap::map_term(Algebra algebra, std::span<Mode> modes) const {
  uint32_t negated_count = 0;
  for (const Mode mode : modes) negated_count += is_negated[mode];
  return weight * convert_phase_to_sign(2 * negated_count) * map_modes(algebra, images, modes);
}

std::vector<SignedEntry> permute_entries(const ModePermutation& permutation, const ReferenceModel& model) {
  const ImageMap map = make_image_map(permutation, model);
  std::vector<SignedEntry> images;
  ModeList modes;
  for (uint32_t entry = 0; entry < model.entry_count; ++entry) {
    const std::optional<SignedEntry> image = find_entry_image(map, model, entry, modes);
    if (!image) return {};
    images.push_back(*image);
  }
  return images;
}

}  // namespace paulimesh::correction

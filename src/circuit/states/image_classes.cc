#include "circuit/states/image_classes.h"

#include <bit>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <numeric>
#include <utility>

namespace paulimesh {
namespace {

struct SignedElement {
  size_t element_index = 0;
  std::vector<uint8_t> is_negated;  // By mode.
};

class CosetEnumerator {
 public:
  explicit CosetEnumerator(std::span<const ModePermutation> elements) : elements_(elements) {
    for (size_t index = 0; index < elements.size(); ++index) index_of_images_[elements[index].images] = index;
  }

  void add_generator(SignedElement generator) { generators_.push_back(std::move(generator)); }

  // Returns the products of the generators and the element `first_index`, with the signs that the generators add, and
  // sets their `is_listed`.
  std::vector<SignedElement> list_coset(size_t first_index, std::vector<bool>& is_listed) const {
    const size_t mode_count = elements_.front().images.size();
    std::vector<SignedElement> members = {{first_index, std::vector<uint8_t>(mode_count)}};
    is_listed[first_index] = true;
    std::vector<Mode> product(mode_count);
    for (size_t index = 0; index < members.size(); ++index) {
      const std::vector<Mode>& images = elements_[members[index].element_index].images;
      for (const SignedElement& generator : generators_) {
        const std::vector<Mode>& generator_images = elements_[generator.element_index].images;
        for (size_t mode = 0; mode < mode_count; ++mode) product[mode] = generator_images[images[mode]];
        const size_t product_index = index_of_images_.at(product);
        if (is_listed[product_index]) continue;
        is_listed[product_index] = true;
        std::vector<uint8_t> is_negated = members[index].is_negated;
        for (size_t mode = 0; mode < mode_count; ++mode) is_negated[mode] ^= generator.is_negated[images[mode]];
        members.push_back({product_index, std::move(is_negated)});
      }
    }
    return members;
  }

 private:
  std::span<const ModePermutation> elements_;
  boost::unordered_flat_map<std::vector<Mode>, size_t> index_of_images_;
  std::vector<SignedElement> generators_;
};

}  // namespace

ImageClass::ImageClass(std::vector<Mode> images, size_t member_count)
    : images_(std::move(images)),
      member_count_(static_cast<int>(member_count)),
      signs_((member_count + 63) / 64 * (images_.size() + 1)) {}

void ImageClass::set_member_signs(size_t index, std::span<const uint8_t> is_negated, bool negates_observable) {
  uint64_t* const words = &signs_[index / 64 * (images_.size() + 1)];
  for (size_t mode = 0; mode < images_.size(); ++mode) words[mode] |= uint64_t{is_negated[mode]} << index % 64;
  words[images_.size()] |= static_cast<uint64_t>(negates_observable) << index % 64;
}

int ImageClass::sum_signs(std::span<const Mode> modes) const {
  int sum = member_count_;
  for (size_t offset = 0; offset < signs_.size(); offset += images_.size() + 1) {
    uint64_t negative_members = signs_[offset + images_.size()];
    for (const Mode mode : modes) negative_members ^= signs_[offset + mode];
    if (negative_members != 0) sum -= 2 * std::popcount(negative_members);
  }
  return sum;
}

std::vector<ImageClass> list_image_classes(const SymmetryGroup& group, size_t mode_count,
                                           const StateSymmetryTest& find_invariant_signs) {
  if (group.elements.empty()) {
    std::vector<Mode> identity(mode_count);
    std::iota(identity.begin(), identity.end(), Mode{0});
    return {ImageClass(std::move(identity), 1)};
  }
  const std::span<const ModePermutation> elements = group.elements;
  CosetEnumerator cosets(elements);
  std::vector<bool> is_listed(elements.size());
  for (size_t index = 1; index < elements.size(); ++index) {
    if (is_listed[index]) continue;
    std::optional<std::vector<uint8_t>> is_negated = find_invariant_signs(elements[index].images);
    if (!is_negated) continue;
    cosets.add_generator({index, std::move(*is_negated)});
    is_listed.assign(elements.size(), false);
    cosets.list_coset(0, is_listed);
  }
  is_listed.assign(elements.size(), false);
  std::vector<ImageClass> classes;
  for (size_t first_index = 0; first_index < elements.size(); ++first_index) {
    if (is_listed[first_index]) continue;
    std::vector<SignedElement> members = cosets.list_coset(first_index, is_listed);
    ImageClass& image_class = classes.emplace_back(elements[first_index].images, members.size());
    for (size_t index = 0; index < members.size(); ++index) {
      auto& [element_index, is_negated] = members[index];
      for (size_t mode = 0; mode < mode_count; ++mode) is_negated[mode] ^= elements[element_index].is_negated[mode];
      image_class.set_member_signs(index, is_negated, elements[element_index].negates_observable);
    }
  }
  return classes;
}

}  // namespace paulimesh

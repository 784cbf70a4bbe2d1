#include "engine/layers/product_batch.h"

#include <stdexcept>

namespace paulimesh::layers {
namespace {

constexpr size_t kCachedNetworkCount = 64;

}  // namespace

ProductBatch::ProductBatch(const OrbitMap& orbits)
    : orbits_(orbits), mode_count_(orbits.get_mode_count()), packer_(mode_count_), networks_(kCachedNetworkCount + 1) {
  if (orbits.get_algebra() != Algebra::kMajorana || mode_count_ > kPaddingKey / 4)
    throw std::logic_error("ProductBatch requires at most 16383 Majorana modes");
  for (uint32_t element = 0; element < orbits.get_order(); ++element) {
    for (const uint16_t signed_image : std::span(orbits.get_signed_images(element), mode_count_))
      sort_keys_.push_back(signed_image / 2 * 4 + kRightBit + signed_image % 2);
  }
  reserve_rows(0);
}

__attribute__((noinline)) void ProductBatch::reserve_rows(size_t length) {
  Row padding;
  padding.lanes.fill(kPaddingKey);
  rows_.resize(length + kPaddingRowCount, padding);
  keys_.resize(kCapacity * count_words(length));
}

// Batcher's merge exchange, as in Knuth's algorithm 5.2.2M.
__attribute__((noinline)) std::span<const ProductBatch::Comparator> ProductBatch::get_network(size_t row_count) {
  std::vector<Comparator>& network = networks_[std::min(row_count, kCachedNetworkCount)];
  if (row_count < kCachedNetworkCount && !network.empty()) return network;
  network.clear();
  const uint32_t half_count = std::bit_ceil(row_count) / 2;
  for (uint32_t bit = half_count; bit > 0; bit /= 2) {
    for (uint32_t limit = half_count, distance = bit, remainder = 0; distance > 0; limit /= 2) {
      for (uint32_t row = 0; row + distance < row_count; ++row) {
        if ((row & bit) == remainder) network.push_back({row, row + distance});
      }
      distance = limit - bit;
      remainder = bit;
    }
  }
  return network;
}

}  // namespace paulimesh::layers

#include "engine/orbit_rounds/sorting_network.h"

#include <array>
#include <bit>
#include <vector>

namespace paulimesh {
namespace {

std::vector<Comparator> list_comparators(size_t size) {
  std::vector<Comparator> comparators;
  const size_t top = std::bit_ceil(size) / 2;
  for (size_t phase = top; phase > 0; phase /= 2) {
    for (size_t limit = top, residue = 0, distance = phase; distance > 0; distance = limit - phase, limit /= 2) {
      for (size_t index = 0; index + distance < size; ++index) {
        if ((index & phase) == residue) comparators.emplace_back(index, index + distance);
      }
      residue = phase;
    }
  }
  return comparators;
}

}  // namespace

std::span<const Comparator> get_sorting_network(size_t size) {
  static const auto kNetworks = [] {
    std::array<std::vector<Comparator>, kMaxSortingNetworkSize + 1> networks;
    for (size_t index = 2; index < networks.size(); ++index) networks[index] = list_comparators(index);
    return networks;
  }();
  return kNetworks[size];
}

}  // namespace paulimesh

#include "circuit/states/state_rotations.h"

#include <algorithm>
#include <array>
#include <bit>

namespace paulimesh {
namespace {

constexpr uint32_t kLowIndexCount = 64;

// Returns p with generator x string = i^p x product.
uint32_t compute_product_phase(uint32_t generator, uint32_t string) {
  const auto count_pairs = [](uint32_t z_string, uint32_t x_string) {
    return static_cast<uint32_t>(std::popcount(z_string >> 1 & x_string & 0x55555555));
  };
  return count_pairs(generator, generator) + count_pairs(string, string) -
         count_pairs(generator ^ string, generator ^ string) + 2 * count_pairs(generator, string);
}

}  // namespace

void rotate_pauli_table(uint32_t generator, double cosine, double sine, std::span<double> values) {
  // The phase is a sum over qubits, so the low and the high bits of an index contribute separately.
  const auto low_count = static_cast<uint32_t>(std::min<size_t>(kLowIndexCount, values.size()));
  std::array<uint32_t, kLowIndexCount> low_phases{};
  for (uint32_t low = 0; low < low_count; ++low)
    low_phases[low] = compute_product_phase(generator % kLowIndexCount, low);
  for (uint32_t first = 0; first < values.size(); first += low_count) {
    const uint32_t high_phase = compute_product_phase(generator / kLowIndexCount, first / kLowIndexCount);
    for (uint32_t index = first; index < first + low_count; ++index) {
      const uint32_t phase = 1 + high_phase + low_phases[index - first];
      const uint32_t partner = index ^ generator;
      if (phase % 2 != 0 || partner < index) continue;
      const double signed_sine = (phase & 2) != 0 ? -sine : sine;
      const double value = values[index];
      values[index] = cosine * value + signed_sine * values[partner];
      values[partner] = cosine * values[partner] - signed_sine * value;
    }
  }
}

}  // namespace paulimesh

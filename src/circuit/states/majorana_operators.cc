#include "circuit/states/majorana_operators.h"

#include <algorithm>
#include <bit>

namespace paulimesh {

// The factor of the product on a qubit is X^a Y^b Z^p, where a and b are its own two operators, and p is the parity of
// those on higher qubits.
int list_majorana_operators(const PauliString& string, std::vector<uint32_t>& indices) {
  indices.clear();
  int phase = -string.phase;
  uint64_t higher_parity = 0;
  for (size_t word = string.x.size(); word-- > 0;) {
    uint64_t parities = string.x[word];
    for (int shift = 1; shift < 64; shift *= 2) parities ^= parities >> shift;
    parities ^= higher_parity;
    higher_parity = 0 - (parities & 1);
    parities ^= string.x[word];
    const uint64_t second = string.z[word] ^ parities;
    const uint64_t first = string.x[word] ^ second;
    phase += std::popcount(first & second) + std::popcount(~first & second & parities) -
             std::popcount(first & ~second & parities);
    for (uint64_t bits = first | second; bits != 0;) {
      const int bit = 63 - std::countl_zero(bits);
      bits ^= uint64_t{1} << bit;
      const auto index = static_cast<uint32_t>(2 * (64 * word + bit));
      if ((second >> bit & 1) != 0) indices.push_back(index + 1);
      if ((first >> bit & 1) != 0) indices.push_back(index);
    }
  }
  std::ranges::reverse(indices);
  return phase & 3;
}

uint64_t compute_operator_parities(const PauliString& string, std::span<const uint64_t> masks) {
  std::vector<uint32_t> indices;
  list_majorana_operators(string, indices);
  uint64_t parities = 0;
  for (const uint32_t index : indices) parities ^= masks[index];
  return parities;
}

}  // namespace paulimesh

#include "pauli/pauli_string.h"

#include <bit>

namespace paulimesh {

PauliString::PauliString(uint32_t qubit_count, const SparsePauli& factors)
    : x((qubit_count + 63) / 64), z((qubit_count + 63) / 64) {
  for (const PauliFactor& factor : factors) set_pauli(factor.qubit, factor.pauli);
}

Pauli PauliString::get_pauli(uint32_t qubit) const {
  return static_cast<Pauli>((x[qubit / 64] >> (qubit % 64) & 1) | (z[qubit / 64] >> (qubit % 64) & 1) << 1);
}

void PauliString::set_pauli(uint32_t qubit, Pauli pauli) {
  const uint64_t difference = static_cast<uint64_t>(get_pauli(qubit)) ^ static_cast<uint64_t>(pauli);
  x[qubit / 64] ^= (difference & 1) << (qubit % 64);
  z[qubit / 64] ^= (difference >> 1) << (qubit % 64);
}

SparsePauli PauliString::list_factors() const {
  SparsePauli factors;
  for (uint32_t word = 0; word < x.size(); ++word) {
    for (uint64_t support = x[word] | z[word]; support != 0; support &= support - 1) {
      const uint32_t qubit = word * 64 + std::countr_zero(support);
      factors.push_back({qubit, get_pauli(qubit)});
    }
  }
  return factors;
}

bool PauliString::anticommutes_with(const PauliString& other) const {
  uint64_t parity = 0;
  for (size_t word = 0; word < x.size(); ++word) parity ^= (x[word] & other.z[word]) ^ (z[word] & other.x[word]);
  return __builtin_parityll(parity) != 0;
}

PauliString& PauliString::operator*=(const PauliString& right) {
  int exponent = phase + right.phase;
  for (size_t word = 0; word < x.size(); ++word) {
    const uint64_t left_x_right_z = x[word] & right.z[word];
    const uint64_t anticommuting = left_x_right_z ^ (z[word] & right.x[word]);
    x[word] ^= right.x[word];
    z[word] ^= right.z[word];
    if (anticommuting == 0) continue;
    // Each anticommuting qubit contributes i (XY, YZ, ZX) or -i = i^3 (YX, ZY, XZ).
    const uint64_t negative = anticommuting & (x[word] ^ z[word] ^ left_x_right_z);
    exponent += std::popcount(anticommuting) + 2 * __builtin_parityll(negative);
  }
  phase = static_cast<uint8_t>(exponent & 3);
  return *this;
}

std::string format_pauli(const SparsePauli& factors) {
  std::string text;
  for (const PauliFactor& factor : factors) {
    if (!text.empty()) text += ' ';
    text += "IXZY"[static_cast<int>(factor.pauli)];
    text += std::to_string(factor.qubit);
  }
  return text.empty() ? "I" : text;
}

}  // namespace paulimesh

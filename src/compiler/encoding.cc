#include "compiler/encoding.h"

#include <bit>

namespace paulimesh {
namespace {

// Rewrites `pauli` in place so that bit q of `x` and `z` is set if mode 2q and mode 2q + 1 is a factor. Returns e such
// that the ascending product of these modes is i^e times the tensor product that `pauli` held.
uint32_t convert_to_mode_bits(Algebra algebra, PauliString& pauli) {
  uint32_t exponent = 0;
  uint64_t higher_parity = 0;  // All ones if the words above hold an odd number of X components.
  for (size_t word = pauli.x.size(); word-- > 0;) {
    if (algebra == Algebra::kPauli) {
      exponent += 3 * std::popcount(pauli.x[word] & pauli.z[word]);  // X Z = -i Y
      continue;
    }
    uint64_t parity = pauli.x[word];
    for (uint32_t shift = 1; shift < 64; shift *= 2) parity ^= parity >> shift;
    parity ^= higher_parity;
    higher_parity = 0 - (parity & 1);
    const uint64_t string_z = parity ^ pauli.x[word];  // Qubits on which the higher modes leave a Z.
    const uint64_t odd_modes = pauli.z[word] ^ string_z;
    const uint64_t even_modes = pauli.x[word] ^ odd_modes;
    // X Y = i Z, Y Z = i X and X Z = -i Y.
    exponent += std::popcount(odd_modes & (even_modes | string_z));
    exponent += 3 * std::popcount(even_modes & ~odd_modes & string_z);
    pauli.x[word] = even_modes;
    pauli.z[word] = odd_modes;
  }
  return exponent;
}

size_t count_mode_bits(const PauliString& bits) {
  size_t count = 0;
  for (size_t word = 0; word < bits.x.size(); ++word) {
    if ((bits.x[word] | bits.z[word]) != 0) count += std::popcount(bits.x[word]) + std::popcount(bits.z[word]);
  }
  return count;
}

}  // namespace

SignedModeList Encoding::encode_pauli(const PauliString& pauli) const {
  thread_local PauliString bits;
  tableau.map_pauli(pauli, bits);
  uint32_t exponent = convert_to_mode_bits(algebra, bits) + bits.phase;
  SignedModeList result;
  result.modes.reserve(count_mode_bits(bits));
  for (size_t word = 0; word < bits.x.size(); ++word) {
    for (uint64_t support = bits.x[word] | bits.z[word]; support != 0; support &= support - 1) {
      const int bit = std::countr_zero(support);
      const size_t even_mode = 2 * (64 * word + bit);
      if ((bits.x[word] >> bit & 1) != 0) result.modes.push_back(static_cast<Mode>(even_mode));
      if ((bits.z[word] >> bit & 1) != 0) result.modes.push_back(static_cast<Mode>(even_mode + 1));
    }
  }
  if (has_imaginary_phase(algebra, result.modes)) ++exponent;
  result.sign = (exponent & 2) != 0 ? -1 : 1;
  return result;
}

size_t Encoding::count_modes(const PauliString& pauli) const {
  thread_local PauliString bits;
  tableau.map_pauli(pauli, bits);
  convert_to_mode_bits(algebra, bits);
  return count_mode_bits(bits);
}

Basis Encoding::build_basis() const {
  const Tableau inverse = tableau.compute_inverse();
  const uint32_t qubit_count = tableau.get_qubit_count();
  Basis basis{algebra, {}};
  basis.modes.reserve(2 * size_t{qubit_count});
  PauliString z_string(qubit_count);
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    const PauliString& x_image = inverse.get_row(2 * qubit);
    const PauliString& z_image = inverse.get_row(2 * qubit + 1);
    if (algebra == Algebra::kPauli) {
      basis.modes.push_back(x_image);
      basis.modes.push_back(z_image);
      continue;
    }
    PauliString mode = z_string;
    mode *= x_image;
    basis.modes.push_back(mode);
    mode *= z_image;
    mode.phase = static_cast<uint8_t>((mode.phase + 1) & 3);  // Y = i X Z
    basis.modes.push_back(std::move(mode));
    z_string *= z_image;
  }
  return basis;
}

bool exceeds_weight_limit(PauliString pauli, const WeightLimits& limits) {
  size_t weight = 0;
  size_t xy_weight = 0;
  for (size_t word = 0; word < pauli.x.size(); ++word) {
    weight += std::popcount(pauli.x[word] | pauli.z[word]);
    xy_weight += std::popcount(pauli.x[word]);
  }
  convert_to_mode_bits(Algebra::kMajorana, pauli);
  return weight > limits.max_weight.value_or(UINT32_MAX) || xy_weight > limits.max_xy_weight.value_or(UINT32_MAX) ||
         count_mode_bits(pauli) > limits.max_majorana_length.value_or(UINT32_MAX);
}

}  // namespace paulimesh

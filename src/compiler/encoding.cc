#include "compiler/encoding.h"

namespace paulimesh {
namespace {

// Stores in `bits` the Majorana modes whose product is `pauli`, with mode m as component m. Only the phase is left out.
void convert_to_majorana_bits(const BlockString& pauli, BlockString& bits) {
  bits.reset_to_identity(0);
  // A qubit gets a Z from each mode above it, and the number of those has the parity of the X components above it.
  uint64_t higher_parity = 0;  // All ones or all zeros.
  for (const BlockString::Block& block : pauli.blocks) higher_parity ^= block.x;
  higher_parity = __builtin_parityll(higher_parity) != 0 ? UINT64_MAX : 0;
  uint32_t next_index = 0;
  for (const BlockString::Block& block : pauli.blocks) {
    while (higher_parity != 0 && next_index < block.index)
      bits.blocks.push_back({UINT64_MAX, UINT64_MAX, next_index++});
    next_index = block.index + 1;
    uint64_t parity = block.x;
    for (uint32_t shift = 1; shift < 64; shift *= 2) parity ^= parity >> shift;
    higher_parity ^= 0 - (parity & 1);
    const uint64_t odd_modes = block.z ^ block.x ^ parity ^ higher_parity;
    if ((block.x | odd_modes) != 0) bits.blocks.push_back({block.x ^ odd_modes, odd_modes, block.index});
  }
}

// Returns the modes of `pauli` as components, with the phase of its image. Valid until this thread's next call.
const BlockString& compute_mode_bits(const Encoding& encoding, const BlockString& pauli) {
  thread_local BlockString image;
  thread_local BlockString bits;
  encoding.tableau.map_pauli(pauli, image);
  if (encoding.algebra == Algebra::kPauli) return image;
  convert_to_majorana_bits(image, bits);
  bits.phase = image.phase;
  return bits;
}

}  // namespace

SignedModeList Encoding::encode_pauli(const BlockString& pauli) const {
  const BlockString& bits = compute_mode_bits(*this, pauli);
  SignedModeList result;
  result.modes.reserve(bits.count_components());
  uint32_t exponent = 0;  // The phase of the operator that the modes stand for.
  bits.visit_factors([&](PauliFactor factor) {
    if (factor.pauli != Pauli::kZ) result.modes.push_back(static_cast<Mode>(2 * factor.qubit));
    if (factor.pauli == Pauli::kX) return;
    result.modes.push_back(static_cast<Mode>(2 * factor.qubit + 1));
    if (algebra == Algebra::kMajorana) ++exponent;  // An odd Majorana mode ends in Y = i X Z.
  });
  if (has_imaginary_phase(algebra, result.modes)) ++exponent;
  result.sign = (exponent & 3) == bits.phase ? 1 : -1;
  return result;
}

size_t Encoding::count_modes(const BlockString& pauli) const {
  return compute_mode_bits(*this, pauli).count_components();
}

Basis Encoding::build_basis() const {
  const Tableau inverse = tableau.compute_inverse();
  const uint32_t qubit_count = tableau.get_qubit_count();
  Basis basis{algebra, {}};
  basis.modes.reserve(2 * size_t{qubit_count});
  BlockString z_string;
  BlockString mode;
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    const BlockString& x_image = inverse.get_row(2 * qubit);
    const BlockString& z_image = inverse.get_row(2 * qubit + 1);
    if (algebra == Algebra::kPauli) {
      basis.modes.push_back(x_image.convert_to_dense(qubit_count));
      basis.modes.push_back(z_image.convert_to_dense(qubit_count));
      continue;
    }
    mode = z_string;
    mode *= x_image;
    basis.modes.push_back(mode.convert_to_dense(qubit_count));
    mode *= z_image;
    mode.add_phase(1);  // Y = i X Z
    basis.modes.push_back(mode.convert_to_dense(qubit_count));
    z_string *= z_image;
  }
  return basis;
}

BlockString list_majorana_bits(const BlockString& pauli) {
  BlockString bits;
  convert_to_majorana_bits(pauli, bits);
  return bits;
}

Encoding derive_encoding(const Basis& basis) {
  Tableau inverse(basis.get_qubit_count());
  BlockString z_string;
  for (uint32_t x_component = 0; x_component < basis.modes.size(); x_component += 2) {
    BlockString x_image(basis.modes[x_component]);
    BlockString z_image(basis.modes[x_component + 1]);
    if (basis.algebra == Algebra::kMajorana) {
      z_image *= x_image;
      z_image.add_phase(1);  // Z = i Y X
      x_image *= z_string;
      z_string *= z_image;
    }
    inverse.set_row(x_component, x_image);
    inverse.set_row(x_component + 1, z_image);
  }
  return {basis.algebra, inverse.compute_inverse()};
}

bool exceeds_weight_limit(const BlockString& pauli, const WeightLimits& limits) {
  size_t xy_weight = 0;
  for (const BlockString::Block& block : pauli.blocks) xy_weight += std::popcount(block.x);
  return pauli.count_factors() > limits.max_weight.value_or(UINT32_MAX) ||
         xy_weight > limits.max_xy_weight.value_or(UINT32_MAX) ||
         list_majorana_bits(pauli).count_components() > limits.max_majorana_length.value_or(UINT32_MAX);
}

}  // namespace paulimesh

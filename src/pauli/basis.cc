#include "pauli/basis.h"

namespace paulimesh {

bool has_imaginary_phase(Algebra algebra, std::span<const Mode> modes) {
  if (algebra == Algebra::kMajorana) return (modes.size() & 2) != 0;
  bool parity = false;
  for (size_t index = 1; index < modes.size(); ++index) parity ^= (modes[index - 1] ^ modes[index]) == 1;
  return parity;
}

void Basis::multiply_modes(std::span<const Mode> mode_list, PauliString& result) const {
  result.x.assign(modes.front().x.size(), 0);
  result.z.assign(modes.front().z.size(), 0);
  result.phase = has_imaginary_phase(algebra, mode_list) ? 1 : 0;
  for (const Mode mode : mode_list) result *= modes[mode];
}

}  // namespace paulimesh

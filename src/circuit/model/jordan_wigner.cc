#include "circuit/model/jordan_wigner.h"

#include <array>

namespace paulimesh {

PauliString make_majorana_operator(uint32_t qubit_count, uint32_t index) {
  const uint32_t mode = index / 2;
  PauliString string(qubit_count);
  for (uint32_t word = 0; word < mode / 64; ++word) string.z[word] = UINT64_MAX;
  string.z[mode / 64] = (uint64_t{1} << (mode % 64)) - 1;
  string.set_pauli(mode, index % 2 == 0 ? Pauli::kX : Pauli::kY);
  return string;
}

// A ladder operator is (first -+ i second) / 2, in terms of the two Majorana operators of its mode.
ComplexPauliSum multiply_by_ladder_operator(const ComplexPauliSum& sum, LadderOperator factor, uint32_t qubit_count) {
  constexpr std::array<std::complex<double>, 4> kHalfPhases = {{{0.5, 0}, {0, 0.5}, {-0.5, 0}, {0, -0.5}}};
  std::array operators = {make_majorana_operator(qubit_count, 2 * factor.mode),
                          make_majorana_operator(qubit_count, 2 * factor.mode + 1)};
  operators[1].phase = factor.is_creation ? 3 : 1;
  ComplexPauliSum result;
  for (const auto& [pauli, coefficient] : sum) {
    for (const PauliString& majorana_operator : operators) {
      PauliString product(qubit_count, pauli);
      product *= majorana_operator;
      result[product.list_factors()] += coefficient * kHalfPhases[product.phase % 4];
    }
  }
  std::erase_if(result, [](const auto& term) { return term.second == 0.0; });
  return result;
}

}  // namespace paulimesh

#include "circuit/model/jordan_wigner.h"

#include <array>
#include <cmath>
#include <vector>

namespace paulimesh {

PauliString make_majorana_operator(uint32_t qubit_count, uint32_t index) {
  const uint32_t mode = index / 2;
  PauliString string(qubit_count);
  for (uint32_t word = 0; word < mode / 64; ++word) string.z[word] = UINT64_MAX;
  string.z[mode / 64] = (uint64_t{1} << (mode % 64)) - 1;
  string.set_pauli(mode, index % 2 == 0 ? Pauli::kX : Pauli::kY);
  return string;
}

std::map<SparsePauli, std::complex<double>> expand_ladder_operators(uint32_t qubit_count,
                                                                    std::span<const LadderOperator> factors) {
  // A ladder operator is (first -+ i second) / 2, in terms of the two Majorana operators of its mode.
  std::vector<PauliString> products = {PauliString(qubit_count)};
  for (const LadderOperator& factor : factors) {
    const PauliString first = make_majorana_operator(qubit_count, 2 * factor.mode);
    PauliString second = make_majorana_operator(qubit_count, 2 * factor.mode + 1);
    second.phase = factor.is_creation ? 3 : 1;
    const size_t count = products.size();
    products.resize(2 * count);
    for (size_t index = 0; index < count; ++index) {
      products[count + index] = products[index];
      products[index] *= first;
      products[count + index] *= second;
    }
  }
  constexpr std::array<std::complex<double>, 4> kPhases = {{{1, 0}, {0, 1}, {-1, 0}, {0, -1}}};
  const double scale = std::ldexp(1.0, -static_cast<int>(factors.size()));
  std::map<SparsePauli, std::complex<double>> terms;
  for (const PauliString& product : products) terms[product.list_factors()] += kPhases[product.phase % 4] * scale;
  std::erase_if(terms, [](const auto& term) { return term.second == 0.0; });
  return terms;
}

}  // namespace paulimesh

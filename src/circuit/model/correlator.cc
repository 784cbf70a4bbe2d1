#include "circuit/model/correlator.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {

bool ProductState::is_diagonal() const {
  return std::ranges::all_of(bloch_vectors, [](const auto& vector) { return vector[0] == 0 && vector[1] == 0; });
}

bool ProductState::is_maximally_mixed() const {
  return std::ranges::all_of(bloch_vectors, [](const auto& vector) { return std::ranges::count(vector, 0.0) == 3; });
}

bool ProductState::is_stabilizer_state() const {
  return std::ranges::all_of(bloch_vectors, [](const auto& vector) {
    return std::ranges::count(vector, 0.0) == 2 && std::abs(vector[0] + vector[1] + vector[2]) == 1;
  });
}

double ProductState::compute_purity() const {
  double sum = 0;
  for (const auto& [x, y, z] : bloch_vectors) sum += x * x + y * y + z * z;
  return sum / static_cast<double>(bloch_vectors.size());
}

}  // namespace paulimesh

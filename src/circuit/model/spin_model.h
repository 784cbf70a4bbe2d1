#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "circuit/model/coefficient.h"
#include "circuit/model/lattice.h"
#include "circuit/model/trotter_step.h"

namespace paulimesh {

// The sum of coupling_factor x weight x couplings[a] x P_a P_a over the bonds, and of field_factor x fields[a] x P_a
// over the sites, where P_a is X, Y or Z.
struct SpinHamiltonian {
  using Components = std::array<Coefficient, 3>;
  struct Exchange {
    Matching bonds;
    Components couplings;
  };

  uint32_t site_count = 0;
  std::vector<Exchange> exchanges;
  Components fields;
  std::vector<LinearExpression> random_fields;  // Along Z, one for each site.
  double coupling_factor = 1;
  double field_factor = 1;

  [[nodiscard]] std::vector<TermLayer> make_layers(size_t step) const;
};

}  // namespace paulimesh

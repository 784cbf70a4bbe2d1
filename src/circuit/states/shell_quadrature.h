#pragma once

#include <complex>
#include <cstddef>
#include <span>
#include <vector>

namespace paulimesh {

// Averages over all ways to put a fixed number of fermions into degenerate orbitals, with few Gaussian states.
//
// An expectation value is multilinear in the orbitals' parities 1 - 2n. If all parities equal s, it is a Pfaffian that
// is a polynomial in s, and the average follows from replacing s^j by the mean product of j distinct parities. The
// coefficients come from nodes on the unit circle, where no Pfaffian exceeds 1, so the rule is stable at any degree.
class ShellQuadrature {
 public:
  struct Node {
    std::complex<double> occupation_offset;  // From the mean occupation of an orbital.
    std::complex<double> weight;
  };

  ShellQuadrature(size_t orbital_count, size_t particle_count);

  // Returns a rule that is exact for a product of 2 x `pair_count` Majorana operators. The second half of the nodes is
  // the complex conjugate of the first.
  [[nodiscard]] std::span<const Node> get_nodes(size_t pair_count) const;
  [[nodiscard]] size_t get_byte_count() const { return rules_.size() * (rules_.size() + 1) * sizeof(Node); }

 private:
  std::vector<std::vector<Node>> rules_;  // Element r has 2r + 2 nodes, and is exact up to the degree 2r + 1.
};

}  // namespace paulimesh

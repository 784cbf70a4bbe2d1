#pragma once

#include <cstdint>
#include <vector>

#include "circuit/model/job.h"
#include "circuit/model/model.h"
#include "circuit/sites/qubit_permutation.h"

namespace paulimesh {

// The orbits of a model's sites under those translations, reflections and exchanges of axes that commute with the
// job's circuit. They depend on the job alone, so every process finds the same.
class SiteSymmetries {
 public:
  SiteSymmetries(const Job& job, const Model& model);

  // The sites of each orbit ascend. Without any symmetry, the list is empty.
  [[nodiscard]] const std::vector<std::vector<uint32_t>>& get_orbits() const { return orbits_; }
  // Returns a symmetry that moves the site `source` to the site `target` of its orbit.
  [[nodiscard]] QubitPermutation find_symmetry(uint32_t source, uint32_t target) const;

 private:
  using SitePermutation = std::vector<uint16_t>;

  [[nodiscard]] QubitPermutation make_qubit_permutation(const SitePermutation& sites) const;
  [[nodiscard]] std::vector<SitePermutation> find_generators(const Job& job, const Lattice& lattice) const;

  bool has_spin_;
  std::vector<std::vector<uint32_t>> orbits_;
  std::vector<SitePermutation> transversal_;  // [site]: moves the first site of its orbit there.
};

}  // namespace paulimesh

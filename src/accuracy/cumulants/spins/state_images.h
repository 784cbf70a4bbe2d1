#pragma once

#include <cstddef>
#include <vector>

#include "accuracy/cumulants/spins/cumulant_layout.h"
#include "compiler/program.h"

namespace paulimesh::cumulants::spins {

// Returns the rows of `layout` for the initial state with `state_index`.
std::vector<float> compute_initial_cumulants(const Program& program, size_t state_index, const CumulantLayout& layout);

// The elements of a symmetry group under which all strings have the same values as under one of them.
struct ImageClass {
  FactorList images;         // By factor.
  std::vector<float> signs;  // By factor.
  float weight = 0;          // The share of the elements, less twice that of those that negate the observable.
};

// Returns the classes of nonzero weight. Elements that give equal `initial_cumulants` do so at all times, since the
// gates are symmetric.
std::vector<ImageClass> list_image_classes(const SymmetryGroup& group, const CumulantLayout& layout,
                                           const std::vector<float>& initial_cumulants);

}  // namespace paulimesh::cumulants::spins

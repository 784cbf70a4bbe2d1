#pragma once

#include <vector>

#include "engine/correction/reference_tables.h"
#include "pauli/symmetry_group.h"

namespace paulimesh::correction {

// Maps a stored term to a string of its orbit, in the modes of the reference model.
struct ImageMap {
  ModeList images;
  std::vector<uint8_t> is_negated;  // By mode of the program; empty if no mode is.
  double weight = 1;

  // Replaces a stored term's `modes` by their image, and returns the factor of the image for each string of the orbit.
  double map_term(Algebra algebra, std::span<Mode> modes) const;
};

// Returns maps whose weighted sum gives the mean value of an orbit's terms in the state of `table`. Elements of
// `symmetry` that differ by one that leaves that state invariant share a map.
std::vector<ImageMap> list_image_maps(const SymmetryGroup& symmetry, const ReferenceModel& model, const Table& table);

}  // namespace paulimesh::correction

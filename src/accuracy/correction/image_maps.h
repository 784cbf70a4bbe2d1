#pragma once

#include <vector>

#include "accuracy/correction/reference_model.h"
#include "accuracy/correction/table.h"
#include "pauli/symmetry_group.h"

namespace paulimesh::correction {

// Maps a stored term to a string of its orbit, in the modes of the reference model.
struct ImageMap {
  ModeList images;
  std::vector<uint8_t> is_negated;  // By mode of the program.
  double weight = 1;

  // Replaces a stored term's `modes` by their image, and returns the factor of the image for each string of the orbit.
  double map_term(Algebra algebra, std::span<Mode> modes) const;
};

ImageMap make_image_map(const ModePermutation& element, const ReferenceModel& model);

struct SignedEntry {
  uint32_t entry = 0;
  double sign = 1;
};

// Returns the image of each entry of `model`, or nothing if one of the images is no entry.
std::vector<SignedEntry> permute_entries(const ModePermutation& permutation, const ReferenceModel& model);

// Returns maps whose weighted sum gives the mean value of an orbit's terms in the states of `table`. Elements of
// `symmetry` that differ by one that leaves those states invariant share a map. `frame` maps the mode lists of the
// repetition that `model` was built from to those of the present one. `table` evolved from `initial_state`.
std::vector<ImageMap> list_image_maps(const SymmetryGroup& symmetry, const ModePermutation& frame,
                                      const ModePermutation& inverse_frame, const ReferenceModel& model,
                                      const Table& table, const ReferenceState& initial_state);

}  // namespace paulimesh::correction

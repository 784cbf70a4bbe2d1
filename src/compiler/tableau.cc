#include "compiler/tableau.h"

#include "compiler/hashing.h"

namespace paulimesh {

size_t TableauHash::operator()(const Tableau& tableau) const {
  uint64_t hash = 0;
  for (uint32_t component = 0; component < 2 * tableau.get_qubit_count(); ++component) {
    const BlockString& row = tableau.get_row(component);
    hash = mix_hash(hash, row.compute_hash() + row.phase);
  }
  return hash;
}

Tableau::Tableau(uint32_t qubit_count) : rows_(2 * size_t{qubit_count}) {
  for (uint32_t component = 0; component < rows_.size(); ++component) rows_[component].append_component(component);
}

void Tableau::map_pauli(const SparsePauli& pauli, BlockString& image) const {
  image.reset_to_identity(0);
  for (const PauliFactor& factor : pauli) {
    if (factor.pauli != Pauli::kZ) image *= get_row(2 * factor.qubit);
    if (factor.pauli != Pauli::kX) image *= get_row(2 * factor.qubit + 1);
    if (factor.pauli == Pauli::kY) image.add_phase(1);
  }
}

void Tableau::map_pauli(const BlockString& pauli, BlockString& image) const {
  image.reset_to_identity(pauli.phase);
  pauli.visit_components([&](uint32_t component) { image *= rows_[component]; });
}

void Tableau::prepend_rotation(const SparsePauli& generator, uint32_t quarter_turns) {
  const bool is_odd = quarter_turns % 2 != 0;
  if (is_odd) map_pauli(generator, generator_image_);
  // A component P that anticommutes with G becomes i P G, -P or -i P G after 1, 2 or 3 quarter turns.
  const auto rotate_row = [&](uint32_t component) {
    if (is_odd) rows_[component] *= generator_image_;
    rows_[component].add_phase(quarter_turns);
  };
  for (const PauliFactor& factor : generator) {
    if (factor.pauli != Pauli::kX) rotate_row(2 * factor.qubit);
    if (factor.pauli != Pauli::kZ) rotate_row(2 * factor.qubit + 1);
  }
}

Tableau Tableau::compose_after(const Tableau& first) const {
  Tableau result;
  result.rows_.resize(rows_.size());
  for (size_t component = 0; component < rows_.size(); ++component) {
    map_pauli(first.rows_[component], result.rows_[component]);
  }
  return result;
}

Tableau Tableau::compute_inverse() const {
  Tableau inverse;
  inverse.rows_.resize(rows_.size());
  // The inverse of a symplectic matrix is its transpose with X and Z exchanged.
  for (uint32_t source = 0; source < rows_.size(); ++source) {
    rows_[source].visit_components([&](uint32_t target) { inverse.rows_[target ^ 1].append_component(source ^ 1); });
  }
  BlockString image;
  for (BlockString& row : inverse.rows_) {
    map_pauli(row, image);
    row.add_phase(4 - image.phase);
  }
  return inverse;
}

}  // namespace paulimesh

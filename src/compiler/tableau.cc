#include "compiler/tableau.h"

#include <algorithm>

#include "compiler/hashing.h"

namespace paulimesh {

size_t PauliStringHash::operator()(const PauliString& pauli) const {
  uint64_t hash = 0;
  for (size_t word = 0; word < pauli.x.size(); ++word) hash = mix_hash(mix_hash(hash, pauli.x[word]), pauli.z[word]);
  return hash;
}

size_t TableauHash::operator()(const Tableau& tableau) const {
  uint64_t hash = 0;
  for (uint32_t component = 0; component < 2 * tableau.get_qubit_count(); ++component) {
    const PauliString& row = tableau.get_row(component);
    hash = mix_hash(hash, PauliStringHash()(row) + row.phase);
  }
  return hash;
}

Tableau::Tableau(uint32_t qubit_count) : rows_(2 * size_t{qubit_count}, PauliString(qubit_count)) {
  for (uint32_t component = 0; component < rows_.size(); ++component) {
    rows_[component].set_pauli(component / 2, component % 2 == 0 ? Pauli::kX : Pauli::kZ);
  }
}

void Tableau::reset_image(PauliString& image, uint32_t phase) const {
  image.x.assign(rows_.front().x.size(), 0);
  image.z.assign(rows_.front().z.size(), 0);
  image.phase = static_cast<uint8_t>(phase & 3);
}

// Both overloads use Y = i X Z.
void Tableau::map_pauli(const SparsePauli& pauli, PauliString& image) const {
  reset_image(image, std::ranges::count(pauli, Pauli::kY, &PauliFactor::pauli));
  for (const PauliFactor& factor : pauli) {
    const uint32_t x_component = 2 * factor.qubit;
    if (factor.pauli != Pauli::kZ) image *= rows_[x_component];
    if (factor.pauli != Pauli::kX) image *= rows_[x_component + 1];
  }
}

void Tableau::map_pauli(const PauliString& pauli, PauliString& image) const {
  uint32_t phase = pauli.phase;
  for (size_t word = 0; word < pauli.x.size(); ++word) phase += std::popcount(pauli.x[word] & pauli.z[word]);
  reset_image(image, phase);
  visit_components(pauli, [&](uint32_t component) { image *= rows_[component]; });
}

void Tableau::prepend_rotation(const SparsePauli& generator, uint32_t quarter_turns) {
  const bool is_odd = quarter_turns % 2 != 0;
  if (is_odd) map_pauli(generator, generator_image_);
  // A component P that anticommutes with G becomes i P G, -P or -i P G after 1, 2 or 3 quarter turns.
  const auto rotate_row = [&](PauliString& row) {
    if (is_odd) row *= generator_image_;
    row.phase = static_cast<uint8_t>((row.phase + quarter_turns) & 3);
  };
  for (const PauliFactor& factor : generator) {
    const uint32_t x_component = 2 * factor.qubit;
    if (factor.pauli != Pauli::kX) rotate_row(rows_[x_component]);
    if (factor.pauli != Pauli::kZ) rotate_row(rows_[x_component + 1]);
  }
}

Tableau Tableau::compose_after(const Tableau& first) const {
  Tableau result = first;
  for (size_t component = 0; component < rows_.size(); ++component) {
    map_pauli(first.rows_[component], result.rows_[component]);
  }
  return result;
}

Tableau Tableau::compute_inverse() const {
  Tableau inverse = *this;
  for (PauliString& row : inverse.rows_) reset_image(row, 0);
  // The inverse of a symplectic matrix is its transpose with X and Z exchanged.
  for (uint32_t source = 0; source < rows_.size(); ++source) {
    const uint32_t qubit = source / 2;
    visit_components(rows_[source], [&](uint32_t target) {
      PauliString& row = inverse.rows_[target ^ 1];
      (source % 2 == 0 ? row.z : row.x)[qubit / 64] |= uint64_t{1} << (qubit % 64);
    });
  }
  PauliString image;
  for (PauliString& row : inverse.rows_) {
    map_pauli(row, image);
    row.phase = image.phase;
  }
  return inverse;
}

bool Tableau::is_local() const {
  return std::ranges::all_of(rows_, [](const PauliString& row) { return row.list_factors().size() == 1; });
}

}  // namespace paulimesh

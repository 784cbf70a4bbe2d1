#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "pauli/pauli_string.h"

namespace paulimesh {

// Calls visit_component(2q) for each qubit q with an X or Y factor and visit_component(2q + 1) for each with Z or Y.
// The X component of a qubit precedes its Z component.
template <typename Visitor>
void visit_components(const PauliString& pauli, const Visitor& visit_component) {
  for (uint32_t word = 0; word < pauli.x.size(); ++word) {
    for (uint64_t bits = pauli.x[word]; bits != 0; bits &= bits - 1) {
      visit_component(2 * (64 * word + std::countr_zero(bits)));
    }
    for (uint64_t bits = pauli.z[word]; bits != 0; bits &= bits - 1) {
      visit_component(2 * (64 * word + std::countr_zero(bits)) + 1);
    }
  }
}

// Ignores the phase.
struct PauliStringHash {
  size_t operator()(const PauliString& pauli) const;
};

// A Clifford map of Pauli strings, stored as the images of the components: row 2q for X_q and row 2q + 1 for Z_q.
class Tableau {
 public:
  // Constructs the identity map.
  explicit Tableau(uint32_t qubit_count);

  [[nodiscard]] uint32_t get_qubit_count() const { return static_cast<uint32_t>(rows_.size() / 2); }
  [[nodiscard]] const PauliString& get_row(uint32_t component) const { return rows_[component]; }
  // The caller keeps the commutation relations of the rows intact.
  void set_row(uint32_t component, PauliString image) { rows_[component] = std::move(image); }

  // Stores the image of `pauli` in `image`, reusing its memory.
  void map_pauli(const SparsePauli& pauli, PauliString& image) const;
  void map_pauli(const PauliString& pauli, PauliString& image) const;

  // Replaces the map T by P -> T(C P C^-1), for C = exp(-i quarter_turns pi generator / 4).
  void prepend_rotation(const SparsePauli& generator, uint32_t quarter_turns);

  // Returns the map P -> T(first(P)).
  [[nodiscard]] Tableau compose_after(const Tableau& first) const;
  [[nodiscard]] Tableau compute_inverse() const;

  // Returns true if every row acts on a single qubit.
  [[nodiscard]] bool is_local() const;
  bool operator==(const Tableau& other) const { return rows_ == other.rows_; }

 private:
  void reset_image(PauliString& image, uint32_t phase) const;

  std::vector<PauliString> rows_;
  PauliString generator_image_;  // Scratch memory of prepend_rotation.
};

struct TableauHash {
  size_t operator()(const Tableau& tableau) const;
};

}  // namespace paulimesh

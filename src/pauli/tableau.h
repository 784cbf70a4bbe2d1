#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "pauli/block_string.h"

namespace paulimesh {

// A Clifford map of Pauli strings, stored as the image of each component.
class Tableau {
 public:
  // Constructs the identity map.
  explicit Tableau(uint32_t qubit_count);

  [[nodiscard]] uint32_t get_qubit_count() const { return static_cast<uint32_t>(rows_.size() / 2); }
  [[nodiscard]] const BlockString& get_row(uint32_t component) const { return rows_[component]; }
  // The caller keeps the commutation relations of the rows intact.
  void set_row(uint32_t component, const BlockString& image) { rows_[component] = image; }

  // Stores the image of `pauli` in `image`, reusing its memory.
  void map_pauli(const SparsePauli& pauli, BlockString& image) const;
  void map_pauli(const BlockString& pauli, BlockString& image) const;

  // Replaces the map T by P -> T(C P C^-1), for C = exp(-i quarter_turns pi generator / 4).
  void prepend_rotation(const SparsePauli& generator, uint32_t quarter_turns);

  // Returns the map P -> T(first(P)).
  [[nodiscard]] Tableau compose_after(const Tableau& first) const;
  [[nodiscard]] Tableau compute_inverse() const;

  bool operator==(const Tableau& other) const { return rows_ == other.rows_; }

 private:
  Tableau() = default;

  std::vector<BlockString> rows_;
  BlockString generator_image_;  // Scratch memory of prepend_rotation.
};

struct TableauHash {
  size_t operator()(const Tableau& tableau) const;
};

}  // namespace paulimesh

#pragma once

#include <bit>
#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>

#include "pauli/pauli_string.h"

namespace paulimesh {

// i^phase times all X components times all Z components, so that Y = i X Z has phase 1. Only blocks of 64 qubits that
// hold a component are stored, so the cost of a local string does not depend on the size of the register.
// Component 2q is X_q, and component 2q + 1 is Z_q.
struct BlockString {
  struct Block {
    uint64_t x = 0;
    uint64_t z = 0;
    uint32_t index = 0;
    bool operator==(const Block&) const = default;
  };

  boost::container::small_vector<Block, 2> blocks;  // In ascending order.
  uint32_t phase = 0;                               // In [0, 3].

  BlockString() = default;
  explicit BlockString(const SparsePauli& factors);
  explicit BlockString(const PauliString& dense);

  // Sets the string to i^exponent times the identity, and keeps its memory.
  void reset_to_identity(uint32_t exponent);
  void add_phase(uint32_t exponent) { phase = (phase + exponent) & 3; }
  // Sets a component and leaves the phase unchanged. No block above the component's is stored yet.
  void append_component(uint32_t component);

  // Multiplies by `right`, which is another object, from the right.
  BlockString& operator*=(const BlockString& right) {
    if (blocks.empty() && right.blocks.size() == 1) {
      blocks.push_back(right.blocks[0]);
      add_phase(right.phase);
      return *this;
    }
    if (blocks.size() != 1 || right.blocks.size() != 1 || blocks[0].index != right.blocks[0].index)
      return multiply_blocks(right);
    Block& block = blocks[0];
    add_phase(right.phase + 2 * __builtin_parityll(block.z & right.blocks[0].x));
    block.x ^= right.blocks[0].x;
    block.z ^= right.blocks[0].z;
    if ((block.x | block.z) == 0) blocks.clear();
    return *this;
  }
  bool operator==(const BlockString&) const = default;

  [[nodiscard]] bool anticommutes_with(const BlockString& other) const;
  [[nodiscard]] size_t count_components() const;
  // Ignores the phase.
  [[nodiscard]] uint64_t compute_hash() const;
  [[nodiscard]] PauliString convert_to_dense(uint32_t qubit_count) const;

  // The X component of a qubit precedes its Z component.
  template <typename Visitor>
  void visit_components(const Visitor& visit_component) const {
    for (const Block& block : blocks) {
      const uint32_t first = 128 * block.index;
      for (uint64_t bits = block.x; bits != 0; bits &= bits - 1) visit_component(first + 2 * std::countr_zero(bits));
      for (uint64_t bits = block.z; bits != 0; bits &= bits - 1) {
        visit_component(first + 2 * std::countr_zero(bits) + 1);
      }
    }
  }

  // Visits the non-identity factors in ascending qubit order.
  template <typename Visitor>
  void visit_factors(const Visitor& visit_factor) const {
    for (const Block& block : blocks) {
      for (uint64_t bits = block.x | block.z; bits != 0; bits &= bits - 1) {
        const uint32_t bit = std::countr_zero(bits);
        visit_factor(
            PauliFactor{64 * block.index + bit, static_cast<Pauli>((block.x >> bit & 1) | (block.z >> bit & 1) << 1)});
      }
    }
  }

  [[nodiscard]] size_t count_factors() const {
    size_t count = 0;
    visit_factors([&](PauliFactor /*factor*/) { ++count; });
    return count;
  }

 private:
  BlockString& multiply_blocks(const BlockString& right);
};

}  // namespace paulimesh

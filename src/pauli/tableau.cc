#include "pauli/tableau.h"

#include <array>

#include "pauli/hashing.h"

namespace paulimesh {
namespace {

// A product of many strings. Its blocks are dense, so a factor needs no search and no insertion.
class StringProduct {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): a block is cleared at its first use.
  explicit StringProduct(uint32_t phase) : phase_(phase) {}

  void add_phase(uint32_t exponent) { phase_ += exponent; }

  void operator*=(const BlockString& right) {
    phase_ += right.phase;
    for (const auto& [x, z, index] : right.blocks) {
      if ((used_blocks_ >> index & 1) == 0) x_[index] = z_[index] = 0;
      used_blocks_ |= uint64_t{1} << index;
      exchanged_ ^= z_[index] & x;
      x_[index] ^= x;
      z_[index] ^= z;
    }
  }

  void store_string(BlockString& string) const {
    string.reset_to_identity(phase_ + 2 * __builtin_parityll(exchanged_));
    for (uint64_t bits = used_blocks_; bits != 0; bits &= bits - 1) {
      const uint32_t index = std::countr_zero(bits);
      if ((x_[index] | z_[index]) != 0) string.blocks.push_back({x_[index], z_[index], index});
    }
  }

 private:
  static_assert(kMaxQubitCount <= 64 * 64);

  std::array<uint64_t, 64> x_;
  std::array<uint64_t, 64> z_;
  uint64_t used_blocks_ = 0;
  uint64_t exchanged_ = 0;  // The X components that have moved past a Z component.
  uint32_t phase_;
};

}  // namespace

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
  const auto multiply_rows = [&](auto& product) {
    for (const PauliFactor& factor : pauli) {
      if (factor.pauli != Pauli::kZ) product *= get_row(2 * factor.qubit);
      if (factor.pauli != Pauli::kX) product *= get_row(2 * factor.qubit + 1);
      if (factor.pauli == Pauli::kY) product.add_phase(1);
    }
  };
  image.reset_to_identity(0);
  if (pauli.size() <= 2) return multiply_rows(image);
  StringProduct product(0);
  multiply_rows(product);
  product.store_string(image);
}

void Tableau::map_pauli(const BlockString& pauli, BlockString& image) const {
  StringProduct product(pauli.phase);
  pauli.visit_components([&](uint32_t component) { product *= rows_[component]; });
  product.store_string(image);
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

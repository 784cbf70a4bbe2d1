#include "compiler/encoding.h"

#include <gtest/gtest.h>

#include <random>

namespace paulimesh {
namespace {

constexpr uint32_t kQubitCount = 131;

PauliString make_random_string(std::mt19937_64& random, size_t factor_count) {
  PauliString pauli(kQubitCount);
  for (size_t index = 0; index < factor_count; ++index) {
    pauli.set_pauli(random() % kQubitCount, static_cast<Pauli>(1 + random() % 3));
  }
  return pauli;
}

TEST(EncodingTest, BasisDecodesWhatTheEncodingEncodes) {
  std::mt19937_64 random(1);
  for (const Algebra algebra : {Algebra::kPauli, Algebra::kMajorana}) {
    Encoding encoding{algebra, Tableau(kQubitCount)};
    for (int index = 0; index < 300; ++index) {
      encoding.tableau.prepend_rotation(make_random_string(random, 3).list_factors(), 1 + random() % 3);
    }
    const Basis basis = encoding.build_basis();
    EXPECT_TRUE(derive_encoding(basis).tableau == encoding.tableau);
    for (size_t factor_count = 1; factor_count < 100; ++factor_count) {
      PauliString expected = make_random_string(random, factor_count);
      const SignedModeList encoded = encoding.encode_pauli(BlockString(expected));
      if (encoded.sign < 0) expected.phase = 2;
      PauliString decoded;
      basis.multiply_modes(encoded.modes, decoded);
      EXPECT_EQ(decoded, expected);
    }
  }
}

TEST(EncodingTest, MeasuresEachKindOfWeight) {
  const BlockString hopping(SparsePauli{{63, Pauli::kX}, {64, Pauli::kZ}, {65, Pauli::kY}, {130, Pauli::kZ}});
  EXPECT_FALSE(exceeds_weight_limit(hopping, {4, 2, 4}));
  EXPECT_TRUE(exceeds_weight_limit(hopping, {3, {}, {}}));
  EXPECT_TRUE(exceeds_weight_limit(hopping, {{}, 1, {}}));
  EXPECT_TRUE(exceeds_weight_limit(hopping, {{}, {}, 3}));
}

}  // namespace
}  // namespace paulimesh

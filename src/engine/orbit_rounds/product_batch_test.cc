#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "engine/kernels/baseline_target.h"
#include "engine/orbit_rounds/sorting_network.h"
#include "engine/orbits/string_mapper.h"
// The headers of a target follow the shared ones.
#include "engine/orbit_rounds/product_batch.h"

namespace paulimesh::baseline {
namespace {

// Moves whole qubits and exchanges their modes, which preserves both algebras.
ModePermutation draw_permutation(uint32_t qubit_count, std::mt19937& random) {
  std::vector<Mode> qubits(qubit_count);
  std::iota(qubits.begin(), qubits.end(), 0);
  std::shuffle(qubits.begin(), qubits.end(), random);
  ModePermutation element{{}, {}, random() % 2 == 0};
  for (const Mode qubit : qubits) {
    const uint32_t exchange = random() % 2;
    for (const uint32_t letter : {0, 1}) {
      element.images.push_back(static_cast<Mode>(2 * qubit + (letter ^ exchange)));
      element.is_negated.push_back(random() % 2);
    }
  }
  return element;
}

// The modes come from a narrow range, so that the factors share modes and qubits.
ModeList draw_modes(uint32_t max_length, uint32_t mode_count, std::mt19937& random) {
  std::set<Mode> modes;
  for (uint32_t count = 1 + random() % max_length; count > 0; --count) modes.insert(mode_count - 1 - random() % 24);
  return {modes.begin(), modes.end()};
}

bool anticommute(const ModeList& left, const ModeList& right, Algebra algebra) {
  bool parity = false;
  for (const Mode first : left) {
    for (const Mode second : right) parity ^= algebra == Algebra::kMajorana ? first != second : (first ^ second) == 1;
  }
  return parity;
}

TEST(ProductBatchTest, AgreesWithTheMapperOfSingleStrings) {
  std::mt19937 random(1);
  for (const Algebra algebra : {Algebra::kPauli, Algebra::kMajorana}) {
    for (const uint32_t qubit_count : {12, 64, 128, 288, 1000, 4096}) {
      SCOPED_TRACE(::testing::Message() << "algebra " << static_cast<int>(algebra) << ", qubits " << qubit_count);
      const SymmetryGroup group{{{}, draw_permutation(qubit_count, random)}};
      const OrbitMap orbits(group, algebra, 2 * qubit_count);
      const KeyFormat format(2 * qubit_count, algebra);
      StringMapper mapper(orbits);
      ProductBatch batch(orbits, format);
      for (uint32_t trial = 0; trial < 200; ++trial) {
        batch.reserve_generator_rows(1 + trial % 8);
        std::vector<std::pair<ModeList, bool>> expected;
        while (expected.size() <= trial % ProductBatch::kWidth) {
          const ModeList generator = draw_modes(8, 2 * qubit_count, random);
          const ModeList modes = draw_modes(30, 2 * qubit_count, random);
          if (!anticommute(generator, modes, algebra) || !batch.accepts_product(generator, modes)) continue;
          const auto element = static_cast<ElementIndex>(random() % 2);
          batch.set_product(expected.size(), element, generator, modes);
          const SignedString product = mapper.map_product(element, generator, modes);
          expected.emplace_back(ModeList(product.modes.begin(), product.modes.end()), product.is_negative);
        }
        std::array<PackedKey, ProductBatch::kWidth> keys{};
        std::array<bool, ProductBatch::kWidth> is_negative{};
        batch.compute_products(keys.data(), is_negative.data());
        for (size_t column = 0; column < expected.size(); ++column) {
          LongKeyWords long_words;
          ASSERT_EQ(keys[column].words, format.pack_modes(expected[column].first, long_words.data()).words);
          ASSERT_EQ(is_negative[column], expected[column].second);
        }
      }
    }
  }
}

}  // namespace
}  // namespace paulimesh::baseline

// Compares the vectorized parts of the layer rule's kernel with their plain forms.

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <string>

#include "engine/layers/product_batch.h"
#include "engine/orbits/string_mapper.h"
#include "reference/budget_jobs.h"
#include "reference/hubbard_quench.h"

namespace paulimesh {
namespace {

ModeList draw_distinct_modes(std::mt19937& random, size_t length, size_t mode_count) {
  ModeList modes(mode_count);
  std::iota(modes.begin(), modes.end(), 0);
  std::ranges::shuffle(modes, random);
  modes.resize(length);
  std::ranges::sort(modes);
  return modes;
}

TEST(LayerKernelTest, ProductBatchEqualsStringMapper) {
  const Program program = compile_program(make_hubbard_job({.size = 5, .time_step = 0.04, .step_count = 2}, 1e-3), {});
  const OrbitMap orbits(program.symmetry, program.initial_basis->algebra, program.initial_basis->modes.size());
  ASSERT_GT(orbits.get_order(), 1);
  const layers::KeyPacker packer(orbits.get_mode_count());
  layers::ProductBatch batch(orbits);
  StringMapper mapper(orbits);
  std::mt19937 random(1);
  for (const size_t max_length : {0, 1, 30, 5, 100, 62, 17}) {
    for (const size_t count : {layers::ProductBatch::kCapacity, size_t{1}, size_t{33}}) {
      std::vector<std::pair<ModeList, bool>> expected;
      while (expected.size() < count) {
        const auto element = static_cast<ElementIndex>(random() % orbits.get_order());
        const ModeList left = draw_distinct_modes(random, random() % 7, orbits.get_mode_count());
        const ModeList right = draw_distinct_modes(random, random() % (max_length + 1), orbits.get_mode_count());
        batch.append_product(element, left, right);
        const SignedString image = mapper.map_product(element, left, right);
        expected.emplace_back(ModeList(image.modes.begin(), image.modes.end()), image.is_negative);
      }
      batch.compute_keys();
      for (size_t index = 0; index < count; ++index) {
        const auto& [modes, is_negative] = expected[index];
        std::string bytes(packer.count_bytes(modes.size()), 0);
        packer.pack_modes(modes, bytes.data());
        ASSERT_EQ(batch.get_key(index).length, modes.size());
        ASSERT_EQ(std::string(batch.get_key(index).bytes, bytes.size()), bytes);
        ASSERT_EQ(batch.is_negative(index), is_negative);
      }
    }
  }
}

TEST(LayerKernelTest, KeysAreCopiedAndComparedInEachByte) {
  for (size_t byte_count = 0; byte_count < 70; ++byte_count) {
    std::vector<char> key(byte_count + 1);
    std::iota(key.begin(), key.end(), 1);
    std::vector<char> copy(byte_count + 1);
    layers::copy_key(key.data(), byte_count, copy.data());
    ASSERT_EQ(copy.back(), 0);
    ASSERT_TRUE(layers::are_keys_equal(key.data(), copy.data(), byte_count));
    for (size_t index = 0; index < byte_count; ++index) {
      ASSERT_EQ(std::exchange(copy[index], 0), key[index]);
      ASSERT_FALSE(layers::are_keys_equal(key.data(), copy.data(), byte_count));
      copy[index] = key[index];
    }
  }
}

}  // namespace
}  // namespace paulimesh

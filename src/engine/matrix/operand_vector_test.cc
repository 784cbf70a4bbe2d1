#include "engine/matrix/operand_vector.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

namespace paulimesh::matrix {
namespace {

TEST(OperandVectorTest, EachWidthGivesTheRoundedValues) {
  const SymmetryGroup group;
  const OrbitMap orbits(group, Algebra::kPauli, 2);
  const OrbitHasher hasher(orbits);
  ThreadPool pool;
  MemoryBudget budget;
  WorkerGroup workers;
  const OperandRounding rounding(2);
  const std::vector<int64_t> weights = {3, -5};
  // With the most repetitions of the limits of both narrow types, the values are read directly.
  for (const size_t repetition_count : {1, 40}) {
    std::vector<Value> values(1500);
    std::iota(values.begin(), values.end(), 0);
    for (Value& value : values) value = value % 1000 - 500;
    for (size_t repetition = 0; repetition < repetition_count; ++repetition) {
      for (const Value limit : {127, 128, 129, 32767, 32768, 32769})
        values.insert(values.end(), {4 * limit, -4 * limit});
    }
    std::vector<uint32_t> indices;
    std::vector<Entry> entries;
    std::vector<Value> expected_operands;
    std::vector<uint64_t> expected_sums(values.size());
    for (uint32_t row = 0; row < values.size(); ++row) {
      indices.push_back(values.size() - 1 - row);
      entries.push_back({indices.back(), row, row % 2});
      expected_operands.push_back(rounding.round_value(values[indices.back()]));
      expected_sums[row] = weights[row % 2] * expected_operands.back();
    }
    OperandVector vector({hasher, pool, budget, workers}, values.size());
    for (const auto width : {OperandVector::kByte, OperandVector::kShort, OperandVector::kFull}) {
      EXPECT_EQ(vector.assign_values(values, rounding, width), repetition_count == 1 ? width : OperandVector::kFull);
      std::vector<Value> operands(values.size());
      vector.gather_operands(indices, operands.data());
      EXPECT_EQ(operands, expected_operands);
      std::vector<uint64_t> sums(values.size());
      vector.add_products(entries, weights.data(), sums.data());
      EXPECT_EQ(sums, expected_sums);
    }
  }
}

}  // namespace
}  // namespace paulimesh::matrix

#include "reference/expectations.h"

#include <gtest/gtest.h>

namespace paulimesh {

void expect_tables_near(const std::vector<std::vector<double>>& actual,
                        const std::vector<std::vector<double>>& expected, double tolerance) {
  ASSERT_EQ(actual.size(), expected.size());
  for (size_t row = 0; row < expected.size(); ++row) {
    ASSERT_EQ(actual[row].size(), expected[row].size()) << "row " << row;
    for (size_t column = 0; column < expected[row].size(); ++column) {
      ASSERT_NEAR(actual[row][column], expected[row][column], tolerance) << "row " << row << ", column " << column;
    }
  }
}

void expect_terms_near(const PauliSum& actual, const PauliSum& expected, double tolerance) {
  PauliSum difference = actual;
  for (const auto& [pauli, coefficient] : expected) difference[pauli] -= coefficient;
  for (const auto& [pauli, error] : difference) {
    ASSERT_NEAR(error, 0, tolerance) << "string " << format_pauli(pauli) << ", stored: " << actual.contains(pauli)
                                     << ", expected to be stored: " << expected.contains(pauli);
  }
}

void expect_identical_results(const RunResult& actual, const RunResult& expected) {
  EXPECT_FALSE(expected.operator_digest.empty());
  const nlohmann::json actual_json = actual;
  const nlohmann::json expected_json = expected;
  EXPECT_TRUE(actual_json.dump() == expected_json.dump()) << nlohmann::json::diff(expected_json, actual_json).dump();
}

}  // namespace paulimesh

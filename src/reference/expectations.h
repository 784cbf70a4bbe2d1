#pragma once

#include <vector>

#include "engine/state/run_result.h"
#include "reference/sequential_propagation.h"

namespace paulimesh {

// These functions report differences as GoogleTest failures.

void expect_tables_near(const std::vector<std::vector<double>>& actual,
                        const std::vector<std::vector<double>>& expected, double tolerance);

// A string that is absent from one operator has coefficient 0 there.
void expect_terms_near(const PauliSum& actual, const PauliSum& expected, double tolerance);

// Compares every bit; 0 and -0 differ.
void expect_identical_results(const RunResult& actual, const RunResult& expected);

}  // namespace paulimesh

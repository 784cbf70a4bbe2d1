#include "accuracy/refinement/budget_calibration.h"

#include <gtest/gtest.h>

#include <string>

#include "circuit/job_file/job_reader.h"
#include "compiler/compiler.h"

namespace paulimesh {
namespace {

bool is_calibrated_job(const std::string& fields, Algebra expected_algebra) {
  const Program program =
      compile_program(parse_job(R"({"truncation": {"max_terms": 100}, )" + fields + "}", "test"), {});
  EXPECT_EQ(program.initial_basis->algebra, expected_algebra);
  return has_calibrated_error_bars(program);
}

bool is_calibrated_spin_job(const std::string& state, const std::string& preparation_gates = "") {
  return is_calibrated_job(
      R"("model": {"type": "ising", "size": [3, 3], "field": 1, "time_step": 0.05, "steps": 2},
         "observable": {"quantity": "spin", "site": 0}, "initial_states": [)" +
          state + "]" + (preparation_gates.empty() ? "" : R"(, "prepare": {"gates": [)" + preparation_gates + "]}"),
      Algebra::kPauli);
}

bool is_calibrated_hubbard_job(const std::string& occupations, const std::string& preparation_gates = "") {
  return is_calibrated_job(
      R"("observable": {"quantity": "spin", "site": 0},
         "model": {"type": "hubbard", "size": [2, 3], "interaction": 4, "time_step": 0.05, "steps": 2, "occupations": )" +
          occupations + "}" +
          (preparation_gates.empty() ? "" : R"(, "prepare": {"gates": [)" + preparation_gates + "]}"),
      Algebra::kMajorana);
}

TEST(BudgetCalibrationTest, AcceptsSpinProductsAndDimers) {
  EXPECT_TRUE(is_calibrated_spin_job(R"("01+-rl000")"));
  EXPECT_TRUE(is_calibrated_spin_job(R"("000000000")", R"({"pauli": "Y1", "angle": 0.4})"));
  EXPECT_TRUE(is_calibrated_spin_job(R"({"singlets": [[0, 3], [1, 2]]})"));
  EXPECT_TRUE(is_calibrated_spin_job(R"("+++++++++")", R"({"pauli": "Z0 Z1", "angle": 0.4})"));
}

TEST(BudgetCalibrationTest, RejectsSpinCorrelationsOfThreeQubits) {
  EXPECT_FALSE(is_calibrated_spin_job(R"("+++++++++")", R"({"gate": "ccz", "qubits": [0, 1, 2]})"));
  EXPECT_FALSE(is_calibrated_spin_job(R"("000000000")", R"({"pauli": "Y0 X1 X2", "angle": 0.1})"));
  EXPECT_FALSE(is_calibrated_spin_job(R"("+++++++++")",
                                      R"({"gate": "cz", "qubits": [0, 1]}, {"gate": "cz", "qubits": [1, 2]})"));
}

TEST(BudgetCalibrationTest, AcceptsGaussianStatesAndFermionPairs) {
  for (const char* occupations :
       {R"("neel")", R"({"densities": {"up": 0.4, "down": 0.2}})", R"({"fermi_sea": {"up": 3, "down": 1}})",
        R"({"fermi_sea": {"up": 3, "down": 2, "temperature": 0.5}})",
        R"({"singlets": [[0, 3]], "triplets": [[1, 2]]})"})
    EXPECT_TRUE(is_calibrated_hubbard_job(occupations)) << occupations;
}

TEST(BudgetCalibrationTest, RejectsPairsWithoutABond) {
  EXPECT_FALSE(is_calibrated_spin_job(R"({"singlets": [[0, 8]]})"));
  EXPECT_FALSE(is_calibrated_hubbard_job(R"({"singlets": [[0, 5]]})"));
}

TEST(BudgetCalibrationTest, RejectsAnInteractingFermionCluster) {
  EXPECT_FALSE(is_calibrated_hubbard_job(
      R"("neel")", R"({"pauli": "X0 X1 X6 Y7", "angle": 0.5}, {"pauli": "X1 X2 X7 Y8", "angle": 0.5})"));
}

}  // namespace
}  // namespace paulimesh

#include "coordinator/requests/accuracy_edits.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "coordinator/runtime/job_parser.h"

namespace paulimesh {
namespace {

uint64_t resolve_term_limit(const nlohmann::json& circuit) {
  const std::string text = fmt::format(R"({{"qubits": 2, "circuit": {}, "initial_states": ["00"],
      "observable": [{{"pauli": "Z0", "coefficient": 1}}], "accuracy": {{"max_seconds": 10}}}})",
                                       circuit.dump());
  return apply_refinement(*parse_job_text(text).description, profile_job_text(text), {}, {1, 1e12, 1})
      .max_term_count.value();
}

// Bug 1151.
TEST(AccuracyEditsTest, ATimeLimitCountsTheLayersOfEachFormOfCircuit) {
  using nlohmann::json;
  constexpr int kLayerCount = 400;
  const json layer = {{{"pauli", "X0"}, {"angle", 0.1}}, {{"pauli", "X1"}, {"angle", 0.1}}};
  json gates = json::array();
  for (int index = 0; index < kLayerCount; ++index) gates.insert(gates.end(), layer.begin(), layer.end());
  const std::string source =
      fmt::format("OPENQASM 3.0; qubit[2] q; for int i in [1:{}] {{ rx(0.1) q; cx q[0], q[1]; }}", kLayerCount);

  const uint64_t expected = resolve_term_limit({{"layers", json(10, layer)}, {"repeat", kLayerCount / 10}});
  EXPECT_EQ(resolve_term_limit({{"layers", json(kLayerCount, layer)}}), expected);
  EXPECT_EQ(resolve_term_limit({{"gates", gates}}), expected);
  EXPECT_EQ(resolve_term_limit({{"qasm_source", source}}), expected);
}

}  // namespace
}  // namespace paulimesh

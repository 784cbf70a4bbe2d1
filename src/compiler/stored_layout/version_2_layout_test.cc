#include <gtest/gtest.h>

#include "reference/symmetry_checks.h"

namespace paulimesh {
namespace {

// Ising steps on a ring, with a layer of large rotations before step `large_layer_index`.
Job make_ring_job(uint32_t step_count, uint32_t large_layer_index) {
  Layers layers;
  for (uint32_t step = 0; step <= step_count; ++step) {
    for (uint32_t qubit = 0; qubit < 5 && step == large_layer_index; ++qubit) {
      layers.push_back({make_named_gate("ry", {qubit}, {0.7})});
    }
    if (step == step_count) break;
    layers.resize(layers.size() + 2);
    for (uint32_t qubit = 0; qubit < 5; ++qubit) {
      layers[layers.size() - 2].push_back(make_named_gate("rzz", {qubit, (qubit + 1) % 5}, {0.2}));
      layers.back().push_back(make_named_gate("rx", {qubit}, {0.1}));
    }
  }
  Job job = make_circuit_job(5, layers, 2);
  job.arithmetic_version = 2;
  job.truncations[0] = {1e-6, 1e-6, {}};
  return job;
}

TEST(Version2LayoutTest, OnlyTheLastLayerOfADeepCircuitMayHaveLargeAngles) {
  const Job job = make_ring_job(40, 40);
  const Program program = compile_program(job, {});
  EXPECT_EQ(program.round_path, RoundPath::kOrbitRounds);
  EXPECT_EQ(program.symmetry.get_order(), 2);
  expect_exact_values(job, program);
  EXPECT_EQ(compile_program(make_ring_job(40, 20), {}).round_path, RoundPath::kSingleRounds);
  EXPECT_EQ(compile_program(make_ring_job(3, 3), {}).round_path, RoundPath::kSingleRounds);
}

}  // namespace
}  // namespace paulimesh

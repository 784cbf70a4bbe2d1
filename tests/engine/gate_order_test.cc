#include <algorithm>
#include <cmath>

#include <gtest/gtest.h>

#include "reference/random_jobs.h"

namespace paulimesh {
namespace {

// The reference propagation takes its gate order from the compiler, so this file checks that order against the job.

struct FileGate {
  PauliString generator;
  double angle = 0;
};

// Returns the gates of the layers in [begin_layer, end_layer), which count in reverse file order over all repetitions.
std::vector<FileGate> list_file_gates(const Job& job, uint64_t begin_layer, uint64_t end_layer) {
  std::vector<FileGate> gates;
  const auto& layers = job.circuit.layers;
  for (uint64_t layer_index = begin_layer; layer_index < end_layer; ++layer_index) {
    const std::vector<Gate>& layer = layers[layers.size() - 1 - layer_index % layers.size()];
    for (auto gate = layer.rbegin(); gate != layer.rend(); ++gate) {
      const Rotation& rotation = std::get<UnitaryGate>(*gate).rotations.front();
      gates.push_back({PauliString(job.qubit_count, rotation.generator), rotation.constant});
    }
  }
  return gates;
}

// Removes the gates of `round` from `pending_gates`, and expects each to commute with the gates that it overtakes.
void consume_round(const Round& round, const Basis& basis, std::vector<FileGate>& pending_gates) {
  std::vector<PauliString> round_generators;
  for (const CompiledGate& gate : round.gates) {
    PauliString generator;
    basis.multiply_modes(gate.generator, generator);
    const double angle = std::exchange(generator.phase, 0) == 0 ? gate.angle : -gate.angle;
    const auto match = std::ranges::find_if(pending_gates, [&](const FileGate& pending) {
      return pending.generator == generator && pending.angle == angle;
    });
    ASSERT_NE(match, pending_gates.end()) << "the step has no gate " << format_pauli(generator.list_factors());
    for (auto overtaken = pending_gates.begin(); overtaken != match; ++overtaken) {
      ASSERT_FALSE(overtaken->generator.anticommutes_with(generator));
    }
    for (const PauliString& other : round_generators) ASSERT_FALSE(other.anticommutes_with(generator));
    round_generators.push_back(generator);
    pending_gates.erase(match);
  }
}

TEST(GateOrderTest, CompilerMovesOnlyCommutingGatesAndNeverAcrossASweep) {
  RandomJobOptions options;
  options.qubit_count = 12;
  options.layer_count = 12;
  options.max_angle = 0.78;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    options.use_majorana_factors = seed % 2 == 1;
    Job job = make_random_job(options, seed);
    job.arithmetic_version = 1;  // Later versions merge rotations, which then match no gate of the file.
    const auto program = compile_without_orbits(job);
    const Basis* basis = program->initial_basis.get();
    uint64_t layer = 0;
    for (const GrowthStep& step : program->steps) {
      std::vector<FileGate> pending_gates = list_file_gates(job, layer, step.end_layer);
      for (const Operation& operation : *step.operations) {
        if (const auto* change = std::get_if<BasisChange>(&operation)) {
          basis = change->to.get();
        } else {
          ASSERT_NO_FATAL_FAILURE(consume_round(std::get<Round>(operation), *basis, pending_gates));
        }
      }
      EXPECT_TRUE(pending_gates.empty());
      layer = step.end_layer;
      EXPECT_EQ(step.ends_repetition, layer % options.layer_count == 0);
    }
    EXPECT_EQ(layer, options.layer_count * options.repeat);
  }
}

}  // namespace
}  // namespace paulimesh

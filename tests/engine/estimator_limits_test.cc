// The error estimator's passes check for cancellation, and charge their memory.

#include <algorithm>
#include <atomic>
#include <random>
#include <set>

#include <gtest/gtest.h>

#include "accuracy/correction/basis_segment.h"
#include "accuracy/correction/reference_tables.h"
#include "accuracy/correction/remaining_gates.h"
#include "accuracy/correction/step_circuit.h"
#include "base/cancellation.h"
#include "circuit/job_file/job_reader.h"
#include "reference/engine_paths.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

constexpr Mode kBondModeCount = 512;

// Has one step, with a bond between every two of 256 qubits.
Program make_all_bonds_program() {
  std::vector<Operation> operations;
  for (Mode first = 0; first < kBondModeCount; first += 2) {
    Round round;
    for (Mode second = first + 2; second < kBondModeCount; second += 2)
      round.gates.push_back({{first, second}, 0.1, {}});
    operations.emplace_back(round);
  }
  Program program;
  program.initial_basis = std::make_shared<const Basis>(Basis{.modes = std::vector<PauliString>(kBondModeCount)});
  program.steps = {{std::make_shared<const std::vector<Operation>>(operations), program.initial_basis, 1, true}};
  return program;
}

TEST(EstimatorLimitsTest, CancellationInterruptsAMoveOfTheRemainingGates) {
  const Program program = make_all_bonds_program();
  MemoryBudget budget;
  std::atomic<bool> cancelled = false;
  correction::RemainingGates remaining_gates(program, 0, 0, {}, &cancelled, budget);
  cancelled = true;
  EXPECT_THROW(remaining_gates.set_position({0, 1}), Interrupted);
}

TEST(EstimatorLimitsTest, CancellationInterruptsTheHubAnalysis) {
  MemoryBudget budget;
  const std::atomic<bool> cancelled = true;
  EXPECT_THROW(correction::find_basis_segment(make_all_bonds_program(), {0, 0}, {}, &cancelled, budget), Interrupted);
}

TEST(EstimatorLimitsTest, TheHubAnalysisIsCharged) {
  MemoryBudget budget(size_t{1} << 20);
  EXPECT_THROW(correction::find_basis_segment(make_all_bonds_program(), {0, 0}, {}, nullptr, budget), LimitExceeded);
  EXPECT_EQ(budget.get_used_bytes(), 0);
}

TEST(EstimatorLimitsTest, TheParityChecksOfAllStatesAreCharged) {
  constexpr size_t kStateCount = 1000;
  RandomJobOptions options;
  options.qubit_count = 256;
  options.layer_count = 1;
  options.layer_gate_count = 2;
  options.max_factor_count = 2;
  Job job = make_random_job(options, 1);
  const auto measure_peak_bytes = [&](size_t state_count) {
    job.initial_states.assign(state_count, std::string(options.qubit_count, '0'));
    ThreadCluster cluster(compile_without_orbits(job), make_cluster_options(1));
    cluster.finish_run();
    return cluster.get_budget(0).get_peak_bytes();
  };
  // A state has one word for each of the two modes of a qubit. Half of that leaves room for transient buffers.
  EXPECT_GT(measure_peak_bytes(kStateCount),
            measure_peak_bytes(1) + kStateCount * options.qubit_count * sizeof(uint64_t));
}

TEST(EstimatorLimitsTest, TheWholeStepCircuitIsCharged) {
  const auto program = compile_without_orbits(parse_job(R"({
    "model": {"type": "hubbard", "size": [4, 4], "interaction": 4, "time_step": 0.01, "steps": 1},
    "observable": [{"pauli": "Z5", "coefficient": 1}], "truncation": {"cutoff": 0.1}})",
                                                        "job"));
  // The tables of several steps that do not repeat are not kept, so selecting one releases no reservation.
  const std::vector<GrowthStep> steps(2, program->steps.front());
  MemoryBudget budget;
  const auto tables = correction::ReferenceTables::create_tables(*program, steps, nullptr, budget);
  ASSERT_NE(tables, nullptr);
  const uint64_t table_bytes = budget.get_used_bytes();
  ThreadPool pool;
  tables->select_step(0, 0, pool, nullptr);
  uint64_t gate_bytes = 0;
  for (const correction::Stage& stage : tables->get_circuit().stages) {
    for (const correction::StageGate& gate : stage.gates) {
      gate_bytes += sizeof(gate) + std::span(gate.generator).size_bytes() + std::span(gate.rotations).size_bytes();
    }
    gate_bytes += tables->get_model().layouts.size() * ((stage.gates.size() + 63) / 64) * sizeof(uint64_t);  // Masks.
  }
  ASSERT_GT(gate_bytes, 0);
  EXPECT_GE(budget.get_used_bytes(), table_bytes + gate_bytes);
}

// Applies the definition of add_observable_hubs to distinct, sorted `generators`.
bool is_hub_by_definition(const ModeList& term, const std::vector<ModeList>& generators) {
  const correction::AnticommutationMasks masks(Algebra::kPauli, kBondModeCount, generators);
  const bool is_long = correction::count_qubits(term) >= 7;
  std::vector<uint32_t> indices;
  masks.visit_strings(term, 0, [&](uint32_t index) {
    if (is_long || correction::count_qubits(generators[index]) > 3) indices.push_back(index);
  });
  if (indices.size() < (is_long ? 7U : 19U)) return false;
  std::vector<size_t> degrees(18);
  for (size_t sample = 0; sample < degrees.size(); ++sample)
    masks.visit_strings(generators[indices[sample * indices.size() / 18]], 0, [&](uint32_t) { ++degrees[sample]; });
  std::ranges::sort(degrees);
  return indices.size() > 2 * degrees[9];
}

TEST(EstimatorLimitsTest, ObservableHubsFollowTheirDefinition) {
  constexpr size_t kSeedCount = 300;
  size_t hub_count = 0;
  for (size_t seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_modes = [&](size_t max_count) {
      std::set<Mode> modes;
      for (size_t count = 1 + random() % max_count; count > 0; --count) modes.insert(static_cast<Mode>(random() % 128));
      return ModeList(modes.begin(), modes.end());
    };
    std::set<ModeList> generators;
    while (generators.size() <= seed) generators.insert(draw_modes(5));
    Round round;
    for (const ModeList& generator : generators) round.gates.push_back({generator, 0.1, {}});
    const Operation operation = round;
    const std::vector<CompiledTerm> observable = {{draw_modes(16), 1}};
    const Basis basis{.algebra = Algebra::kPauli, .modes = std::vector<PauliString>(kBondModeCount)};
    correction::HubAnalysis hubs;
    correction::add_observable_hubs(observable, std::vector{&operation}, basis, hubs, nullptr);
    const bool is_hub = hubs.touches_hub(observable[0].modes);
    EXPECT_EQ(is_hub, is_hub_by_definition(observable[0].modes, {generators.begin(), generators.end()})) << seed;
    hub_count += is_hub ? 1 : 0;
  }
  EXPECT_GT(hub_count, kSeedCount / 10);
  EXPECT_LT(hub_count, kSeedCount - kSeedCount / 10);
}

}  // namespace
}  // namespace paulimesh

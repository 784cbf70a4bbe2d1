#include <gtest/gtest.h>

#include "engine/steps/step_runner.h"
#include "reference/random_jobs.h"

namespace paulimesh {
namespace {

// Returns a program with corrections, large angles, and too many qubits for the table to have the streamed keys.
std::shared_ptr<const Program> compile_corrected_ring(uint32_t step_count) {
  constexpr uint32_t kQubitCount = 140;
  Job job = make_empty_job(kQubitCount, {{{{70, Pauli::kZ}}, 1}});
  job.circuit.layers.resize(2);
  for (uint32_t qubit = 0; qubit < kQubitCount; ++qubit) {
    job.circuit.layers[0].push_back(make_rotation({{qubit, Pauli::kX}}, 0.6 + 0.001 * qubit));
    for (const uint32_t distance : {1, 5}) {
      const SparsePauli bond = {{qubit, Pauli::kZ}, {(qubit + distance) % kQubitCount, Pauli::kZ}};
      job.circuit.layers[1].push_back(make_rotation(bond, 0.6));
    }
  }
  job.circuit.repeat = step_count;
  job.computes_corrections = true;
  set_cutoffs(job, 0, 0);
  return compile_without_orbits(job);
}

// A worker that has just joined or restored starts with a request for the table, and without a measured density.
TEST(StreamingPolicyTest, StepAfterAMoveIsStreamedInARunWithCorrections) {
  const auto program = compile_corrected_ring(2);
  ASSERT_TRUE(program->computes_corrections);
  const EngineOptions options;
  if (std::min(options.instruction_set, detect_instruction_set()) == InstructionSet::kBaseline)
    GTEST_SKIP() << "the policy streams only with AVX2";
  MemoryBudget budget;
  const ProgramScales scales = choose_scales(*program);
  ExecutionContext context(budget, nullptr);
  WorkerOperator terms(*program, options, scales.operator_scale, context);
  RunState run;
  run.result.values.resize(program->initial_states.size());
  Progress progress;
  StepRunner steps({*program, options, scales, terms, run}, progress);
  steps.load_observable(0);
  // Without truncation, nothing reads the table after the step, so the terms stay where the step left them.
  run.step_index = 1;
  steps.discard_cache();
  steps.run_step();
  EXPECT_FALSE(run.streamed_modes.empty());
}

}  // namespace
}  // namespace paulimesh

// Runs jobs with a cutoff under the layer rule, which they here reach at a few terms.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>
#include <random>

#include "accuracy/saved_frame.h"
#include "base/resident_memory.h"
#include "engine/layers/layer_operator.h"
#include "engine/layers/layer_propagation.h"
#include "engine/matrix/term_chunks.h"
#include "engine/steps/operator_io.h"
#include "reference/budget_jobs.h"
#include "reference/hubbard_quench.h"
#include "reference/sequential_layers.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

std::shared_ptr<const Program> compile_for_layers(Job job, double cutoff, uint64_t min_layer_term_count = 0) {
  job.truncations = {{.cutoff = cutoff, .branch_cutoff = cutoff, .limits = {}, .rule = CutoffRule::kLayers}};
  auto program = std::make_shared<Program>(compile_program(job, {}));
  if (program->symmetry.get_order() == 1) program->round_path = RoundPath::kOrbitRounds;
  program->min_layer_term_count = min_layer_term_count;
  EXPECT_TRUE(layers::plan_layers(*program).has_value());
  return program;
}

// Each rotation has an angle of its own.
Job make_disordered_job(uint32_t seed, uint64_t step_count) {
  Job job = make_hubbard_job({.size = 3, .time_step = 0.04, .step_count = step_count}, 0);
  std::mt19937 random(seed);
  for (std::vector<Gate>& layer : job.circuit.layers) {
    for (Gate& gate : layer) {
      for (Rotation& rotation : std::get<UnitaryGate>(gate).rotations)
        rotation.constant *= std::uniform_real_distribution(-1.3, 1.3)(random);
    }
  }
  return job;
}

// They have exchanged layers, short and vanishing orbits, divided layers, and periods of several growth steps.
std::vector<Job> list_layer_jobs() {
  return {
      make_hubbard_job({.size = 3, .time_step = 0.04, .step_count = 7}, 0), make_disordered_job(1, 6),
      parse_model_job(R"({"type": "hubbard", "size": [2, 4], "boundary": "periodic", "next_hopping": -0.3, "order": 2,
                              "interaction": 3, "time_step": 0.05, "steps": 5})",
                      R"({"quantity": "spin", "site": 1})"),
      parse_model_job(
          R"({"type": "hubbard", "size": [2, 3], "interaction": 4, "time_step": 0.04,
                              "steps": 6})",
          R"([{"pauli": "Z0", "coefficient": 1}, {"pauli": "Z1", "coefficient": 1}, {"pauli": "Z2", "coefficient": 1},
                              {"pauli": "Z0 Z6", "coefficient": 0.3}, {"pauli": "", "coefficient": 2}])")};
}

LayerTerms decode_layer_terms(const Program& program, const SavedOperator& saved) {
  LayerTerms terms;
  matrix::TermRecord record;
  for (const std::string& chunk : saved.chunks) {
    for (ByteReader reader(matrix::parse_term_chunk(chunk).records); !reader.is_at_end();) {
      matrix::read_term_record(reader, program.initial_basis->modes.size(), record);
      EXPECT_TRUE(terms.emplace(record.modes, record.value).second);
    }
  }
  return terms;
}

void advance_to_layer_rule(ThreadCluster& cluster) {
  while (cluster.get_worker().get_result().rule_norm_changes.empty()) cluster.advance_steps(1);
}

TEST(LayerRuleTest, EachPeriodHasTheBitsOfTheSequentialRule) {
  uint32_t index = 0;
  for (const Job& job : list_layer_jobs()) {
    SCOPED_TRACE(index);
    const auto program = compile_for_layers(job, 2e-5);
    const layers::LayerPlan plan = layers::plan_layers(*program).value();
    ThreadCluster cluster(program, make_cluster_options(1 + index % 3, 2 - index % 2));
    advance_to_layer_rule(cluster);
    LayerTerms expected = decode_layer_terms(*program, cluster.save_operator());
    int period_count = 0;
    for (bool has_layer_rule = true; has_layer_rule && !cluster.get_worker().is_finished(); ++period_count) {
      expected = apply_layer_period(*program, plan, expected,
                                    cluster.get_worker().get_progress().step_index / plan.step_count);
      cluster.advance_steps(1);
      const SavedOperator saved = cluster.save_operator();
      has_layer_rule = LayerPropagation::is_own_state(saved.state);
      ASSERT_TRUE(!has_layer_rule || decode_layer_terms(*program, saved) == expected);
    }
    EXPECT_GE(period_count, 2);
    EXPECT_GT(expected.size(), 100);
    ++index;
  }
}

TEST(LayerRuleTest, SmallCutoffApproachesTheExactOperator) {
  for (Job job : list_layer_jobs()) {
    job.circuit.repeat = 3;
    constexpr double kCutoff = 3e-7;
    ThreadCluster cluster(compile_for_layers(job, kCutoff), {});
    ThreadCluster exact_cluster(compile_for_layers(job, kCutoff, UINT64_MAX), {});
    const RunResult result = cluster.finish_run();
    const RunResult expected = exact_cluster.finish_run();
    ASSERT_EQ(result.rule_norm_changes.size(), 3);
    EXPECT_THAT(result.values[0], testing::Pointwise(testing::DoubleNear(100 * kCutoff), expected.values[0]));
    PauliSum differences = exact_cluster.collect_terms();
    for (const auto& [pauli, coefficient] : cluster.collect_terms()) differences[pauli] -= coefficient;
    double max_difference = 0;
    for (const auto& [pauli, difference] : differences) max_difference = std::max(max_difference, std::abs(difference));
    EXPECT_LT(max_difference, 40 * kCutoff);
  }
}

TEST(LayerRuleTest, RecordsDescribeTheFullOperator) {
  for (const Job& job : list_layer_jobs()) {
    ThreadCluster cluster(compile_for_layers(job, 3e-4), make_cluster_options(2));
    const RunResult result = cluster.finish_run();
    const PauliSum terms = cluster.collect_terms();
    double norm = 0;
    for (const auto& [pauli, coefficient] : terms) norm += coefficient * coefficient;
    const StepRecord& first = result.steps.front();
    const StepRecord& last = result.steps.back();
    EXPECT_EQ(last.term_count, terms.size());
    EXPECT_NEAR(last.retained_norm_squared, norm, 1e-12 * norm);
    // A net gain of the rule is not reported as negative truncation.
    const double surplus = last.retained_norm_squared + last.truncated_norm_squared - first.retained_norm_squared -
                           first.truncated_norm_squared;
    EXPECT_THAT(surplus, testing::AllOf(testing::Gt(-1e-12 * norm),
                                        testing::Lt(1e-12 * norm + std::max(-result.rule_norm_changes.back(), 0.0))));
    EXPECT_GT(last.truncated_l1, first.truncated_l1);
  }
}

TEST(LayerRuleTest, ResultDoesNotDependOnWorkersThreadsOrInstructionSet) {
  uint32_t index = 0;
  for (const Job& job : list_layer_jobs()) {
    SCOPED_TRACE(index);
    const auto program = compile_for_layers(job, 3e-5);
    ThreadClusterOptions options = make_cluster_options(2 + index, 1 + index % 3);
    options.engine.instruction_set = std::min(static_cast<InstructionSet>(index % 2), detect_instruction_set());
    options.shares.assign(options.worker_count, 1);
    options.shares[0] = index;
    EXPECT_EQ(run_program(program, options), run_program(program));
    ++index;
  }
}

TEST(LayerRuleTest, UniformLabelsSpreadAGrowingOperator) {
  const auto program = compile_for_layers(make_hubbard_job({.size = 8, .step_count = 44}, 0), 6e-5, 20'000);
  ThreadCluster cluster(program, make_cluster_options(4));
  advance_to_layer_rule(cluster);
  const RunStatistics initial_statistics = cluster.get_worker().get_statistics();
  EXPECT_EQ(cluster.finish_run(), run_program(program));
  const RunStatistics& statistics = cluster.get_worker().get_statistics();
  EXPECT_GT(statistics.peak_stored_term_count, 3 * initial_statistics.peak_stored_term_count);
  // The shares may follow the speeds of the threads, by up to a third.
  EXPECT_LT(statistics.max_worker_imbalance, 1.8);
  EXPECT_LT(statistics.remote_branch_count, statistics.branch_count / 3);
}

TEST(LayerRuleTest, CellsOfUnequalSharesChangeNoBit) {
  const auto program = compile_for_layers(make_hubbard_job({.size = 8, .step_count = 29}, 0), 4e-5, 30'000);
  ThreadClusterOptions options = make_cluster_options(12);
  options.shares = {2, 1, 1, 0.7, 0, 1, 1.2, 1, 1, 0.4, 1, 1};
  ThreadCluster cluster(program, options);
  advance_to_layer_rule(cluster);
  cluster.advance_steps(1);
  const std::vector<uint64_t> counts = cluster.get_worker().get_progress().worker_term_counts;
  EXPECT_EQ(counts[4], 0);
  EXPECT_GT(counts[0], 2 * counts[9]);
  cluster.remove_worker(0);
  EXPECT_EQ(cluster.finish_run(), run_program(program));
}

TEST(LayerRuleTest, FastGrowthReplacesTheMap) {
  const auto program = compile_for_layers(make_hubbard_job({.size = 6, .step_count = 40}, 0), 1e-5);
  ThreadCluster cluster(program, make_cluster_options(3));
  ThreadCluster single_worker(program, {});
  advance_to_layer_rule(cluster);
  advance_to_layer_rule(single_worker);
  int move_count = 0;
  for (int period = 0; period < 14; ++period) {
    cluster.advance_steps(1);
    single_worker.advance_steps(1);
    move_count += cluster.get_worker().get_progress().move_seconds != 0 ? 1 : 0;
  }
  EXPECT_GT(move_count, 0);
  EXPECT_EQ(cluster.get_worker().get_result(), single_worker.get_worker().get_result());
}

TEST(LayerRuleTest, RelayedMessagesChangeNoBit) {
  const auto program = compile_for_layers(make_hubbard_job({.size = 3, .time_step = 0.05, .step_count = 3}, 0), 1e-4);
  EXPECT_EQ(run_program(program, make_cluster_options(WorkerGroup::kMaxDirectPeerCount + 2)), run_program(program));
}

TEST(LayerRuleTest, RestoresResizesAndExtensionsChangeNoBit) {
  Job job = list_layer_jobs()[2];
  const auto program = compile_for_layers(job, 3e-5, 200);
  const RunResult expected = run_program(program);
  ThreadCluster cluster(program, make_cluster_options(2));
  for (uint32_t index = 0; !cluster.get_worker().is_finished(); ++index) {
    cluster.advance_steps(1);
    const SavedOperator saved = cluster.save_operator();
    EXPECT_EQ(ThreadCluster(program, make_cluster_options(1 + index % 3), &saved).finish_run(), expected);
    index % 2 == 0 ? cluster.add_workers(1) : cluster.remove_worker(index % 3);
  }
  EXPECT_EQ(cluster.finish_run(), expected);

  job.circuit.repeat += 2;
  const auto extended_program = compile_for_layers(job, 3e-5, 200);
  const SavedOperator saved = cluster.save_operator();
  EXPECT_EQ(ThreadCluster(extended_program, {}, &saved).finish_run(), run_program(extended_program));
}

TEST(LayerRuleTest, CheckpointExportsWithoutItsJob) {
  const auto program = compile_for_layers(list_layer_jobs()[3], 1e-4);
  ThreadCluster cluster(program, make_cluster_options(2));
  const RunResult result = cluster.finish_run();
  const SavedOperator saved = cluster.save_operator();
  const auto read_chunks = [&]() -> ChunkSource {
    return [&saved, index = size_t{0}]() mutable {
      return index < saved.chunks.size() ? std::optional(saved.chunks[index++]) : std::nullopt;
    };
  };
  PauliSum terms;
  visit_chunk_pauli_terms(read_chunks(), find_saved_frame(saved.state).value(),
                          [&](const SparsePauli& pauli, double coefficient) {
                            if (!pauli.empty()) terms[pauli] = coefficient;
                          });
  EXPECT_EQ(terms, cluster.collect_terms());
  MemoryBudget budget;
  const auto propagation = create_propagation(program, {}, budget);
  propagation->restore_state(saved.state);
  EXPECT_EQ(propagation->compute_digest(propagation->hash_terms(read_chunks())), result.operator_digest);
}

TEST(LayerRuleTest, EvictedEntriesChangeNoBit) {
  const auto program = compile_for_layers(make_disordered_job(2, 7), 2e-5);
  constexpr uint64_t kLimitBytes = 1 << 28;
  MemoryBudget budget(kLimitBytes);
  const auto propagation = create_propagation(program, {}, budget);
  propagation->load_observable();
  uint64_t evicted_bytes = 0;
  while (!propagation->is_finished()) {
    propagation->advance_step();
    const uint64_t cache_bytes = budget.get_cache_bytes();
    Reservation(budget).set_bytes(budget.get_free_bytes() + cache_bytes / 2);
    if (!propagation->get_result().rule_norm_changes.empty()) evicted_bytes += cache_bytes - budget.get_cache_bytes();
  }
  EXPECT_GT(evicted_bytes, 0);
  EXPECT_EQ(propagation->get_result(), run_program(program));
}

// Bug 1501.
TEST(LayerRuleTest, ValuesInManyStatesAreACache) {
  constexpr size_t kStateCount = 512;
  constexpr uint64_t kLimitBytes = 1 << 29;
  const auto run_states = [&](size_t state_count, bool evicts_caches) {
    Job job = make_disordered_job(2, 7);
    job.initial_states.clear();
    for (std::mt19937 random(1); job.initial_states.size() < state_count;) {
      for (char& symbol : job.initial_states.emplace_back(job.qubit_count, '0')) symbol = "01"[random() % 2];
    }
    MemoryBudget budget(kLimitBytes);
    const auto propagation = create_propagation(compile_for_layers(job, 2e-5), {}, budget);
    propagation->load_observable();
    uint64_t cache_bytes = 0;
    while (!propagation->is_finished()) {
      propagation->advance_step();
      cache_bytes = budget.get_cache_bytes();
      if (evicts_caches) Reservation(budget).set_bytes(budget.get_free_bytes() + cache_bytes);
    }
    return std::pair(propagation->get_result(), cache_bytes);
  };
  const auto [result, cache_bytes] = run_states(kStateCount, false);
  const uint64_t larger_cache_bytes = run_states(4 * kStateCount, false).second;
  ASSERT_FALSE(result.rule_norm_changes.empty());
  EXPECT_GT(larger_cache_bytes, cache_bytes + 3 * kStateCount * sizeof(double));
  EXPECT_EQ(run_states(kStateCount, true).first, result);
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
// Bug 1500. An operator with enough removed terms takes minutes with a sanitizer.
TEST(LayerRuleTest, RemovedTermsYieldToTheIndexCeiling) {
  const auto program = compile_for_layers(
      parse_model_job(R"({"type": "hubbard", "size": [1, 10], "interaction": 4, "time_step": 0.05, "steps": 75})",
                      R"({"quantity": "spin", "site": 5})"),
      2e-5, 200'000);
  ThreadCluster cluster(program, {});
  const RunResult expected = cluster.finish_run();
  ASSERT_EQ(expected.rule_norm_changes.size(), expected.steps.size());
  const uint64_t peak_count = cluster.get_worker().get_statistics().peak_stored_term_count;
  for (const uint32_t worker_count : {1, 2}) {
    ThreadClusterOptions options = make_cluster_options(worker_count);
    options.engine.index_ceiling = (worker_count == 1 ? 118 : 66) * peak_count / 100;
    EXPECT_EQ(run_program(program, options), expected);
  }
}
#endif

// A sanitized process has no resident limit.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
// Exits with 0 if a failed check of the resident limit has evicted all entries, and the run continues without them.
[[noreturn]] void exit_after_resident_check() {
  const auto program = compile_for_layers(make_disordered_job(2, 7), 2e-5);
  MemoryBudget budget;
  const auto propagation = create_propagation(program, {}, budget);
  propagation->load_observable();
  while (propagation->get_result().rule_norm_changes.empty()) propagation->advance_step();
  const uint64_t cache_bytes = budget.get_cache_bytes();
  limit_resident_memory(1, 1);
  try {
    check_resident_memory(1 << 20);
  } catch (const LimitExceeded&) {
    set_resident_limit_extension(uint64_t{1} << 40);
  }
  const bool has_evicted = cache_bytes > 0 && budget.get_cache_bytes() == 0;
  while (!propagation->is_finished()) propagation->advance_step();
  std::_Exit(has_evicted && propagation->get_result() == run_program(program) ? 0 : 1);
}

TEST(LayerRuleDeathTest, EntriesYieldToAllocationsThatNoBudgetCounts) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_after_resident_check(), ::testing::ExitedWithCode(0), "");
}
#endif

TEST(LayerRuleTest, ExhaustedMemoryRefusesAPeriodWhoseCheckpointContinues) {
  const auto program = compile_for_layers(list_layer_jobs()[0], 3e-5);
  ThreadCluster cluster(program, {});
  advance_to_layer_rule(cluster);
  const SavedOperator saved = cluster.save_operator();
  ThreadClusterOptions options;
  options.worker_memory_bytes = ThreadCluster(program, {}, &saved).get_budget(0).get_used_bytes() + 1000;
  ThreadCluster small_cluster(program, options, &saved);
  try {
    small_cluster.advance_steps(1);
    FAIL() << "the period was not refused";
  } catch (const CapacityExceeded& refusal) {
    EXPECT_EQ(refusal.error.kind, CapacityKind::kMemory);
    EXPECT_EQ(refusal.error.step_index, cluster.get_worker().get_progress().step_index);
  }
  EXPECT_EQ(ThreadCluster(program, {}, &saved).finish_run(), run_program(program));
}

TEST(LayerRuleTest, PartitionCapacityChangesNoBitAndRefusesThePeak) {
  const auto program = compile_for_layers(list_layer_jobs()[0], 1e-4, 50);
  ThreadCluster unlimited_cluster(program, {});
  const RunResult expected = unlimited_cluster.finish_run();
  const uint64_t peak_count = unlimited_cluster.get_worker().get_statistics().peak_term_count;
  ASSERT_EQ(expected.rule_norm_changes.size(), expected.steps.size());
  const auto make_options = [](uint32_t worker_count, uint32_t partition_count, uint64_t capacity) {
    ThreadClusterOptions options = make_cluster_options(worker_count, 2);
    options.engine.partition_count = partition_count;
    options.engine.partition_capacity = capacity;
    return options;
  };
  const auto find_refusal = [&](const ThreadClusterOptions& options) -> std::optional<CapacityError> {
    try {
      EXPECT_EQ(run_program(program, options), expected);
    } catch (const CapacityExceeded& refusal) {
      return refusal.error;
    }
    return std::nullopt;
  };
  EXPECT_FALSE(find_refusal(make_options(1, 1, peak_count)));
  EXPECT_FALSE(find_refusal(make_options(3, 8, peak_count / 4)));
  EXPECT_EQ(find_refusal(make_options(1, 1, peak_count - 1)).value().required_count, peak_count);

  const CapacityError error = find_refusal(make_options(1, 8, peak_count / 10)).value();
  EXPECT_EQ(error.kind, CapacityKind::kPartitionCapacity);
  EXPECT_EQ(find_refusal(make_options(3, 8, peak_count / 10)).value().message, error.message);
  ThreadCluster cluster(program, make_options(2, 8, peak_count / 10));
  while (cluster.get_worker().get_progress().step_index < error.step_index) cluster.advance_steps(1);
  const SavedOperator saved = cluster.save_operator();
  EXPECT_TRUE(LayerPropagation::is_own_state(saved.state));
  EXPECT_EQ(ThreadCluster(program, make_options(3, 8, peak_count), &saved).finish_run(), expected);
}

TEST(LayerRuleTest, AlteredValueFailsTheCheck) {
  const auto program = compile_for_layers(list_layer_jobs()[0], 1e-4);
  const layers::LayerPlan plan = layers::plan_layers(*program).value();
  const OrbitMap orbits(program->symmetry, program->initial_basis->algebra, program->initial_basis->modes.size());
  const matrix::OrbitHasher hasher(orbits);
  const Evaluator evaluator(*program->initial_basis, *program, &orbits);
  ThreadPool pool;
  MemoryBudget budget;
  WorkerGroup workers;
  layers::LayerOperator terms({hasher, pool, budget, workers}, plan, evaluator, UINT32_MAX);
  matrix::OrbitAnalyzer analyzer(hasher);
  const SignedString image = analyzer.find_representative(program->observable.front().modes);
  const ModeList modes(image.modes.begin(), image.modes.end());
  layers::SlotStore& store = *terms.get_context().store;
  const layers::Slot slot = store.append_term(
      0, modes, store.get_orbit_sizes().find_code(analyzer.compute_orbit_size(modes).value()), 1 << 18);
  terms.join_workers(std::array{1.0});
  EXPECT_GT(terms.run_period(0).sweep.after.stored_count, 1);
  ++store.get_value(slot);
  EXPECT_THROW(terms.run_period(1), AccountingError);
}

TEST(LayerRuleTest, AmplifiedOperatorReturnsToTheRuleOfSingleGates) {
  const Job job =
      parse_model_job(R"({"type": "hubbard", "size": [3, 3], "interaction": 0.6, "time_step": 0.05, "steps": 30})",
                      R"({"quantity": "double_occupancy", "site": 1})");
  const auto program = compile_for_layers(job, 1e-5);
  ThreadCluster cluster(program, make_cluster_options(2, 2));
  advance_to_layer_rule(cluster);
  const SavedOperator saved_before = cluster.save_operator();
  while (!cluster.get_worker().is_finished() &&
         cluster.get_worker().get_result().rule_norm_changes.size() == cluster.get_worker().get_result().steps.size())
    cluster.advance_steps(1);
  ASSERT_FALSE(cluster.get_worker().is_finished());
  const SavedOperator saved_after = cluster.save_operator();
  const RunResult result = cluster.finish_run();
  EXPECT_EQ(ThreadCluster(program, {}, &saved_before).finish_run(), result);
  EXPECT_EQ(ThreadCluster(program, make_cluster_options(3), &saved_after).finish_run(), result);
  ThreadClusterOptions capacity_options;
  capacity_options.engine.partition_capacity = INT64_MAX;
  EXPECT_EQ(ThreadCluster(program, capacity_options, &saved_before).finish_run(), result);
  ThreadCluster gate_cluster(compile_for_layers(job, 1e-5, UINT64_MAX), {});
  const RunResult expected = gate_cluster.finish_run();
  PauliSum differences = gate_cluster.collect_terms();
  for (const auto& [pauli, coefficient] : cluster.collect_terms()) differences[pauli] -= coefficient;
  double squared_distance = 0;
  for (const auto& [pauli, difference] : differences) squared_distance += difference * difference;
  EXPECT_LT(squared_distance, expected.steps.back().truncated_norm_squared);
}

// Bug 1503.
TEST(LayerRuleTest, ReturnWithinARepetitionIsFinalAndReported) {
  const auto run_model = [](const std::string& fields) {
    const std::string model =
        R"({"type": "hubbard", "size": [3, 3], "interaction": 0.6, "time_step": 0.05, "steps": 30)";
    return run_program(compile_for_layers(
        parse_model_job(model + fields + "}", R"({"quantity": "double_occupancy", "site": 1})"), 1e-5));
  };
  const RunResult expected = run_model("");
  ASSERT_LT(expected.rule_norm_changes.size(), expected.steps.size());
  const RunResult result = run_model(R"(, "output_steps": [30])");
  EXPECT_THAT(result.rule_norm_changes, testing::ElementsAre(expected.rule_norm_changes.back()));
  EXPECT_EQ(result.operator_digest, expected.operator_digest);
}

TEST(LayerRuleTest, UniformPotentialDoesNotDampTheOperator) {
  const Job job =
      parse_model_job(R"({"type": "hubbard", "size": [1, 7], "interaction": 4, "time_step": 0.025, "steps": 70,
                                      "potentials": [2, 2, 2, 2, 2, 2, 2]})",
                      R"({"quantity": "spin", "site": 3})");
  const RunResult result = run_program(compile_for_layers(job, 1e-5, 2000));
  const RunResult expected = run_program(compile_for_layers(job, 1e-5, UINT64_MAX));
  EXPECT_EQ(result.rule_norm_changes.size(), result.steps.size());
  EXPECT_GT(result.steps.back().term_count, 0.9 * static_cast<double>(expected.steps.back().term_count));
}

TEST(LayerRuleTest, OnlyASustainedLossEndsTheRule) {
  layers::GainMonitor monitor;
  for (int period = 0; period < 8; ++period) {
    EXPECT_FALSE(monitor.is_change_excessive());
    monitor.record_period(-0.6, 1);
  }
  EXPECT_TRUE(monitor.is_change_excessive());
}

TEST(LayerRuleTest, OtherJobsKeepTheRuleOfSingleGates) {
  Job job = make_hubbard_job({.size = 6, .step_count = 4}, 5e-7);
  job.truncations[0].rule = CutoffRule::kLayers;
  const auto has_plan = [&](const std::function<void(Job&)>& edit_job) {
    Job edited_job = job;
    edit_job(edited_job);
    return layers::plan_layers(compile_program(edited_job, {})).has_value();
  };
  EXPECT_TRUE(has_plan([](Job&) {}));
  EXPECT_FALSE(has_plan([](Job& edited) { edited.truncations[0].rule = CutoffRule::kGates; }));
  EXPECT_FALSE(has_plan([](Job& edited) { edited.computes_corrections = true; }));
  EXPECT_FALSE(has_plan([](Job& edited) { edited.truncations[0].branch_cutoff = 0; }));
  EXPECT_FALSE(
      has_plan([](Job& edited) { edited.truncations[0].cutoff = edited.truncations[0].branch_cutoff = 1e-9; }));
}

TEST(LayerRuleTest, AutomaticRuleRequiresSmallAngles) {
  const auto has_plan = [](const std::string& fields, CutoffRule rule) {
    Job job = parse_model_job(R"({"type": "hubbard", "size": [4, 6], "steps": 4, )" + fields + "}",
                              R"([{"pauli": "Z8", "coefficient": 1}])");
    job.truncations = {{.cutoff = 1e-6, .branch_cutoff = 1e-6, .limits = {}, .rule = rule}};
    job.computes_corrections = false;
    return layers::plan_layers(compile_program(job, {})).has_value();
  };
  for (const char* fields :
       {R"("interaction": 4, "time_step": 0.025)", R"("interaction": 6, "time_step": 0.03, "boundary": "periodic")",
        R"("interaction": 3, "time_step": 0.03, "order": 2)",
        R"("interaction": 4, "time_step": 0.025, "flux": 0.1, "disorder": {"uniform": 1, "seed": 3})"}) {
    EXPECT_TRUE(has_plan(fields, CutoffRule::kAutomatic)) << fields;
  }
  for (const char* fields :
       {R"("interaction": 2, "time_step": 0.04)", R"("interaction": 2, "time_step": 0.06, "order": 2)",
        R"("interaction": 8, "time_step": 0.025)",
        R"("interaction": 4, "time_step": 0.025, "disorder": {"uniform": 4, "seed": 3})"}) {
    EXPECT_FALSE(has_plan(fields, CutoffRule::kAutomatic)) << fields;
    EXPECT_TRUE(has_plan(fields, CutoffRule::kLayers)) << fields;
  }
}

// Bug 1523.
TEST(LayerRuleTest, AutomaticRuleRequiresShortTerms) {
  const auto has_plan = [](const std::string& pauli, CutoffRule rule) {
    Job job =
        parse_model_job(R"({"type": "hubbard", "size": [4, 6], "steps": 4, "interaction": 4, "time_step": 0.025})",
                        R"([{"coefficient": 1, "pauli": ")" + pauli + R"("}])");
    job.truncations = {{.cutoff = 1e-6, .branch_cutoff = 1e-6, .limits = {}, .rule = rule}};
    job.computes_corrections = false;
    return layers::plan_layers(compile_program(job, {})).has_value();
  };
  EXPECT_TRUE(has_plan("Z8 Z10", CutoffRule::kAutomatic));
  EXPECT_FALSE(has_plan("Z8 Z10 Z12", CutoffRule::kAutomatic));
  EXPECT_TRUE(has_plan("Z8 Z10 Z12", CutoffRule::kLayers));
}

TEST(LayerRuleTest, AutomaticRuleDependsOnTheRelativeCutoffAndNotOnRepeat) {
  const auto has_plan = [](double cutoff, double coefficient, uint64_t step_count) {
    Job job = make_hubbard_job({.size = 6, .step_count = step_count}, cutoff);
    job.truncations[0].rule = CutoffRule::kAutomatic;
    for (auto& term : job.observables[0].terms) term.coefficient *= coefficient;
    return layers::plan_layers(compile_program(job, {})).has_value();
  };
  for (const uint64_t step_count : {2U, 80U}) {
    for (const double coefficient : {1.0, -1e-200, 1e200}) {
      const double scale = std::abs(coefficient);
      EXPECT_FALSE(has_plan(1e-5 * scale, coefficient, step_count));
      EXPECT_FALSE(has_plan(3e-6 * scale, coefficient, step_count));
      EXPECT_TRUE(has_plan(2.3e-6 * scale, coefficient, step_count));
      EXPECT_TRUE(has_plan(9.2e-7 * scale, coefficient, step_count));
      EXPECT_FALSE(has_plan(1e-9 * scale, coefficient, step_count));
    }
  }
}

}  // namespace
}  // namespace paulimesh

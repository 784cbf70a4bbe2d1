#include <gtest/gtest.h>

#include "partition/planner.h"
#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

ThreadClusterOptions make_fixed_options(const Program& program, uint32_t worker_count) {
  ThreadClusterOptions options = make_cluster_options(worker_count);
  options.fixed_map = make_random_map(program.initial_basis->modes.size(), kDefaultPartitionCount,
                                      std::vector<double>(worker_count, 1));
  return options;
}

TEST(WireRuleTest, RemoteBranchesAreThoseWhoseOwnerDiffers) {
  RandomJobOptions job_options;
  job_options.qubit_count = 8;
  job_options.layer_gate_count = 6;
  job_options.max_angle = 0.78;
  job_options.cutoff = 0.004;
  for (uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    job_options.use_majorana_factors = seed % 2 == 1;
    const auto program = compile_without_orbits(make_random_job(job_options, seed));
    ThreadClusterOptions options = make_fixed_options(*program, 2 + seed % 4);
    options.engine.thread_count = 1 + seed % 3;
    // With few nonzero labels, a round mixes gates that cross with gates that do not.
    for (size_t mode = 0; seed >= 4 && mode < options.fixed_map->mode_labels.size(); ++mode) {
      if (mode % 3 != 0) options.fixed_map->mode_labels[mode] = 0;
    }
    const SequentialResult expected = propagate_sequentially(*program, &*options.fixed_map);
    ASSERT_GT(expected.remote_branch_count, 0U);
    ASSERT_LT(expected.remote_branch_count, expected.branch_count);

    ThreadCluster cluster(program, options);
    cluster.finish_run();
    EXPECT_EQ(cluster.get_worker().get_statistics().branch_count, expected.branch_count);
    EXPECT_EQ(cluster.get_worker().get_statistics().remote_branch_count, expected.remote_branch_count);
    expect_terms_near(cluster.collect_terms(), expected.terms, 1e-12);
  }
}

TEST(WireRuleTest, GatesThatCrossNoWorkerSendNoRecord) {
  // Gates act on qubits 0 to 7, and the owner depends on the modes of qubit 8 alone.
  RandomJobOptions job_options;
  job_options.qubit_count = 9;
  job_options.active_qubits = {0, 1, 2, 3, 4, 5, 6, 7};
  job_options.layer_count = 8;
  job_options.max_angle = 0.78;
  Job job = make_random_job(job_options, 1);
  std::vector<ObservableTerm>& terms = job.observables.front().terms;
  terms.push_back(terms.front());
  terms.back().pauli.push_back({8, Pauli::kX});

  std::vector<uint64_t> branch_counts;
  std::vector<uint64_t> sent_byte_counts;
  for (const double cutoff : {0.2, 0.001}) {
    set_cutoffs(job, cutoff, cutoff);
    const auto program = compile_without_orbits(job);
    ThreadClusterOptions options = make_cluster_options(2);
    PartitionMap& map = options.fixed_map.emplace(make_random_map(18, 2, std::vector<double>{1, 1}));
    map.owner_of_partition = {0, 1};
    for (uint32_t label = 0; label < kLabelCount; ++label) map.partition_of_label[label] = label % 2;
    for (size_t mode = 0; mode < map.mode_labels.size(); ++mode) {
      const bool has_x = program->initial_basis->modes[mode].anticommutes_with(PauliString(9, {{8, Pauli::kZ}}));
      map.mode_labels[mode] = static_cast<Label>(map.mode_labels[mode] << 1 | (has_x ? 1 : 0));
    }
    uint64_t sent_byte_count = 0;
    options.message_filter = [&](uint32_t /*sender*/, uint32_t /*receiver*/, std::string message) {
      sent_byte_count += message.size();
      return std::vector<std::string>{std::move(message)};
    };
    ThreadCluster cluster(program, options);
    sent_byte_count = 0;
    cluster.finish_run();
    EXPECT_EQ(cluster.get_worker().get_statistics().remote_branch_count, 0U);
    for (const uint64_t term_count : cluster.get_worker().get_progress().worker_term_counts) {
      EXPECT_TRUE(cutoff > 0.1 || term_count > 100) << "term_count " << term_count;
    }
    branch_counts.push_back(cluster.get_worker().get_statistics().branch_count);
    sent_byte_counts.push_back(sent_byte_count);
  }
  // Only the reductions at sweeps remain. Their encoded size may vary a little, but not with the number of branches.
  ASSERT_GT(branch_counts[1], branch_counts[0] + 20000);
  EXPECT_LT(sent_byte_counts[1], sent_byte_counts[0] + 2000);
}

}  // namespace
}  // namespace paulimesh

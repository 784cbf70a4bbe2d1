#include "worker/operator_export.h"

#include <gtest/gtest.h>

#include "worker/test_cluster.h"

namespace paulimesh {
namespace {

TEST(OperatorExportTest, AScanFollowsCopiesThatMove) {
  TestCluster cluster(2, R"({"model": {"type": "hubbard", "size": [2, 2], "interaction": 4, "time_step": 0.05,
      "steps": 2}, "observable": {"quantity": "spin", "site": [0, 0]}, "truncation": {"cutoff": 1e-4},
      "checkpoint": {"keep_operator": true}})");
  cluster.send_order(cluster.make_order({0}));
  const CheckpointSource checkpoint = cluster.collect_checkpoint({0});
  size_t expected_count = 0;
  visit_saved_terms(nullptr, nullptr, checkpoint, [&](const SparsePauli&, double) { ++expected_count; });
  for (FileLocation location : {checkpoint.state_file, checkpoint.term_files.at(0)}) {
    cluster.copy_file(location, 1);
    cluster.nodes[0].store.remove_file(location.file.name);
  }
  size_t term_count = 0;
  visit_saved_terms(
      nullptr, nullptr, checkpoint, [&](const SparsePauli&, double) { ++term_count; },
      [&](const FileReference&) { return std::vector{cluster.nodes[1].address}; });
  EXPECT_GT(term_count, 0);
  EXPECT_EQ(term_count, expected_count);
}

}  // namespace
}  // namespace paulimesh

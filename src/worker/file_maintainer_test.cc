#include <gmock/gmock.h>

#include "worker/test_cluster.h"

namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::Pair;

class FileVerificationTest : public testing::Test {
 protected:
  FileReference store_file(const std::string& name) {
    const auto writer = node.store.create_file(name);
    writer->append_record(std::string(1000, 'x'));
    return node.store.commit_file(*writer);
  }

  void wait_for_verification(const VerificationOrder& order) {
    TestCluster::wait_until([&] { return node.worker->get_report().verified_files[order.file.name] == order.number; });
  }

  TestCluster cluster{1, "{}"};
  TestCluster::Node& node = cluster.nodes.front();
};

TEST_F(FileVerificationTest, OnlyAnIntactCopyPasses) {
  DesiredState state;
  for (const char* name : {"damaged", "missing", "deleted", "intact"})
    state.files_to_verify.push_back({store_file(name), state.files_to_verify.size() + 1});
  std::string bytes = node.disk.get_contents("damaged");
  bytes[500] = 'y';
  node.disk.set_contents("damaged", bytes);
  node.disk.remove_file("missing");
  state.files_to_delete = {"deleted"};
  node.worker->apply_desired_state(state);
  wait_for_verification(state.files_to_verify.back());
  EXPECT_THAT(node.worker->get_report().verified_files, ElementsAre(Pair("intact", 4)));
  EXPECT_THAT(node.store.list_file_names(), ElementsAre("intact"));
}

TEST_F(FileVerificationTest, ALaterOrderReadsTheCopyAgain) {
  DesiredState state;
  state.files_to_verify = {{store_file("a"), 1}};
  node.worker->apply_desired_state(state);
  wait_for_verification(state.files_to_verify.front());
  node.worker->apply_desired_state(state);
  EXPECT_THAT(node.worker->get_report().verified_files, ElementsAre(Pair("a", 1)));
  node.disk.remove_file("a");
  state.files_to_verify.front().number = 2;
  node.worker->apply_desired_state(state);
  TestCluster::wait_until([&] { return !node.store.has_file("a"); });
  EXPECT_TRUE(node.worker->get_report().verified_files.empty());
}

}  // namespace
}  // namespace paulimesh

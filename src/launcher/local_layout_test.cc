#include "launcher/local_layout.h"

#include <gmock/gmock.h>

namespace paulimesh {
namespace {

using testing::ElementsAre;

TEST(LocalLayoutTest, WorkersAreBoundOnlyIfTheyFitTheNumaNodesEvenly) {
  const auto assign_nodes = [](uint32_t worker_count, const char* threads) {
    LocalLayout layout;
    layout.worker_count = worker_count;
    layout.settings.threads = threads;
    return layout.assign_numa_nodes({{0, {0, 1, 2, 3}}, {2, {4, 5, 6, 7}}});
  };
  EXPECT_THAT(assign_nodes(4, "2"), ElementsAre(0, 2));
  EXPECT_THAT(assign_nodes(3, "2"), ElementsAre(std::nullopt));
  EXPECT_THAT(assign_nodes(2, "8"), ElementsAre(std::nullopt));
}

}  // namespace
}  // namespace paulimesh

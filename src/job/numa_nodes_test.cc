#include "job/numa_nodes.h"

#include <sched.h>
#include <unistd.h>

#include <thread>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "circuit/model/job.h"
#include "job/system_resources.h"

namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(NumaNodesTest, NewThreadsStayOnTheNode) {
  const std::filesystem::path root = testing::TempDir() + "paulimesh-numa-" + std::to_string(getpid());
  const auto own_processor = static_cast<uint32_t>(sched_getcpu());
  for (uint32_t processor = 0; processor < 256; ++processor) {
    const int node = processor == own_processor ? 2 : 0;
    std::filesystem::create_directories(root / fmt::format("sys/devices/system/node/node{}/cpu{}", node, processor));
  }
  std::filesystem::create_directories(root / "sys/devices/system/node/node1");  // Memory without processors.
  std::jthread([&] {
    EXPECT_THROW(bind_to_numa_node(1, root), InvalidInput);
    bind_to_numa_node(2, root);
    std::jthread([&] {
      EXPECT_THAT(list_numa_processors(root), ElementsAre(Pair(2, ElementsAre(own_processor))));
      EXPECT_EQ(get_default_thread_count(root), 1);
    }).join();
  }).join();
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace paulimesh

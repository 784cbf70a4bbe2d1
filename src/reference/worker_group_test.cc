#include "engine/distributed/worker_group.h"

#include <gmock/gmock.h>

#include "reference/memory_network.h"

namespace paulimesh {
namespace {

// Empty, small enough to be relayed, or large enough to be sent directly.
std::string make_message(uint32_t sender, uint32_t receiver) {
  constexpr std::array<size_t, 3> kLengths = {0, 10, 5000};
  return {std::string(sender == receiver ? 0 : kLengths[(sender + 2 * receiver + sender / 7) % 3],
                      static_cast<char>(sender * 3 + receiver))};
}

class WorkerGroupTest : public testing::TestWithParam<uint32_t> {};

TEST_P(WorkerGroupTest, DeliversEveryMessageAndReduction) {
  const uint32_t size = GetParam();
  MemoryNetwork network(size, nullptr, {});
  const auto errors = network.run_workers([&](uint32_t rank) {
    WorkerGroup group(&network.get_communicator(rank));
    std::vector<std::string> messages;
    for (uint32_t peer = 0; peer < size; ++peer) messages.push_back(make_message(rank, peer));
    uint32_t maximum = rank;
    group.exchange_messages(messages, maximum);
    EXPECT_EQ(maximum, size - 1);
    for (uint32_t peer = 0; peer < size; ++peer)
      EXPECT_TRUE(messages[peer] == make_message(peer, rank)) << peer << " to " << rank;
    std::vector<uint64_t> words = {rank};
    group.sum_words(words);
    EXPECT_EQ(words[0], size * (size - 1) / 2);
  });
  EXPECT_THAT(errors, testing::Each(testing::IsFalse()));
}

INSTANTIATE_TEST_SUITE_P(GroupSizes, WorkerGroupTest, testing::Values(1, 2, 17, 65, 67, 81));

}  // namespace
}  // namespace paulimesh

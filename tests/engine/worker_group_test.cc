#include "engine/peers/worker_group.h"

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
    messages.reserve(size);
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

TEST_P(WorkerGroupTest, KeepsPendingExchangesApart) {
  constexpr uint32_t kExchangeCount = 3;
  const uint32_t size = GetParam();
  MemoryNetwork network(size, nullptr, {});
  const auto errors = network.run_workers([&](uint32_t rank) {
    WorkerGroup group(&network.get_communicator(rank));
    const auto get_message = [](uint32_t sender, uint32_t receiver, uint32_t index) {
      return make_message(sender + index, receiver + index);
    };
    const auto start_exchange = [&](uint32_t index) {
      std::vector<std::string> messages;
      std::vector<bool> is_receiver;
      std::vector<bool> is_sender;
      for (uint32_t peer = 0; peer < size; ++peer) {
        is_receiver.push_back(!messages.emplace_back(get_message(rank, peer, index)).empty());
        is_sender.push_back(!get_message(peer, rank, index).empty());
      }
      return group.start_exchange(messages, is_receiver, is_sender);
    };
    std::vector<PendingExchange> exchanges;
    exchanges.reserve(kExchangeCount);
    for (uint32_t index = 0; index < kExchangeCount; ++index) exchanges.push_back(start_exchange(index));
    for (uint32_t index = 0; index < 2 * kExchangeCount; ++index) {
      const std::vector<std::string> messages = group.finish_exchange(exchanges[index]);
      for (uint32_t peer = 0; peer < size; ++peer)
        EXPECT_TRUE(messages[peer] == get_message(peer, rank, index)) << peer << " to " << rank << " in " << index;
      if (index < kExchangeCount) exchanges.push_back(start_exchange(index + kExchangeCount));
    }
  });
  EXPECT_THAT(errors, testing::Each(testing::IsFalse()));
}

INSTANTIATE_TEST_SUITE_P(GroupSizes, WorkerGroupTest, testing::Values(1, 2, 17, 65, 67, 81));

}  // namespace
}  // namespace paulimesh

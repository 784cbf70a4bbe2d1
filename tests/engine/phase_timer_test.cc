#include "engine/peers/phase_timer.h"

#include <gtest/gtest.h>

#include <thread>

#include "engine/peers/worker_group.h"
#include "reference/memory_network.h"

namespace paulimesh {
namespace {

constexpr std::chrono::milliseconds kSleepTime{5};

TEST(PhaseTimer, DividesTheWallTimeAmongNestedPhases) {
  const auto start_time = std::chrono::steady_clock::now();
  PhaseTimer timer;
  for (int repetition = 0; repetition < 2; ++repetition) {
    const Phase outer_phase("outer", 3);
    {
      const Phase inner_phase("inner", 0, Phase::kDisk);
      std::this_thread::sleep_for(kSleepTime);
    }
    Phase::add_work(4);
  }
  const std::vector<PhaseRecord> records = timer.take_records();
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  ASSERT_EQ(records.size(), 3U);
  EXPECT_EQ(records[1].name, "outer");
  EXPECT_EQ(records[1].count, 2U);
  EXPECT_EQ(records[1].work, 14U);
  EXPECT_EQ(records[1].disk_seconds, 0);
  EXPECT_GE(records[2].disk_seconds, 0.01);
  EXPECT_NEAR(records[2].get_computing_seconds(), 0, 1e-9);
  EXPECT_LE(records[0].seconds + records[1].seconds + records[2].seconds, elapsed.count());
  EXPECT_EQ(timer.take_records().size(), 1U);
}

TEST(PhaseTimer, RecordsTheMessagesOfItsOwnThread) {
  MemoryNetwork network(2, {}, {});
  PhaseTimer timer;
  WorkerGroup workers(&network.get_communicator(0));
  {
    const Phase phase("exchange");
    const std::jthread peer_thread([&] {
      const Phase unrecorded_phase("peer");
      WorkerGroup peer(&network.get_communicator(1));
      peer.send_message(0, peer.receive_message(0) + "reply");
    });
    workers.send_message(1, std::string(100, 'x'));
    workers.receive_message(1);
  }
  const std::vector<PhaseRecord> records = timer.take_records();
  ASSERT_EQ(records.size(), 2U);
  EXPECT_EQ(records[1].sent_bytes, workers.get_sent_bytes());
  EXPECT_DOUBLE_EQ(records[1].sending_seconds + records[1].waiting_seconds, workers.take_waiting_seconds());
}

}  // namespace
}  // namespace paulimesh

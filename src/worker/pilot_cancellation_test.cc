#include <atomic>
#include <chrono>
#include <future>

#include <gtest/gtest.h>

#include "storage/simulated_file_system.h"
#include "worker/forecast_runner.h"

namespace paulimesh {
namespace {

TEST(PilotCancellationTest, WithdrawingAnOrderInterruptsItsParse) {
  ForecastRunner* runner_pointer = nullptr;
  std::atomic<int> fetch_count = 0;
  const auto fetch_job = [&](const std::string&, uint64_t) -> std::string {
    ++fetch_count;
    runner_pointer->set_orders({});
    return R"({"model": {"type": "hubbard", "size": [24, 24], "interaction": 4, "time_step": 0.1, "steps": 1},
        "observable": [{"pauli": "Z5", "coefficient": 1}], "truncation": {"cutoff": 0.1}})";
  };
  std::promise<void> pilot_end;
  const std::future<void> pilot_end_future = pilot_end.get_future();
  SimulatedFileSystem disk;
  FileStore store(disk);
  WorkerContext context{
      {"worker", "", uint64_t{64} << 30}, {[&] { pilot_end.set_value(); }, fetch_job}, nullptr, store};
  JobCache cache(context);
  ForecastRunner runner(context, cache);
  runner_pointer = &runner;
  runner.set_orders({{"job", 0}});
  ASSERT_EQ(pilot_end_future.wait_for(std::chrono::minutes(5)), std::future_status::ready);
  EXPECT_EQ(context.memory.get_used_bytes(), 0);
  EXPECT_TRUE(runner.list_reports().empty());
  EXPECT_EQ(cache.load_job("job", 0)->runs.size(), 1);
  EXPECT_EQ(fetch_count, 2);
}

}  // namespace
}  // namespace paulimesh

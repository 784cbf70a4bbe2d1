#include "worker/forecast_runner.h"

#include <thread>

#include <gtest/gtest.h>

#include "storage/simulated_file_system.h"

namespace paulimesh {
namespace {

TEST(ForecastRunnerTest, ThePilotsOfLargeJobsFitTheUnplannedMemory) {
  constexpr uint64_t kLimitBytes = 256 << 20;
  constexpr uint32_t kPilotCount = 8;
  const auto fetch_job = [](const std::string&, uint64_t) {
    std::string text = R"({"qubits": 1, "initial_states": ["0"], "circuit": {"gates": [{"pauli": "X0", "angle": 1}]},
        "observable": [{"pauli": "Z0", "coefficient": 1}], "truncation": {"cutoff": 1e-3}})";
    text.reserve(kLimitBytes / 20);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));  // Lets the pilots overlap.
    return text;
  };
  SimulatedFileSystem disk;
  FileStore store(disk);
  WorkerSettings settings{"worker", "", kLimitBytes};
  settings.thread_count = kPilotCount;
  WorkerContext context{settings, {[] {}, fetch_job}, nullptr, store};
  JobCache cache(context);
  ForecastRunner runner(context, cache);
  std::vector<ForecastOrder> orders(kPilotCount);
  for (uint32_t index = 0; index < kPilotCount; ++index) orders[index].job_id = std::to_string(index);
  runner.set_orders(orders);
  while (runner.list_reports().size() < kPilotCount) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  for (const ForecastReport& report : runner.list_reports()) EXPECT_EQ(report.forecast.truncations.size(), 1);
  EXPECT_LT(context.memory.get_peak_bytes(), (1 - kPlannableFraction) * kLimitBytes);
}

TEST(ForecastRunnerTest, AnAttemptWaitsForTheMemoryOfAPilot) {
  constexpr uint64_t kLimitBytes = 16 << 20;
  const auto fetch_job = [](const std::string&, uint64_t) -> std::string {
    return R"({"model": {"type": "hubbard", "size": [4, 4], "interaction": 4, "time_step": 0.06, "steps": 3},
        "observable": {"quantity": "density", "site": [1, 1], "spin": "up"}, "truncation": {"cutoff": 1e-7}})";
  };
  SimulatedFileSystem disk;
  FileStore store(disk);
  WorkerContext context{{"worker", "", kLimitBytes}, {[] {}, fetch_job}, nullptr, store};
  JobCache cache(context);
  const auto parsed = cache.load_job("job", 0);
  AttemptState state{AttemptOrder()};
  AttemptMemory memory(context.arbiter, state);
  ForecastRunner runner(context, cache);
  runner.set_orders({{"job"}});
  while (context.memory.get_used_bytes() == parsed->heap_bytes && runner.list_reports().empty())
    std::this_thread::yield();
  Reservation reservation(memory.get_budget());
  EXPECT_NO_THROW(reservation.set_bytes(kLimitBytes - parsed->heap_bytes));
}

TEST(ForecastRunnerTest, ASlowPilotIsInterruptedForAnAttemptAndRepeated) {
  constexpr uint64_t kLimitBytes = 16 << 20;
  SimulatedFileSystem disk;
  FileStore store(disk);
  std::function<std::string()> fetch_job;
  WorkerContext context{
      {"worker", "", kLimitBytes}, {[] {}, [&](const std::string&, uint64_t) { return fetch_job(); }}, nullptr, store};
  std::atomic<int> fetch_count = 0;
  const auto is_pilot_interrupted = [&] {
    const std::scoped_lock lock(context.arbiter.mutex);
    return context.arbiter.pilot_interruption_flags.at(0)->load();
  };
  fetch_job = [&]() -> std::string {
    Reservation pilot_memory(context.memory);
    pilot_memory.set_bytes(fetch_count == 0 ? kLimitBytes / 2 : 0);
    for (const bool is_first = ++fetch_count == 1; is_first && !is_pilot_interrupted();)
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    return R"({"qubits": 1, "initial_states": ["0"], "circuit": {"gates": [{"pauli": "X0", "angle": 1}]},
        "observable": [{"pauli": "Z0", "coefficient": 1}], "truncation": {"cutoff": 1e-3}})";
  };
  JobCache cache(context);
  AttemptState state{AttemptOrder()};
  AttemptMemory memory(context.arbiter, state);
  ForecastRunner runner(context, cache);
  runner.set_orders({{"job"}});
  while (fetch_count == 0) std::this_thread::yield();
  Reservation reservation(memory.get_budget());
  ASSERT_NO_THROW(reservation.set_bytes(kLimitBytes / 2 + 1));
  while (runner.list_reports().empty()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_EQ(runner.list_reports()[0].forecast.truncations.size(), 1);
}

}  // namespace
}  // namespace paulimesh

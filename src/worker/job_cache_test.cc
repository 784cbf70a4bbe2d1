#include "worker/job_cache.h"

#include <future>
#include <optional>
#include <thread>

#include <gtest/gtest.h>

#include "base/cancellation.h"
#include "base/heap_meter.h"
#include "storage/simulated_file_system.h"

namespace paulimesh {
namespace {

TEST(JobCacheTest, LoadingAJobReleasesOnlyTheUnusedOnes) {
  constexpr uint64_t kLimitBytes = 64 << 20;
  const auto fetch_job = [](const std::string&, uint64_t) -> std::string {
    return R"({"qubits": 1, "initial_states": ["0"], "circuit": {"layers": [[{"pauli": "X0", "parameter": "a"}]]},
        "observable": [{"pauli": "Z0", "coefficient": 1}], "truncation": {"cutoff": 1e-3}, "parameters": [{"a": 1}]})";
  };
  SimulatedFileSystem disk;
  FileStore store(disk);
  WorkerContext context{{"worker", "", kLimitBytes}, {[] {}, fetch_job}, nullptr, store};
  Reservation other_memory(context.memory);
  other_memory.set_bytes(kLimitBytes / 2);
  JobCache cache(context);
  const auto used_job = cache.load_job("used", 0);
  ASSERT_GT(cache.load_job("finished", 0)->heap_bytes, 0);
  const auto new_job = cache.load_job("new", 0);
  EXPECT_EQ(context.memory.get_used_bytes(), other_memory.get_bytes() + used_job->heap_bytes + new_job->heap_bytes);
  EXPECT_EQ(cache.load_job("used", 0), used_job);
}

TEST(JobCacheTest, ReportsAFetchOnlyWhileItLasts) {
  JobCache* cache_pointer = nullptr;
  const auto fetch_job = [&](const std::string& job_id, uint64_t job_revision) -> std::string {
    EXPECT_TRUE(cache_pointer->is_fetching_job(job_id));
    EXPECT_FALSE(cache_pointer->is_fetching_job("other"));
    if (job_revision == 0) throw std::runtime_error("the leader is unreachable");
    return "{}";
  };
  SimulatedFileSystem disk;
  FileStore store(disk);
  WorkerContext context{{"worker", "", 64 << 20}, {[] {}, fetch_job}, nullptr, store};
  JobCache cache(context);
  cache_pointer = &cache;
  for (const uint64_t job_revision : {0, 1}) {
    EXPECT_ANY_THROW(cache.load_job("job", job_revision));
    EXPECT_FALSE(cache.is_fetching_job("job"));
  }
}

// A worker of 64 MiB with two attempts that have reserved 8 MiB each. Parsing a job takes `parse_bytes_` for a moment.
class ParseShortageTest : public testing::Test {
 protected:
  static constexpr uint64_t kMebibyte = 1 << 20;

  static AttemptOrder make_order() {
    AttemptOrder order;
    order.memory_bytes = 8 * kMebibyte;
    return order;
  }

  std::string fetch_job() {
    ++fetch_count_;
    std::string text = R"({"qubits": 1, "initial_states": ["0"], "circuit": {"layers": [[{"pauli": "X0", "angle": 1}]]},
        "observable": [{"pauli": "Z0", "coefficient": 1}], "truncation": {"cutoff": 1e-3}})";
    text.reserve(parse_bytes_);
    if (during_parse_) during_parse_();
    return text;
  }

  // `after_failure` runs when a parse has failed and released its memory.
  void load_job(const std::function<void()>& after_failure, std::chrono::milliseconds timeout = std::chrono::hours(1)) {
    const auto parse_job = [&] {
      try {
        cache_.load_job("job", 0);
      } catch (const HeapLimitExceeded&) {
        after_failure();
        throw;
      }
    };
    starting_.retry_parse_on_shortage(parse_job, timeout);
  }

  uint64_t parse_bytes_ = 20 * kMebibyte;
  int fetch_count_ = 0;
  std::function<void()> during_parse_;
  SimulatedFileSystem disk_;
  FileStore store_{disk_};
  WorkerContext context_{{"worker", "", 64 * kMebibyte},
                         {[] {}, [this](const std::string&, uint64_t) { return fetch_job(); }},
                         nullptr,
                         store_};
  JobCache cache_{context_};
  AttemptState starting_state_{make_order()};
  AttemptState running_state_{make_order()};
  AttemptMemory starting_{context_.arbiter, starting_state_};
  AttemptMemory running_{context_.arbiter, running_state_};
  Reservation running_memory_{running_.get_budget()};
};

TEST_F(ParseShortageTest, AParseIsRepeatedOnceTheMemoryIsFree) {
  running_memory_.set_bytes(50 * kMebibyte);
  load_job([&] { running_memory_.set_bytes(0); });
  EXPECT_EQ(fetch_count_, 2);
  EXPECT_FALSE(running_.is_stopped_for_overrun());
}

TEST_F(ParseShortageTest, AParseFailsIfTheMemoryStaysTaken) {
  running_memory_.set_bytes(50 * kMebibyte);
  EXPECT_THROW(load_job([] {}, std::chrono::milliseconds(100)), HeapLimitExceeded);
  EXPECT_EQ(fetch_count_, 1);
  EXPECT_FALSE(running_.is_stopped_for_overrun());
}

TEST_F(ParseShortageTest, AParseOfMoreThanHalfOfTheMemoryIsNotRepeated) {
  parse_bytes_ = 40 * kMebibyte;
  running_memory_.set_bytes(50 * kMebibyte);
  EXPECT_THROW(load_job([&] { running_memory_.set_bytes(0); }), HeapLimitExceeded);
}

TEST_F(ParseShortageTest, ALargeParseIsRepeatedAfterAPilot) {
  parse_bytes_ = 60 * kMebibyte;
  std::optional<UnreservedTaskScope> pilot_scope(std::in_place, context_.arbiter);
  Reservation pilot_memory(context_.memory);
  pilot_memory.set_bytes(4 * kMebibyte);
  during_parse_ = [&] { EXPECT_GT(context_.arbiter.waiting_thread_count, 0U) << "another pilot could start"; };
  load_job([&] {
    pilot_memory.set_bytes(0);
    pilot_scope.reset();
  });
  EXPECT_EQ(fetch_count_, 2);
}

TEST_F(ParseShortageTest, AParseThatExceedsTheWorkerIsNotRepeatedAfterAPilot) {
  parse_bytes_ = 65 * kMebibyte;
  const UnreservedTaskScope pilot_scope(context_.arbiter);
  EXPECT_THROW(load_job([] {}), HeapLimitExceeded);
  EXPECT_EQ(fetch_count_, 1);
}

TEST_F(ParseShortageTest, ACancellationEndsTheWait) {
  running_memory_.set_bytes(50 * kMebibyte);
  EXPECT_THROW(load_job([&] { starting_state_.cancel_attempt(); }), Interrupted);
}

TEST_F(ParseShortageTest, AParseWithinItsReservationStopsTheAttemptThatOverran) {
  parse_bytes_ = 4 * kMebibyte;
  running_memory_.set_bytes(62 * kMebibyte);
  const std::jthread thread([&](const std::stop_token& stop_token) {
    while (!running_state_.get_cancellation_flag() && !stop_token.stop_requested()) std::this_thread::yield();
    running_memory_.set_bytes(0);
  });
  load_job([] {});
  EXPECT_TRUE(running_.is_stopped_for_overrun());
}

TEST_F(ParseShortageTest, ARunWaitsForTheMemoryOfAParse) {
  std::promise<void> has_memory;
  const std::future<void> memory_taken = has_memory.get_future();
  during_parse_ = [&] {
    has_memory.set_value();
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
  };
  const std::jthread thread([&] { cache_.load_job("job", 0); });
  memory_taken.wait();
  EXPECT_NO_THROW(running_memory_.set_bytes(50 * kMebibyte));
}

}  // namespace
}  // namespace paulimesh

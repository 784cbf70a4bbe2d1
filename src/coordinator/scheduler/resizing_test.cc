// Shares and resizes near the limits of the workers.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "coordinator/scheduler/scheduler.h"
#include "coordinator/state/attempts.h"
#include "coordinator/state/recovery.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

using testing::UnorderedElementsAre;

class ResizingTest : public testing::Test {
 protected:
  static constexpr uint64_t kWorkerBytes = 10'000'000'000;
  static constexpr uint64_t kTermCount = 100'000'000;

  void add_workers(uint32_t worker_count, uint64_t index_ceiling = UINT32_MAX, uint32_t thread_count = 1) {
    for (uint32_t index = 0; index < worker_count; ++index) {
      const std::string name = fmt::format("w{}", cluster_.workers.size());
      cluster_.add_worker(name, thread_count, kWorkerBytes);
      cluster_.workers.at(name).identity.index_ceiling = index_ceiling;
    }
    cluster_.advance_time(10);
  }

  void start_job(std::optional<uint32_t> worker_count, uint64_t term_count = kTermCount) {
    SimulatedJob job{.term_count = term_count, .thread_seconds = 1e4, .step_count = 500};
    job.settings.worker_count = worker_count;
    job_id_ = cluster_.submit_job(job);
    cluster_.advance_time(30);
  }

  ActiveAttempt& get_attempt() { return cluster_.state.attempts.begin()->second; }

  // Returns the members some time after they have named the straggler.
  std::vector<std::string> report_straggler(const std::string& name) {
    AttemptReport& report =
        cluster_.workers.at(get_attempt().members.front().worker->get_name()).reports.rbegin()->second;
    report.straggler = name;
    cluster_.advance_time(30);
    return cluster_.get_status(job_id_).workers;
  }

  void fail_at_index_ceiling() {
    for (MemberState& member : get_attempt().members) {
      AttemptReport& report = member.report.value();
      report.phase = AttemptPhase::kCapacityExceeded;
      report.capacity_error = {.kind = CapacityKind::kIndexCeiling, .message = "", .step_index = report.step_index};
    }
    update_runs(cluster_.state);
    cluster_.advance_time(100);
  }

  SimulatedCluster cluster_{0, 1, kWorkerBytes};
  std::string job_id_;
};

// Bug 1140.
TEST_F(ResizingTest, SharesFollowThreadsOnlyBelowTheIndexCeiling) {
  add_workers(3, kTermCount / 2);
  add_workers(1, kTermCount / 2, 6);
  start_job(4);
  // The first attempt precedes the forecast.
  discard_attempt(cluster_.state, get_attempt(), "test", nlohmann::json::object());
  cluster_.advance_time(10);
  ASSERT_EQ(get_attempt().members.size(), 4);
  for (const MemberState& member : get_attempt().members) EXPECT_NEAR(member.share, 0.25, 0.01);
}

// Bug 1132.
TEST_F(ResizingTest, AStragglerStaysIfTheOthersCannotIndexItsTerms) {
  add_workers(4, kTermCount * 3 / 10);
  start_job(4);
  EXPECT_THAT(report_straggler("w2"), UnorderedElementsAre("w0", "w1", "w2", "w3"));
  add_workers(1, kTermCount * 3 / 10);
  EXPECT_THAT(report_straggler("w2"), UnorderedElementsAre("w0", "w1", "w3", "w4"));
}

// The forecast and the term counts need not show that the map is too uneven for fewer workers.
TEST_F(ResizingTest, AStragglerStaysIfItsEvictionHasFailedBefore) {
  add_workers(4);
  start_job(4);
  ASSERT_THAT(report_straggler("w2"), UnorderedElementsAre("w0", "w1", "w3"));
  fail_at_index_ceiling();
  EXPECT_THAT(report_straggler("w2"), UnorderedElementsAre("w0", "w1", "w2", "w3"));
}

// Bug 1145.
TEST_F(ResizingTest, AStragglerOfFewWorkersIsReplaced) {
  add_workers(3);
  start_job(3);
  add_workers(1);
  EXPECT_THAT(report_straggler("w1"), UnorderedElementsAre("w0", "w2", "w3"));
  // The only other worker is the previous straggler.
  EXPECT_THAT(report_straggler("w2"), UnorderedElementsAre("w0", "w2", "w3"));
}

TEST_F(ResizingTest, AStragglerWhoseMemoryIsNeededIsReplaced) {
  add_workers(4);
  start_job(4, 3 * kWorkerBytes / kSimulatedBytesPerTerm);
  add_workers(1);
  EXPECT_THAT(report_straggler("w1"), UnorderedElementsAre("w0", "w2", "w3", "w4"));
}

// Bug 1150. The members' estimate for one step exceeds a worker, although the forecast of the peak does not.
TEST_F(ResizingTest, ARunDoesNotReturnToWorkersThatItHasOutgrown) {
  add_workers(1);
  start_job(std::nullopt, kWorkerBytes / kSimulatedBytesPerTerm / 10);
  get_attempt().members.front().report.value().required_memory_bytes = kWorkerBytes;
  schedule_jobs(cluster_.state);
  add_workers(1);
  cluster_.advance_time(30);
  ASSERT_THAT(cluster_.get_status(job_id_).workers, UnorderedElementsAre("w0", "w1"));
  cluster_.submit_job({.user = "bob", .term_count = 1000, .thread_seconds = 1e4, .step_count = 500});
  const auto has_one_member = [&] { return cluster_.get_status(job_id_).workers.size() == 1; };
  EXPECT_FALSE(cluster_.run_until(has_one_member, 300));
}

}  // namespace
}  // namespace paulimesh

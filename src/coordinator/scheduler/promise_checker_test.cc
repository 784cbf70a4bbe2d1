#include "coordinator/scheduler/promise_checker.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "coordinator/state/checkpoints.h"

namespace paulimesh {
namespace {

// Covers the worker timeout, a change of leader, and the order timeout.
constexpr double kPauseDelaySeconds = 40;

size_t count_disk_copies(const SimulatedCluster& cluster, const std::string& name, bool counts_dead_workers) {
  return std::ranges::count_if(cluster.workers, [&](const auto& entry) {
    return (counts_dead_workers || entry.second.is_alive) && entry.second.files.contains(name);
  });
}

}  // namespace

std::vector<std::string> PromiseChecker::list_violations(const SimulatedCluster& cluster) {
  check_saved_layers(cluster);
  for (const auto& [job_id, job] : cluster.state.jobs) {
    is_active(job.record.state) ? check_pause(cluster, job.record) : check_outcomes(cluster, job.record);
  }
  check_spread_attempts(cluster);
  return std::exchange(violations_, {});
}

// A saved layer is one complete layer on two machines.
void PromiseChecker::check_saved_layers(const SimulatedCluster& cluster) {
  for (auto entry = cluster.etcd.lower_bound(kCheckpointPrefix);
       entry != cluster.etcd.end() && entry->first.starts_with(kCheckpointPrefix); ++entry) {
    auto& [text, checkpoint] = checkpoints_[entry->first];
    if (text != entry->second) checkpoint = decode_record<CheckpointRecord>(text = entry->second);
    double term_fraction = 0;
    for (const FileReference& file : checkpoint.files) {
      const SimulatedFile& contents = cluster.file_contents.at(file.name);
      term_fraction += contents.step_index == checkpoint.step_index ? contents.term_fraction : 0;
      const size_t copy_count = count_disk_copies(cluster, file.name, true);
      if (copy_count < (checkpoint.is_replicated ? 2 : 1)) {
        violations_.push_back(fmt::format("saved file {} has {} copies", file.name, copy_count));
      }
    }
    if (std::abs(term_fraction - 1) > 1e-9) {
      violations_.push_back(fmt::format("{} holds {} of the terms of its layer", entry->first, term_fraction));
    }
  }
}

// A result has every term, once and from the right layer. A refusal is justified, names its counts, and leaves the
// operator of the last step that fitted.
void PromiseChecker::check_outcomes(const SimulatedCluster& cluster, const JobRecord& record) {
  if (record.state == JobState::kCancelled || !checked_ends_.emplace(record.id, record.finished_at).second) return;
  if (record.state == JobState::kFailed) return violations_.push_back(fmt::format("job {} failed", record.id));
  const SimulatedJob& job = cluster.jobs.at(record.id);
  const auto& outcomes = cluster.outcomes.at(record.id);
  if (record.state == JobState::kSucceeded && outcomes.size() != job.settings.run_count) {
    violations_.push_back(fmt::format("job {} has {} outcomes", record.id, outcomes.size()));
  }
  uint64_t cluster_bytes = 0;
  for (const auto& [name, worker] : cluster.workers) cluster_bytes += worker.identity.memory_bytes;
  // The leader plans with 85% of the memory, and shares that follow it may fill one worker first.
  const uint64_t max_term_count = job.settings.partition_capacity.value_or(
      cluster_bytes / cluster.workers.size() * job.settings.worker_count.value_or(cluster.workers.size()) /
      kSimulatedBytesPerTerm * 85 / 100);
  for (const auto& [run_index, outcome] : outcomes) {
    const std::optional<CapacityError>& error = outcome->error;
    const std::string expected_digest =
        format_simulated_digest(record.id, run_index, error ? error->step_index : job.step_count);
    if (outcome->result.operator_digest != expected_digest) {
      violations_.push_back(fmt::format("got '{}', expected '{}'", outcome->result.operator_digest, expected_digest));
    }
    if (error && (error->required_count <= max_term_count || error->term_count >= error->required_count)) {
      violations_.push_back(fmt::format("job {} was refused at {} terms", record.id, error->required_count));
    }
  }
}

// A job that has lost all workers, or all copies of a saved file, says why it stands still.
void PromiseChecker::check_pause(const SimulatedCluster& cluster, const JobRecord& record) {
  bool is_blocked = std::ranges::none_of(cluster.workers, [](const auto& entry) { return entry.second.is_alive; });
  const ActiveJob& job = cluster.state.active_jobs.at(record.id);
  for (const auto& [run_index, run] : job.runs) {
    const CheckpointRecord* checkpoint = find_latest_checkpoint(cluster.state, job, run_index);
    is_blocked |= run.attempt_id == 0 && checkpoint != nullptr &&
                  std::ranges::any_of(checkpoint->files, [&](const FileReference& file) {
                    return count_disk_copies(cluster, file.name, false) == 0;
                  });
  }
  const auto is_reported = [&] {
    const JobStatus status = cluster.get_status(record.id);
    // The job's other runs may go on, and one that has never started stays queued.
    return status.message.find(" is down") != std::string::npos &&
           (status.state == JobState::kPaused || job.runs.size() > 1 || !record.started_at);
  };
  if (!is_blocked || is_reported()) {
    blocked_since_.erase(record.id);
  } else if (cluster.state.now >
             blocked_since_.try_emplace(record.id, cluster.state.now).first->second + kPauseDelaySeconds) {
    violations_.push_back(fmt::format("job {} cannot run, and is not paused", record.id));
  }
}

void PromiseChecker::check_spread_attempts(const SimulatedCluster& cluster) {
  // A new leader adopts the attempts that its predecessor had already replaced, too.
  if (cluster.state.adoption_deadline) return;
  std::set<const WorkerState*> workers;
  for (const auto& [attempt_id, attempt] : cluster.state.attempts) {
    const auto has_share = [](const MemberState& member) { return member.share > 0; };
    const bool is_running = attempt.directive == Directive::kRun && attempt.lost_worker.empty();
    if (!is_running || cluster.jobs.at(attempt.plan->job_id).settings.worker_count ||
        std::ranges::count_if(attempt.members, has_share) < 2) {
      continue;
    }
    for (const MemberState& member : attempt.members) {
      if (has_share(member) && !workers.insert(member.worker).second) {
        violations_.push_back(fmt::format("two spread runs share worker {}", member.worker->get_name()));
      }
    }
  }
}

namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class PromiseCheckerTest : public testing::Test {
 protected:
  void SetUp() override {
    SimulatedJob job{.thread_seconds = 40};
    job.settings.worker_count = 2;
    job_id = cluster.submit_job(job);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(job_id).saved_layer.has_value(); }));
    file_name = find_checkpoint(cluster.state, job_id, 0)->files.back().name;
    ASSERT_THAT(checker.list_violations(cluster), IsEmpty());
  }

  SimulatedCluster cluster{2, 1, 1'000'000'000};
  PromiseChecker checker;
  std::string job_id;
  std::string file_name;
};

TEST_F(PromiseCheckerTest, DetectsASingleCopy) {
  cluster.workers.at("w0").files.erase(file_name);
  EXPECT_THAT(checker.list_violations(cluster), Contains(HasSubstr("has 1 copies")));
}

TEST_F(PromiseCheckerTest, DetectsTermsOfAnotherLayerInACheckpointAndInTheResult) {
  --cluster.file_contents.at(file_name).step_index;
  EXPECT_THAT(checker.list_violations(cluster), Contains(HasSubstr("holds 0.5 of the terms")));
  cluster.kill_worker("w0");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_THAT(checker.list_violations(cluster), Contains(HasSubstr("terms 0.500000")));
}

TEST_F(PromiseCheckerTest, DetectsAJobThatStandsStillWithoutAPause) {
  for (const char* name : {"w0", "w1"}) cluster.kill_worker(name);
  EXPECT_THAT(checker.list_violations(cluster), IsEmpty());
  cluster.state.now += 2 * kPauseDelaySeconds;
  EXPECT_THAT(checker.list_violations(cluster), Contains(HasSubstr("is not paused")));
}

}  // namespace
}  // namespace paulimesh

// The night of benchmarks/night on 64 simulated machines, with the costs recorded in journal/plan-once.md.
#include <array>
#include <cmath>
#include <random>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "coordinator/scheduler/promise_checker.h"

namespace paulimesh {
namespace {

constexpr uint32_t kWorkerCount = 64;
constexpr uint32_t kThreadCount = 8;
constexpr uint64_t kMemoryBytes = 25'200'000'000;
constexpr double kSubmissionSeconds = 3;
constexpr double kCutoffListFraction = 0.15;

struct Family {
  const char* name;
  int job_count;
  std::array<double, 2> large_term_counts;
  double seconds_per_term;
  double bytes_per_term;
  uint64_t step_count;
  uint64_t layers_per_step;
  double spread_work_fraction;
  uint32_t run_count;
};

constexpr std::array kFamilies{Family{"quench", 100, {6e9, 3e9}, 0.4e-6, 7, 80, 5, 0.2, 1},
                               Family{"periodic", 50, {4e9, 2e9}, 0.55e-6, 12, 72, 6, 0.3, 1},
                               Family{"disordered", 46, {3e9, 1.5e9}, 0.55e-6, 10, 40, 5, 0.3, 1},
                               Family{"qasm", 14, {2e9, 1e9}, 0.3e-6, 5.5, 20, 5, 0.25, 1},
                               Family{"floquet", 36, {2e9, 1e9}, 0.3e-6, 17, 8, 2, 0.7, 1},
                               Family{"gradient", 54, {1.6e9, 8e8}, 0.02e-6, 1, 30, 1, 1.5, 4}};

struct NightFigures {
  double seconds = 0;
  double bound_seconds = 0;      // The jobs' work over the speed of all threads.
  double repeated_fraction = 0;  // Of that work.
  double max_probe_seconds = 0;
  std::vector<double> estimate_ratios;  // Of the large jobs: the estimated over the true time, after a tenth of it.
};

class NightTest : public testing::TestWithParam<uint64_t> {
 protected:
  NightTest() {
    cluster.costs = {.completes_steps = true,
                     .moved_bytes_per_second = 0.7e8,
                     .saved_bytes_per_second = 2e9,
                     .serial_fraction = 0.03};
    for (uint32_t index = 0; index < kWorkerCount; ++index) {
      const std::string name = fmt::format("w{}", index);
      cluster.add_worker(name, kThreadCount, kMemoryBytes);
      SimulatedWorker& worker = cluster.workers.at(name);
      worker.speed = draw_factor(1.3);
      worker.identity.machine_speed = std::sqrt(worker.speed * draw_factor(1.3));
    }
    cluster.advance_time(1);
    for (const Family& family : kFamilies) {
      for (int index = 0; index < family.job_count; ++index) add_job(family, index);
    }
  }

  double draw_fraction() { return std::ldexp(static_cast<double>(generator() >> 11), -53); }
  // Returns a log-uniform value between 1 / `max_factor` and `max_factor`.
  double draw_factor(double max_factor) { return std::pow(max_factor, 2 * draw_fraction() - 1); }

  void add_job(const Family& family, int index) {
    const bool is_large = index < 2;
    double term_count = 3e7;
    // The product is about log-normal, with a deviation of 1.5.
    for (int draw_index = 0; draw_index < 3; ++draw_index) term_count *= draw_factor(std::exp(1.5));
    term_count = is_large ? family.large_term_counts.at(index) : std::min(term_count, 6e8);
    const uint64_t user_count = generator() % 2 == 0 ? 3 : 40;
    SimulatedJob job{.user = fmt::format("user{}", generator() % user_count),
                     .term_count = static_cast<uint64_t>(term_count * family.bytes_per_term / kSimulatedBytesPerTerm),
                     .thread_seconds = term_count * family.seconds_per_term,
                     .step_count = family.step_count,
                     .save_interval_seconds = 60,
                     .forecast_factor = draw_factor(1.2),
                     .growth_exponent = 3,
                     .growth_estimate_factor = 0.8,
                     .layers_per_step = family.layers_per_step,
                     .timing_factor = draw_factor(1.3),
                     .has_orbits = family.layers_per_step > 2,
                     .has_gradient = family.run_count > 1,
                     .spread_work_fraction = family.spread_work_fraction * draw_factor(1.8),
                     .spread_step_seconds = 0.005 * static_cast<double>(family.layers_per_step)};
    job.pilot_seconds = std::clamp(0.02 * job.thread_seconds, 0.1, 2.0);
    job.settings.name = fmt::format("{}-{}", family.name, is_large ? "large" : "small");
    job.settings.run_count = family.run_count;
    if (draw_fraction() < kCutoffListFraction && family.run_count == 1) {
      job.settings.run_count = 3;
      job.run_growth = 4;
    }
    // A simulated step takes at least a tick.
    job.step_count = std::min(job.step_count, static_cast<uint64_t>(2 + job.thread_seconds));
    submissions.emplace(kSubmissionSeconds * draw_fraction(), job);
  }

  // Calls `on_tick` with the elapsed seconds, and checks the promises, after every tick.
  NightFigures run_night(const std::function<void(double)>& on_tick = [](double) {}) {
    NightFigures figures;
    double speed = 0;
    for (const auto& [name, worker] : cluster.workers) speed += kThreadCount * worker.speed;
    for (const auto& [time, job] : submissions) {
      for (uint32_t index = 0; index < job.settings.run_count; ++index)
        figures.bound_seconds += job.select_run(index).thread_seconds / speed;
    }
    for (int index = 0; index < 60; ++index) {
      submissions.emplace(2 * index, SimulatedJob{.user = "light", .thread_seconds = 0.025, .step_count = 1});
    }
    const double start_time = cluster.state.now;
    std::map<std::string, std::map<double, double>> estimated_ends;
    PromiseChecker checker;
    EXPECT_TRUE(cluster.run_until(
        [&] {
          const double seconds = cluster.state.now - start_time;
          while (!submissions.empty() && submissions.begin()->first <= seconds) {
            cluster.submit_job(submissions.extract(submissions.begin()).mapped());
          }
          on_tick(seconds);
          for (const auto& [job_id, job] : cluster.state.active_jobs) {
            if (job.record->user != "light") figures.seconds = seconds;
            if (job.record->settings.name.ends_with("large"))
              estimated_ends[job_id][cluster.state.now] = job.estimated_end_at.value_or(0);
          }
          EXPECT_THAT(checker.list_violations(cluster), testing::IsEmpty());
          return (submissions.empty() && cluster.state.active_jobs.empty()) || HasFailure();
        },
        1500));
    for (const auto& [job_id, entry] : cluster.state.jobs) {
      const JobRecord& record = entry.record;
      EXPECT_EQ(record.state, JobState::kSucceeded) << record.settings.name;
      if (!record.finished_at) continue;
      if (record.user == "light")
        figures.max_probe_seconds = std::max(figures.max_probe_seconds, *record.finished_at - record.submitted_at);
      if (!estimated_ends.contains(job_id)) continue;
      const double seconds = *record.finished_at - *record.started_at;
      const double end_time = estimated_ends.at(job_id).lower_bound(*record.started_at + seconds / 10)->second;
      figures.estimate_ratios.push_back((end_time - *record.started_at) / seconds);
    }
    figures.repeated_fraction = cluster.computed_thread_seconds / (figures.bound_seconds * speed) - 1;
    fmt::print(
        "{:.0f} s, bound {:.0f} s, {:.3f} of the work repeated; {} resizes, {} suspensions, {} discarded attempts, {} "
        "restarts for memory; light user {:.1f} s; estimates {:.2f} to {:.2f}\n",
        figures.seconds, figures.bound_seconds, figures.repeated_fraction, cluster.count_events("attempt_resized"),
        cluster.count_events("attempt_suspended"), cluster.count_events("attempt_discarded"),
        cluster.count_events("capacity_exceeded"), figures.max_probe_seconds, std::ranges::min(figures.estimate_ratios),
        std::ranges::max(figures.estimate_ratios));
    return figures;
  }

  SimulatedCluster cluster{0, kThreadCount, kMemoryBytes};
  std::mt19937_64 generator{GetParam()};
  std::multimap<double, SimulatedJob> submissions;  // By the seconds from the start.
};

TEST_P(NightTest, EndsWithFewInterventions) {
  const NightFigures figures = run_night();
  // Spreading about doubles the work.
  EXPECT_LT(figures.seconds, 3 * figures.bound_seconds);
  EXPECT_LE(cluster.count_events("attempt_resized") + cluster.count_events("attempt_suspended"), 40);
  EXPECT_LE(cluster.count_events("capacity_exceeded"), 2);
  EXPECT_LT(figures.repeated_fraction, 0.02);
  EXPECT_LT(figures.max_probe_seconds, 1);
  EXPECT_THAT(figures.estimate_ratios, testing::Each(testing::AllOf(testing::Gt(0.5), testing::Lt(2))));
}

TEST_P(NightTest, TheExchangeOfOrbitsCostsTwiceAsMuch) {
  for (auto& [time, job] : submissions) job.spread_work_fraction *= job.has_orbits ? 2 : 1;
  const NightFigures figures = run_night();
  EXPECT_LT(figures.seconds, 4 * figures.bound_seconds);
  EXPECT_LE(cluster.count_events("attempt_resized") + cluster.count_events("attempt_suspended"), 40);
}

TEST_P(NightTest, ASmallJobWithAHugeForecastEndsEarly) {
  SimulatedJob job{.term_count = 5'000'000, .thread_seconds = 2, .step_count = 50, .forecast_factor = 1e5};
  std::string job_id;
  run_night([&](double seconds) {
    if (seconds > 30 && job_id.empty()) job_id = cluster.submit_job(job);
  });
  const JobStatus status = cluster.get_status(job_id);
  EXPECT_LT(status.finished_at.value_or(HUGE_VAL) - status.submitted_at, 30);
}

TEST_P(NightTest, LargeRunsOutgrowTheirForecasts) {
  for (auto& [time, job] : submissions) {
    if (!job.settings.name.ends_with("large")) continue;
    if (!job.has_orbits && !job.has_gradient) {
      job.growth_exponent = 0;
      job.step_growth = 10;
    }
    job.forecast_factor = 0.3;
    job.term_count *= 3;
    job.spread_work_fraction *= 3;
    job.growth_estimate_factor = 0.5;
  }
  const NightFigures figures = run_night();
  EXPECT_LT(figures.seconds, 9 * figures.bound_seconds);
  EXPECT_LT(figures.max_probe_seconds, 1);
  EXPECT_LE(cluster.count_events("capacity_exceeded"), 2);
}

TEST_P(NightTest, TwoBusyMachinesAreLostAtThePeak) {
  size_t lost_count = 0;  // Attempts.
  const NightFigures figures = run_night([&](double seconds) {
    if (seconds < 60 || lost_count > 0) return;
    std::multimap<size_t, std::string, std::greater<>> names;  // One member of each attempt, the widest first.
    for (const auto& [attempt_id, attempt] : cluster.state.attempts)
      names.emplace(attempt.members.size(), attempt.members.front().worker->get_name());
    for (int index = 0; index < 2; ++index) {
      const std::string name = names.extract(names.begin()).mapped();
      lost_count += cluster.state.workers.at(name).attempt_ids.size();
      cluster.kill_worker(name);
    }
  });
  EXPECT_GE(lost_count, 2);
  EXPECT_EQ(cluster.count_events("recovery_started"), lost_count);
  EXPECT_LT(figures.seconds, 1.25 * 3 * figures.bound_seconds);
}

INSTANTIATE_TEST_SUITE_P(Seeds, NightTest, testing::Range(uint64_t{0}, read_seed_count("PAULIMESH_NIGHT_SEEDS", 1)));

}  // namespace
}  // namespace paulimesh

// Times the second half of a job on workers in threads, alternately from a balanced and from a skewed partition map.

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <exception>
#include <string>

#include <fmt/format.h>

#include "circuit/job_file/job_reader.h"
#include "partition/planner.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

constexpr uint32_t kWorkerCount = 16;
constexpr double kSkew = 5;  // The terms of the fullest worker over the mean.
constexpr int kRepeatCount = 3;

double compute_imbalance(const Progress& progress) {
  return static_cast<double>(std::ranges::max(progress.worker_term_counts) * kWorkerCount) /
         static_cast<double>(progress.term_count);
}

RunResult measure_run(const std::shared_ptr<const Program>& program, const SavedOperator& saved, bool is_skewed) {
  ThreadClusterOptions options = make_cluster_options(kWorkerCount);
  if (is_skewed) {
    std::vector<double> shares(kWorkerCount, (kWorkerCount - kSkew) / (kWorkerCount - 1));
    shares[0] = kSkew;
    options.fixed_map = make_random_map(program->initial_basis->modes.size(), kDefaultPartitionCount, shares);
  }
  ThreadCluster cluster(program, options, &saved);
  const double initial_imbalance = compute_imbalance(cluster.get_worker().get_progress());
  const auto start_time = std::chrono::steady_clock::now();
  if (is_skewed) cluster.release_map();
  RunResult result = cluster.finish_run();
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  fmt::print("imbalance {:.2f} at the start, {:.2f} at the peak: {:.2f} s\n", initial_imbalance,
             cluster.get_worker().get_statistics().max_worker_imbalance, elapsed.count());
  std::fflush(stdout);
  return result;
}

void run_benchmark(const std::string& job_path) {
  const auto program = compile_without_orbits(read_job_file(job_path));
  ThreadCluster first_half(program, make_cluster_options(kWorkerCount));
  first_half.advance_steps(program->steps.size() / 2);
  const SavedOperator saved = first_half.save_operator();
  for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
    const RunResult expected = measure_run(program, saved, false);
    if (measure_run(program, saved, true) != expected) throw std::runtime_error("the skewed map changed the result");
  }
}

}  // namespace
}  // namespace paulimesh

int main(int argument_count, char** arguments) {
  try {
    if (argument_count != 2) throw std::runtime_error("usage: skew_benchmark JOB");
    paulimesh::run_benchmark(arguments[1]);
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}

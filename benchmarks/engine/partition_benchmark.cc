// Runs a job on workers in threads, with the planned and with the random hash, and prints a Markdown table.

#include <algorithm>
#include <exception>
#include <string>
#include <vector>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "circuit/job_file/job_reader.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

double divide_counts(uint64_t numerator, uint64_t denominator) {
  return static_cast<double>(numerator) / static_cast<double>(std::max<uint64_t>(denominator, 1));
}

// Returns the operator digest.
std::string print_measurement(const Job& job, uint32_t worker_count, bool use_random_hash) {
  ThreadClusterOptions options = make_cluster_options(worker_count);
  options.engine.use_random_hash = use_random_hash;
  ThreadCluster cluster(compile_without_orbits(job), options);
  const RunResult result = cluster.finish_run();
  const RunStatistics& statistics = cluster.get_worker().get_statistics();
  fmt::print("| {} | {} | {} | {:.1f}% | {:.1f} | {:.1f} | {:.2f} | {:.2f} | {:.0f} |\n", job.name, worker_count,
             use_random_hash ? "random" : "planned",
             100 * divide_counts(statistics.remote_branch_count, statistics.branch_count),
             divide_counts(statistics.wire_bytes, statistics.remote_branch_count),
             divide_counts(statistics.exchange_count, cluster.get_worker().get_progress().layer_count),
             statistics.max_worker_imbalance,
             divide_counts(statistics.rebalanced_term_count, statistics.peak_term_count),
             divide_counts(statistics.peak_memory_bytes, statistics.peak_term_count));
  return result.operator_digest;
}

int run_benchmark(int argument_count, char** arguments) {
  CLI::App application("Measures the traffic and the balance of the partition hash");
  std::string job_path;
  std::vector<uint32_t> worker_counts = {4};
  std::optional<double> cutoff;
  application.add_option("job", job_path, "Job file")->required();
  application.add_option("--workers", worker_counts, "Worker counts")->check(CLI::Range(2, 1024));
  application.add_option("--cutoff", cutoff, "Replaces the job's cutoff and branch_cutoff")
      ->check(CLI::NonNegativeNumber);
  CLI11_PARSE(application, argument_count, arguments);

  Job job = read_job_file(job_path);
  if (cutoff) set_cutoffs(job, *cutoff, *cutoff);
  fmt::print(
      "| job | workers | hash | crossing | bytes per crossing branch | exchanges per layer | imbalance "
      "| moved / peak terms | bytes per term |\n|---|---|---|---|---|---|---|---|---|\n");
  for (const uint32_t worker_count : worker_counts) {
    const std::string planned_digest = print_measurement(job, worker_count, false);
    if (print_measurement(job, worker_count, true) != planned_digest) {
      throw std::runtime_error(fmt::format("the two hashes give different operators on {} workers", worker_count));
    }
  }
  return 0;
}

}  // namespace
}  // namespace paulimesh

int main(int argument_count, char** arguments) {
  try {
    return paulimesh::run_benchmark(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}

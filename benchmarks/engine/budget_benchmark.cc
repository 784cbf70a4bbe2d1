// Runs a job with truncation.max_terms on workers in threads, and prints its costs for each stored term and step.

#include <chrono>
#include <cstdio>
#include <ctime>
#include <exception>
#include <map>
#include <numeric>
#include <span>
#include <string>

#include <fmt/format.h>

#include "circuit/job_file/job_reader.h"
#include "compiler/compiler.h"
#include "engine/peers/phase_timer.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

// Processor times are those of each worker's first thread, so they are complete only with one thread.
class PhaseTable {
 public:
  void add_step(const std::vector<std::vector<PhaseRecord>>& worker_records) {
    std::map<std::string_view, Row> maxima;
    for (const std::vector<PhaseRecord>& records : worker_records) {
      for (const PhaseRecord& record : records) {
        const double seconds = record.user_seconds + record.system_seconds;
        const auto bytes = static_cast<double>(record.sent_bytes);
        Row& row = rows_[record.name];
        row.seconds += seconds;
        row.bytes += bytes;
        Row& maximum = maxima[record.name];
        maximum.max_seconds = std::max(maximum.max_seconds, seconds);
        maximum.max_bytes = std::max(maximum.max_bytes, bytes);
        maximum.exchange_count = record.exchange_count;
      }
    }
    const auto worker_count = static_cast<double>(worker_records.size());
    for (const auto& [name, maximum] : maxima) {
      rows_[name].max_seconds += maximum.max_seconds * worker_count;
      rows_[name].max_bytes += maximum.max_bytes * worker_count;
      rows_[name].exchange_count += maximum.exchange_count;
    }
  }

  void print_rows() const {
    fmt::print("{:<18}{:>12}{:>12}{:>12}{:>12}{:>12}\n", "phase", "processor s", "max / mean", "sent MB", "max / mean",
               "exchanges");
    for (const auto& [name, row] : rows_) {
      fmt::print("{:<18}{:>12.2f}{:>12.2f}{:>12.1f}{:>12.2f}{:>12}\n", name, row.seconds,
                 row.max_seconds / std::max(row.seconds, 1e-9), row.bytes / 1e6,
                 row.max_bytes / std::max(row.bytes, 1.0), row.exchange_count);
    }
  }

 private:
  struct Row {
    double seconds = 0;
    double bytes = 0;
    // The next two are what the sums would be if all workers equaled the largest of each step.
    double max_seconds = 0;
    double max_bytes = 0;
    uint64_t exchange_count = 0;
  };

  std::map<std::string_view, Row> rows_;
};

void run_benchmark(const std::string& job_path, uint32_t worker_count, uint32_t thread_count, bool has_corrections) {
  Job job = read_job_file(job_path);
  job.computes_corrections = has_corrections;
  const auto program = std::make_shared<const Program>(compile_program(job, {}));
  const auto start_time = std::chrono::steady_clock::now();
  ThreadCluster cluster(program, make_cluster_options(worker_count, thread_count));
  const Propagation& worker = cluster.get_worker();
  double move_seconds = 0;
  PhaseTable phases;
  while (!worker.is_finished()) {
    std::vector<std::vector<PhaseRecord>> records(worker_count);
    cluster.run_collective([&](uint32_t rank) {
      PhaseTimer timer(PhaseTimer::kThread);
      cluster.get_worker(rank).advance_step();
      records[rank] = timer.take_records();
    });
    phases.add_step(records);
    move_seconds += worker.get_progress().move_seconds;
  }
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  phases.print_rows();
  const RunStatistics& statistics = worker.get_statistics();
  const auto term_count = static_cast<double>(program->truncation.max_term_count.value());
  const double term_step_count = term_count * static_cast<double>(program->steps.size());
  fmt::print("{:.2f} s, {:.2f} of them in plans and moves; {} phases; imbalance {:.3f}; digest {}\n", elapsed.count(),
             move_seconds, statistics.exchange_count, statistics.max_worker_imbalance,
             worker.get_result().operator_digest);
  fmt::print("each term and step: {:.0f} ns, {:.2f} entries, {:.2f} ghosts, {:.1f} bytes sent\n",
             1e9 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC / term_step_count,
             statistics.branch_count / term_step_count, statistics.remote_branch_count / term_step_count,
             statistics.wire_bytes / term_step_count);
  fmt::print("each term: {:.0f} bytes of memory, {:.2f} moves, {:.0f} nominal ns of evaluation\n",
             statistics.peak_memory_bytes / term_count, statistics.rebalanced_term_count / term_count,
             statistics.evaluation_work / term_count);
  for (const std::vector<double>& corrections : worker.get_result().corrections)
    fmt::print("last correction: {}\n", corrections.back());
}

}  // namespace
}  // namespace paulimesh

int main(int argument_count, char** argument_values) {
  const std::span arguments(argument_values, argument_count);
  try {
    if (arguments.size() != 5)
      throw std::invalid_argument("usage: budget_benchmark JOB WORKERS THREADS CORRECTIONS(0|1)");
    paulimesh::run_benchmark(arguments[1], std::stoul(arguments[2]), std::stoul(arguments[3]),
                             std::stoi(arguments[4]) != 0);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}

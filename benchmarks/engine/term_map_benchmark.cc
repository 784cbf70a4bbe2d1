// Runs a job with a term budget in one process, plans its maps for simulated workers, and prints a Markdown table.

#include <algorithm>
#include <chrono>
#include <exception>
#include <numeric>
#include <string>
#include <vector>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "engine/matrix/matrix_operator.h"
#include "engine/matrix/placement/placement_sample.h"
#include "engine/matrix/placement/term_map_planner.h"
#include "reference/budget_jobs.h"

namespace paulimesh::matrix {
namespace {

// The operator has one worker and is never saved, so it has no use for attachments.
struct OriginRecorder : SelectionObserver {
  [[nodiscard]] size_t bound_attachment_bytes() const override { return 0; }
  char* write_attachment(size_t /*term*/, bool /*includes_caches*/, char* output) const override { return output; }
  void read_attachment(size_t /*term*/, Value /*term_value*/, ByteReader /*reader*/) override {}
  void record_removal(const RemovedTerm& /*term*/, uint32_t /*thread_index*/) override {}
  void reorder_terms(std::span<const uint32_t> new_origins) override {
    origins.assign(new_origins.begin(), new_origins.end());
  }

  std::vector<uint32_t> origins;
};

struct SimulatedCluster {
  std::vector<double> shares;
  std::optional<TermMap> map{};
};

// Returns the largest work over its share, less 1.
double measure_imbalance(std::span<const double> loads, std::span<const double> shares) {
  const double scale = std::reduce(shares.begin(), shares.end()) / std::reduce(loads.begin(), loads.end());
  double ratio = 0;
  for (size_t rank = 0; rank < loads.size(); ++rank) ratio = std::max(ratio, scale * loads[rank] / shares[rank]);
  return ratio - 1;
}

void print_plan(const MatrixContext& context, const BranchTable& branches, const TermList& terms,
                std::span<const uint32_t> origins, SimulatedCluster& cluster) {
  const TermMap previous = cluster.map.value_or(TermMap(context.hasher.get_orbits().get_mode_count(), cluster.shares));
  const auto start_time = std::chrono::steady_clock::now();
  const TermMap map =
      plan_term_map(context, context.workers, branches, terms, origins, &previous, cluster.shares).value_or(previous);
  const std::chrono::duration<double, std::milli> duration = std::chrono::steady_clock::now() - start_time;
  std::vector<double> previous_loads(cluster.shares.size());
  std::vector<double> loads(cluster.shares.size());
  std::vector<std::span<const Mode>> sources;
  double moved_count = 0;
  for (size_t index = 0; index < terms.size(); ++index) {
    const uint32_t previous_owner = find_term_owner(previous, context.hasher, terms.get_modes(index));
    const uint32_t owner = find_term_owner(map, context.hasher, terms.get_modes(index));
    previous_loads[previous_owner] += estimate_term_work(terms, origins, index);
    loads[owner] += estimate_term_work(terms, origins, index);
    moved_count += owner == previous_owner ? 0 : 1;
    constexpr size_t kSourceStride = 7;
    if (index < terms.source_count && index % kSourceStride == 0) sources.push_back(terms.get_modes(index));
  }
  fmt::print("| {} | {} | {:.1f}% | {:.1f}% | {:.1f}% | {:.1f}% | {:.0f} |\n", terms.size(), cluster.shares.size(),
             100 * measure_crossing_share(context, branches, map, sources),
             100 * measure_imbalance(previous_loads, cluster.shares), 100 * measure_imbalance(loads, cluster.shares),
             100 * moved_count / static_cast<double>(std::max<size_t>(terms.size(), 1)), duration.count());
  cluster.map = map;
}

int run_benchmark(int argument_count, char** arguments) {
  CLI::App application("Measures the traffic and the balance of the maps of a term budget");
  std::string job_path;
  std::vector<uint32_t> worker_counts = {8, 64};
  uint64_t max_term_count = 1000000;
  uint32_t thread_count = 1;
  double share_ratio = 1;
  application.add_option("job", job_path, "Job file")->required();
  application.add_option("--workers", worker_counts, "Worker counts")->check(CLI::Range(2, 1024));
  application.add_option("--terms", max_term_count, "Replaces the job's max_terms")->check(CLI::PositiveNumber);
  application.add_option("--threads", thread_count, "Thread count")->check(CLI::PositiveNumber);
  application.add_option("--share-ratio", share_ratio, "Of the last worker to the first")->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);

  std::vector<SimulatedCluster> clusters;
  for (const uint32_t worker_count : worker_counts) {
    std::vector<double>& shares = clusters.emplace_back().shares;
    for (uint32_t rank = 0; rank < worker_count; ++rank)
      shares.push_back(1 + (share_ratio - 1) * rank / (worker_count - 1));
  }
  const auto program = compile_with_budget(read_job_file(job_path), max_term_count);
  const OrbitMap orbits(program->symmetry, program->initial_basis->algebra, program->initial_basis->modes.size());
  const OrbitHasher hasher(orbits);
  ThreadPool pool;
  pool.set_thread_count(thread_count);
  MemoryBudget budget;
  WorkerGroup group;
  const MatrixContext context{hasher, pool, budget, group};
  MatrixOperator terms(*program, context, make_selection_rule(*program));
  terms.load_observable();
  LayerSchedule schedule(*program);
  fmt::print(
      "Group order: {}\n\n| step | terms | workers | crossing | imbalance before | imbalance | moved | planning ms |\n"
      "|---|---|---|---|---|---|---|---|\n",
      orbits.get_order());
  for (size_t step_count = 0; step_count < program->steps.size();) {
    const Window window = schedule.take_next_window();
    OriginRecorder recorder;
    terms.begin_window(window, &recorder);
    const BranchTable branches(context, window.totals);
    for (SimulatedCluster& cluster : clusters) {
      fmt::print("| {} ", step_count);
      print_plan(context, branches, terms.get_terms(), recorder.origins, cluster);
    }
    for (size_t index = 0; index < window.segments.size() * window.repeat_count; ++index) {
      const Segment& segment = window.segments[index % window.segments.size()];
      for (const Layer& layer : segment.layers) terms.apply_layer(layer);
      terms.apply_absorption(segment.absorption_share);
      step_count += segment.ends_step ? 1 : 0;
    }
  }
  return 0;
}

}  // namespace
}  // namespace paulimesh::matrix

int main(int argument_count, char** arguments) {
  try {
    return paulimesh::matrix::run_benchmark(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}

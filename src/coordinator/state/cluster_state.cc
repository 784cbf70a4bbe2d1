#include "coordinator/state/cluster_state.h"

#include <algorithm>

#include <fmt/format.h>

namespace paulimesh {
namespace {

void queue_write(ClusterState& state, MetadataWrite write) {
  ++state.write_count;
  if (write.key != kClusterKey && !write.key.starts_with(kWorkerPrefix)) {
    write.catalog_write_count = state.catalog.pending_write_counts.emplace_back(state.write_count);
  }
  state.writes.push_back(std::move(write));
}

}  // namespace

void queue_put(ClusterState& state, std::string key, std::string value) {
  queue_write(state, {std::move(key), std::make_shared<const std::string>(std::move(value))});
}

void queue_deletion(ClusterState& state, std::string key) { queue_write(state, {std::move(key), nullptr}); }

void mark_job_written(ClusterState& state, const std::string& job_id) {
  if (const auto job = state.jobs.find(job_id); job != state.jobs.end()) job->second.write_count = state.write_count;
  state.jobs_with_changed_files.insert(job_id);
}

void store_job(ClusterState& state, const JobRecord& record) {
  const bool is_job_active = is_active(record.state);
  queue_put(state, (is_job_active ? kActiveJobPrefix : kFinishedJobPrefix) + record.id, encode_record(record));
  state.writes.back().is_atomic_with_next = true;
  queue_deletion(state, (is_job_active ? kFinishedJobPrefix : kActiveJobPrefix) + record.id);
  mark_job_written(state, record.id);
}

void store_worker(ClusterState& state, const WorkerState& worker) {
  queue_put(state, kWorkerPrefix + worker.get_name(), encode_record(worker.record));
}

void mark_worker_changed(ClusterState& state, WorkerState& worker) {
  ++worker.version;
  state.changed_workers.insert(&worker);
}

void add_event(ClusterState& state, std::string name, nlohmann::json fields) {
  state.events.push_back({std::move(name), std::move(fields)});
}

bool is_usable(const ClusterState& state, const WorkerState& worker) {
  return worker.is_up && !worker.record.is_draining && !worker.report.is_stopping &&
         std::max(worker.isolated_until, worker.stability.excluded_until) <= state.now;
}

std::string describe_isolation(const ClusterState& state, const WorkerState& worker) {
  if (worker.isolated_until > state.now) return worker.health.isolation_reason;
  if (worker.stability.excluded_until <= state.now) return {};
  const std::deque<double>& loss_times = worker.stability.loss_times;
  return fmt::format("unstable: it was lost {} times within {:.0f} s", loss_times.size(),
                     loss_times.back() - loss_times.front());
}

std::string describe_missing_workers(const ClusterState& state) {
  constexpr size_t kMaxNameCount = 16;
  std::vector<std::string> descriptions;
  size_t missing_count = 0;
  for (const auto& [name, worker] : state.workers) {
    const bool has_other_arithmetic = worker.get_identity().arithmetic_version != kArithmeticVersion;
    if ((is_usable(state, worker) && !has_other_arithmetic) || ++missing_count > kMaxNameCount) continue;
    std::string condition = worker.record.is_draining ? "draining" : describe_isolation(state, worker);
    if (worker.report.is_stopping) condition = "stopping";
    if (is_usable(state, worker)) condition = "of another release";
    descriptions.push_back(fmt::format("{} is {}", name, worker.is_up ? condition : "down"));
  }
  if (missing_count > kMaxNameCount) descriptions.push_back(fmt::format("and {} more", missing_count - kMaxNameCount));
  return fmt::format("{}", fmt::join(descriptions, ", "));
}

}  // namespace paulimesh

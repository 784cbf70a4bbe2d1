#include "coordinator/state/cluster_state.h"

#include <fmt/format.h>

namespace paulimesh {

void queue_put(ClusterState& state, std::string key, std::string value) {
  state.writes.push_back({std::move(key), std::make_shared<const std::string>(std::move(value))});
  ++state.write_count;
}

void queue_deletion(ClusterState& state, std::string key) {
  state.writes.push_back({std::move(key), nullptr});
  ++state.write_count;
}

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
  return worker.is_up && !worker.record.is_draining && worker.isolated_until <= state.now;
}

std::string describe_missing_workers(const ClusterState& state) {
  constexpr size_t kMaxNameCount = 16;
  std::vector<std::string> descriptions;
  size_t missing_count = 0;
  for (const auto& [name, worker] : state.workers) {
    const bool has_other_arithmetic = worker.get_identity().arithmetic_version != kArithmeticVersion;
    if ((is_usable(state, worker) && !has_other_arithmetic) || ++missing_count > kMaxNameCount) continue;
    std::string condition = worker.record.is_draining ? "draining" : worker.health.isolation_reason;
    if (is_usable(state, worker)) condition = "of another release";
    descriptions.push_back(fmt::format("{} is {}", name, worker.is_up ? condition : "down"));
  }
  if (missing_count > kMaxNameCount) descriptions.push_back(fmt::format("and {} more", missing_count - kMaxNameCount));
  return fmt::format("{}", fmt::join(descriptions, ", "));
}

}  // namespace paulimesh

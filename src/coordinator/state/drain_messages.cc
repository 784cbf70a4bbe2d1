#include "coordinator/state/drain_messages.h"

#include <fmt/format.h>

#include "coordinator/state/file_catalog.h"
#include "coordinator/state/replication.h"

namespace paulimesh {
namespace {

std::string describe_missing_target(const ClusterState& state, const std::string& file_name) {
  std::string description = "no other worker can store it";
  const WorkerState* largest = nullptr;
  for (const auto& [name, worker] : state.workers) {
    if (!is_usable(state, worker) || worker.file_names.contains(file_name)) continue;
    if (largest == nullptr || worker.report.disk_free_bytes > largest->report.disk_free_bytes) largest = &worker;
  }
  if (largest != nullptr) {
    description += fmt::format("; {} has the most free disk space, {:.3g} MB", largest->get_name(),
                               static_cast<double>(largest->report.disk_free_bytes) / 1e6);
    if (!largest->report.disk_error.empty()) description += ", and reports: " + largest->report.disk_error;
  }
  return fmt::format("{} ({})", description, describe_missing_workers(state));
}

std::string describe_awaited_file(const ClusterState& state, const std::string& job_id, const std::string& file_name) {
  const FileState& file = state.files.at(job_id).at(file_name);
  if (!file.copy_failures.empty()) return file.copy_failures.begin()->second;
  if (!file.copy_orders.empty()) return fmt::format("{} is copying it", file.copy_orders.begin()->first->get_name());
  for (const WorkerState* holder : file.holders) {
    if (!holder->record.is_draining && holder->report.unverified_file_count > 0)
      return fmt::format("{} has {} files to verify", holder->get_name(), holder->report.unverified_file_count);
  }
  if (file.awaited_target == "") return describe_missing_target(state, file_name);
  if (file.awaited_target) return fmt::format("{} is copying other files first", *file.awaited_target);
  if (state.catalog.is_behind()) return "etcd lacks confirmed writes, so the cluster deletes nothing";
  if (is_pinned(state, file_name)) return "the leader is reading or storing it";
  return "the job has yet to commit or supersede it";
}

}  // namespace

std::string describe_drain(const ClusterState& state, const WorkerState& worker) {
  if (!worker.is_up || !worker.record.is_draining || is_drained(state, worker)) return {};
  if (state.adoption_deadline) return "waiting for the workers to register with the new leader";
  if (!worker.attempt_ids.empty()) {
    return fmt::format("waiting for a run of job {} to leave the worker",
                       state.attempts.at(*worker.attempt_ids.begin()).plan->job_id);
  }
  if (const std::string* file_name = find_undrained_file(state, worker)) {
    const std::string job_id = get_file_job_id(state, *file_name);
    return fmt::format("waiting for a file of job {}: {}", job_id, describe_awaited_file(state, job_id, *file_name));
  }
  if (!worker.files_to_copy.empty()) return "waiting for the copies that the worker is receiving";
  return fmt::format("waiting for the repair of missing copies, since {} of the worker's files are unreadable",
                     worker.report.unreadable_file_count);
}

}  // namespace paulimesh

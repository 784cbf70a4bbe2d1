#include "coordinator/runtime/file_task_queue.h"

#include <algorithm>
#include <set>
#include <string_view>

namespace paulimesh {

void FileTaskQueue::add_task(JobTask task) {
  const MutexLock lock(mutex_);
  queued_tasks_.push_back(std::move(task));
}

std::optional<FileTaskQueue::StartedTask> FileTaskQueue::start_next_task(Clock::time_point now) {
  const MutexLock lock(mutex_);
  std::multiset<std::string_view> delaying_workers;
  for (const auto& [task_id, task] : running_tasks_) {
    if (now >= task.start_time + kDelayDuration) delaying_workers.insert(task.worker_name);
    if (!task.worker_name.empty() && now >= task.transfer_time + kSlowTransferDuration)
      slow_until_[task.worker_name] = now + kSlowWorkerDuration;
  }
  std::erase_if(slow_until_, [&](const auto& entry) { return entry.second <= now; });
  if (running_tasks_.size() >= std::min(kMaxTaskCount, kMaxUndelayedTaskCount + delaying_workers.size()))
    return std::nullopt;
  // A single delayed task may only have a long result.
  std::set<std::string_view> congested_workers;
  std::ranges::copy_if(delaying_workers, std::inserter(congested_workers, congested_workers.end()),
                       [&](std::string_view worker_name) { return delaying_workers.count(worker_name) > 1; });
  if (running_tasks_.size() + kReservedTaskCount >= kMaxTaskCount) {
    for (const auto& [worker_name, end_time] : slow_until_) congested_workers.insert(worker_name);
  }
  const auto is_congested = [&](const std::string& worker_name) { return congested_workers.contains(worker_name); };
  const auto task = std::ranges::find_if(
      queued_tasks_, [&](const JobTask& item) { return std::ranges::none_of(item.source_workers, is_congested); });
  if (task == queued_tasks_.end()) return std::nullopt;
  StartedTask started{++started_count_, std::move(*task)};
  queued_tasks_.erase(task);
  running_tasks_[started.id] = {now};
  return started;
}

void FileTaskQueue::record_transfer(uint64_t task_id, const std::string& worker_name, Clock::time_point now) {
  const MutexLock lock(mutex_);
  RunningTask& task = running_tasks_.at(task_id);
  task.worker_name = worker_name;
  task.transfer_time = now;
}

void FileTaskQueue::end_task(uint64_t task_id) {
  const MutexLock lock(mutex_);
  running_tasks_.erase(task_id);
}

}  // namespace paulimesh

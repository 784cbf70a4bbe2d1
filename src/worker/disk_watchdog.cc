#include "worker/disk_watchdog.h"

#include <fmt/format.h>

#include <condition_variable>

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kProbeInterval{2};
// A large sync may be healthy after this time. It is reported, so that copies go elsewhere and runs that wait pause.
constexpr std::chrono::seconds kSlowSyncTimeout{20};

}  // namespace

DiskWatchdog::DiskWatchdog(WatchedFileSystem& file_system, FileStore& store)
    : file_system_(file_system),
      store_(store),
      prober_([this](const std::stop_token& stop_token) { probe_periodically(stop_token); }) {}

void DiskWatchdog::add_stall_to_report(WorkerReport& report) const {
  const auto sync_duration = std::chrono::duration_cast<std::chrono::seconds>(file_system_.get_operation_duration());
  if (sync_duration >= kSlowSyncTimeout)
    report.disk_error = fmt::format("a sync has not returned for {} s", sync_duration.count());
  const auto duration = std::chrono::duration_cast<std::chrono::seconds>(file_system_.get_stall_duration());
  report.is_disk_hung = duration >= kDiskStallTimeout;
  if (report.is_disk_hung) report.disk_error = fmt::format("the disk has not responded for {} s", duration.count());
}

void DiskWatchdog::probe_periodically(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  while (!stopped.wait_for(lock, stop_token, kProbeInterval, [&] { return stop_token.stop_requested(); })) {
    store_.probe_disk();
  }
}

}  // namespace paulimesh

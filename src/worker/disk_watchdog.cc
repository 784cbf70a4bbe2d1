#include "worker/disk_watchdog.h"

#include <fmt/format.h>

#include <condition_variable>

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kProbeInterval{2};

}  // namespace

DiskWatchdog::DiskWatchdog(WatchedFileSystem& file_system, FileStore& store)
    : file_system_(file_system),
      store_(store),
      prober_([this](const std::stop_token& stop_token) { probe_periodically(stop_token); }) {}

void DiskWatchdog::add_stall_to_report(WorkerReport& report) const {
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

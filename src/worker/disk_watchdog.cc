#include "worker/disk_watchdog.h"

#include <fmt/format.h>

#include <condition_variable>
#include <system_error>

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kProbeInterval{2};
constexpr std::chrono::seconds kStallTimeout{12};
constexpr const char* kProbeName = "_probe";

}  // namespace

DiskWatchdog::DiskWatchdog(WatchedFileSystem& file_system)
    : file_system_(file_system),
      prober_([this](const std::stop_token& stop_token) { probe_periodically(stop_token); }) {}

void DiskWatchdog::add_stall_to_report(WorkerReport& report) const {
  const auto duration = std::chrono::duration_cast<std::chrono::seconds>(file_system_.get_stall_duration());
  report.is_disk_hung = duration >= kStallTimeout;
  if (report.is_disk_hung) report.disk_error = fmt::format("the disk has not responded for {} s", duration.count());
}

void DiskWatchdog::probe_periodically(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  while (!stopped.wait_for(lock, stop_token, kProbeInterval, [&] { return stop_token.stop_requested(); })) {
    try {
      // Removing a file needs write access to the disk even if the file does not exist.
      file_system_.remove_file(kProbeName);
    } catch (const std::system_error&) {
      continue;  // The disk responds, and the writers report their own errors.
    }
  }
}

}  // namespace paulimesh

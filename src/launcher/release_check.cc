#include "launcher/release_check.h"

#include <algorithm>
#include <string_view>
#include <system_error>

#include <fmt/format.h>

namespace paulimesh {
namespace {

struct DaemonCounts {
  size_t dead_count = 0;
  size_t own_release_count = 0;  // Including the dead ones, which start as this release.
  size_t other_release_count = 0;
};

bool is_daemon_alive(const ManagedProcess& process) {
  return get_process_state(process.handle) <= ProcessState::kStopped;
}

bool runs_other_release(const ManagedProcess& process) {
  const std::filesystem::path executable = fmt::format("/proc/{}/exe", process.handle.pid);
  const std::filesystem::path output_path = process.log_path.parent_path() / "paulimesh.version";
  try {
    return is_daemon_alive(process) && !std::filesystem::equivalent(executable, "/proc/self/exe") &&
           query_version_text(executable, output_path) != query_version_text(get_executable_path(), output_path);
  } catch (const std::system_error&) {
    if (is_daemon_alive(process)) throw;
    return false;
  }
}

DaemonCounts count_daemons(const std::vector<ManagedProcess>& processes, std::string_view role) {
  DaemonCounts counts;
  for (const ManagedProcess& process : processes) {
    if (process.role != role) continue;
    ++(runs_other_release(process) ? counts.other_release_count : counts.own_release_count);
    if (!is_daemon_alive(process)) ++counts.dead_count;
  }
  return counts;
}

}  // namespace

void check_daemon_releases(const std::vector<ManagedProcess>& processes) {
  const DaemonCounts coordinators = count_daemons(processes, kCoordinatorRole);
  const DaemonCounts workers = count_daemons(processes, kWorkerRole);
  if (coordinators.dead_count > 0 && workers.own_release_count == 0) {
    throw std::runtime_error(
        "all workers run another release than this program, so a coordinator that it starts could run no job; run "
        "`cluster down` first");
  }
  if (coordinators.own_release_count == 0 && workers.other_release_count == 0) {
    throw std::runtime_error(
        "all coordinators run another release than this program, so the workers that it starts could run no job; run "
        "`cluster down` first");
  }
}

std::vector<ManagedProcess> list_coordinators_without_workers(const std::vector<ManagedProcess>& processes) {
  std::vector<ManagedProcess> coordinators;
  if (count_daemons(processes, kWorkerRole).other_release_count > 0) return coordinators;
  std::ranges::copy_if(processes, std::back_inserter(coordinators), [](const ManagedProcess& process) {
    return process.role == kCoordinatorRole && runs_other_release(process);
  });
  return coordinators;
}

}  // namespace paulimesh

#include "job/system_resources.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/address_space.h"

namespace paulimesh {
namespace {

namespace fs = std::filesystem;

// Returns this process's cgroup directories for `controller`, and their ancestors.
std::vector<fs::path> list_cgroup_directories(const fs::path& root, const std::string& controller) {
  std::vector<fs::path> directories;
  std::ifstream memberships(root / "proc/self/cgroup");
  std::string hierarchy;
  std::string controllers;
  std::string group;
  while (std::getline(memberships, hierarchy, ':') && std::getline(memberships, controllers, ':') &&
         std::getline(memberships, group)) {
    const bool is_version_2 = controllers.empty();
    if (!is_version_2 && ("," + controllers + ",").find("," + controller + ",") == std::string::npos) continue;
    directories.push_back(root / "sys/fs/cgroup" / (is_version_2 ? "" : controller));
    for (const fs::path& name : fs::path(group).relative_path()) directories.push_back(directories.back() / name);
  }
  return directories;
}

// Returns nothing for a missing file and for "max" and -1, which mean no limit.
std::optional<uint64_t> read_limit(const fs::path& path, int field_index = 0) {
  std::ifstream file(path);
  int64_t value = 0;
  for (int index = 0; index <= field_index; ++index) file >> value;
  return file && value > 0 ? std::optional<uint64_t>(value) : std::nullopt;
}

std::optional<uint64_t> read_oom_kill_count(const fs::path& path) {
  std::ifstream file(path);
  std::string label;
  for (uint64_t count = 0; file >> label >> count;) {
    if (label == "oom_kill") return count;
  }
  return std::nullopt;
}

}  // namespace

uint64_t get_default_memory_bytes(const fs::path& root) {
  uint64_t byte_count = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  for (const fs::path& directory : list_cgroup_directories(root, "memory")) {
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      byte_count = std::min(byte_count, read_limit(directory / name).value_or(UINT64_MAX));
    }
  }
  return std::min(byte_count, get_address_space_limit().value_or(UINT64_MAX)) / 5 * 4;
}

uint64_t get_thread_limit(const fs::path& root) {
  constexpr uint64_t kStackBytes = 8 << 20;
  uint64_t thread_count = get_address_space_limit().value_or(UINT64_MAX) / kStackBytes;
  if (rlimit limit{}; getrlimit(RLIMIT_NPROC, &limit) == 0)
    thread_count = std::min<uint64_t>(thread_count, limit.rlim_cur);
  for (const fs::path& directory : list_cgroup_directories(root, "pids"))
    thread_count = std::min(thread_count, read_limit(directory / "pids.max").value_or(UINT64_MAX));
  return thread_count;
}

uint32_t get_default_thread_count(const fs::path& root) {
  cpu_set_t affinity;
  uint64_t thread_count = sched_getaffinity(0, sizeof(affinity), &affinity) == 0
                              ? CPU_COUNT(&affinity)
                              : std::max(1U, std::thread::hardware_concurrency());
  const auto apply_quota = [&](std::optional<uint64_t> quota, std::optional<uint64_t> period) {
    if (quota && period) thread_count = std::min(thread_count, (*quota + *period - 1) / *period);
  };
  for (const fs::path& directory : list_cgroup_directories(root, "cpu")) {
    apply_quota(read_limit(directory / "cpu.max"), read_limit(directory / "cpu.max", 1));
    apply_quota(read_limit(directory / "cpu.cfs_quota_us"), read_limit(directory / "cpu.cfs_period_us"));
  }
  constexpr uint64_t kAddressBytesPerThread = uint64_t{128} << 20;  // A stack alone maps 8 MiB.
  return std::min(thread_count, 1 + get_address_space_limit().value_or(UINT64_MAX) / kAddressBytesPerThread);
}

OomKillCounts read_oom_kill_counts(const fs::path& root) {
  OomKillCounts counts{.machine_count = read_oom_kill_count(root / "proc/vmstat").value_or(0)};
  // The innermost group is the last one.
  for (const fs::path& directory : list_cgroup_directories(root, "memory")) {
    for (const char* name : {"memory.events", "memory.oom_control"}) {
      const std::optional<uint64_t> count = read_oom_kill_count(directory / name);
      struct stat status {};
      if (!count || stat(directory.c_str(), &status) != 0) continue;
      counts.cgroup_id = status.st_ino;
      counts.cgroup_count = *count;
    }
  }
  return counts;
}

uint64_t get_peak_resident_bytes() {
  // getrusage is unsuitable: its maximum includes the parent process's memory before exec.
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("VmHWM:")) return std::stoull(line.substr(6)) * 1024;
  }
  return 0;
}

}  // namespace paulimesh

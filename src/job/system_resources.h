#pragma once

#include <cstdint>
#include <filesystem>

namespace paulimesh {

// `root` is the directory that contains proc/ and sys/. Both cgroup versions are read, with all ancestor groups.

// Returns 80% of the lowest of the machine's memory, the cgroup's memory limit and the address space limit.
uint64_t get_default_memory_bytes(const std::filesystem::path& root = "/");

// Returns the number of processors in the affinity mask, capped by the cgroup's CPU quota rounded up, and by one thread
// for each 128 MiB of the address space limit.
uint32_t get_default_thread_count(const std::filesystem::path& root = "/");

// Returns the most threads that this process can have: the lowest of `ulimit -u`, the cgroup's pids.max, and the number
// of 8 MiB stacks in the address space limit. The first two also count other processes.
uint64_t get_thread_limit(const std::filesystem::path& root = "/");

// The kernel's counts of OOM kills, whichever limit has caused them.
struct OomKillCounts {
  uint64_t machine_count = 0;
  uint64_t cgroup_id = 0;  // The inode of this process's memory cgroup, or 0 if its count is unknown.
  uint64_t cgroup_count = 0;
  bool operator==(const OomKillCounts&) const = default;
};

OomKillCounts read_oom_kill_counts(const std::filesystem::path& root = "/");

// Returns the largest resident set size of this process so far.
uint64_t get_peak_resident_bytes();

}  // namespace paulimesh

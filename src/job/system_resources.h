#pragma once

#include <cstdint>
#include <filesystem>

namespace paulimesh {

// `root` is the directory that contains proc/ and sys/. Both cgroup versions are read, with all ancestor groups.

// Returns 80% of the lower of the machine's memory and the cgroup's memory limit.
uint64_t get_default_memory_bytes(const std::filesystem::path& root = "/");

// Returns the number of processors in the affinity mask, capped by the cgroup's CPU quota rounded up.
uint32_t get_default_thread_count(const std::filesystem::path& root = "/");

// Returns the largest resident set size of this process so far.
uint64_t get_peak_resident_bytes();

}  // namespace paulimesh

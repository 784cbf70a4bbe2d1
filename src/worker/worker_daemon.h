#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace paulimesh {

struct WorkerOptions {
  std::filesystem::path config_file;
  std::filesystem::path data_directory;
  std::string name;         // Default: the host name.
  std::string address;      // "host:port", as peers reach it.
  std::string listen_host;  // Default: the host of `address`.
  std::string machine;      // Default: the host name.
  std::string failure_domain;
  uint32_t thread_count = 1;
  uint64_t memory_bytes = 0;  // Of the whole process.
  double link_timeout_seconds = 6;
  uint64_t index_ceiling = UINT32_MAX;
  bool use_random_hash = false;
};

// Returns the part of `memory_bytes` that attempts may use. Throws InvalidInput if it is too small.
uint64_t compute_attempt_memory_bytes(uint64_t memory_bytes, uint32_t thread_count);

// Runs a worker until SIGTERM or SIGINT. Must be called before the process starts a thread.
void run_worker_daemon(const WorkerOptions& options);

}  // namespace paulimesh

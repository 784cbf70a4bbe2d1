#pragma once

#include <thread>

#include "protocol/messages.h"
#include "storage/file_store.h"
#include "storage/watched_file_system.h"

namespace paulimesh {

// Detects a hung or failed disk. It writes to the disk periodically, since an attempt can also block on the log.
class DiskWatchdog {
 public:
  DiskWatchdog(WatchedFileSystem& file_system, FileStore& store);

  void add_stall_to_report(WorkerReport& report) const;

 private:
  void probe_periodically(const std::stop_token& stop_token);

  WatchedFileSystem& file_system_;
  FileStore& store_;
  std::jthread prober_;
};

}  // namespace paulimesh

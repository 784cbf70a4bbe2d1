#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "protocol/messages.h"
#include "storage/file_system.h"

namespace paulimesh {

// Keeps the latest catalog version of each store on the worker's disk, so that a leader with outdated etcd data
// notices that; see coordinator/state/catalog_versions.h. Thread-safe. Only the constructor and the destructor wait for
// the disk.
class CatalogWitness {
 public:
  // Ignores a damaged file.
  explicit CatalogWitness(FileSystem& file_system);

  [[nodiscard]] CatalogVersions get_versions() const;
  void record_version(const std::string& store_id, const CatalogVersion& version);

 private:
  void store_changes(const std::stop_token& stop_token);

  FileSystem& file_system_;
  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  CatalogVersions versions_;
  CatalogVersions stored_versions_;  // Only for the writer's thread.
  std::jthread writer_;
};

}  // namespace paulimesh

#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>

#include "coordinator/runtime/blob_store.h"

namespace paulimesh {

// The records of a file from offset `begin` to offset `end`, in the encoding of protocol/backup_protocol.h.
struct UploadSlice {
  uint64_t begin = 0;
  uint64_t end = 0;
  bool is_last = false;
  std::string records;
};

// Stores files that a client sends in several requests, and holds one slice of each in memory. The client sends the
// slice that the previous response names, so it repeats a file for each copy and after a change of leader.
// Thread-safe. Methods must be called without the state's lock.
class SlicedUploads {
 public:
  SlicedUploads(SharedState& shared, BlobStore& blobs) : shared_(shared), blobs_(blobs) {}

  // `source_name` identifies the file's contents; the stored file gets a new name. Returns the start of the next slice,
  // or nothing once all copies are durable. Throws RequestError.
  std::optional<uint64_t> add_slice(const std::string& job_id, const std::string& source_name, uint32_t copy_count,
                                    UploadSlice slice);
  // Returns null unless the upload is complete and the file still has the copies that make it durable.
  std::shared_ptr<const StagedBlob> find_upload(const std::string& job_id, const std::string& source_name,
                                                uint32_t copy_count);
  // The job's files are safe from deletion until this call, or until its client has been idle for 10 minutes.
  void release_uploads(const std::string& job_id);

 private:
  using Clock = std::chrono::steady_clock;
  struct Upload;
  struct JobUploads {
    Clock::time_point used_at;
    std::map<std::string, std::shared_ptr<Upload>> uploads;  // By source name.
  };

  std::shared_ptr<Upload> get_or_start_upload(const std::string& job_id, const std::string& source_name,
                                              uint32_t copy_count);
  std::shared_ptr<Upload> extract_upload(const std::string& job_id, const std::string& source_name);
  void run_upload(Upload& upload, const std::string& job_id, uint32_t copy_count, const std::stop_token& stop_token);
  std::shared_ptr<const UploadSlice> wait_for_slice(Upload& upload, uint64_t offset, const std::stop_token& stop_token);

  SharedState& shared_;
  BlobStore& blobs_;
  std::mutex mutex_;  // An Upload is destroyed without it, since that joins a thread.
  std::condition_variable_any changed_;
  std::map<std::string, JobUploads> jobs_;
};

}  // namespace paulimesh

#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/runtime/metadata_store.h"
#include "coordinator/runtime/shared_state.h"
#include "coordinator/runtime/transfer_timeouts.h"
#include "coordinator/state/job_lifecycle.h"
#include "net/tls_context.h"
#include "storage/file_client.h"

namespace paulimesh {

// Job files and results, compressed and checksummed. A small one is kept in etcd, so that it needs no worker; a large
// one, and in time that of every finished job, is a file on two or more workers. Methods throw RequestError, and must
// be called without the state's lock.
class BlobStore {
 public:
  // `tls` is null for plain TCP.
  BlobStore(SharedState& shared, MetadataStore& metadata, const TlsContext* tls)
      : shared_(shared), metadata_(metadata), tls_(tls) {}

  // The files of an uploaded blob are safe from deletion until the result is destroyed, also without the lock.
  std::shared_ptr<const StagedBlob> stage_blob(const std::string& job_id, std::string_view kind, std::string_view text,
                                               uint32_t copy_count);
  std::string read_blob(const FileReference& reference);
  // If etcd holds too many bytes of blobs, moves those of the oldest finished jobs to the workers.
  void archive_blobs();
  // All files go to the same workers, and are safe from deletion until the result is destroyed.
  std::shared_ptr<const std::vector<StagedBlob>> upload_blobs(const std::vector<FileUpload>& files, uint32_t copy_count,
                                                              uint32_t min_copy_count, bool is_optional = false);
  std::string read_inline_blob(const std::string& name);
  TransferTimeouts& get_transfer_timeouts() { return transfer_timeouts_; }

 private:
  // Returns once the worker's heartbeats have reported the files. Throws NetworkError.
  std::vector<FileReference> upload_to_worker(const WorkerAddress& target, const std::vector<FileUpload>& files);
  void archive_jobs(std::span<const std::string> job_ids);

  SharedState& shared_;
  MetadataStore& metadata_;
  const TlsContext* tls_;
  TransferTimeouts transfer_timeouts_;
};

}  // namespace paulimesh

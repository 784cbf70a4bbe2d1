#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "coordinator/job_lifecycle.h"
#include "coordinator/metadata_store.h"
#include "coordinator/shared_state.h"
#include "net/tls_context.h"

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

 private:
  std::shared_ptr<const StagedBlob> upload_blob(const std::string& name, std::string_view contents, uint32_t copy_count,
                                                uint32_t min_copy_count);
  std::string read_inline_blob(const std::string& name);
  void archive_job(const std::string& job_id);

  SharedState& shared_;
  MetadataStore& metadata_;
  const TlsContext* tls_;
};

}  // namespace paulimesh

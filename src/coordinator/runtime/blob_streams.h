#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "coordinator/runtime/blob_store.h"
#include "coordinator/runtime/sliced_uploads.h"
#include "job/json_writer.h"
#include "storage/failed_holders.h"

namespace paulimesh {

// Writes and reads blobs piece by piece, in memory that does not depend on their size. Methods throw RequestError, and
// must be called without the state's lock.
class BlobStreams {
 public:
  using TextSource = std::function<void(const TextSink& write_text)>;

  BlobStreams(SharedState& shared, BlobStore& blobs, const TlsContext* tls)
      : shared_(shared), blobs_(blobs), tls_(tls) {}

  // Like BlobStore::stage_blob. For a large blob `source` is called once more for each copy, and has to repeat its
  // text.
  [[nodiscard]] std::shared_ptr<const StagedBlob> stage_blob(const JobRecord& record, std::string_view kind,
                                                             const TextSource& source) const;
  void read_blob(const FileReference& reference, const TextSink& sink) const { read_blob({reference, nullptr}, sink); }
  void read_blob(const StagedBlob& blob, const TextSink& sink) const;
  // Reads a worker's file that is not a blob.
  void read_file(const FileReference& reference, const TextSink& sink) const;
  // Returns the records that start in `range`, and advances its start past them.
  std::vector<std::string> fetch_records(const FileReference& reference, RecordRange& range) const;
  [[nodiscard]] SlicedUploads& get_sliced_uploads() const { return sliced_uploads_; }

 private:
  SharedState& shared_;
  BlobStore& blobs_;
  const TlsContext* tls_;
  mutable FailedHolders failed_holders_;
  mutable SlicedUploads sliced_uploads_{shared_, blobs_};
};

}  // namespace paulimesh

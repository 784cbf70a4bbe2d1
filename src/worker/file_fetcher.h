#pragma once

#include <functional>
#include <string>

#include "engine/communicator.h"
#include "net/connection.h"
#include "protocol/messages.h"
#include "storage/file_client.h"
#include "storage/file_store.h"
#include "worker/health_tracker.h"

namespace paulimesh {

class FileUnavailable : public Interrupted {
 public:
  using Interrupted::Interrupted;
};

// Reads a stored file from any valid copy. If a copy fails part-way, the next one continues at that record, so each
// record is delivered once. Methods throw FileUnavailable if no copy can be read.
struct FileFetcher {
  const TlsContext* tls = nullptr;
  WaitOptions wait{};
  FileStore* local_store = nullptr;  // Optional; tried first.
  HealthTracker* health = nullptr;   // Optional; learns of unreachable holders.
  TransferPriority priority = TransferPriority::kForeground;

  void read_records(const FileLocation& location, RecordRange range,
                    const std::function<void(std::string record)>& sink) const;
  [[nodiscard]] std::string read_content(const FileLocation& location) const;
};

}  // namespace paulimesh

#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/buffer.h"
#include "engine/peers/communicator.h"
#include "net/connection.h"
#include "protocol/messages.h"
#include "storage/failed_holders.h"
#include "storage/file_client.h"
#include "storage/file_store.h"
#include "worker/health_tracker.h"

namespace paulimesh {

// One connection carries about a third of a link's rate, so a file of this size is read on several.
inline constexpr uint64_t kMinParallelReadBytes = 256 << 20;
inline constexpr size_t kParallelReadCount = 3;

// Limits the ranges that a worker's copies read ahead. No attempt's budget counts them, so they may take half of the
// sixteenth that a worker keeps back. Thread-safe.
class ReadAheadBudget {
 public:
  explicit ReadAheadBudget(uint64_t worker_memory_bytes) : budget_(worker_memory_bytes / 32) {}

  // Returns nothing if there is no room for read_records_in_parallel with `range_bytes`.
  std::optional<Reservation> reserve_ranges(uint64_t range_bytes);

 private:
  MemoryBudget budget_;
};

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
  // Optional. It receives a message while the transfer waits for a busy holder, and an empty one when it proceeds.
  std::function<void(const std::string& message)> report_wait{};
  std::shared_ptr<FailedHolders> failed_holders = std::make_shared<FailedHolders>();  // Tried last by later reads.

  void read_records(const FileLocation& location, RecordRange range,
                    const std::function<void(std::string record)>& sink) const;
  // Passes all records to `sink` in order. It reads kParallelReadCount ranges of `range_bytes` ahead, each on its own
  // connection and thread, which call `report_bytes` for each record that arrives. Requires the file's size.
  void read_records_in_parallel(const FileLocation& location, uint64_t range_bytes,
                                const std::function<void(uint64_t byte_count)>& report_bytes,
                                const std::function<void(std::string record)>& sink) const;
  [[nodiscard]] std::string read_content(const FileLocation& location) const;
};

}  // namespace paulimesh

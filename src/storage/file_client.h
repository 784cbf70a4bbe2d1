#pragma once

#include <functional>
#include <string>
#include <vector>

#include "net/connection.h"
#include "protocol/file_reference.h"
#include "storage/record.h"

// Requests to the FileServer at `address` ("host:port"). They throw NetworkError, also for an invalid or missing copy.

namespace paulimesh {

inline constexpr WaitOptions kDefaultFileWait{.timeout = std::chrono::seconds(3)};

struct FileUpload {
  std::string name;
  std::string content;
  // If set, passes the content piece by piece in place of `content`. It is called for each copy.
  std::function<void(const std::function<void(std::string_view piece)>& write_piece)> produce_content{};
  bool produces_records = false;  // Each piece is a record, which is stored as it is.
};

// Uses one connection. The files are durable on return. Equal names and contents give equal references on all workers.
// Once connected, it adds to `options.timeout` the time that a slow disk may take.
std::vector<FileReference> upload_files(const TlsContext* tls, const std::string& address,
                                        const std::vector<FileUpload>& files,
                                        const WaitOptions& options = kDefaultFileWait);

std::string download_file(const TlsContext* tls, const std::string& address, const FileReference& file,
                          const WaitOptions& options = kDefaultFileWait);

// A background transfer keeps few bytes in flight, so that it builds no queue in front of the messages of a job.
enum class TransferPriority : uint8_t { kForeground, kBackground };

void read_remote_records(const TlsContext* tls, const std::string& address, const FileReference& file,
                         RecordRange range, const RecordSink& sink, const WaitOptions& options,
                         TransferPriority priority = TransferPriority::kForeground);

}  // namespace paulimesh

#pragma once

#include <string>
#include <string_view>

#include "net/frame.h"
#include "protocol/file_reference.h"
#include "storage/record.h"

namespace paulimesh {

// The start of the error with which a server rejects a request that may succeed later.
inline constexpr std::string_view kBusyErrorPrefix = "the worker is serving its limit";
// With this sequence number in its first kWriteFile request, a client accepts empty replies before each final one. They
// show that a sync advances. Servers before 0.9.0 ignore it.
inline constexpr uint64_t kAcceptsProgressReplies = 1;

// The payload of a kReadFile request, and of the reply to a kWriteFile request.
struct FileSelection {
  FileReference file;
  RecordRange range{};
};

std::string encode_file_selection(const FileSelection& selection);
// Throws NetworkError.
FileSelection decode_file_selection(std::string_view payload);

// A transfer is one kData frame for each record, and then an empty one. Both functions throw NetworkError.
void send_record(Connection& connection, std::string record, uint64_t next_offset, const WaitOptions& options);
void receive_records(Connection& connection, const RecordSink& sink, const WaitOptions& options);

}  // namespace paulimesh

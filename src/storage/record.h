#pragma once

#include <cstdint>
#include <functional>
#include <stdexcept>
#include <string>
#include <string_view>

namespace paulimesh {

// A stored file is missing, torn, corrupt, or not the one that the reference identifies.
class InvalidFile : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The disk fails to return the file, or it has another format version. Its contents may be intact.
class UnreadableFile : public InvalidFile {
 public:
  using InvalidFile::InvalidFile;
};

inline constexpr size_t kMaxRecordSize = 64 << 20;

// kFastest is for content that is compressed already.
enum class Compression : uint8_t { kFastest, kCompact };

// A record is one zstd frame. It is stored and transferred in that form.
std::string compress_record(std::string_view content, Compression compression = Compression::kCompact);
// Throws InvalidFile.
std::string decompress_record(std::string_view record);

// Passes `content` to `write_record` as records of bounded size, whose contents concatenate to it.
void split_into_records(std::string_view content, const std::function<void(std::string record)>& write_record);

// The records of a file that start at an offset in [begin, end). Adjacent ranges therefore share no record.
struct RecordRange {
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;
  bool operator==(const RecordRange&) const = default;
};

// Receives a verified record, and the offset from which another copy of the file can continue.
using RecordSink = std::function<void(std::string record, uint64_t next_offset)>;

}  // namespace paulimesh

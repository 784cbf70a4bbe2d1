#include "launcher/etcd_disk.h"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <string_view>

#include <fmt/format.h>

#include "launcher/files.h"
#include "launcher/protobuf_message.h"

namespace paulimesh {
namespace {

constexpr std::string_view kAnchorName = "identity-anchor";
constexpr std::string_view kMarkerName = "identity";

// A segment is a sequence of frames: a little-endian word with the record length in bits 0-55 and the padding length in
// bits 56-58, the record, and the padding. The preallocated remainder is zero.
LogPosition read_segment_position(const std::filesystem::path& segment_path) {
  constexpr uint64_t kEntryRecord = 2;
  constexpr uint64_t kSnapshotRecord = 5;
  constexpr uint64_t kMaxRecordBytes = uint64_t{64} << 20;
  std::ifstream file(segment_path, std::ios::binary);
  LogPosition position;
  std::string frame;
  uint64_t header = 0;
  while (file.read(reinterpret_cast<char*>(&header), sizeof(header))) {
    const uint64_t record_bytes = header & ((uint64_t{1} << 56) - 1);
    if (record_bytes == 0 || record_bytes > kMaxRecordBytes) break;
    frame.resize(record_bytes + ((header >> 56) & 7));
    if (!file.read(frame.data(), static_cast<std::streamsize>(frame.size()))) break;
    const std::optional<MessageFields> record = parse_message(std::string_view(frame).substr(0, record_bytes));
    if (!record) break;
    const std::optional<MessageFields> body = parse_message(record->strings[3]);
    if (!body) break;
    if (record->integers[1] == kEntryRecord) {
      position = {.term = body->integers[2], .index = body->integers[3]};
    } else if (record->integers[1] == kSnapshotRecord) {
      position = std::max(position, {.term = body->integers[2], .index = body->integers[1]});
    }
  }
  return position;
}

std::string describe_anchor(const std::filesystem::path& data_directory) {
  struct stat status {};
  if (stat((data_directory / kAnchorName).c_str(), &status) != 0) return {};
  return fmt::format("1 {} {}.{}\n", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

}  // namespace

LogPosition read_log_position(const std::filesystem::path& data_directory) {
  std::set<std::filesystem::path, std::greater<>> segment_paths;
  std::error_code missing_directory;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory / "member/wal", missing_directory)) {
    if (entry.path().extension() == ".wal") segment_paths.insert(entry.path());
  }
  // The newest segment may hold no entry yet, or only the record of an earlier snapshot.
  LogPosition position;
  for (const std::filesystem::path& segment_path : std::views::take(segment_paths, 2)) {
    position = std::max(position, read_segment_position(segment_path));
  }
  return position;
}

void write_identity_marker(const std::filesystem::path& data_directory) {
  write_private_file(data_directory / kAnchorName, "");
  write_private_file(data_directory / kMarkerName, describe_anchor(data_directory));
}

bool has_valid_identity_marker(const std::filesystem::path& data_directory) {
  const std::filesystem::path marker_path = data_directory / kMarkerName;
  return std::filesystem::exists(marker_path) && read_text_file(marker_path) == describe_anchor(data_directory);
}

}  // namespace paulimesh

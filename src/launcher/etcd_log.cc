#include "launcher/etcd_log.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <optional>
#include <set>
#include <vector>

#include "launcher/protobuf_message.h"

namespace paulimesh {
namespace {

// A walpb.Record has its type, the checksum of all data up to its own, and its data as the fields 1 to 3.
constexpr uint64_t kMetadataRecord = 1;
constexpr uint64_t kEntryRecord = 2;
constexpr uint64_t kStateRecord = 3;
constexpr uint64_t kChecksumRecord = 4;
constexpr uint64_t kSnapshotRecord = 5;

// A segment is a sequence of frames: a little-endian word with the record length in bits 0-55 and the padding length in
// bits 56-58, the record, and the padding. The preallocated remainder is zero.
constexpr uint64_t kFrameAlignment = 8;

using RecordVisitor = std::function<void(uint64_t type, const MessageFields& body)>;

std::optional<MessageFields> read_frame(std::ifstream& file, uint64_t header, std::string& frame) {
  constexpr uint64_t kMaxRecordBytes = uint64_t{16} << 20;
  const uint64_t record_bytes = header & ((uint64_t{1} << 56) - 1);
  frame.clear();
  if (record_bytes == 0 || record_bytes > kMaxRecordBytes) return std::nullopt;
  frame.resize((record_bytes + kFrameAlignment - 1) / kFrameAlignment * kFrameAlignment);
  if (!file.read(frame.data(), static_cast<std::streamsize>(frame.size()))) return std::nullopt;
  return parse_message(std::string_view(frame).substr(0, record_bytes));
}

void visit_segment(const std::filesystem::path& path, LogDamagePolicy policy, const RecordVisitor& visit_record) {
  std::ifstream file(path, std::ios::binary);
  std::string frame;
  uint64_t header = 0;
  uint32_t stored_checksum = 0;
  uint32_t computed_checksum = 0;  // Either may be the damaged one.
  for (uint64_t offset = sizeof(header); file.read(reinterpret_cast<char*>(&header), sizeof(header));
       offset += sizeof(header)) {
    const std::optional<MessageFields> record = read_frame(file, header, frame);
    const std::optional<MessageFields> body = record ? parse_message(record->strings[3]) : std::nullopt;
    if (!body && policy == LogDamagePolicy::kEndSegment) return;
    if (!record) {  // The next frame starts at one of the following words.
      file.clear();
      if (!frame.empty()) file.seekg(static_cast<std::streamoff>(offset));
      continue;
    }
    offset += frame.size();
    if (policy == LogDamagePolicy::kSkipRecords) {
      const uint32_t alternative = update_crc32c(computed_checksum, record->strings[3]);
      computed_checksum = update_crc32c(stored_checksum, record->strings[3]);
      stored_checksum = record->integers[2];
      if (!body || (stored_checksum != computed_checksum && stored_checksum != alternative)) continue;
    }
    visit_record(record->integers[1], *body);
  }
}

std::vector<std::filesystem::path> list_segments(const std::filesystem::path& data_directory) {
  std::set<std::filesystem::path> paths;
  std::error_code missing_directory;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory / "member/wal", missing_directory)) {
    if (entry.path().extension() == ".wal") paths.insert(entry.path());
  }
  return {paths.begin(), paths.end()};
}

void advance_position(LogPosition& position, uint64_t type, const MessageFields& body) {
  if (type == kEntryRecord) position = {.term = body.integers[2], .index = body.integers[3]};
  if (type == kSnapshotRecord) position = std::max(position, {.term = body.integers[2], .index = body.integers[1]});
}

}  // namespace

LogPosition read_log_position(const std::filesystem::path& data_directory) {
  const std::vector<std::filesystem::path> paths = list_segments(data_directory);
  LogPosition position;
  // The newest segment may hold no entry yet, or only the record of an earlier snapshot.
  for (size_t index = paths.size() - std::min<size_t>(paths.size(), 2); index < paths.size(); ++index) {
    visit_segment(paths[index], LogDamagePolicy::kEndSegment,
                  [&](uint64_t type, const MessageFields& body) { advance_position(position, type, body); });
  }
  return position;
}

RaftLog read_raft_log(const std::filesystem::path& data_directory, uint64_t applied_index, LogDamagePolicy policy) {
  RaftLog log;
  const auto add_record = [&](uint64_t type, const MessageFields& body) {
    advance_position(log.position, type, body);
    if (type == kMetadataRecord) {
      log.member_id = body.integers[1];
      log.cluster_id = body.integers[2];
    }
    if (type != kEntryRecord) return;
    const uint64_t index = body.integers[3];
    const bool is_membership_change = body.integers[1] == 1;
    log.entries.erase(log.entries.lower_bound(index), log.entries.end());  // A later leader has replaced them.
    if (is_membership_change || index > applied_index) {
      log.entries[index] = {is_membership_change, std::string(body.strings[4])};
    }
  };
  for (const std::filesystem::path& path : list_segments(data_directory)) visit_segment(path, policy, add_record);
  return log;
}

std::string encode_log_segment(const RaftLog& log, uint64_t snapshot_index, std::string_view membership) {
  std::string segment;
  uint32_t checksum = 0;
  const auto append_record = [&](uint64_t type, const std::string& data) {
    checksum = update_crc32c(checksum, data);
    const std::string record =
        encode_field(1, type) + encode_field(2, checksum) + (data.empty() ? "" : encode_field(3, data));
    const uint64_t padding_bytes = (kFrameAlignment - record.size() % kFrameAlignment) % kFrameAlignment;
    const uint64_t header = record.size() | (padding_bytes == 0 ? 0 : (0x80 | padding_bytes) << 56);
    segment.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(record).append(padding_bytes, '\0');
  };
  const std::string term_field = encode_field(2, log.position.term);
  append_record(kChecksumRecord, "");
  append_record(kMetadataRecord, encode_field(1, log.member_id) + encode_field(2, log.cluster_id));
  append_record(kSnapshotRecord, encode_field(1, uint64_t{0}) + encode_field(2, uint64_t{0}));
  append_record(kSnapshotRecord, encode_field(1, snapshot_index) + term_field + encode_field(3, membership));
  for (const auto& [index, entry] : log.entries) {
    append_record(kEntryRecord, encode_field(1, entry.is_membership_change ? 1U : 0U) + term_field +
                                    encode_field(3, index) + encode_field(4, entry.data));
  }
  append_record(kStateRecord, encode_field(1, log.position.term) + encode_field(3, log.position.index));
  return segment;
}

uint32_t update_crc32c(uint32_t checksum, std::string_view bytes) {
  static constexpr std::array<uint32_t, 256> kTable = [] {
    std::array<uint32_t, 256> table{};
    for (uint32_t byte = 0; byte < table.size(); ++byte) {
      table[byte] = byte;
      for (int bit = 0; bit < 8; ++bit) table[byte] = (table[byte] >> 1) ^ ((table[byte] & 1) * 0x82f63b78);
    }
    return table;
  }();
  checksum = ~checksum;
  for (const unsigned char byte : bytes) checksum = kTable[(checksum ^ byte) & 0xff] ^ (checksum >> 8);
  return ~checksum;
}

}  // namespace paulimesh

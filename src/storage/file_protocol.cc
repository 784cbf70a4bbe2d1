#include "storage/file_protocol.h"

#include <array>
#include <cstring>

#include "net/checksum.h"

namespace paulimesh {

std::string encode_file_selection(const FileSelection& selection) {
  const std::array fields{selection.file.size, selection.file.checksum, selection.range.begin, selection.range.end};
  return std::string(get_object_bytes(fields)) + selection.file.name;
}

FileSelection decode_file_selection(std::string_view payload) {
  std::array<uint64_t, 4> fields{};
  if (payload.size() < sizeof(fields)) throw NetworkError("the file selection is truncated");
  std::memcpy(fields.data(), payload.data(), sizeof(fields));
  return {{std::string(payload.substr(sizeof(fields))), fields[0], fields[1]}, {fields[2], fields[3]}};
}

void send_record(Connection& connection, std::string record, uint64_t next_offset, const WaitOptions& options) {
  send_frame(connection, make_frame(FrameType::kData, std::move(record), {}, next_offset), options);
}

void receive_records(Connection& connection, const RecordSink& sink, const WaitOptions& options) {
  while (true) {
    Frame frame = receive_frame(connection, FrameType::kData, kMaxRecordSize, options);
    if (frame.payload.empty()) return;
    sink(std::move(frame.payload), frame.header.sequence);
  }
}

}  // namespace paulimesh

#include "storage/file_client.h"

#include "net/listener.h"
#include "storage/file_protocol.h"

namespace paulimesh {

FileReference upload_file(const TlsContext* tls, const std::string& address, const std::string& name,
                          std::string_view content, const WaitOptions& options) {
  Connection connection = Connection::connect_to(address, tls, options);
  send_frame(connection, make_frame(FrameType::kWriteFile, name), options);
  split_into_records(content, [&](std::string record) { send_record(connection, std::move(record), 0, options); });
  send_record(connection, {}, 0, options);
  return decode_file_selection(receive_frame(connection, FrameType::kReply, kMaxRequestSize, options).payload).file;
}

std::string download_file(const TlsContext* tls, const std::string& address, const FileReference& file,
                          const WaitOptions& options) {
  std::string content;
  read_remote_records(
      tls, address, file, {}, [&](const std::string& record, uint64_t) { content += decompress_record(record); },
      options);
  return content;
}

void read_remote_records(const TlsContext* tls, const std::string& address, const FileReference& file,
                         RecordRange range, const RecordSink& sink, const WaitOptions& options) {
  Connection connection = Connection::connect_to(address, tls, options);
  send_frame(connection, make_frame(FrameType::kReadFile, encode_file_selection({file, range})), options);
  receive_records(connection, sink, options);
}

}  // namespace paulimesh

#include "storage/file_client.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>

#include "net/listener.h"
#include "storage/file_protocol.h"
#include "storage/file_system.h"

namespace paulimesh {
namespace {

constexpr uint32_t kMinWindowBytes = 256 << 10;
// A longer round trip gets the window that this rate needs.
constexpr uint64_t kMinBytesPerMicrosecond = 20;
constexpr uint64_t kMinDiskBytesPerMillisecond = 20'000;
// A failed link must not get the time that a slow disk may take. These take 6 s in a local network. With
// net.ipv4.tcp_mtu_probing, Linux repairs a wrong MTU at the fifth.
constexpr int kMaxUploadRetransmissionCount = 5;

// Linux silently caps SO_RCVBUF at net.core.rmem_max, 208 KiB by default, and reports twice the value that it accepted.
uint64_t probe_max_window_bytes() {
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  int byte_count = 16 << 20;
  socklen_t size = sizeof(byte_count);
  setsockopt(probe.get_value(), SOL_SOCKET, SO_RCVBUF, &byte_count, size);
  return getsockopt(probe.get_value(), SOL_SOCKET, SO_RCVBUF, &byte_count, &size) == 0 ? byte_count / 2 : 0;
}

// The window only affects speed, so errors are ignored.
void limit_receive_window(const Connection& connection) {
  tcp_info information{};
  socklen_t size = sizeof(information);
  getsockopt(connection.get_descriptor(), IPPROTO_TCP, TCP_INFO, &information, &size);
  const uint64_t required_bytes = information.tcpi_rtt * kMinBytesPerMicrosecond;
  // SO_RCVBUF ends the kernel's tuning of the window, which that cap does not apply to.
  if (required_bytes > probe_max_window_bytes()) return;
  const auto window_bytes = static_cast<int>(std::max<uint64_t>(required_bytes, kMinWindowBytes));
  setsockopt(connection.get_descriptor(), SOL_SOCKET, SO_RCVBUF, &window_bytes, sizeof(window_bytes));
}

}  // namespace

std::vector<FileReference> upload_files(const TlsContext* tls, const std::string& address,
                                        const std::vector<FileUpload>& files, const WaitOptions& options) {
  Connection connection = Connection::connect_to(address, tls, options);
  std::vector<FileReference> references;
  for (const FileUpload& file : files) {
    send_frame(connection, make_frame(FrameType::kWriteFile, file.name, {}, kAcceptsProgressReplies), options);
    // A commit has two syncs.
    WaitOptions disk_options{options.timeout + 2 * kDiskStallTimeout, options.cancelled, kMaxUploadRetransmissionCount};
    const auto write_record = [&](std::string record) { send_record(connection, std::move(record), 0, disk_options); };
    const auto write_piece = [&](std::string_view piece) {
      file.produces_records ? write_record(std::string(piece)) : split_into_records(piece, write_record);
      disk_options.timeout += std::chrono::milliseconds(piece.size() / kMinDiskBytesPerMillisecond);
    };
    file.produce_content ? file.produce_content(write_piece) : write_piece(file.content);
    send_record(connection, {}, 0, disk_options);
    Frame reply;
    while (reply.payload.empty()) reply = receive_frame(connection, FrameType::kReply, kMaxRequestSize, disk_options);
    references.push_back(decode_file_selection(reply.payload).file);
  }
  return references;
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
                         RecordRange range, const RecordSink& sink, const WaitOptions& options,
                         TransferPriority priority) {
  Connection connection = Connection::connect_to(address, tls, options);
  if (priority == TransferPriority::kBackground) limit_receive_window(connection);
  send_frame(connection, make_frame(FrameType::kReadFile, encode_file_selection({file, range})), options);
  receive_records(connection, sink, options);
}

}  // namespace paulimesh

#include "storage/file_server.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>

#include "net/listener.h"
#include "storage/file_protocol.h"

namespace paulimesh {
namespace {

// A reader may stall on its own disk or on its import.
constexpr std::chrono::seconds kTransferTimeout{60};
constexpr std::chrono::seconds kProgressReplyInterval{1};

std::chrono::milliseconds get_idle_duration(const Connection& connection) {
  tcp_info information{};
  socklen_t size = sizeof(information);
  getsockopt(connection.get_descriptor(), IPPROTO_TCP, TCP_INFO, &information, &size);
  return std::chrono::milliseconds(std::min(information.tcpi_last_data_sent, information.tcpi_last_data_recv));
}

}  // namespace

FileServer::~FileServer() {
  const std::scoped_lock lock(mutex_);
  for (Transfer& transfer : transfers_) transfer.cancelled = true;
}

void FileServer::handle_request(Connection connection, const Frame& request) {
  const std::scoped_lock lock(mutex_);
  if (transfers_.size() >= max_transfer_count_) {
    for (Transfer& transfer : transfers_) {
      if (get_idle_duration(transfer.connection) >= stall_timeout_) transfer.cancelled = true;
    }
    send_error(connection, fmt::format("{} of {} transfers", kBusyErrorPrefix, max_transfer_count_));
    return;
  }
  const auto transfer = transfers_.emplace(transfers_.end(), std::move(connection));
  try {
    threads_.start_task([this, transfer, request] {
      serve_request(*transfer, request);
      const std::scoped_lock task_lock(mutex_);
      transfers_.erase(transfer);
    });
  } catch (...) {
    transfers_.erase(transfer);
    throw;
  }
}

void FileServer::serve_request(Transfer& transfer, const Frame& request) {
  Connection& connection = transfer.connection;
  const WaitOptions options{kTransferTimeout, &transfer.cancelled};
  try {
    if (request.header.type == FrameType::kReadFile) {
      const FileSelection selection = decode_file_selection(request.payload);
      store_.read_records(selection.file, selection.range, [&](std::string record, uint64_t next_offset) {
        send_record(connection, std::move(record), next_offset, options);
      });
      send_record(connection, {}, 0, options);
      return;
    }
    // The client closes the connection after its last file.
    for (std::string name = request.payload;;
         name = receive_frame(connection, FrameType::kWriteFile, kMaxRequestSize, options).payload) {
      const auto writer = store_.create_file(name);
      receive_records(
          connection, [&](const std::string& record, uint64_t) { writer->append_record(record); }, options);
      auto reply_time = std::chrono::steady_clock::now() + kProgressReplyInterval;
      const FileReference reference = store_.commit_file(*writer, [&] {
        const auto now = std::chrono::steady_clock::now();
        if (request.header.sequence != kAcceptsProgressReplies || now < reply_time) return;
        reply_time = now + kProgressReplyInterval;
        send_frame(connection, make_frame(FrameType::kReply, {}), options);
      });
      send_frame(connection, make_frame(FrameType::kReply, encode_file_selection({reference})), options);
    }
  } catch (const ConnectionClosed&) {
    return;
  } catch (const std::exception& error) {
    // After a failed send the stream may end inside a frame.
    if (!transfer.cancelled) send_error(connection, error.what());
  }
}

}  // namespace paulimesh

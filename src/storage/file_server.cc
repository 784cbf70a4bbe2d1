#include "storage/file_server.h"

#include <fmt/format.h>

#include "net/listener.h"
#include "storage/file_protocol.h"

namespace paulimesh {
namespace {

// A reader may stall on its own disk or on its import.
constexpr std::chrono::seconds kTransferTimeout{60};

}  // namespace

void FileServer::handle_request(Connection connection, const Frame& request) {
  if (transfers_.count_running_tasks() >= max_transfer_count_) {
    send_error(connection, fmt::format("{} of {} transfers", kBusyErrorPrefix, max_transfer_count_));
    return;
  }
  transfers_.start_task([this, connection = std::move(connection), request]() mutable {
    // Closes the connection when the transfer ends, and not only when the task is collected.
    Connection owned_connection = std::move(connection);
    serve_request(owned_connection, request);
  });
}

void FileServer::serve_request(Connection& connection, const Frame& request) {
  const WaitOptions options{kTransferTimeout, &stopping_};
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
      const FileReference reference = store_.commit_file(*writer);
      send_frame(connection, make_frame(FrameType::kReply, encode_file_selection({reference})), options);
    }
  } catch (const ConnectionClosed&) {
    return;
  } catch (const std::exception& error) {
    send_error(connection, error.what());
  }
}

}  // namespace paulimesh

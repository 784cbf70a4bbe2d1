#include "net/frame.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstddef>

#include "net/checksum.h"

namespace paulimesh {
namespace {

uint64_t compute_frame_checksum(const Frame& frame) {
  return compute_checksum(frame.payload,
                          compute_checksum(get_object_bytes(frame.header).substr(0, offsetof(FrameHeader, checksum))));
}

}  // namespace

uint64_t get_monotonic_nanoseconds() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

Frame make_frame(FrameType type, std::string payload, const StreamId& stream, uint64_t sequence) {
  if (payload.size() > UINT32_MAX) throw NetworkError(fmt::format("a frame cannot hold {} bytes", payload.size()));
  const auto payload_size = static_cast<uint32_t>(payload.size());
  Frame frame{{.type = type,
               .payload_size = payload_size,
               .stream = stream,
               .sequence = sequence,
               .send_time = get_monotonic_nanoseconds()},
              std::move(payload)};
  frame.header.checksum = compute_frame_checksum(frame);
  return frame;
}

void FrameReader::check_header() const {
  const FrameHeader& header = frame_.header;
  if (header.magic != kFrameMagic) throw NetworkError(fmt::format("invalid frame magic {:#x}", header.magic));
  if (header.version != kFrameVersion) {
    throw NetworkError(fmt::format("frame version is {}, expected {}", header.version, kFrameVersion));
  }
  if (header.payload_size > max_payload_size_) {
    throw NetworkError(
        fmt::format("frame payload of {} bytes exceeds the limit of {}", header.payload_size, max_payload_size_));
  }
}

std::optional<Frame> FrameReader::read_frame(Connection& connection) {
  while (received_size_ < sizeof(FrameHeader)) {
    const std::span header(reinterpret_cast<char*>(&frame_.header), sizeof(FrameHeader));
    const size_t size = connection.read_available(header.subspan(received_size_));
    if (size == 0) return std::nullopt;
    received_size_ += size;
    if (received_size_ == sizeof(FrameHeader)) {
      check_header();
      frame_.payload.resize(frame_.header.payload_size);
    }
  }
  while (received_size_ < sizeof(FrameHeader) + frame_.payload.size()) {
    const size_t size =
        connection.read_available(std::span(frame_.payload).subspan(received_size_ - sizeof(FrameHeader)));
    if (size == 0) return std::nullopt;
    received_size_ += size;
  }
  if (compute_frame_checksum(frame_) != frame_.header.checksum) throw NetworkError("frame checksum mismatch");
  received_size_ = 0;
  return std::exchange(frame_, {});
}

bool write_frame_available(Connection& connection, const Frame& frame, size_t& written_size) {
  while (written_size < sizeof(FrameHeader) + frame.payload.size()) {
    const size_t header_offset = std::min(written_size, sizeof(FrameHeader));
    const size_t size =
        connection.write_available(get_object_bytes(frame.header).substr(header_offset),
                                   std::string_view(frame.payload).substr(written_size - header_offset));
    if (size == 0) return false;
    written_size += size;
  }
  return true;
}

void send_error(Connection& connection, const std::string& message) {
  try {
    size_t written_size = 0;
    write_frame_available(connection, make_frame(FrameType::kError, message), written_size);
  } catch (const NetworkError&) {
    return;
  }
}

void send_frame(Connection& connection, const Frame& frame, const WaitOptions& options) {
  if (options.is_cancelled()) throw NetworkError("the operation was cancelled");
  size_t written_size = 0;
  while (!write_frame_available(connection, frame, written_size)) connection.wait_until_ready(options);
}

Frame receive_frame(Connection& connection, FrameType expected_type, size_t max_payload_size,
                    const WaitOptions& options) {
  if (options.is_cancelled()) throw NetworkError("the operation was cancelled");
  FrameReader reader(max_payload_size);
  std::optional<Frame> frame;
  while (!(frame = reader.read_frame(connection))) connection.wait_until_ready(options);
  if (frame->header.type == FrameType::kError) throw RequestRejected(frame->payload);
  if (frame->header.type != expected_type) {
    throw NetworkError(fmt::format("frame type is {}, expected {}", static_cast<int>(frame->header.type),
                                   static_cast<int>(expected_type)));
  }
  return std::move(*frame);
}

}  // namespace paulimesh

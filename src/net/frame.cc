#include "net/frame.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstddef>

#include "net/checksum.h"

// A frame's header has these fields, with their sizes in bytes:
// - 2, 1, 1: `PM`, version, type.
// - 4: payload size.
// - 8, 8, 4: the XXH3 of the job's id, epoch, run index.
// - 4: phase: 1 after members have left in a resize, otherwise 0.
// - 8: sequence number.
// - 8: the sender's monotonic nanoseconds, for detecting a slow network.
// - 8: XXH3 of the payload, seeded with the XXH3 of the 48 bytes above.
//
// Job, epoch, run index and phase identify a stream. The types are 0 (error, with a message), 1 (reply), 2 (data), 7
// (striped data) and the four requests, one of which starts each connection. A request has at most 4,096 bytes of
// payload.
//
// - Type 3, open stream: The header has the stream, and as the sequence number the sender's rank plus 2^32 times the
//   channel. It is followed by frames of at most 4 MiB, numbered from 0.
// - Type 4, probe stream: The same, with channel 0. The reply's sequence number counts the frames sent to that rank.
// - Type 5, read file: The payload has the size, checksum, first offset and end offset (8 bytes each), then the name.
//   The reply is a data frame for each record that starts in the range, with the next record's offset as the sequence
//   number; then an empty one.
// - Type 6, write file: The payload is the name. The client sends a data frame for each record, then an empty one. The
//   reply has the payload of a read request for the durable file. Another such request may follow. If the first
//   request has sequence number 1, empty replies may precede each reply, while the sync advances.
//
// A stream has these channels:
// - 0, which the lower rank opens. In both directions: a data frame for each message under 32 KiB, and for a longer one
//   a striped-data frame with its 8-byte size.
// - 1 to 4, which the sender opens. In one direction: the stripes of the longer messages, as data frames. A message has
//   one for each 4 MiB, and in a group of at most four members up to four of at least 64 KiB. `src/net/stripe_layout.h`
//   assigns their channels.
//
// A connection for a stream that the worker does not have is held unread until that stream starts, a later epoch
// starts, or five minutes pass.
//
// A member that waits for a peer probes it four times in each `--link-timeout`, which counts once more for every 128
// members, up to three times. The peer is reported as unreachable after four probes in a row that failed or that
// counted a frame of which nothing more has arrived. A peer that only computes for a long time is never reported. Once
// a message's size has arrived, the peer is reported if no byte of the awaited stripe arrives within the timeout.

namespace paulimesh {
namespace {

// A payload's string grows in such steps, so that the bytes that it zeroes are still cached when they are overwritten.
constexpr size_t kPayloadStepSize = 64 << 10;

uint64_t compute_frame_checksum(const FrameHeader& header, std::string_view payload) {
  return compute_checksum(payload,
                          compute_checksum(get_object_bytes(header).substr(0, offsetof(FrameHeader, checksum))));
}

}  // namespace

uint64_t get_monotonic_nanoseconds() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

FrameHeader make_frame_header(FrameType type, std::string_view payload, const StreamId& stream, uint64_t sequence) {
  if (payload.size() > UINT32_MAX) throw NetworkError(fmt::format("a frame cannot hold {} bytes", payload.size()));
  FrameHeader header{.type = type,
                     .payload_size = static_cast<uint32_t>(payload.size()),
                     .stream = stream,
                     .sequence = sequence,
                     .send_time = get_monotonic_nanoseconds()};
  header.checksum = compute_frame_checksum(header, payload);
  return header;
}

Frame make_frame(FrameType type, std::string payload, const StreamId& stream, uint64_t sequence) {
  return {make_frame_header(type, payload, stream, sequence), std::move(payload)};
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
      frame_.payload.reserve(frame_.header.payload_size);
    }
  }
  while (received_size_ < sizeof(FrameHeader) + frame_.header.payload_size) {
    const size_t offset = received_size_ - sizeof(FrameHeader);
    if (offset == frame_.payload.size())
      frame_.payload.resize(std::min<size_t>(offset + kPayloadStepSize, frame_.header.payload_size));
    const size_t size = connection.read_available(std::span(frame_.payload).subspan(offset));
    if (size == 0) return std::nullopt;
    received_size_ += size;
  }
  if (compute_frame_checksum(frame_.header, frame_.payload) != frame_.header.checksum)
    throw NetworkError("frame checksum mismatch");
  received_size_ = 0;
  return std::exchange(frame_, {});
}

bool write_frame_available(Connection& connection, const FrameHeader& header, std::string_view payload,
                           size_t& written_size) {
  while (written_size < sizeof(FrameHeader) + payload.size()) {
    const size_t header_offset = std::min(written_size, sizeof(FrameHeader));
    const size_t size = connection.write_available(get_object_bytes(header).substr(header_offset),
                                                   payload.substr(written_size - header_offset));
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

#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>

#include "net/connection.h"

namespace paulimesh {

inline constexpr uint16_t kFrameMagic = 0x4d50;  // "PM"
inline constexpr uint8_t kFrameVersion = 1;

enum class FrameType : uint8_t {
  kError = 0,
  kReply = 1,
  kData = 2,
  // The first frame of a connection is one of these.
  kOpenStream = 3,
  kProbeStream = 4,
  kReadFile = 5,
  kWriteFile = 6,
  kStripedData = 7,  // Stands for a message that arrives in stripes. The payload is its size.
};

// Identifies the messages of one communicator.
struct StreamId {
  uint64_t job = 0;  // The checksum of the job id.
  uint64_t epoch = 0;
  uint32_t run = 0;
  uint32_t phase = 0;  // Distinguishes the communicators of one epoch.
  auto operator<=>(const StreamId&) const = default;
};

struct FrameHeader {
  uint16_t magic = kFrameMagic;
  uint8_t version = kFrameVersion;
  FrameType type = FrameType::kError;
  uint32_t payload_size = 0;
  StreamId stream{};
  uint64_t sequence = 0;
  uint64_t send_time = 0;  // From get_monotonic_nanoseconds.
  uint64_t checksum = 0;   // Covers the fields above and the payload.
};
static_assert(sizeof(FrameHeader) == 56);

struct Frame {
  FrameHeader header;
  std::string payload;
};

uint64_t get_monotonic_nanoseconds();

FrameHeader make_frame_header(FrameType type, std::string_view payload, const StreamId& stream, uint64_t sequence);
Frame make_frame(FrameType type, std::string payload, const StreamId& stream = {}, uint64_t sequence = 0);

// Assembles frames from a non-blocking connection. It never reads past the end of a frame.
class FrameReader {
 public:
  explicit FrameReader(size_t max_payload_size) : max_payload_size_(max_payload_size) {}

  // Returns nothing if the connection would block. Throws NetworkError for an invalid or oversized frame.
  std::optional<Frame> read_frame(Connection& connection);
  // Of the incomplete frame, header included.
  [[nodiscard]] size_t get_received_size() const { return received_size_; }

 private:
  void check_header() const;

  size_t max_payload_size_;
  Frame frame_;
  size_t received_size_ = 0;
};

// Continues a frame from `written_size` until the connection would block. Returns whether the frame is complete.
bool write_frame_available(Connection& connection, const FrameHeader& header, std::string_view payload,
                           size_t& written_size);
inline bool write_frame_available(Connection& connection, const Frame& frame, size_t& written_size) {
  return write_frame_available(connection, frame.header, frame.payload, written_size);
}

// Sends a kError frame if the connection accepts it at once.
void send_error(Connection& connection, const std::string& message);

// Blocking calls. receive_frame throws RequestRejected for a kError frame, and NetworkError for any other type.
void send_frame(Connection& connection, const Frame& frame, const WaitOptions& options);
Frame receive_frame(Connection& connection, FrameType expected_type, size_t max_payload_size,
                    const WaitOptions& options);

}  // namespace paulimesh

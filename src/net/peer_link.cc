#include "net/peer_link.h"

#include <fmt/format.h>

namespace paulimesh {

PeerLink::PeerLink(const StreamId& stream) : stream_(stream), reader_(kMaxDataFrameSize) {}

void PeerLink::attach_connection(Connection connection) {
  const std::scoped_lock lock(mutex_);
  if (connection_) return;
  descriptor_ = connection_.emplace(std::move(connection)).get_descriptor();
}

void PeerLink::record_connect_error(std::exception_ptr error) {
  const std::scoped_lock lock(mutex_);
  send_error_ = std::move(error);
}

void PeerLink::queue_frame(FrameType type, std::string payload) {
  const auto message = std::make_shared<const std::string>(std::move(payload));
  queue_frame(type, {message, *message});
}

void PeerLink::queue_frame(FrameType type, Stripe payload) {
  const FrameHeader header = make_frame_header(type, payload.bytes, stream_, sent_count_++);
  const std::scoped_lock lock(mutex_);
  send_queue_.emplace_back(header, std::move(payload));
}

bool PeerLink::write_queued_messages() {
  const std::scoped_lock lock(mutex_);
  if (!connection_ && !send_error_) return send_queue_.empty();
  try {
    while (!send_error_ && !send_queue_.empty()) {
      const auto& [header, payload] = send_queue_.front();
      const CorkScope cork(*connection_, payload.bytes.size());
      if (!write_frame_available(*connection_, header, payload.bytes, written_size_)) return false;
      send_queue_.pop_front();
      written_size_ = 0;
    }
  } catch (const NetworkError&) {
    send_error_ = std::current_exception();
  }
  send_queue_.clear();
  return true;
}

bool PeerLink::read_available() {
  if (can_take_frame()) return true;
  const std::scoped_lock lock(mutex_);
  try {
    std::optional<Frame> frame = connection_ ? reader_.read_frame(*connection_) : std::nullopt;
    if (!frame) {
      receive_error_ = send_error_;
      return can_take_frame();
    }
    const FrameHeader& header = frame->header;
    const bool is_data = header.type == FrameType::kData || header.type == FrameType::kStripedData;
    if (!is_data || header.stream != stream_ || header.sequence != received_count_) {
      throw NetworkError(fmt::format("received frame {} of run {}, epoch {}; expected frame {} of run {}, epoch {}",
                                     header.sequence, header.stream.run, header.stream.epoch, received_count_,
                                     stream_.run, stream_.epoch));
    }
    ++received_count_;
    frame_ = std::move(frame);
  } catch (const NetworkError&) {
    receive_error_ = std::current_exception();
  }
  return true;
}

Frame PeerLink::take_frame() {
  if (!frame_) std::rethrow_exception(receive_error_);
  Frame frame = std::move(*frame_);
  frame_.reset();
  return frame;
}

}  // namespace paulimesh

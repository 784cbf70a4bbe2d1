#include "net/stream_router.h"

#include "net/socket_communicator.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxHeldConnectionCount = 8192;
constexpr std::chrono::minutes kHoldTimeout{5};

}  // namespace

void StreamRouter::handle_request(Connection connection, const Frame& request) {
  const std::scoped_lock lock(mutex_);
  const auto found = communicators_.find(request.header.stream);
  const uint64_t peer = request.header.sequence;
  if (request.header.type == FrameType::kProbeStream) {
    const uint64_t sent_count = found == communicators_.end() ? 0 : found->second->get_sent_count(peer);
    size_t written_size = 0;
    write_frame_available(connection, make_frame(FrameType::kReply, {}, request.header.stream, sent_count),
                          written_size);
  } else if (found != communicators_.end()) {
    found->second->attach_connection(peer, std::move(connection));
  } else {
    if (held_connections_.size() == kMaxHeldConnectionCount) held_connections_.pop_front();
    held_connections_.push_back(
        {request.header, std::move(connection), std::chrono::steady_clock::now() + kHoldTimeout});
  }
}

void StreamRouter::close_expired_connections() {
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  std::erase_if(held_connections_, [&](const HeldConnection& held) { return held.deadline < now; });
}

void StreamRouter::register_stream(const StreamId& stream, SocketCommunicator& communicator) {
  const std::scoped_lock lock(mutex_);
  if (!communicators_.emplace(stream, &communicator).second) throw NetworkError("the stream is already registered");
  for (auto held = held_connections_.begin(); held != held_connections_.end();) {
    const StreamId& other = held->request.stream;
    const bool is_stale = other.job == stream.job && other.run == stream.run && other.epoch < stream.epoch;
    if (other == stream) communicator.attach_connection(held->request.sequence, std::move(held->connection));
    held = other == stream || is_stale ? held_connections_.erase(held) : std::next(held);
  }
}

void StreamRouter::unregister_stream(const StreamId& stream) {
  const std::scoped_lock lock(mutex_);
  communicators_.erase(stream);
}

}  // namespace paulimesh

#pragma once

#include <chrono>
#include <list>
#include <map>
#include <mutex>

#include "net/frame.h"

namespace paulimesh {

class SocketCommunicator;

// Passes incoming connections to the communicator of their stream. A connection for an unknown stream is held for a
// limited time, since a peer may learn of an epoch first; one of a stale epoch expires unread. Thread-safe.
class StreamRouter {
 public:
  // For requests of type kOpenStream and kProbeStream, whose sequence field identifies the sender's link.
  void handle_request(Connection connection, const Frame& request);
  // Closes the connections that were held for too long.
  void close_expired_connections();

  void register_stream(const StreamId& stream, SocketCommunicator& communicator);
  void unregister_stream(const StreamId& stream);

 private:
  struct HeldConnection {
    FrameHeader request;
    Connection connection;
    std::chrono::steady_clock::time_point deadline;
  };

  std::mutex mutex_;
  std::map<StreamId, SocketCommunicator*> communicators_;
  std::list<HeldConnection> held_connections_;
};

}  // namespace paulimesh

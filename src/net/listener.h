#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <list>
#include <string>
#include <thread>

#include "net/frame.h"
#include "net/wakeup_event.h"

namespace paulimesh {

inline constexpr size_t kMaxRequestSize = 4096;

// Accepts connections on its own thread and reads the first frame of each.
class Listener {
 public:
  // Runs on the listener's thread and must not block. An exception closes the connection.
  using Handler = std::function<void(Connection connection, const Frame& request)>;

  // Throws NetworkError, also for an address beyond loopback without `tls`.
  Listener(const std::string& address, const TlsContext* tls, Handler handler);
  ~Listener();
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  // The bound port, for an `address` with port 0.
  [[nodiscard]] uint16_t get_port() const;

 private:
  struct PendingConnection {
    Connection connection;
    FrameReader reader;
    std::chrono::steady_clock::time_point deadline;
  };

  void serve_connections();
  void accept_connections();
  // Returns false while the request is incomplete.
  bool dispatch_request(PendingConnection& pending);

  const TlsContext* tls_;
  Handler handler_;
  FileDescriptor socket_;
  std::list<PendingConnection> pending_;
  WakeupEvent wakeup_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace paulimesh

#pragma once

#include <mutex>
#include <set>
#include <thread>

#include "net/peer_link.h"
#include "net/wakeup_event.h"

namespace paulimesh {

// Completes the messages that did not fit in their socket's buffer, while the sending thread computes. Thread-safe.
class BackgroundWriter {
 public:
  BackgroundWriter() = default;
  ~BackgroundWriter();
  BackgroundWriter(const BackgroundWriter&) = delete;
  BackgroundWriter& operator=(const BackgroundWriter&) = delete;

  // Writes what `link` accepts now, and the rest on a thread that starts at the first need.
  void write_messages(PeerLink& link);

 private:
  void poll_blocked_links();

  WakeupEvent wakeup_;
  std::mutex mutex_;
  std::set<PeerLink*> added_links_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace paulimesh

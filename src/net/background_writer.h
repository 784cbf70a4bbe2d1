#pragma once

#include <exception>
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
  // Throws the error with which the thread has ended or has failed to start, such as std::bad_alloc.
  void check_failure();

 private:
  void run_thread();
  void poll_blocked_links();

  WakeupEvent wakeup_;
  std::mutex mutex_;
  std::set<PeerLink*> added_links_;
  bool stopping_ = false;
  std::exception_ptr failure_;
  std::thread thread_;
};

}  // namespace paulimesh

#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <map>
#include <string>

#include "http/http_connection.h"
#include "logging/mutex.h"

namespace paulimesh {

// Limits the total size of each user's large request bodies. A body reserves its final size before it arrives, so
// concurrent uploads wait for each other instead of all failing halfway. Thread-safe.
class UploadQuota {
 public:
  UploadQuota(uint64_t max_user_bytes, std::chrono::milliseconds timeout)
      : max_user_bytes_(max_user_bytes), timeout_(timeout) {}

  // The result waits for room, and throws HttpMessageError after `timeout`. Its destruction releases its bytes.
  BodyReservation make_reservation(const std::string& user);

 private:
  void resize_reservation(const std::string& user, uint64_t old_bytes, uint64_t new_bytes);

  const uint64_t max_user_bytes_;
  const std::chrono::milliseconds timeout_;
  Mutex mutex_;
  std::condition_variable released_;
  std::map<std::string, uint64_t> bytes_by_user_ PAULIMESH_GUARDED_BY(mutex_);
};

}  // namespace paulimesh

#include "api/upload_quota.h"

#include <memory>

#include <fmt/format.h>

namespace paulimesh {

BodyReservation UploadQuota::make_reservation(const std::string& user) {
  const auto reserved_bytes = std::make_shared<uint64_t>(0);
  const std::shared_ptr<UploadQuota> quota(
      this, [user, reserved_bytes](UploadQuota* owner) { owner->resize_reservation(user, *reserved_bytes, 0); });
  return [quota, user, reserved_bytes](uint64_t byte_count) {
    quota->resize_reservation(user, *reserved_bytes, byte_count);
    *reserved_bytes = byte_count;
  };
}

void UploadQuota::resize_reservation(const std::string& user, uint64_t old_bytes, uint64_t new_bytes) {
  const auto deadline = std::chrono::steady_clock::now() + timeout_;
  MutexLock lock(mutex_);
  while (bytes_by_user_[user] - old_bytes + new_bytes > max_user_bytes_) {
    if (lock.wait_until(released_, deadline)) continue;
    throw HttpMessageError(
        fmt::format("the coordinator is receiving large requests of user '{}' up to the limit of {} bytes for one user",
                    user, max_user_bytes_),
        503);
  }
  uint64_t& user_bytes = bytes_by_user_[user];
  user_bytes = user_bytes - old_bytes + new_bytes;
  if (user_bytes == 0) bytes_by_user_.erase(user);
  if (new_bytes < old_bytes) released_.notify_all();
}

}  // namespace paulimesh

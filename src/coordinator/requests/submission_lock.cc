#include "coordinator/requests/submission_lock.h"

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <set>

#include "coordinator/runtime/request_scope.h"

namespace paulimesh {
namespace {

struct LockedJobIds {
  std::mutex mutex;
  std::condition_variable released;
  std::set<std::string> job_ids;
};

LockedJobIds& get_locked_job_ids() {
  static LockedJobIds locked;
  return locked;
}

}  // namespace

SubmissionLock::SubmissionLock(std::string job_id) : job_id_(std::move(job_id)) {
  constexpr std::chrono::milliseconds kCheckInterval{500};
  LockedJobIds& locked = get_locked_job_ids();
  std::unique_lock lock(locked.mutex);
  while (!locked.job_ids.insert(job_id_).second) {
    RequestScope::check_client();
    locked.released.wait_for(lock, kCheckInterval);
  }
}

SubmissionLock::~SubmissionLock() {
  LockedJobIds& locked = get_locked_job_ids();
  const std::scoped_lock lock(locked.mutex);
  locked.job_ids.erase(job_id_);
  locked.released.notify_all();
}

}  // namespace paulimesh

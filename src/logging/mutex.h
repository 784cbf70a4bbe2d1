#pragma once

// A mutex whose use Clang checks (-Wthread-safety; `make lint`). The standard library's has no such attributes.

#include <condition_variable>
#include <mutex>

#ifdef __clang__
#define PAULIMESH_LOCK_ATTRIBUTE(attribute) __attribute__((attribute))
#else
#define PAULIMESH_LOCK_ATTRIBUTE(attribute)
#endif

// On a variable: it is accessed only with `mutex` held.
#define PAULIMESH_GUARDED_BY(mutex) PAULIMESH_LOCK_ATTRIBUTE(guarded_by(mutex))
// On a function: the caller holds `mutex`, or must not hold it.
#define PAULIMESH_REQUIRES(mutex) PAULIMESH_LOCK_ATTRIBUTE(requires_capability(mutex))
#define PAULIMESH_EXCLUDES(mutex) PAULIMESH_LOCK_ATTRIBUTE(locks_excluded(mutex))

namespace paulimesh {

class PAULIMESH_LOCK_ATTRIBUTE(capability("mutex")) Mutex {
  friend class MutexLock;
  std::mutex mutex_;
};

// The analysis does not follow a lock into a lambda, so wait in a loop instead of with a predicate.
class PAULIMESH_LOCK_ATTRIBUTE(scoped_lockable) MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) PAULIMESH_LOCK_ATTRIBUTE(acquire_capability(mutex)) : lock_(mutex.mutex_) {}
  ~MutexLock() PAULIMESH_LOCK_ATTRIBUTE(release_capability()) {}  // NOLINT(modernize-use-equals-default)
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;

  void wait_for_notification(std::condition_variable& condition) { condition.wait(lock_); }
  // Returns false once `deadline` has passed.
  bool wait_until(std::condition_variable& condition, std::chrono::steady_clock::time_point deadline) {
    return condition.wait_until(lock_, deadline) == std::cv_status::no_timeout;
  }

 private:
  std::unique_lock<std::mutex> lock_;
};

}  // namespace paulimesh

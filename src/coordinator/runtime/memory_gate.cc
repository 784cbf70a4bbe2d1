#include "coordinator/runtime/memory_gate.h"

#include <malloc.h>

#include <algorithm>

#include <fmt/format.h>

#include "base/heap_meter.h"
#include "circuit/model/job.h"
#include "coordinator/runtime/request_scope.h"
#include "coordinator/state/request_error.h"

// A coordinator's memory limits:
// - Parsing: 512 MiB for all usual jobs, and one large job at a time. That may take 2 GiB plus 15 times its text; a job
//   that needs more or over 5 minutes, or has over 10 million points, gets status 400.
// - Request bodies above 1 MiB: 512 MiB, plus one body. One user gets 384 MiB, of which a chunked body takes 256 MiB
//   until it ends. A body beyond that share waits 10 s.
// - Each connection: 1 MiB of a request and 2 MiB of a response.
// - `extend` and `resume`; comparing a new job with others; listings: 512 MiB; 256 MiB; 256 MiB. Each plus one request.
//   Two texts above 4 MiB are read at a time.
// - Finished points of an active job: 70 bytes each. Their results are saved at least every 20 s, in batches of 4 MiB,
//   and no point starts while 32 MiB are unsaved. A job fails with `invalid_input` at 8,192 batches.
// - Writing a result: Three batches or points for each cutoff. Results above 8 MiB are written one at a time. Up to
//   eight others that need workers are written concurrently, and those that wait for a slow worker let the rest pass.
// - Sending results and progress: 512 MiB, plus one request.
// - Sending job files to workers: 512 MiB of those in etcd, and seven of the others at a time.
// - Exports: Seven at a time, and four for one user. Those with a large circuit or with `largest` above 10,000 take
//   turns, and `largest` may take 2 GiB. Waiting ones hold 256 MiB, plus one.
//
// A slow client cannot keep others out. Once a user who holds none of a limit has waited for 10 s, another user's
// download that is its oversize task is ended if it is read at under 1 MB/s. Each body that is refused for lack of
// shared capacity ends one that arrives at under 64 kB/s, with status 503.

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kRequestActionTimeout{300};
constexpr std::chrono::milliseconds kClientCheckInterval{500};

}  // namespace

bool MemoryGate::is_within_user_share(const std::string& user, uint64_t byte_count) const {
  if (user.empty()) return true;
  const auto held = bytes_by_user_.find(user);
  const uint64_t held_bytes = held == bytes_by_user_.end() ? 0 : held->second;
  if (byte_count > free_bytes_) return held_bytes <= max_user_bytes_;
  const bool is_only_task = held_bytes == 0 && (!has_oversize_task_ || user != last_oversize_user_);
  return is_only_task || held_bytes + byte_count <= max_user_bytes_;
}

bool MemoryGate::can_admit_task(const std::string& user, uint64_t byte_count) const {
  if (!is_within_user_share(user, byte_count)) return false;
  if (byte_count <= free_bytes_) return true;
  const auto has_precedence = [&](const auto& task) {
    return task.first != user && task.second > free_bytes_ && is_within_user_share(task.first, task.second);
  };
  return !has_oversize_task_ && (user != last_oversize_user_ || std::ranges::none_of(waiting_tasks_, has_precedence));
}

MemoryGate::Ticket MemoryGate::acquire_ticket(uint64_t byte_count, std::chrono::seconds timeout) {
  const std::string user = RequestScope::get_user();
  std::function<void()> preempt_task = RequestScope::make_preemption_trigger();
  const auto start_time = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  const auto waiting_task = waiting_tasks_.emplace(user, byte_count);
  try {
    while (!released_.wait_for(lock, kClientCheckInterval, [&] { return can_admit_task(user, byte_count); })) {
      RequestScope::check_client();
      const auto wait_duration = std::chrono::steady_clock::now() - start_time;
      if (wait_duration >= preemption_delay_ && has_oversize_task_ && user != last_oversize_user_ &&
          !bytes_by_user_.contains(user)) {
        preempt_oversize_task_();
      }
      if (wait_duration < timeout) continue;
      throw RequestError(RequestErrorKind::kUnavailable,
                         fmt::format("the coordinator is {} up to its memory limit", activity_));
    }
  } catch (...) {
    waiting_tasks_.erase(waiting_task);
    throw;
  }
  waiting_tasks_.erase(waiting_task);
  const bool is_oversize = byte_count > free_bytes_;
  if (is_oversize) {
    has_oversize_task_ = true;
    last_oversize_user_ = user;
    preempt_oversize_task_ = std::move(preempt_task);
  } else {
    free_bytes_ -= byte_count;
    bytes_by_user_[user] += byte_count;
  }
  lock.unlock();
  return {this, [=, this](void* /*gate*/) {
            // The next oversize task may run on a thread with another arena.
            if (byte_count == kOversizeBytes) malloc_trim(0);
            const std::scoped_lock release_lock(mutex_);
            if (is_oversize) {
              has_oversize_task_ = false;
            } else {
              free_bytes_ += byte_count;
              bytes_by_user_[user] -= byte_count;
              if (bytes_by_user_[user] == 0) bytes_by_user_.erase(user);
            }
            released_.notify_all();
          }};
}

uint64_t MemoryGate::run_with_limits(uint64_t limit_bytes, const std::function<void()>& action) const {
  const auto start_time = std::chrono::steady_clock::now();
  const auto check_request = [&] {
    const auto duration = std::chrono::steady_clock::now() - start_time;
    if (duration > kClientCheckInterval) RequestScope::check_client();
    if (duration > kRequestActionTimeout && !RequestScope::get_user().empty()) {
      throw InvalidInput(fmt::format("the job needs more than the {} s that a coordinator has for {}",
                                     kRequestActionTimeout.count(), activity_));
    }
  };
  MemoryBudget budget(limit_bytes);
  Reservation reservation(budget);
  run_with_heap_meter(reservation, action, check_request);
  return reservation.get_bytes();
}

MemoryGate::Ticket MemoryGate::run_limited(uint64_t usual_bytes, uint64_t max_bytes,
                                           const std::function<void()>& action, uint64_t& retained_bytes) {
  try {
    Ticket ticket = acquire_ticket(usual_bytes);
    retained_bytes = run_with_limits(std::min(usual_bytes, max_bytes), action);
    return ticket;
  } catch (const HeapLimitExceeded&) {
    Ticket ticket = acquire_ticket(kOversizeBytes);
    try {
      retained_bytes = run_with_limits(max_bytes, action);
    } catch (const HeapLimitExceeded&) {
      throw InvalidInput(fmt::format("the job needs more than the {} bytes of memory that a coordinator has for {}",
                                     max_bytes, activity_));
    }
    return ticket;
  }
}

}  // namespace paulimesh

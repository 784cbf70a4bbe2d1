#include "coordinator/runtime/memory_gate.h"

#include <malloc.h>

#include <algorithm>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "coordinator/runtime/request_scope.h"
#include "coordinator/state/request_error.h"
#include "engine/support/heap_meter.h"

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kAdmissionTimeout{30};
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

MemoryGate::Ticket MemoryGate::acquire_ticket(uint64_t byte_count) {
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
      if (wait_duration < kAdmissionTimeout) continue;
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

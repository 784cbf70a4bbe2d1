#include "worker/attempt_memory.h"

#include <algorithm>
#include <optional>
#include <thread>

#include "base/heap_meter.h"

// Parsing a job takes many times the memory that the parsed job keeps, and no reservation covers parses or pilots. So a
// run that lacks memory first waits up to 10 s for those in progress, and no pilot starts meanwhile. After 2 s it
// interrupts the pilots, which start again later. A parse that lacks memory releases what it has, and is repeated when
// memory is free. If it finds no memory for 10 s, or needs over half of the memory and other runs hold that, the leader
// restarts its run with more. A member whose estimate exceeds all memory of its job reserves 95%, and tries its step.

namespace paulimesh {
namespace {

constexpr std::chrono::milliseconds kReleasePollInterval{2};
constexpr std::chrono::milliseconds kParseRetryInterval{20};
// A pilot on a slow or busy machine can outlast kReleaseTimeout.
constexpr std::chrono::seconds kPilotInterruptionDelay{2};
// A heap meter reserves this much beyond HeapLimitExceeded::heap_bytes.
constexpr uint64_t kParseHeadroomBytes = 256 << 10;

// No pilot starts during the lifetime of this object.
class WaitingThreadScope {
 public:
  explicit WaitingThreadScope(MemoryArbiter& arbiter) : arbiter_(arbiter) { ++arbiter_.waiting_thread_count; }
  ~WaitingThreadScope() { --arbiter_.waiting_thread_count; }
  WaitingThreadScope(const WaitingThreadScope&) = delete;
  WaitingThreadScope& operator=(const WaitingThreadScope&) = delete;

 private:
  MemoryArbiter& arbiter_;
};

uint64_t get_excess(uint64_t byte_count, uint64_t limit_bytes) {
  return std::max(byte_count, limit_bytes) - limit_bytes;
}

}  // namespace

UnreservedTaskScope::UnreservedTaskScope(MemoryArbiter& arbiter, std::atomic<bool>* interruption_flag)
    : arbiter_(arbiter), interruption_flag_(interruption_flag) {
  if (interruption_flag_ != nullptr) {
    const std::scoped_lock lock(arbiter_.mutex);
    arbiter_.pilot_interruption_flags.push_back(interruption_flag_);
  }
  ++arbiter_.active_task_count;
}

UnreservedTaskScope::~UnreservedTaskScope() {
  ++arbiter_.ended_task_count;
  --arbiter_.active_task_count;
  if (interruption_flag_ == nullptr) return;
  const std::scoped_lock lock(arbiter_.mutex);
  std::erase(arbiter_.pilot_interruption_flags, interruption_flag_);
}

AttemptMemory::AttemptMemory(MemoryArbiter& arbiter, AttemptState& state)
    : arbiter_(arbiter), state_(state), budget_(UINT64_MAX, &arbiter.budget) {
  budget_.set_granted_bytes(get_ordered_bytes());
  update_margin_flag();
  budget_.set_shortage_handler([this](uint64_t byte_count) { return handle_shortage(byte_count); });
  const std::scoped_lock lock(arbiter_.mutex);
  arbiter_.attempts.push_back(this);
  for (AttemptMemory* attempt : arbiter_.attempts) attempt->is_exclusive_ = arbiter_.attempts.size() == 1;
}

bool AttemptMemory::handle_shortage(uint64_t byte_count) {
  const bool has_task_progress = wait_for_unreserved_tasks(byte_count);
  if (has_task_progress && arbiter_.budget.get_free_bytes() >= byte_count) return true;
  if (count_cancelled_bytes() == 0) {
    const std::scoped_lock lock(arbiter_.mutex);
    stop_overrunning_attempt(budget_.get_required_bytes() + byte_count);
  }
  // An ended pilot leaves its parsed job to the evictors.
  return wait_for_release(UINT64_MAX) || has_task_progress;
}

bool AttemptMemory::wait_for_unreserved_tasks(uint64_t byte_count) {
  const auto start_time = std::chrono::steady_clock::now();
  const auto deadline = start_time + kReleaseTimeout;
  const uint64_t known_task_count = known_task_count_;
  const WaitingThreadScope waiting_scope(arbiter_);
  while (arbiter_.active_task_count > 0 && arbiter_.budget.get_free_bytes() < byte_count &&
         count_attempt_bytes() + byte_count <= arbiter_.budget.get_limit_bytes() && !state_.get_cancellation_flag() &&
         std::chrono::steady_clock::now() < deadline) {
    if (std::chrono::steady_clock::now() > start_time + kPilotInterruptionDelay) {
      const std::scoped_lock lock(arbiter_.mutex);
      for (std::atomic<bool>* flag : arbiter_.pilot_interruption_flags) *flag = true;
    }
    std::this_thread::sleep_for(kReleasePollInterval);
  }
  if (std::chrono::steady_clock::now() >= deadline) return false;
  // A task may also have released its memory between the failed reservation and this call.
  const bool has_active_task = arbiter_.active_task_count > 0;
  known_task_count_ = arbiter_.ended_task_count.load();
  return has_active_task || known_task_count_ != known_task_count;
}

bool AttemptMemory::wait_for_parse_memory(uint64_t byte_count, std::chrono::steady_clock::time_point deadline) {
  while (std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kParseRetryInterval);
    state_.check_cancellation();
    const auto has_room = [&] {
      return arbiter_.budget.get_required_bytes() + byte_count <= arbiter_.budget.get_limit_bytes();
    };
    if (has_room() || (handle_shortage(byte_count) && has_room())) return true;
  }
  return false;
}

void AttemptMemory::retry_parse_on_shortage(const std::function<void()>& parse_job, std::chrono::milliseconds timeout) {
  std::optional<std::chrono::steady_clock::time_point> deadline;
  std::optional<WaitingThreadScope> waiting_scope;
  while (true) {
    const uint64_t ended_task_count = arbiter_.ended_task_count;
    try {
      std::unique_lock lock(arbiter_.parse_retry_mutex, std::defer_lock);
      if (deadline) lock.lock();
      return parse_job();
    } catch (const HeapLimitExceeded& error) {
      if (!deadline) deadline = std::chrono::steady_clock::now() + timeout;
      const uint64_t limit_bytes = arbiter_.budget.get_limit_bytes();
      const uint64_t byte_count = error.heap_bytes + kParseHeadroomBytes;
      if (error.heap_bytes > limit_bytes / 2) {
        // The failed parse is one of the ended tasks.
        const bool had_other_task = arbiter_.active_task_count > 0 || arbiter_.ended_task_count > ended_task_count + 1;
        if (!had_other_task || count_attempt_bytes() + byte_count > limit_bytes) throw;
        if (!waiting_scope) waiting_scope.emplace(arbiter_);
      }
      if (!wait_for_parse_memory(byte_count, *deadline)) throw;
    }
  }
}

void AttemptMemory::update_margin_flag() {
  may_use_margin_ =
      state_.get_order()->plan.members.size() == 1 &&
      std::max(get_reserved_bytes(), budget_.get_required_bytes()) <= arbiter_.budget.get_limit_bytes() / 2;
}

void AttemptMemory::reset_exclusivity() {
  const std::scoped_lock lock(arbiter_.mutex);
  is_exclusive_ = arbiter_.attempts.size() == 1;
}

void AttemptMemory::release_reservation() {
  const std::scoped_lock lock(arbiter_.mutex);
  std::erase(arbiter_.attempts, this);
}

uint64_t AttemptMemory::get_ordered_bytes() const {
  return std::min(state_.get_order()->memory_bytes, arbiter_.budget.get_limit_bytes());
}

uint64_t AttemptMemory::get_reserved_bytes() const { return std::max<uint64_t>(get_ordered_bytes(), extended_bytes_); }

uint64_t AttemptMemory::compute_available_bytes() const {
  uint64_t attempt_bytes = 0;
  uint64_t taken_bytes = 0;
  for (const AttemptMemory* other : arbiter_.attempts) {
    const uint64_t required_bytes = other->budget_.get_required_bytes();
    attempt_bytes += required_bytes;
    if (other != this && !other->state_.get_cancellation_flag())
      taken_bytes += std::max(required_bytes, other->get_reserved_bytes());
  }
  // Parsed jobs and pilots belong to no attempt.
  taken_bytes += get_excess(arbiter_.budget.get_required_bytes(), attempt_bytes);
  return get_excess(arbiter_.budget.get_limit_bytes(), taken_bytes);
}

uint64_t AttemptMemory::get_available_bytes() const {
  const std::scoped_lock lock(arbiter_.mutex);
  return compute_available_bytes();
}

bool AttemptMemory::extend_reservation(uint64_t required_bytes) {
  const std::scoped_lock lock(arbiter_.mutex);
  const uint64_t available_bytes = compute_available_bytes();
  if (state_.get_order()->ignore_memory_estimate) {
    extended_bytes_ = (1 - kSmallRunReserveFraction) * static_cast<double>(arbiter_.budget.get_limit_bytes());
  } else if (get_ordered_bytes() > 0 && required_bytes <= available_bytes) {
    extended_bytes_ = required_bytes;
  }
  update_margin_flag();
  const uint64_t reserved_bytes = get_reserved_bytes();
  // The grant for caches is an equal part of the unreserved memory.
  budget_.set_granted_bytes(reserved_bytes + get_excess(available_bytes, reserved_bytes) / arbiter_.attempts.size());
  return required_bytes <= reserved_bytes;
}

// The leader's reservations precede extensions, of which it may not have known.
void AttemptMemory::stop_overrunning_attempt(uint64_t required_bytes) const {
  for (const auto get_limit : {&AttemptMemory::get_reserved_bytes, &AttemptMemory::get_ordered_bytes}) {
    if (required_bytes > (this->*get_limit)()) return;
    const auto get_overrun_bytes = [&](const AttemptMemory* other) {
      return other == this ? 0 : get_excess(other->budget_.get_required_bytes(), (other->*get_limit)());
    };
    AttemptMemory* victim = std::ranges::max(arbiter_.attempts, {}, get_overrun_bytes);
    if (get_overrun_bytes(victim) == 0) continue;
    victim->is_stopped_for_overrun_ = true;
    return victim->state_.cancel_attempt();
  }
}

uint64_t AttemptMemory::count_cancelled_bytes() const {
  const std::scoped_lock lock(arbiter_.mutex);
  uint64_t byte_count = 0;
  for (const AttemptMemory* other : arbiter_.attempts) {
    if (other->state_.get_cancellation_flag()) byte_count += other->budget_.get_used_bytes();
  }
  return byte_count;
}

uint64_t AttemptMemory::count_attempt_bytes() const {
  const std::scoped_lock lock(arbiter_.mutex);
  uint64_t byte_count = 0;
  for (const AttemptMemory* attempt : arbiter_.attempts) byte_count += attempt->budget_.get_required_bytes();
  return byte_count;
}

void AttemptMemory::wait_for_predecessors() const { wait_for_release(get_ordered_bytes()); }

bool AttemptMemory::wait_for_release(uint64_t byte_count) const {
  const auto deadline = std::chrono::steady_clock::now() + kReleaseTimeout;
  bool has_waited = false;
  while (count_cancelled_bytes() > 0 && budget_.get_free_bytes() < byte_count && !state_.get_cancellation_flag() &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kReleasePollInterval);
    has_waited = true;
  }
  return has_waited;
}

}  // namespace paulimesh

#pragma once

#include <atomic>
#include <thread>

#include "worker/attempt_state.h"
#include "worker/job_cache.h"
#include "worker/membership.h"

namespace paulimesh {

// This worker's part of one attempt, on its own thread. After a failure its connections stay open until it is
// cancelled, so that the leader learns the cause before the peers report a closed link.
class Attempt {
 public:
  Attempt(WorkerContext& context, JobCache& jobs, const AttemptOrder& order);
  ~Attempt() { state_.cancel_attempt(); }
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;

  [[nodiscard]] AttemptState& get_state() { return state_; }
  [[nodiscard]] AttemptReport make_report();
  // If true, the destructor does not block.
  [[nodiscard]] bool has_thread_ended() const { return has_thread_ended_; }

 private:
  void run_thread();
  AttemptPhase run_propagation();
  [[nodiscard]] CapacityError make_memory_error(std::string_view cause) const;

  WorkerContext& context_;
  JobCache& jobs_;
  AttemptState state_;
  AttemptMemory memory_;
  Membership membership_;
  uint64_t job_bytes_ = 0;  // Of the parsed job and the program, as far as they exist.
  // This member's terms before the step that failed, and the most that it has held.
  uint64_t term_count_ = 0;
  uint64_t peak_term_count_ = 0;
  std::atomic<bool> has_thread_ended_ = false;
  std::jthread thread_;
};

}  // namespace paulimesh

#pragma once

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "worker/attempt_state.h"
#include "worker/job_cache.h"
#include "worker/membership.h"

namespace paulimesh {

// This worker's part of one attempt, on its own thread. After a failure its connections stay open until it is
// cancelled, so that the leader learns the cause before the peers report a closed link.
class Attempt {
 public:
  // Starts once the cancelled attempts with `predecessor_budgets` have released their memory.
  Attempt(WorkerContext& context, JobCache& jobs, const AttemptOrder& order,
          std::vector<std::shared_ptr<const MemoryBudget>> predecessor_budgets);
  ~Attempt() { state_.cancel_attempt(); }
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;

  [[nodiscard]] AttemptState& get_state() { return state_; }
  [[nodiscard]] std::shared_ptr<const MemoryBudget> get_budget() const { return budget_; }
  // If true, the destructor does not block.
  [[nodiscard]] bool has_thread_ended() const { return has_thread_ended_; }

 private:
  void run_thread(const std::vector<std::shared_ptr<const MemoryBudget>>& predecessor_budgets);
  AttemptPhase run_propagation();
  [[nodiscard]] CapacityError make_memory_error(const LimitExceeded& error) const;

  WorkerContext& context_;
  JobCache& jobs_;
  AttemptState state_;
  std::shared_ptr<MemoryBudget> budget_;
  Membership membership_;
  uint64_t job_bytes_ = 0;  // Of the parsed job and the program, as far as they exist.
  std::atomic<bool> has_thread_ended_ = false;
  std::jthread thread_;
};

}  // namespace paulimesh

#pragma once

#include <atomic>
#include <optional>

#include "base/memory_budget.h"
#include "base/thread_pool.h"
#include "engine/peers/ownership.h"
#include "engine/peers/worker_group.h"

namespace paulimesh {

// The memory, threads and peers with which a worker computes. It holds no terms, so several operators can share it.
struct ExecutionContext {
  // `cancelled` is as in EngineOptions.
  ExecutionContext(MemoryBudget& memory_budget, const std::atomic<bool>* cancelled) : budget(memory_budget) {
    pool.set_cancellation_flag(cancelled);
  }

  MemoryBudget& budget;
  ThreadPool pool;
  WorkerGroup workers;
  std::optional<Ownership> ownership;  // Absent on a single worker, unless partitions have a capacity.
};

}  // namespace paulimesh

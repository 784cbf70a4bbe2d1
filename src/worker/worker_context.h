#pragma once

#include <chrono>
#include <functional>
#include <string>

#include "accuracy/correction/table_cache.h"
#include "base/background_evictor.h"
#include "base/memory_budget.h"
#include "net/stream_router.h"
#include "storage/file_store.h"
#include "worker/attempt_memory.h"
#include "worker/health_tracker.h"

namespace paulimesh {

struct WorkerSettings {
  std::string name;
  std::string listen_address;  // "host:port"
  uint64_t memory_bytes = 0;   // Available to attempts.
  std::chrono::milliseconds link_timeout{6000};
  uint64_t index_ceiling = UINT32_MAX;
  bool use_random_hash = false;
  uint32_t thread_count = 1;
  double machine_speed = 1;
};

// The parts of WorkerSession that attempts use.
struct LeaderLink {
  std::function<void()> request_heartbeat;
  std::function<std::string(const std::string& job_id, uint64_t job_revision)> fetch_job;
};

// What the attempts and background tasks of one worker share. Every member is constant or thread-safe.
struct WorkerContext {
  WorkerSettings settings;
  LeaderLink leader;
  const TlsContext* tls;
  FileStore& store;
  MemoryBudget memory{settings.memory_bytes};
  BackgroundEvictor evictor{memory};
  MemoryArbiter arbiter{memory};
  correction::TableCache table_cache{memory};
  StreamRouter router{};
  HealthTracker health{};
};

}  // namespace paulimesh

#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "partition/partition_map.h"

namespace paulimesh {

namespace correction {
class TableCache;
}  // namespace correction

enum class InstructionSet : uint8_t { kBaseline, kAvx2, kAvx512 };

// Returns the best set that this processor supports, capped by PAULIMESH_INSTRUCTION_SET (baseline, avx2 or avx512).
InstructionSet detect_instruction_set();

// No option changes the bits of a result. The workers of a run agree on the three partition options.
struct EngineOptions {
  uint32_t thread_count = 1;
  InstructionSet instruction_set = detect_instruction_set();
  uint32_t partition_count = kDefaultPartitionCount;
  std::optional<uint64_t> partition_capacity;  // In terms. Implies the random hash.
  bool use_random_hash = false;                // In all engines. Evenly balanced, but most gates cross.
  uint64_t index_ceiling = UINT32_MAX;         // Terms that one worker can address; lowered in tests.
  // From this many terms for each worker on, terms move only if that pays; lowered in tests. Equal on all workers.
  uint64_t large_worker_term_count = 500'000;
  // A smaller operator with round groups stays on one worker; lowered in tests. Equal on all workers.
  uint64_t min_spread_term_count = 200'000;
  bool caches_pairs = true;  // Off only in tests. Equal on all workers, as is the next option.
  // The terms of a worker for each batch of a StageScheduler, up to its largest batch count; raised in tests.
  uint64_t batch_term_count = 1 << 11;
  // If set, rounds are streamed wherever possible, or never, instead of where that is faster. For tests.
  std::optional<bool> streams_rounds;
  const std::atomic<bool>* cancelled = nullptr;   // Once it is true, advance_step throws Interrupted.
  correction::TableCache* table_cache = nullptr;  // Shared by the runs of a process.
};

}  // namespace paulimesh

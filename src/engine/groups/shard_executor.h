#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <span>

#include "engine/groups/expander.h"

namespace paulimesh {

// The memory with which one thread processes shards.
struct alignas(kCacheLineBytes) ShardWorkspace {
  ShardWorkspace(WorkerOperator& terms, uint32_t index)
      : thread_index(index),
        expander(terms, index),
        scratch(terms.budget),
        member_scratch(terms.budget),
        flags(terms.budget),
        sources(terms.budget),
        values(terms.budget),
        pairs(terms.budget),
        indices(terms.budget),
        codes(terms.budget) {}

  uint32_t thread_index;
  Expander expander;
  PairList::Scratch scratch;
  MemberList::Scratch member_scratch;
  Buffer<uint8_t> flags;  // After an eviction, 1 for each value whose member stays.
  Buffer<Source> sources;
  Buffer<double> values;
  Buffer<NewPair> pairs;
  Buffer<uint32_t> indices;
  FlatMap<IndexKey> codes;
  std::string section;
  std::vector<std::string> sections;  // By rank; all empty between tasks.
};

// Runs tasks on shards with the threads of a worker.
class ShardExecutor {
 public:
  using Task = std::function<void(size_t task_index, ShardWorkspace& workspace)>;

  explicit ShardExecutor(WorkerOperator& terms) : terms_(terms) {}

  // Tasks start roughly in the order of their indices.
  // A task that throws IndexFull is repeated once the index has grown. `work` estimates all tasks, in cached pairs.
  void run_tasks(size_t task_count, uint64_t work, const Task& task);
  // Rotates the pairs of `shard` on ShardWorkspace::values, accounts for them, and evicts pairs if the group does.
  void rotate_shard(GroupState& group, uint32_t shard, ShardWorkspace& workspace) const;
  void release_memory() { workspaces_.clear(); }

 private:
  WorkerOperator& terms_;
  std::vector<std::unique_ptr<ShardWorkspace>> workspaces_;  // Each is made by its thread, at its first task.
};

// Expanding a source takes about as long as rotating this many cached pairs.
inline constexpr uint64_t kWorkPerSource = 64;

}  // namespace paulimesh

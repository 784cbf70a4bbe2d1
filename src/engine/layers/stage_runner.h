#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "engine/layers/export_list.h"
#include "engine/layers/ghost_processor.h"
#include "engine/layers/task_exchange.h"

namespace paulimesh::layers {

// Applies the stages of a period. Its lists refer to the context's slots and map, and all workers replace it together.
class StageRunner {
 public:
  // No slot of the context's store may have a flag.
  explicit StageRunner(LayerContext& context);
  StageRunner(const StageRunner&) = delete;
  StageRunner& operator=(const StageRunner&) = delete;
  ~StageRunner();

  // Collective. Each stage is exchanged in `wave_count` parts, a power of two, so that messages overlap the
  // computation. Returns this worker's totals.
  StageTotals run_period(uint32_t wave_count);
  // Makes room for `slot_count` slots.
  void reserve_index(uint64_t slot_count);
  [[nodiscard]] uint64_t get_cache_bytes() const { return cache_budget_.get_used_bytes(); }

 private:
  struct TaskLists {
    explicit TaskLists(MemoryBudget& budget) : exports(budget), ghosts(budget) {}

    ExportList exports;
    GhostList ghosts;
  };
  struct alignas(kCacheLineBytes) ThreadState {
    ThreadState(const LayerContext& context, uint32_t thread_index, MemoryBudget& cache_budget);

    std::deque<GroupTools> tools;  // By group.
    SourceScanner scanner;
    ExportList::Scratch export_scratch;
    GhostProcessor processor;
    std::vector<Announcement> announcements;
    StageTotals totals;
  };
  struct Wave {
    uint32_t first_task = 0;
    uint32_t task_count = 0;
  };

  void run_stage(const Stage& stage, uint32_t wave_count);
  void scan_sources(const Stage& stage);
  // Leaves the task's announcements for this worker, or those for the others, in ThreadState::announcements.
  void collect_announcements(uint32_t task, bool is_local, ThreadState& thread);
  TaskSectionWriters write_requests(const Stage& stage, const Wave& wave);
  TaskSectionWriters process_requests(const Stage& stage, const Wave& wave, const TaskExchange& requests);
  void apply_replies(const Stage& stage, const Wave& wave, const TaskExchange& replies);
  bool evict_entries(uint64_t byte_count);
  TaskLists& get_lists(const Stage& stage, uint32_t task) { return lists_[size_t{stage.flag} * kTaskCount + task]; }

  LayerContext& context_;
  MemoryBudget cache_budget_;
  Reservation announcement_reservation_;
  std::vector<Stage> stages_;
  std::vector<std::vector<bool>> group_peers_;  // [group][rank]
  std::deque<TaskLists> lists_;
  std::vector<std::unique_ptr<ThreadState>> threads_;
};

}  // namespace paulimesh::layers

#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/resident_memory.h"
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

  // Collective. Each stage is exchanged in `wave_count` parts, so that messages overlap the
  // computation. Returns this worker's totals.
  StageTotals run_period(uint32_t wave_count);
  // Makes room for `slot_count` slots.
  void reserve_index(uint64_t slot_count);
  [[nodiscard]] uint64_t get_cache_bytes() const { return cache_budget_.get_used_bytes(); }

  // These three serve move_slices.
  [[nodiscard]] std::span<const Stage> get_stages() const { return stages_; }
  // Calls `visit_task` in parallel for each stage and task.
  void visit_lists(
      const std::function<void(const Stage&, std::span<ExportList::Export>, std::span<Ghost>)>& visit_task);
  // Adds the peers under the context's new map. The others remain, since they may hold ghosts.
  void add_map_peers();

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
  // The tasks of one exchange of requests and one of replies.
  struct Wave {
    Wave(const LayerContext& context, uint32_t first, uint32_t end);

    uint32_t first_task;
    uint32_t end_task;
    TaskSectionWriters request_sections;
    TaskSectionWriters reply_sections;
    std::optional<TaskExchange> requests;
    std::optional<TaskExchange> replies;
  };
  // The state of the stage that is running.
  struct StageRun {
    [[nodiscard]] Wave& find_wave(uint32_t task);

    const Stage& stage;
    std::deque<Wave> waves{};
    std::array<bool, kTaskCount> has_product{};
    std::atomic<bool> is_index_full = false;
  };

  void run_stage(const Stage& stage, uint32_t wave_count);
  void scan_sources(const Stage& stage);
  // Exchanges the requests, and sends the replies of each wave until the index is full.
  void multiply_waves(StageRun& run);
  // Enlarges the index, and repeats the products that lacked room in it.
  void repeat_products(StageRun& run);
  void send_replies(Wave& wave);
  void receive_replies(StageRun& run);
  // Copies the task's announcements for this worker, or those for the others, to ThreadState::announcements.
  void collect_announcements(uint32_t task, bool is_local, ThreadState& thread);
  void write_requests(StageRun& run, uint32_t task, uint32_t thread_index);
  void process_requests(StageRun& run, uint32_t task, uint32_t thread_index);
  [[nodiscard]] uint64_t count_entries() const;
  bool evict_entries(uint64_t byte_count);
  TaskLists& get_lists(const Stage& stage, uint32_t task) { return lists_[size_t{stage.flag} * kTaskCount + task]; }

  LayerContext& context_;
  MemoryBudget cache_budget_;
  Reservation announcement_reservation_;
  std::vector<Stage> stages_;
  std::vector<std::vector<bool>> group_peers_;  // [group][rank]
  std::deque<TaskLists> lists_;
  std::vector<std::unique_ptr<ThreadState>> threads_;
  std::optional<ResidentEvictor> resident_evictor_;  // Last, since it uses `lists_`.
};

}  // namespace paulimesh::layers

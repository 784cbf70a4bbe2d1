#include "engine/layers/stage_runner.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "engine/layers/stage_peers.h"
#include "engine/peers/phase_timer.h"

namespace paulimesh::layers {

StageRunner::ThreadState::ThreadState(const LayerContext& context, uint32_t thread_index, MemoryBudget& cache_budget)
    : scanner(context), export_scratch(context), processor(context, thread_index, cache_budget) {
  for (uint32_t group = 0; group < context.groups.size(); ++group) tools.emplace_back(context, group);
}

StageRunner::StageRunner(LayerContext& context)
    : context_(context),
      cache_budget_(UINT64_MAX, &context.budget, MemoryUse::kCache),
      announcement_reservation_(context.budget) {
  for (uint32_t group = 0; group < context.groups.size(); ++group) {
    group_peers_.push_back(find_group_peers(context, context.groups[group]));
    for (uint32_t index = 0; index < context.groups[group].get_layers().size(); ++index)
      stages_.push_back({group, index, static_cast<uint32_t>(stages_.size())});
  }
  while (lists_.size() < stages_.size() * kTaskCount) lists_.emplace_back(context.budget);
  cache_budget_.set_evictor([this](uint64_t byte_count) { return evict_entries(byte_count); });
}

StageRunner::~StageRunner() { cache_budget_.set_evictor(nullptr); }

bool StageRunner::evict_entries(uint64_t byte_count) {
  uint64_t freed_bytes = 0;
  for (size_t index = lists_.size(); index-- > 0 && freed_bytes < byte_count;) {
    if (const std::unique_ptr<Entries> entries = lists_[index].ghosts.take_entries())
      freed_bytes += entries->slots.get_byte_count() + entries->codes.get_byte_count();
  }
  return freed_bytes != 0;
}

void StageRunner::reserve_index(uint64_t slot_count) {
  // Each thread has a partly filled block for each of about this many lengths and orbit sizes.
  constexpr uint64_t kOpenBlockCount = 16;
  constexpr double kGrowthFactor = 1.7;
  constexpr double kMinGrowthFactor = 1.1;
  if (slot_count < context_.index.get_capacity()) return;
  const Phase phase("index", slot_count);
  context_.index.release_memory();
  const bool has_room = context_.budget.get_free_bytes() > 8 * SlotIndex::count_bytes(slot_count);
  const auto capacity =
      static_cast<uint64_t>(static_cast<double>(slot_count) * (has_room ? kGrowthFactor : kMinGrowthFactor));
  context_.index.rebuild_index(context_, *context_.store,
                               capacity + kOpenBlockCount * kBlockSize * context_.pool.get_thread_count());
}

StageTotals StageRunner::run_period(uint32_t wave_count) {
  context_.store->reserve_threads(context_.pool.get_thread_count());
  while (threads_.size() < context_.pool.get_thread_count())
    threads_.push_back(std::make_unique<ThreadState>(context_, threads_.size(), cache_budget_));
  for (const Stage& stage : stages_) run_stage(stage, wave_count);
  StageTotals totals;
  for (const std::unique_ptr<ThreadState>& thread : threads_) totals += std::exchange(thread->totals, {});
  return totals;
}

void StageRunner::run_stage(const Stage& stage, uint32_t wave_count) {
  scan_sources(stage);
  const uint32_t task_count = kTaskCount / wave_count;
  const std::vector<bool>& peers = group_peers_[stage.group_index];
  std::deque<TaskExchange> requests;
  std::deque<TaskExchange> replies;
  for (uint32_t first = 0; first < kTaskCount; first += task_count) {
    const Phase phase("requests");
    requests.emplace_back(context_, task_count, write_requests(stage, {first, task_count}), peers, peers);
  }
  for (uint32_t first = 0; first < kTaskCount; first += task_count, requests.pop_front()) {
    const Phase phase("products");
    TaskExchange& wave = requests.front();
    wave.receive_sections();
    replies.emplace_back(context_, task_count, process_requests(stage, {first, task_count}, wave), wave.get_origins(),
                         wave.get_destinations());
  }
  for (uint32_t first = 0; first < kTaskCount; first += task_count, replies.pop_front()) {
    const Phase phase("replies");
    replies.front().receive_sections();
    apply_replies(stage, {first, task_count}, replies.front());
  }
}

void StageRunner::scan_sources(const Stage& stage) {
  constexpr size_t kMinBlockCount = 16;
  const Phase phase("scan", uint64_t{context_.store->get_block_count()} * kBlockSize);
  context_.pool.run_tasks(threads_.size(), [&](size_t thread, uint32_t) {
    for (uint32_t task = 0; task < kTaskCount; ++task) threads_[thread]->scanner.get_announcements(task).clear();
  });
  context_.pool.run_ranges(context_.store->get_block_count(), kMinBlockCount,
                           [&](size_t begin, size_t end, uint32_t thread_index) {
                             ThreadState& thread = *threads_[thread_index];
                             thread.scanner.scan_blocks(stage, thread.tools[stage.group_index], begin, end);
                           });
  uint64_t byte_count = 0;
  for (const std::unique_ptr<ThreadState>& thread : threads_) byte_count += thread->scanner.count_bytes();
  announcement_reservation_.set_bytes(byte_count);
}

void StageRunner::collect_announcements(uint32_t task, bool is_local, ThreadState& thread) {
  const uint32_t rank = context_.workers.get_rank();
  thread.announcements.clear();
  for (const std::unique_ptr<ThreadState>& finder : threads_) {
    for (const Announcement& announcement : finder->scanner.get_announcements(task)) {
      if ((announcement.peer == rank) == is_local) thread.announcements.push_back(announcement);
    }
  }
}

TaskSectionWriters StageRunner::write_requests(const Stage& stage, const Wave& wave) {
  TaskSectionWriters sections(context_.pool, context_.workers.get_size());
  if (!context_.map) return sections;
  context_.pool.run_tasks(wave.task_count, [&](size_t index, uint32_t thread_index) {
    ThreadState& thread = *threads_[thread_index];
    collect_announcements(wave.first_task + index, false, thread);
    std::ranges::sort(thread.announcements, {}, &Announcement::component_hash);
    sections[thread_index].select_task(index);
    get_lists(stage, wave.first_task + index)
        .exports.write_requests(context_, stage, thread.announcements, thread.export_scratch, sections[thread_index],
                                thread.totals);
  });
  return sections;
}

TaskSectionWriters StageRunner::process_requests(const Stage& stage, const Wave& wave, const TaskExchange& requests) {
  const auto count_entries = [&] {
    uint64_t count = 0;
    for (const std::unique_ptr<ThreadState>& thread : threads_) count += thread->totals.entry_count;
    return count;
  };
  const uint64_t earlier_entry_count = count_entries();
  TaskSectionWriters sections(context_.pool, context_.workers.get_size());
  std::vector<uint8_t> is_finished(wave.task_count);
  while (true) {
    std::atomic<bool> is_index_full = false;
    context_.pool.run_tasks(wave.task_count, [&](size_t index, uint32_t thread_index) {
      if (is_finished[index] != 0 || is_index_full) return;
      ThreadState& thread = *threads_[thread_index];
      collect_announcements(wave.first_task + index, true, thread);
      try {
        sections[thread_index].select_task(index);
        thread.processor.run_task(
            {stage, thread.tools[stage.group_index], get_lists(stage, wave.first_task + index).ghosts,
             thread.announcements, requests.get_sections(index), sections[thread_index]},
            thread.totals);
        is_finished[index] = 1;
      } catch (const BlockLimitReached&) {
        is_index_full = true;
      }
    });
    if (!is_index_full) break;
    reserve_index(std::max(uint64_t{context_.store->get_block_count()} * kBlockSize, context_.index.get_capacity()));
  }
  Phase::add_work(count_entries() - earlier_entry_count);
  return sections;
}

void StageRunner::apply_replies(const Stage& stage, const Wave& wave, const TaskExchange& replies) {
  if (!context_.map) return;
  context_.pool.run_tasks(wave.task_count, [&](size_t index, uint32_t thread_index) {
    ThreadState& thread = *threads_[thread_index];
    get_lists(stage, wave.first_task + index)
        .exports.apply_replies(context_, replies.get_sections(index), thread.export_scratch, thread.totals);
  });
}

}  // namespace paulimesh::layers

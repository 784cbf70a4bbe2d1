#include "engine/layers/stage_runner.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "engine/layers/stage_peers.h"
#include "engine/layers/task_pipeline.h"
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
  resident_evictor_.emplace([this](uint64_t byte_count) { return evict_entries(byte_count); });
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

void StageRunner::visit_lists(
    const std::function<void(const Stage&, std::span<ExportList::Export>, std::span<Ghost>)>& visit_task) {
  context_.pool.run_tasks(lists_.size(), [&](size_t index, uint32_t) {
    Buffer<Ghost>& ghosts = lists_[index].ghosts.ghosts;
    visit_task(stages_[index / kTaskCount], lists_[index].exports.get_exports(), {ghosts.data(), ghosts.size()});
  });
}

void StageRunner::add_map_peers() {
  for (size_t group = 0; group < group_peers_.size(); ++group) {
    const std::vector<bool> peers = find_group_peers(context_, context_.groups[group]);
    for (size_t rank = 0; rank < peers.size(); ++rank)
      group_peers_[group][rank] = group_peers_[group][rank] || peers[rank];
  }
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

StageRunner::Wave::Wave(const LayerContext& context, uint32_t first, uint32_t end)
    : first_task(first),
      end_task(end),
      request_sections(context.pool, context.workers.get_size()),
      reply_sections(context.pool, context.workers.get_size()) {}

StageRunner::Wave& StageRunner::StageRun::find_wave(uint32_t task) {
  return *std::ranges::upper_bound(waves, task, {}, &Wave::end_task);
}

void StageRunner::run_stage(const Stage& stage, uint32_t wave_count) {
  // No work hides the transit of the first requests or the last replies, so their waves are the smallest.
  const auto get_first_task = [&](uint32_t wave) {
    return kTaskCount * wave * wave * (3 * wave_count - 2 * wave) / (wave_count * wave_count * wave_count);
  };
  StageRun run{stage};
  for (uint32_t wave = 0; wave < wave_count; ++wave)
    run.waves.emplace_back(context_, get_first_task(wave), get_first_task(wave + 1));
  scan_sources(stage);
  {
    const Phase phase("products");
    const uint64_t earlier_entry_count = count_entries();
    multiply_waves(run);
    if (run.is_index_full) repeat_products(run);
    Phase::add_work(count_entries() - earlier_entry_count);
  }
  if (context_.map) receive_replies(run);
}

void StageRunner::scan_sources(const Stage& stage) {
  constexpr size_t kMinBlockCount = 16;
  const Phase phase("scan", uint64_t{context_.store->get_block_count()} * kBlockSize);
  context_.pool.run_ranges(context_.store->get_block_count(), kMinBlockCount,
                           [&](size_t begin, size_t end, uint32_t thread_index) {
                             ThreadState& thread = *threads_[thread_index];
                             thread.scanner.scan_blocks(stage, thread.tools[stage.group_index], begin, end);
                           });
  uint64_t byte_count = 0;
  for (const std::unique_ptr<ThreadState>& thread : threads_) byte_count += thread->scanner.count_bytes();
  announcement_reservation_.set_bytes(byte_count);
}

// All requests precede all products in the pipeline, since the peers wait for them.
void StageRunner::multiply_waves(StageRun& run) {
  const uint32_t first_product = context_.map ? kTaskCount : 0;
  TaskPipeline pipeline(context_.pool, first_product + kTaskCount, [&](size_t index, uint32_t thread_index) {
    if (index < first_product) return write_requests(run, index, thread_index);
    process_requests(run, index - first_product, thread_index);
  });
  const WorkerGroup::IdleTask idle_task(context_.workers, [&] { return pipeline.run_next_task(); });
  const std::vector<bool>& peers = group_peers_[run.stage.group_index];
  pipeline.run_driver([&] {
    pipeline.release_tasks(first_product);
    for (Wave& wave : run.waves) {
      const Phase phase("requests");
      pipeline.finish_tasks(std::min(wave.end_task, first_product));
      wave.requests.emplace(context_, wave.end_task - wave.first_task, std::move(wave.request_sections), peers, peers);
    }
    for (Wave& wave : run.waves) {
      wave.requests.value().receive_sections();
      pipeline.release_tasks(first_product + wave.end_task);
    }
    for (Wave& wave : run.waves) {
      pipeline.finish_tasks(first_product + wave.end_task);
      if (run.is_index_full) return;
      send_replies(wave);
    }
  });
}

void StageRunner::repeat_products(StageRun& run) {
  while (run.is_index_full.exchange(false)) {
    reserve_index(std::max(uint64_t{context_.store->get_block_count()} * kBlockSize, context_.index.get_capacity()));
    context_.pool.run_tasks(kTaskCount,
                            [&](size_t task, uint32_t thread_index) { process_requests(run, task, thread_index); });
  }
  for (Wave& wave : run.waves) {
    if (!wave.replies) send_replies(wave);
  }
}

void StageRunner::send_replies(Wave& wave) {
  const TaskExchange& requests = wave.requests.value();
  wave.replies.emplace(context_, wave.end_task - wave.first_task, std::move(wave.reply_sections),
                       requests.get_origins(), requests.get_destinations());
  wave.requests.reset();
}

void StageRunner::receive_replies(StageRun& run) {
  const Phase phase("replies");
  TaskPipeline pipeline(context_.pool, kTaskCount, [&](size_t task, uint32_t thread_index) {
    ThreadState& thread = *threads_[thread_index];
    const Wave& wave = run.find_wave(task);
    get_lists(run.stage, task)
        .exports.apply_replies(context_, wave.replies.value().get_sections(task - wave.first_task),
                               thread.export_scratch, thread.totals);
  });
  const WorkerGroup::IdleTask idle_task(context_.workers, [&] { return pipeline.run_next_task(); });
  pipeline.run_driver([&] {
    for (Wave& wave : run.waves) {
      wave.replies.value().receive_sections();
      pipeline.release_tasks(wave.end_task);
    }
  });
}

void StageRunner::collect_announcements(uint32_t task, bool is_local, ThreadState& thread) {
  thread.announcements.clear();
  for (const std::unique_ptr<ThreadState>& finder : threads_) {
    const std::vector<Announcement>& announcements = finder->scanner.get_announcements(task, is_local);
    thread.announcements.insert(thread.announcements.end(), announcements.begin(), announcements.end());
  }
}

void StageRunner::write_requests(StageRun& run, uint32_t task, uint32_t thread_index) {
  ThreadState& thread = *threads_[thread_index];
  Wave& wave = run.find_wave(task);
  collect_announcements(task, false, thread);
  std::ranges::sort(thread.announcements, {}, &Announcement::component_hash);
  TaskSectionWriter& sections = wave.request_sections[thread_index];
  sections.select_task(task - wave.first_task);
  get_lists(run.stage, task)
      .exports.write_requests(context_, run.stage, thread.announcements, thread.export_scratch, sections,
                              thread.totals);
}

void StageRunner::process_requests(StageRun& run, uint32_t task, uint32_t thread_index) {
  if (run.has_product[task] || run.is_index_full) return;
  ThreadState& thread = *threads_[thread_index];
  Wave& wave = run.find_wave(task);
  collect_announcements(task, true, thread);
  TaskSectionWriter& sections = wave.reply_sections[thread_index];
  sections.select_task(task - wave.first_task);
  try {
    thread.processor.run_task(
        {run.stage, thread.tools[run.stage.group_index], get_lists(run.stage, task).ghosts, thread.announcements,
         wave.requests.value().get_sections(task - wave.first_task), sections},
        thread.totals);
  } catch (const BlockLimitReached&) {
    run.is_index_full = true;
    return;
  }
  run.has_product[task] = true;
  for (const std::unique_ptr<ThreadState>& finder : threads_) {
    for (const bool is_local : {false, true}) finder->scanner.get_announcements(task, is_local).clear();
  }
}

uint64_t StageRunner::count_entries() const {
  uint64_t count = 0;
  for (const std::unique_ptr<ThreadState>& thread : threads_) count += thread->totals.entry_count;
  return count;
}

}  // namespace paulimesh::layers

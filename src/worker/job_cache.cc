#include "worker/job_cache.h"

#include <algorithm>

#include "base/cancellation.h"
#include "base/heap_meter.h"
#include "circuit/job_file/job_reader.h"
#include "job/job_result.h"

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kUnusedLifetime{2};
constexpr uint64_t kRetainedMemoryDivisor = 100;

}  // namespace

JobCache::JobCache(WorkerContext& context) : context_(context), budget_(UINT64_MAX, &context.memory) {
  budget_.set_evictor([this](uint64_t /*byte_count*/) {
    const std::scoped_lock lock(mutex_);
    return std::erase_if(entries_, [](const auto& entry) { return entry.second.use_count() == 1; }) > 0;
  });
}

JobCache::~JobCache() { budget_.set_evictor(nullptr); }

std::shared_ptr<const CachedJob> JobCache::load_job(const std::string& job_id, uint64_t job_revision,
                                                    uint64_t max_bytes, const std::atomic<bool>* cancelled) {
  std::shared_ptr<Entry> entry;
  {
    const std::scoped_lock lock(mutex_);
    const std::pair key(job_id, job_revision);
    // The jobs of ended attempts, also this job's earlier revisions, must not take the memory that this one needs.
    if (context_.memory.get_used_bytes() > context_.memory.get_limit_bytes() / kRetainedMemoryDivisor)
      std::erase_if(entries_, [&](const auto& item) { return item.first != key && item.second.use_count() == 1; });
    auto& slot = entries_[key];
    if (!slot) slot = std::make_shared<Entry>();
    entry = slot;
  }
  const std::scoped_lock lock(entry->load_mutex);
  if (!entry->cached) {
    const UnreservedTaskScope task_scope(context_.arbiter);
    entry->reservation.reset();
    entry->reservation.emplace(entry->budget.emplace(max_bytes, &budget_));
    // Null during the fetch, so that no allocation of the transport fails for a cancellation.
    const std::atomic<bool>* parse_cancelled = nullptr;
    const auto fetch_and_parse_job = [&] {
      const std::string text = fetch_text(job_id, job_revision);
      parse_cancelled = cancelled;
      return parse_job(text, job_id);
    };
    const auto fill_entry = [&] {
      Job job = fetch_and_parse_job();
      std::vector<RunSelection> runs = list_runs(job);
      entry->cached = {std::move(job), std::move(runs)};
    };
    check_cancellation(cancelled);
    run_with_heap_meter(*entry->reservation, fill_entry, [&] { check_cancellation(parse_cancelled); });
    entry->cached->heap_bytes = entry->reservation->get_bytes();
  }
  return {entry, &*entry->cached};
}

bool JobCache::is_fetching_job(const std::string& job_id) {
  const std::scoped_lock lock(fetch_mutex_);
  return std::ranges::count(fetching_job_ids_, job_id) > 0;
}

std::string JobCache::fetch_text(const std::string& job_id, uint64_t job_revision) {
  // An allocation under the heap meter may evict caches, so it precedes the lock.
  std::list<std::string> new_job_ids{job_id};
  const auto position = new_job_ids.begin();
  {
    const std::scoped_lock lock(fetch_mutex_);
    fetching_job_ids_.splice(fetching_job_ids_.end(), new_job_ids);
  }
  const auto end_fetch = [position](JobCache* cache) {
    const std::scoped_lock lock(cache->fetch_mutex_);
    cache->fetching_job_ids_.erase(position);
  };
  const std::unique_ptr<JobCache, decltype(end_fetch)> fetch_guard(this, end_fetch);
  try {
    return context_.leader.fetch_job(job_id, job_revision);
  } catch (const std::runtime_error& error) {
    throw Interrupted(error.what());
  }
}

void JobCache::remove_unused_jobs() {
  std::vector<std::shared_ptr<Entry>> expired_entries;  // Destroyed without the lock.
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  for (auto& [key, entry] : entries_) {
    if (entry.use_count() > 1) entry->last_use_time = now;
    if (now - entry->last_use_time > kUnusedLifetime) expired_entries.push_back(std::move(entry));
  }
  std::erase_if(entries_, [](const auto& entry) { return entry.second == nullptr; });
}

}  // namespace paulimesh

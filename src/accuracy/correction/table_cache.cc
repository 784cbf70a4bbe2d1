#include "accuracy/correction/table_cache.h"

#include <algorithm>
#include <utility>

namespace paulimesh::correction {
namespace {

constexpr size_t kMaxEntryCount = 4;

}  // namespace

TableCache::TableCache(MemoryBudget& parent_budget) : budget_(UINT64_MAX, &parent_budget, MemoryUse::kCache) {
  budget_.set_evictor([this](uint64_t) {
    const std::scoped_lock lock(mutex_);
    return !std::exchange(entries_, {}).empty();
  });
}

std::shared_ptr<const RepetitionTables> TableCache::find_tables(const TableKey& key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find(entries_, key, &Entry::key);
  if (entry == entries_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, entry);
  return entry->tables;
}

void TableCache::add_tables(TableKey key, std::shared_ptr<const RepetitionTables> tables, uint64_t byte_count) {
  for (const ReferenceState& state : key.initial_states) byte_count += state.size() * sizeof(double);
  if (find_tables(key) || byte_count > budget_.get_free_bytes()) return;
  std::list<Entry> added;
  Entry& entry = added.emplace_back(budget_);
  entry.key = std::move(key);
  entry.tables = std::move(tables);
  try {
    // The mutex is not held, since a reservation can call the evictor.
    entry.reservation.set_bytes(byte_count);
  } catch (const LimitExceeded&) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  entries_.splice(entries_.begin(), added);
  if (entries_.size() > kMaxEntryCount) entries_.pop_back();
}

}  // namespace paulimesh::correction

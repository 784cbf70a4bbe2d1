#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "accuracy/correction/reference_model.h"
#include "accuracy/correction/table.h"
#include "base/buffer.h"

namespace paulimesh::correction {

// Everything that the tables of a repetition depend on.
struct TableKey {
  std::vector<std::vector<Operation>> operations;  // By step.
  ModeList program_modes;
  std::vector<ModeLayout> layouts;
  std::vector<ModePermutation> frames;
  std::vector<uint32_t> lags;
  std::vector<ReferenceState> initial_states;
  bool operator==(const TableKey&) const = default;
};

// Keeps the latest tables for the other cutoffs and observables of a job, which would build the same. Thread-safe.
class TableCache {
 public:
  // The tables are charged to `parent_budget` as a cache, and are evicted when a run needs the memory.
  explicit TableCache(MemoryBudget& parent_budget);
  TableCache(const TableCache&) = delete;
  TableCache& operator=(const TableCache&) = delete;
  ~TableCache() { budget_.set_evictor(nullptr); }

  // Returns null if there are none.
  std::shared_ptr<const RepetitionTables> find_tables(const TableKey& key);
  // Does nothing unless `byte_count` bytes are free.
  void add_tables(TableKey key, std::shared_ptr<const RepetitionTables> tables, uint64_t byte_count);

 private:
  struct Entry {
    explicit Entry(MemoryBudget& budget) : reservation(budget) {}
    Reservation reservation;
    TableKey key;
    std::shared_ptr<const RepetitionTables> tables;
  };

  MemoryBudget budget_;
  std::mutex mutex_;
  std::list<Entry> entries_;  // The most recently used first.
};

}  // namespace paulimesh::correction

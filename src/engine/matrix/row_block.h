#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/matrix/prefetch_pipeline.h"
#include "engine/matrix/term_list.h"

namespace paulimesh::matrix {

inline constexpr uint32_t kRowBitCount = 11;
inline constexpr uint32_t kMaxBlockRowCount = 1 << kRowBitCount;
// A source has many more entries than a leaf.
inline constexpr uint32_t kSourceBlockRowCount = 256;
inline constexpr uint32_t kWeightBitCount = 32 - kRowBitCount;

// Adds a weight times the operand of `column` to the sum of a row.
struct Entry {
  uint32_t column;
  uint32_t row : kRowBitCount;  // Within the block.
  uint32_t weight_index : kWeightBitCount;
};

// Consecutive rows, all of sources or all of leaves, with their entries in no particular order. The entries have two
// parts for each layer: those whose column is a source, and those whose column is a leaf.
struct RowBlock {
  [[nodiscard]] std::span<const Entry> get_entries(size_t layer) const {
    return {entries + offsets[2 * layer], entries + offsets[2 * layer + 2]};
  }
  // Those whose column is a source.
  [[nodiscard]] std::span<const Entry> get_source_entries(size_t layer) const {
    return {entries + offsets[2 * layer], entries + offsets[2 * layer + 1]};
  }

  size_t first_row = 0;
  uint32_t row_count = 0;
  Entry* entries = nullptr;
  size_t* offsets = nullptr;
};

// The blocks of all rows of a TermList, those of the sources first.
class RowBlockList {
 public:
  // The blocks have no entries yet.
  RowBlockList(MemoryBudget& budget, const TermList& terms, size_t layer_count)
      : source_count_(terms.source_count),
        source_block_count_((source_count_ + kSourceBlockRowCount - 1) / kSourceBlockRowCount),
        part_count_(2 * layer_count),
        offsets_(budget),
        entries_(budget) {
    for (size_t row = 0; row < terms.size(); row += blocks_.back().row_count) {
      const size_t row_count = row < source_count_ ? std::min<size_t>(kSourceBlockRowCount, source_count_ - row)
                                                   : std::min<size_t>(kMaxBlockRowCount, terms.size() - row);
      blocks_.push_back({row, static_cast<uint32_t>(row_count)});
    }
    offsets_.assign_zeros(blocks_.size() * (part_count_ + 1));
    for (size_t block = 0; block < blocks_.size(); ++block)
      blocks_[block].offsets = &offsets_[block * (part_count_ + 1)];
  }

  [[nodiscard]] size_t size() const { return blocks_.size(); }
  [[nodiscard]] size_t get_source_block_count() const { return source_block_count_; }
  const RowBlock& operator[](size_t index) const { return blocks_[index]; }
  RowBlock& operator[](size_t index) { return blocks_[index]; }

  // Gives the blocks from `first_block` on their entries, once. `list_entries(task, add_entry)` is called twice for
  // each task, and calls `add_entry(term, part, column, weight_index)` for the same entries.
  template <typename EntryLister>
  void distribute_entries(const MatrixContext& context, size_t first_block, size_t task_count,
                          const EntryLister& list_entries) {
    const size_t task_part_count = (blocks_.size() - first_block) * part_count_;
    const MappedArray<size_t> positions(context.budget, task_count * task_part_count);
    const auto visit_entries = [&](const auto& visit_entry) {
      context.pool.run_tasks(task_count, [&](size_t task, uint32_t) {
        size_t* const task_positions = positions.data() + task * task_part_count;
        list_entries(task, [&](size_t term, size_t part, uint32_t column, uint32_t weight_index) {
          const bool is_source = term < source_count_;
          const size_t leaf = term - source_count_;
          const size_t block = is_source ? term / kSourceBlockRowCount : source_block_count_ + leaf / kMaxBlockRowCount;
          const auto row = static_cast<uint32_t>(is_source ? term % kSourceBlockRowCount : leaf % kMaxBlockRowCount);
          visit_entry(task_positions[(block - first_block) * part_count_ + part], Entry{column, row, weight_index});
        });
      });
    };
    visit_entries([](size_t& count, const Entry&) { ++count; });
    size_t entry_count = 0;
    for (size_t part = 0; part < task_part_count; ++part) {
      size_t* const offsets = blocks_[first_block + part / part_count_].offsets + part % part_count_;
      offsets[0] = entry_count;
      for (size_t task = 0; task < task_count; ++task)
        entry_count += std::exchange(positions[task * task_part_count + part], entry_count);
      offsets[1] = entry_count;
    }
    entries_.assign_zeros(entry_count);
    Entry* const entries = entries_.data();
    visit_entries([entries](size_t& position, const Entry& entry) { entries[position++] = entry; });
    for (RowBlock& block : std::span(blocks_).subspan(first_block)) block.entries = entries;
  }

 private:
  size_t source_count_;
  size_t source_block_count_;
  size_t part_count_;
  std::vector<RowBlock> blocks_;
  Buffer<size_t> offsets_;
  MappedArray<Entry> entries_;
};

}  // namespace paulimesh::matrix

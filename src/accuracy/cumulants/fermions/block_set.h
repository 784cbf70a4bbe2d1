#pragma once

#include <span>
#include <vector>

#include "accuracy/cumulants/fermions/block_index.h"
#include "accuracy/cumulants/fermions/couplings.h"
#include "base/thread_pool.h"
#include "engine/state/engine_options.h"

namespace paulimesh::cumulants::fermions {

// Blocks that are looked up together, so that their cache misses overlap.
struct BlockBatch {
  struct Item {
    uint32_t source = 0;
    float factor = 0;
    uint32_t detail = 0;  // For the caller's use.
  };

  explicit BlockBatch(MemoryBudget& budget)
      : blocks(budget), items(budget), keys(budget), patterns(budget), buckets(budget), rows(budget) {}

  [[nodiscard]] size_t size() const { return blocks.size(); }
  [[nodiscard]] bool is_full() const { return size() >= 512; }
  void clear() {
    blocks.clear();
    items.clear();
  }
  void add_block(const Block& block, size_t source, float factor, uint32_t detail = 0) {
    blocks.push_back(block);
    items.push_back({static_cast<uint32_t>(source), factor, detail});
  }
  // Adds the branches of `block` under the quadratic gates, with their angles as factors.
  void add_hop_branches(const Couplings& couplings, const Block& block, size_t source) {
    couplings.visit_hop_branches(block,
                                 [&](const Block& branch, const Hop& hop) { add_block(branch, source, hop.angle); });
  }

  Buffer<Block> blocks;
  Buffer<Item> items;
  // Set by BlockSet::find_rows.
  Buffer<BlockKey> keys;
  Buffer<uint64_t> patterns;
  Buffer<BlockIndex::Position> buckets;
  Buffer<SignedRow> rows;
};

// A growing set of orbits of pairs and quartets. Row 0 holds no block.
class BlockSet {
 public:
  // `group` and `hashes` must outlive the set.
  BlockSet(std::span<const ModePermutation> group, const ModeHashes& hashes, InstructionSet instruction_set,
           MemoryBudget& budget);

  [[nodiscard]] size_t get_row_count() const { return blocks_.size(); }
  [[nodiscard]] std::span<const ModePermutation> get_group() const { return group_; }
  [[nodiscard]] const Block& get_block(size_t row) const { return blocks_[row]; }
  [[nodiscard]] BlockKey get_key(size_t row) const { return keys_[row]; }
  [[nodiscard]] const PairIndex& get_pair_index() const { return pair_index_; }

  void find_rows(BlockBatch& batch) const;
  // `block` has an absent orbit. Searches find it after update_index.
  void append_block(Block block, BlockKey key);
  void update_index();

 private:
  std::span<const ModePermutation> group_;
  const ModeHashes& hashes_;
  InstructionSet instruction_set_;
  Buffer<Block> blocks_;  // Bit 0 of each one's key is 0.
  Buffer<BlockKey> keys_;
  size_t indexed_count_ = 1;
  BlockIndex index_;
  PairIndex pair_index_;
};

// Divides rows into chunks, which do not depend on the number of threads, and gives each thread a BlockBatch.
class ChunkRunner {
 public:
  static constexpr size_t kChunkSize = 512;
  struct Chunk {
    size_t index = 0;
    size_t begin = 0;
    size_t end = 0;
    uint32_t thread_index = 0;
  };

  ChunkRunner(ThreadPool& pool, MemoryBudget& budget);

  [[nodiscard]] ThreadPool& get_pool() const { return pool_; }
  static size_t count_chunks(size_t row_count, size_t chunk_size = kChunkSize) {
    return (row_count + chunk_size - 1) / chunk_size;
  }
  // Calls `process(chunk, batch)` with an empty batch for the rows from `first_row` to `end_row`.
  void run_chunks(size_t first_row, size_t end_row, const std::function<void(const Chunk&, BlockBatch&)>& process,
                  size_t chunk_size = kChunkSize);

 private:
  struct alignas(kCacheLineBytes) ThreadBatch {
    BlockBatch batch;
  };

  ThreadPool& pool_;
  std::vector<ThreadBatch> batches_;
};

// Calls `add_blocks(row)` for each row of `chunk`. Whenever that has filled `batch`, it looks the blocks up in `set`,
// calls `consume(index)` for each and empties the batch.
template <typename Producer, typename Consumer>
void process_in_batches(const BlockSet& set, const ChunkRunner::Chunk& chunk, BlockBatch& batch,
                        const Producer& add_blocks, const Consumer& consume) {
  for (size_t row = chunk.begin; row < chunk.end; ++row) {
    add_blocks(row);
    if (!batch.is_full() && row + 1 != chunk.end) continue;
    set.find_rows(batch);
    for (size_t index = 0, count = batch.size(); index < count; ++index) consume(index);
    batch.clear();
  }
}

}  // namespace paulimesh::cumulants::fermions

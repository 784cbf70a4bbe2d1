#include "accuracy/cumulants/fermions/block_set.h"

#include <algorithm>

#include "accuracy/cumulants/fermions/fermion_kernels.h"

namespace paulimesh::cumulants::fermions {

BlockSet::BlockSet(std::span<const ModePermutation> group, const ModeHashes& hashes, InstructionSet instruction_set,
                   MemoryBudget& budget)
    : group_(group),
      hashes_(hashes),
      instruction_set_(instruction_set),
      blocks_(budget),
      keys_(budget),
      index_(budget),
      pair_index_(group.front().images.size(), budget) {
  blocks_.push_back({});
  keys_.push_back(0);
}

void BlockSet::find_rows(BlockBatch& batch) const {
  get_fermion_kernels(instruction_set_).find_rows(hashes_, index_, batch);
}

void BlockSet::append_block(Block block, BlockKey key) {
  if (key % 2 != 0) std::swap(block.modes[0], block.modes[1]);
  if (block.is_pair()) pair_index_.insert_orbit(group_, block, static_cast<uint32_t>(blocks_.size()));
  blocks_.push_back(block);
  keys_.push_back(key & ~BlockKey{1});
}

void BlockSet::update_index() {
  if (keys_.size() > index_.get_capacity()) {
    index_.reset_buckets(keys_.size());
    indexed_count_ = 1;
  }
  index_.insert_keys({keys_.data(), keys_.size()}, indexed_count_);
  indexed_count_ = keys_.size();
}

ChunkRunner::ChunkRunner(ThreadPool& pool, MemoryBudget& budget) : pool_(pool) {
  for (uint32_t thread = 0; thread < pool.get_thread_count(); ++thread) batches_.push_back({BlockBatch(budget)});
}

void ChunkRunner::run_chunks(size_t first_row, size_t end_row,
                             const std::function<void(const Chunk&, BlockBatch&)>& process, size_t chunk_size) {
  pool_.run_tasks(count_chunks(end_row - first_row, chunk_size), [&](size_t index, uint32_t thread_index) {
    check_cancellation(pool_.get_cancellation_flag());
    const size_t begin = first_row + index * chunk_size;
    BlockBatch& batch = batches_[thread_index].batch;
    batch.clear();
    process({index, begin, std::min(begin + chunk_size, end_row), thread_index}, batch);
  });
}

}  // namespace paulimesh::cumulants::fermions

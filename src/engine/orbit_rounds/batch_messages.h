#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <string_view>
#include <vector>

#include "engine/orbit_rounds/shard_state.h"
#include "engine/peers/worker_group.h"

namespace paulimesh {

// The sections that a worker sends, or those that it receives, about one stage of a batch of shards. The bytes of a
// peer have the shard, the byte count and the bytes of each section.
class BatchMessages {
 public:
  using SectionVisitor = std::function<void(uint32_t shard, const ShardSection& section)>;

  BatchMessages(size_t peer_count, MemoryBudget& budget);

  // Threads may call it concurrently.
  void add_section(uint32_t shard, const ShardSection& section);
  [[nodiscard]] std::string_view get_bytes(size_t peer) const { return {peers_[peer].data(), peers_[peer].size()}; }
  [[nodiscard]] size_t get_byte_count() const;
  void add_bytes(size_t peer, std::string_view bytes);
  void visit_sections(const SectionVisitor& visit_section) const;
  void release_memory();

 private:
  std::mutex mutex_;  // Guards `peers_` in add_section.
  std::vector<Buffer<char>> peers_;
};

}  // namespace paulimesh

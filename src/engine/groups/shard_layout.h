#pragma once

#include <cstdint>

#include "engine/support/arithmetic.h"

namespace paulimesh {

// Divides the cosets of a round group into shards, the units of parallel work. One thread of one worker rotates all
// pairs of a shard. The layout changes no bit of a result.
//
// A coset with several frames is mapped to itself by a symmetry, so several of its strings share a stored term. Such
// cosets have shards of their own, which are called symmetric.
struct ShardLayout {
  uint32_t worker_count = 1;
  uint32_t regular_count = 1;  // For each worker, as is the next. Both are powers of two, or the next is 0.
  uint32_t symmetric_count = 0;

  [[nodiscard]] uint32_t get_local_count() const { return regular_count + symmetric_count; }
  [[nodiscard]] uint32_t get_shard_count() const { return worker_count * get_local_count(); }
  [[nodiscard]] uint32_t get_owner(uint32_t shard) const { return shard / get_local_count(); }
  [[nodiscard]] uint32_t get_local_index(uint32_t shard) const { return shard % get_local_count(); }
  [[nodiscard]] bool is_symmetric(uint32_t shard) const { return get_local_index(shard) >= regular_count; }
  [[nodiscard]] uint32_t choose_shard(uint32_t owner, uint64_t coset_hash, bool has_several_frames) const {
    const auto hash = static_cast<uint32_t>(mix_bits(coset_hash));
    return owner * get_local_count() +
           (has_several_frames ? regular_count + (hash & (symmetric_count - 1)) : hash & (regular_count - 1));
  }
  bool operator==(const ShardLayout&) const = default;
};

}  // namespace paulimesh

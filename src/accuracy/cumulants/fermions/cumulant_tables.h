#pragma once

#include <array>
#include <cstdint>

#include "accuracy/cumulants/fermions/block_index.h"
#include "accuracy/cumulants/fermions/block_set.h"
#include "accuracy/cumulants/reference_state.h"
#include "base/thread_pool.h"
#include "engine/matrix/mapped_array.h"

namespace paulimesh::cumulants::fermions {

// Lanes with a sign bit, 5 exponent bits and 10 mantissa bits. Exponent 0 is only used for the value 0.
struct alignas(32) HalfLanes {
  // A sign-extended value is shifted left by kShift, masked with kMask, read as a float and multiplied by kScale.
  static constexpr int kShift = 13;
  static constexpr uint32_t kMask = 0x8fffe000;
  static constexpr float kScale = 0x1p100F;

  std::array<int16_t, kLaneCount> values;
};

// The cumulants at each lag, and their hop sums: the sum of angle x cumulant over a block's branches under the
// quadratic gates of a period. Hop sums are also stored for the branches of the stored blocks, so none is missing.
struct CumulantTables {
  // `history` has the cumulants of each row of `blocks`.
  CumulantTables(const BlockSet& blocks, Buffer<Lanes> history, const Couplings& period, ThreadPool& pool,
                 MemoryBudget& budget);

  PairIndex pair_index;
  Buffer<Lanes> pair_cumulants;
  Buffer<Lanes> pair_hop_sums;
  BlockIndex quartet_index;
  matrix::MappedArray<HalfLanes> quartet_cumulants;
  // Its first rows are those of `quartet_index`.
  BlockIndex hop_sum_index;
  matrix::MappedArray<HalfLanes> quartet_hop_sums;
  // For the rows of `quartet_index`, kRemainderScale times the rounding errors of their hop sums.
  static constexpr float kRemainderScale = 2048;
  matrix::MappedArray<HalfLanes> hop_sum_remainders;
};

}  // namespace paulimesh::cumulants::fermions

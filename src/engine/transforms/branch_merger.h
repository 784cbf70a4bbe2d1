#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <mutex>
#include <span>
#include <string_view>
#include <vector>

#include "engine/operator/worker_operator.h"

namespace paulimesh {

// A sum in units of 2^-80, which does not depend on the order of the addends. Its range of 2^47 exceeds the 1-norm of
// any operator within kMaxScaledNorm.
class WideSum {
 public:
  void add_value(double value) { units_ += static_cast<__uint128_t>(static_cast<__int128_t>(value * 0x1p80)); }
  void add_sum(const WideSum& other) { units_ += other.units_; }
  [[nodiscard]] double get_value() const { return static_cast<double>(static_cast<__int128_t>(units_)) * 0x1p-80; }
  // Collective. Replaces the sum with the total over all workers.
  void sum_over_workers(WorkerGroup& workers);

 private:
  __uint128_t units_ = 0;
};

// Term records, and their number.
struct RecordBatch {
  std::string_view records;
  uint64_t count = 0;
};

// Adds the branches of amplitude damping to this worker's terms. A string can receive any number of them, so they are
// summed apart from its coefficient until all have arrived.
class BranchMerger {
 public:
  explicit BranchMerger(WorkerOperator& state);

  // Stores absent strings with coefficient 0. A branch to a string that was absent before the first call is truncated
  // unless it exceeds the cutoff.
  void collect_branches(std::span<const RecordBatch> batches);
  void add_sums_to_coefficients();

 private:
  struct Target {
    WideSum sum;
    bool is_new = false;
  };
  struct alignas(kCacheLineBytes) Shard {
    std::mutex mutex;  // Guards `targets`, and the lookup and insertion of the keys whose hash selects the shard.
    boost::unordered_flat_map<TermId, Target> targets;
  };

  void collect_branch(const PackedKey& key, double value, uint32_t thread_index);

  WorkerOperator& state_;
  std::vector<Shard> shards_;
  Reservation reservation_;
};

}  // namespace paulimesh

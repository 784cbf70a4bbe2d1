#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "engine/support/arithmetic.h"
#include "engine/support/buffer.h"
#include "engine/support/flat_map.h"

namespace paulimesh {

// Identifies the rotation of a pair with a positive angle.
struct WeightKey {
  int64_t attenuation_change = 0;  // The attenuation of the second string, less that of the first.
  uint64_t angle_index = 0;
  bool operator==(const WeightKey&) const = default;
  [[nodiscard]] uint64_t get_hash() const { return (attenuation_change + angle_index) * 0x9e3779b97f4a7c15; }
};

// The rotation of two stored values: the tangent of the angle times the ratio of their deferred cosines.
struct PairWeights {
  double first_from_second = 0;
  double second_from_first = 0;
  double sine = 0;
  WeightKey key;
};

// Numbers the distinct rotations of a round group, which are few. Threads may use it concurrently.
class WeightDictionary {
 public:
  // `angles` must outlive the dictionary.
  WeightDictionary(std::span<const GateConstants> angles, MemoryBudget& budget);

  // Must precede the use of a thread index below `thread_count`.
  void add_threads(uint32_t thread_count);
  uint32_t encode_weights(const WeightKey& key, uint32_t thread_index) {
    return thread_codes_[thread_index].codes.find_or_add(key, [&] { return add_weights(key); });
  }
  // Covers the codes that the calling thread has seen.
  [[nodiscard]] const PairWeights* get_weights() const { return weights_.load(std::memory_order_acquire); }

 private:
  struct alignas(kCacheLineBytes) ThreadCodes {
    FlatMap<WeightKey> codes;
  };

  uint32_t add_weights(const WeightKey& key);

  std::span<const GateConstants> angles_;
  MemoryBudget& budget_;
  std::deque<ThreadCodes> thread_codes_;
  std::atomic<const PairWeights*> weights_ = nullptr;
  std::mutex mutex_;  // Guards the members below.
  FlatMap<WeightKey> codes_;
  std::vector<Buffer<PairWeights>> arrays_;  // The last is current; other threads may still read the earlier ones.
  uint32_t code_count_ = 0;
};

}  // namespace paulimesh

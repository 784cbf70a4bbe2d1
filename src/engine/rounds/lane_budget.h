#pragma once

#include <cstdint>

#include "engine/memory_budget.h"

namespace paulimesh {

// The waves that are in progress at once. One computes while the messages of the others are in transit.
inline constexpr uint32_t kConcurrentWaveCount = 3;

// Decides how much memory a worker's lanes and messages may take, and how many candidates that allows.
class LaneBudget {
 public:
  explicit LaneBudget(MemoryBudget& parent) : parent_(parent), budget_(UINT64_MAX, &parent) {}

  [[nodiscard]] MemoryBudget& get_budget() { return budget_; }
  void set_worker_count(uint32_t worker_count) { worker_count_ = worker_count; }
  // A soft limit on the bytes of get_budget().
  [[nodiscard]] uint64_t get_allowance() const;
  [[nodiscard]] bool is_exceeded() const { return budget_.get_used_bytes() > get_allowance(); }
  [[nodiscard]] uint64_t get_candidate_limit() const;
  [[nodiscard]] uint64_t get_wave_size() const;
  // The number of waves whose new terms surely leave room for lanes of the present size.
  [[nodiscard]] uint64_t get_safe_wave_count() const;

  // Updates the estimate of the memory for each candidate. Returns whether the wave took more than its share.
  // Lanes keep the capacity of earlier waves, so only new lanes give a measurement.
  bool record_wave(uint64_t candidate_count, uint64_t byte_count, bool has_new_lanes);
  // Returns freed memory to the system, if the terms may need it.
  void trim_heap() const;

 private:
  MemoryBudget& parent_;
  MemoryBudget budget_;
  uint32_t worker_count_ = 1;
  double candidate_bytes_ = 400;
};

}  // namespace paulimesh

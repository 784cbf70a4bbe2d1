#pragma once

#include <cstdint>

#include "base/memory_budget.h"

namespace paulimesh {

// The exchange batches that are in progress at once. One computes while the messages of the others are in transit.
inline constexpr uint32_t kConcurrentExchangeBatchCount = 3;

// Decides how much memory a worker's term batches and messages may take, and how many candidates that allows.
class TermBatchBudget {
 public:
  explicit TermBatchBudget(MemoryBudget& parent) : parent_(parent), budget_(UINT64_MAX, &parent) {}

  [[nodiscard]] MemoryBudget& get_budget() { return budget_; }
  void set_worker_count(uint32_t worker_count) { worker_count_ = worker_count; }
  // A soft limit on the bytes of get_budget().
  [[nodiscard]] uint64_t get_allowance() const;
  [[nodiscard]] bool is_exceeded() const { return budget_.get_used_bytes() > get_allowance(); }
  [[nodiscard]] uint64_t get_candidate_limit() const;
  [[nodiscard]] uint64_t get_exchange_batch_size() const;
  // The number of exchange batches whose new terms surely leave room for term batches of the present size.
  [[nodiscard]] uint64_t get_safe_exchange_batch_count() const;

  // Updates the estimate of the memory for each candidate. Returns whether the exchange batch took more than its share.
  // Term batches keep the capacity of earlier exchange batches, so only new term batches give a measurement.
  bool record_exchange_batch(uint64_t candidate_count, uint64_t byte_count, bool has_new_term_batches);
  // Returns freed memory to the system, if the terms may need it.
  void trim_heap() const;

 private:
  MemoryBudget& parent_;
  MemoryBudget budget_;
  uint32_t worker_count_ = 1;
  double candidate_bytes_ = 400;
};

}  // namespace paulimesh

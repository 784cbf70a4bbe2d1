#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/peers/worker_group.h"
#include "engine/rounds/exchange_batch_runner.h"

namespace paulimesh {

// Divides the candidates of a crossing round into term batches and exchange batches that are the same on all workers.
//
// A term batch holds components with one number of crossing gates, so an exchange batch takes only as many exchanges as
// its own term batches need, and every worker knows that number in advance.
class ExchangeBatchPlanner {
 public:
  // Collective.
  ExchangeBatchPlanner(WorkerGroup& workers, const TermBatchBudget& term_batch_budget,
                       const CrossingHistogram& histogram, uint32_t thread_count);

  [[nodiscard]] const TermBatchLayout& get_layout() const { return layout_; }
  [[nodiscard]] bool is_finished() const { return next_term_batch_ == crossing_counts_.size(); }
  // Collective. Returns the next exchange batches, which refer to this object, or nothing if any worker passes
  // `requests_split` and the term batches do not all fit the memory at once. `term_batch_sizes` has this worker's
  // candidate count for every term batch.
  std::optional<std::vector<ExchangeBatch>> plan_exchange_batches(std::span<const uint64_t> term_batch_sizes,
                                                                  bool requests_split);

 private:
  ExchangeBatch take_exchange_batch(std::span<const uint64_t> term_batch_sizes, size_t term_batch_count);

  WorkerGroup& workers_;
  const TermBatchBudget& term_batch_budget_;
  TermBatchLayout layout_;
  std::vector<uint32_t> crossing_counts_;  // By term batch.
  uint64_t exchange_batch_count_ = 0;      // For the worker that needs most, if its term batches are equal.
  uint32_t next_term_batch_ = 0;
};

}  // namespace paulimesh

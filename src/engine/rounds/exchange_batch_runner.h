#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "engine/operator/worker_operator.h"
#include "engine/rounds/candidate_list.h"
#include "engine/rounds/term_batch_budget.h"

namespace paulimesh {

// Consecutive term batches of a crossing round that share their messages. Equal on all workers, except for
// candidate_count.
struct ExchangeBatch {
  uint32_t first_term_batch = 0;
  std::span<const uint32_t> crossing_counts;  // Of each term batch's gate lists, in descending order.
  uint64_t candidate_count = 0;
};

// Runs one exchange batch at a time. Each call returns once it has sent its messages, so that the caller can advance
// other exchange batches while they are in transit. All workers must call their runners in the same order.
class ExchangeBatchRunner {
 public:
  ExchangeBatchRunner(WorkerOperator& state, const CandidateList& candidates, TermBatchBudget& term_batch_budget);

  [[nodiscard]] bool is_idle() const { return active_term_batches_.empty(); }
  // `context` must outlive the exchange batch.
  void start_exchange_batch(const RoundContext& context, const ExchangeBatch& exchange_batch);
  // Waits for the exchange batch's next messages, and processes them.
  void advance_exchange_batch();
  void release_term_batches() { term_batches_.clear(); }

 private:
  using TermBatchTask = std::function<void(TermBatch& term_batch, size_t term_batch_index, Workspace& workspace)>;

  // For each active term batch: calls `prepare_term_batch`, runs its local gates, and writes the requests of its next
  // crossing gate.
  void advance_term_batches(const TermBatchTask& prepare_term_batch);
  void send_requests();
  void serve_requests();
  void finish_exchange_batch();

  WorkerOperator& state_;
  const CandidateList& candidates_;
  TermBatchBudget& term_batch_budget_;
  MemoryBudget budget_;
  std::deque<TermBatch> term_batches_;
  Reservation message_bytes_;

  const RoundContext* context_ = nullptr;
  ExchangeBatch exchange_batch_;
  std::vector<TermBatch*> active_term_batches_;  // Those with a crossing gate at crossing_index_.
  uint32_t crossing_index_ = 0;
  bool awaits_replies_ = false;
  std::vector<bool> requested_peers_;
  PendingExchange exchange_;
  bool has_new_term_batches_ = false;
  uint64_t peak_bytes_ = 0;
};

}  // namespace paulimesh

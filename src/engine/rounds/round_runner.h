#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "engine/operator/worker_operator.h"
#include "engine/rounds/candidate_list.h"
#include "engine/rounds/exchange_batch_runner.h"
#include "engine/rounds/term_batch_budget.h"

namespace paulimesh {

// Applies rounds to a worker's terms: it forms the term batches, and runs them on the threads or in exchange batches.
class RoundRunner {
 public:
  explicit RoundRunner(WorkerOperator& state);

  // Collective.
  void run_round(const ScalingSpan& scaling_span, const RoundTable& round, bool is_backward);

 private:
  void run_gates(const ScalingSpan& scaling_span, const RoundTable& round, GateRange gates, bool is_backward);
  // These return false, and change no term, if the range of gates has to be split.
  bool run_local_gates(const RoundContext& context, const ComponentHash& components, uint64_t candidate_count);
  bool run_crossing_gates(const RoundContext& context, const ComponentHash& components);
  [[nodiscard]] bool needs_split(const RoundContext& context, std::span<const uint64_t> term_batch_sizes) const;
  void run_exchange_batches(const RoundContext& context, std::span<const ExchangeBatch> exchange_batches);
  void release_term_batches();

  WorkerOperator& state_;
  TermBatchBudget term_batch_budget_;
  CandidateList candidates_;
  std::deque<TermBatch> local_term_batches_;
  std::deque<ExchangeBatchRunner> exchange_batch_runners_;
};

}  // namespace paulimesh

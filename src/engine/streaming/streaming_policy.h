#pragma once

#include <cstdint>

#include "engine/operator/round_executor.h"
#include "engine/streaming/mode_order.h"

namespace paulimesh {

// Decides whether this worker prefers streamed rounds to rounds through the index. It affects no bit of a result.
class StreamingPolicy {
 public:
  StreamingPolicy(WorkerOperator& state, const Program& program, const EngineOptions& options)
      : state_(state), program_(program), options_(options) {}

  [[nodiscard]] bool prefers_identity_order() const;
  [[nodiscard]] bool accepts_key_width(const ModeOrder& order) const;

  void start_step(const StepDescription& step);
  // Whether the step can be streamed. The result is equal on all workers.
  [[nodiscard]] bool supports_streaming() const;
  [[nodiscard]] bool prefers_streaming(const ScalingSpan& first_span, bool has_buckets) const;
  // Tells that the operator has too many modes, so that a larger one is not tried.
  void reject_operator() { rejected_term_count_ = step_.term_count; }
  // Tells that the table is needed between two steps.
  void record_table_request() { has_table_request_ = true; }

 private:
  WorkerOperator& state_;
  const Program& program_;
  const EngineOptions& options_;
  StepDescription step_;
  double branch_density_ = 1;  // Branches for each term and operation in the previous step.
  bool has_table_request_ = false;
  bool is_table_read_ = false;  // Whether corrections needed the table after the previous step.
  uint64_t rejected_term_count_ = UINT64_MAX;
};

}  // namespace paulimesh

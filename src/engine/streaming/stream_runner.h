#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "engine/streaming/stream_workspace.h"
#include "engine/worker_operator.h"

namespace paulimesh {

// Applies rounds to the terms of a single worker without the table's index, with the bits of RoundRunner.
//
// Between two such streamed rounds, the terms lie in buckets of whole connected components of the next round. A thread
// reads a bucket, rotates and scales its terms in its cache, and distributes them among the buckets of the round after
// that, in the chunks that it has read. The terms are thus read and written once in a round, and never at random.
class StreamRunner {
 public:
  StreamRunner(WorkerOperator& state, const Program& program, const EngineOptions& options)
      : state_(state), program_(program), options_(options) {}

  // Decides whether the step's rounds are streamed. `branch_count` is the run's total so far.
  void start_step(std::span<const Operation> operations, bool is_backward, uint64_t branch_count, uint64_t term_count);
  // Returns false if RoundRunner has to apply the round. Otherwise the table is invalid until the last of consecutive
  // rounds is applied.
  bool run_round(const ScalingSpan& scaling_span, const RoundTable& round);
  // Returns false if the scaling pass has to run. Otherwise the last round has done its work, apart from the
  // evaluation, which this function adds.
  bool finish_scaling(const ScalingContext& context);

  // False between two streamed rounds.
  [[nodiscard]] bool is_table_valid() const { return !bucket_hash_; }

 private:
  [[nodiscard]] bool supports_step() const;
  [[nodiscard]] bool is_streaming_faster(const ScalingSpan& first_span) const;
  void read_table(const Round& round);
  void run_pass(const RoundContext& context, const StreamedPass& pass);
  void start_output(const StreamTarget& target);
  void finish_output(const StreamTarget& target);
  [[nodiscard]] uint32_t choose_bucket_count(uint64_t term_count) const;
  [[nodiscard]] bool has_memory_for_keys(uint64_t term_count) const;
  [[nodiscard]] bool has_oversized_bucket() const;

  WorkerOperator& state_;
  const Program& program_;
  const EngineOptions& options_;

  std::span<const Operation> operations_;
  bool is_backward_ = false;
  std::optional<bool> streams_step_;  // Unset until the step's first round.
  bool has_scaled_terms_ = false;
  uint64_t step_branch_count_ = 0;  // These two are from the start of the step.
  uint64_t step_term_count_ = 0;
  double branch_density_ = 1;  // Branches for each term and operation in the previous step.

  std::deque<StreamWorkspace> workspaces_;
  std::vector<StreamedRound> span_rounds_;   // The applied rounds of the present scaling span.
  std::optional<NibbleMatrix> bucket_hash_;  // Set while the terms lie in buckets.
  std::vector<uint64_t> bucket_sizes_;
  uint64_t term_count_ = 0;
  double growth_ = 2;  // Of the term count in the last round.
};

}  // namespace paulimesh

#pragma once

#include <utility>

#include "engine/operator/round_executor.h"
#include "engine/operator/table_term_set.h"
#include "engine/rounds/round_runner.h"
#include "engine/streaming/bucket_term_set.h"
#include "engine/streaming/stream_runner.h"

namespace paulimesh {

// RoundPath::kSingleRounds: each round is streamed or applied through the index, with the same bits.
class SingleRoundExecutor final : public RoundExecutor {
 public:
  SingleRoundExecutor(const Program& program, const EngineOptions& options, WorkerOperator& terms)
      : terms_(terms), rounds_(terms), streams_(terms, program, options) {}

  void start_step(const StepDescription& step) override;
  void run_group(const ScalingSpan& scaling_span, size_t first_round, size_t end_round, size_t position) override;
  void scale_terms(ScalingContext context, const std::optional<ScalingKey>& key) override;
  void report_resources(StepTotals& /*totals*/) const override {}
  void finish_span(const StepTotals& /*totals*/, bool /*precedes_rounds*/) override {}

  void clear_terms() override;
  void restore_table() override { streams_.restore_table(); }
  void release_cache() override { streams_.get_terms().restore_table(); }
  void prepare_move(uint64_t expected_count) override;
  void create_empty_buckets(std::span<const Mode> even_modes) override {
    streams_.get_terms().create_empty_buckets(even_modes);
  }
  [[nodiscard]] uint64_t get_cache_bytes() const override { return 0; }
  [[nodiscard]] ModeList list_streamed_modes() const override;
  // The first task of an indexed round would take all of its work, however much the operator grows.
  [[nodiscard]] bool has_short_tasks(uint64_t max_term_count) const override {
    return has_buckets() && streams_.get_terms().get_term_count() <= max_term_count;
  }
  TermSet& get_term_set() override;

 private:
  [[nodiscard]] bool has_buckets() const { return streams_.get_terms().has_terms(); }
  // See StreamRunner::defers_sweep.
  void sweep_scaled_terms(const ScalingContext& context);

  WorkerOperator& terms_;
  RoundRunner rounds_;
  StreamRunner streams_;
  TableTermSet table_terms_{terms_};
  BucketTermSet bucket_terms_{terms_, streams_.get_terms()};
  bool is_backward_ = false;
  std::pair<ScalingKey, bool> latest_scaling_;  // With the direction of its step.
};

}  // namespace paulimesh

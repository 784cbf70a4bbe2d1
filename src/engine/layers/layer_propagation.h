#pragma once

#include <atomic>
#include <memory>

#include "engine/cutoff_propagation.h"
#include "engine/layers/switch_criterion.h"

namespace paulimesh {

// The later steps of a large run with a cutoff, under the layer rule of docs/layer-rule.md. It starts from the terms of
// a CutoffPropagation or from a checkpoint, and advance_step applies all growth steps of one period.
class LayerPropagation final : public Propagation {
 public:
  LayerPropagation(std::shared_ptr<const Program> program, layers::LayerPlan plan, const EngineOptions& options,
                   MemoryBudget& budget);
  ~LayerPropagation() override;

  // Returns whether save_state has written this state.
  [[nodiscard]] static bool is_own_state(std::string_view state);
  // Like restore_state and import_terms, for a propagation at the end of a period. join_workers must follow.
  void adopt_terms(std::unique_ptr<CutoffPropagation> propagation);

  [[nodiscard]] bool is_change_excessive() const { return gain_monitor_.is_change_excessive(); }
  // The reverse of adopt_terms, for a new `propagation`. This object can then only be destroyed.
  void return_terms(CutoffPropagation& propagation);
  // Runs `action`, and reports an exhausted limit as the refusal of the next step.
  void refuse_on_limit(const std::function<void()>& action);

  using Propagation::compute_digest;
  using Propagation::load_observable;
  // Throws std::logic_error, since the first steps have the rule of single gates.
  void load_observable(uint32_t rank) override;
  void join_workers(Communicator* communicator, std::span<const double> shares) override;
  // Only the number of each worker's partitions counts, as its share.
  void join_workers(Communicator* communicator, const PartitionMap& map) override;
  void advance_step() override;
  // Takes effect at the next period.
  void set_thread_count(uint32_t thread_count) override { thread_count_ = std::max(thread_count, 1U); }

  [[nodiscard]] bool is_finished() const override { return progress_.step_index == progress_.step_count; }
  [[nodiscard]] const Progress& get_progress() const override { return progress_; }
  [[nodiscard]] const RunResult& get_result() const override { return run_.result; }
  [[nodiscard]] const RunStatistics& get_statistics() const override { return run_.statistics; }
  [[nodiscard]] uint64_t count_state_result_bytes() const override;
  [[nodiscard]] uint64_t get_peak_term_count() const override { return peak_term_count_; }

  std::string compute_digest(const std::array<uint64_t, 2>& chunk_hash) override;
  void visit_terms(const TermVisitor& visit_term) override;
  [[nodiscard]] std::string save_state() override;
  void restore_state(std::string_view state) override;
  void export_terms(const std::function<void(std::string_view chunk)>& write_chunk) override;
  void import_terms(const ChunkSource& read_chunk) override;
  std::array<uint64_t, 2> hash_terms(const ChunkSource& read_chunk) override;

 private:
  struct Engine;

  [[nodiscard]] OperatorFrame make_frame() const;
  // Converts a squared norm in the unit of the values to that of NormBalance.
  [[nodiscard]] WideFixedPoint scale_norm(uint64_t norm) const;
  void apply_thread_count();
  void run_period();
  // Stores the change of the norm so far for the present repetition. That also marks the run as one that has switched.
  void record_rule_change();
  // Collective, before a period. Returns the check of its growth, which is empty without a partition capacity.
  [[nodiscard]] std::function<void()> prepare_capacity_check() const;
  // Adds the traffic and the memory that the workers have reported in their last loads.
  void record_resources();
  void update_progress();

  std::shared_ptr<const Program> program_;
  const double operator_scale_;
  const uint32_t partition_count_;
  const std::optional<uint64_t> partition_capacity_;
  std::atomic<uint32_t> thread_count_;
  RunState run_;
  // The part of NormBalance::skipped_norm by which the rule itself has changed the squared norm.
  WideFixedPoint rule_norm_change_ = 0;
  layers::GainMonitor gain_monitor_;
  double magnitude_sum_ = 0;  // Of the full operator, in the unit of the values.
  bool has_unrounded_totals_ = false;
  Progress progress_;
  uint64_t peak_term_count_ = 0;
  std::unique_ptr<Engine> engine_;
};

}  // namespace paulimesh

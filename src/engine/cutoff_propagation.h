#pragma once

#include <memory>

#include "engine/distributed/balancer.h"
#include "engine/propagation.h"
#include "engine/steps/operator_io.h"
#include "engine/steps/step_runner.h"

namespace paulimesh {

// Applies the passes of a program once, with the cutoffs of a TruncationPolicy. It ignores Program::accuracy.
class CutoffPropagation final : public Propagation {
 public:
  CutoffPropagation(std::shared_ptr<const Program> program, const EngineOptions& options, MemoryBudget& budget,
                    const StepExtensions& extensions = {});

  using Propagation::compute_digest;
  using Propagation::load_observable;
  void load_observable(uint32_t rank) override;
  void join_workers(Communicator* communicator, std::span<const double> shares) override;
  void join_workers(Communicator* communicator, const PartitionMap& map) override;
  void advance_step() override;
  void set_thread_count(uint32_t thread_count) override;

  // Runs `action`, and reports an exhausted limit as the refusal of the next step.
  void refuse_on_limit(const std::function<void()>& action);
  // Like restore_state, for a new object whose terms are added through get_term_set.
  void adopt_run_state(RunState run);
  TermSet& get_term_set() { return steps_.get_term_set(); }
  ExecutionContext& get_context() { return context_; }
  [[nodiscard]] const RunState& get_run_state() const { return run_; }
  [[nodiscard]] uint32_t get_rank() const { return context_.workers.get_rank(); }
  [[nodiscard]] bool is_finished() const override { return progress_.step_index == progress_.step_count; }
  [[nodiscard]] const Progress& get_progress() const override { return progress_; }
  [[nodiscard]] const RunResult& get_result() const override { return run_.result; }
  [[nodiscard]] const RunStatistics& get_statistics() const override { return run_.statistics; }
  [[nodiscard]] uint64_t count_state_result_bytes() const override;
  [[nodiscard]] uint64_t get_peak_term_count() const override { return steps_.get_peak_term_count(); }

  std::string compute_digest(const std::array<uint64_t, 2>& chunk_hash) override;
  void visit_terms(const TermVisitor& visit_term) override;
  [[nodiscard]] std::string save_state() override;
  void restore_state(std::string_view state) override;
  void export_terms(const std::function<void(std::string_view chunk)>& write_chunk) override;
  void import_terms(const ChunkSource& read_chunk) override;
  std::array<uint64_t, 2> hash_terms(const ChunkSource& read_chunk) override;

 private:
  void reset_ownership();
  void update_progress();
  void verify_moved_terms();
  void run_next_step();
  void release_saved_fields();
  // `term_count` is this worker's count before the step.
  [[nodiscard]] CapacityExceeded make_memory_refusal(std::string_view cause, uint64_t term_count) const;
  [[nodiscard]] CapacityExceeded make_index_refusal(const IndexCeilingExceeded& error, uint64_t term_count) const;

  const std::shared_ptr<const Program> program_;
  const EngineOptions options_;
  MemoryBudget budget_;
  const ProgramScales scales_;
  RunState run_;
  Progress progress_;
  bool is_restoring_ = false;  // Until the restored terms are verified, `progress_` has the counts of all workers.
  ExecutionContext context_;
  WorkerOperator terms_;
  StepRunner steps_;
  Balancer balancer_;
};

}  // namespace paulimesh

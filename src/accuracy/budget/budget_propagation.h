#pragma once

#include <atomic>
#include <memory>

#include "base/memory_budget.h"
#include "compiler/program.h"
#include "engine/propagation.h"
#include "engine/state/engine_options.h"
#include "engine/state/operator_frame.h"

namespace paulimesh {

// A run with Truncation::max_term_count, on matrix layers. docs/term-budget.md has the method.
class BudgetPropagation final : public Propagation {
 public:
  // `program` has no noise, gradient or weight limit.
  BudgetPropagation(std::shared_ptr<const Program> program, const EngineOptions& options, MemoryBudget& budget);
  ~BudgetPropagation() override;

  using Propagation::compute_digest;
  using Propagation::load_observable;
  void load_observable(uint32_t rank) override;
  void join_workers(Communicator* communicator, std::span<const double> shares) override;
  // Only the number of each worker's partitions counts, as its share.
  void join_workers(Communicator* communicator, const PartitionMap& map) override;
  void advance_step() override;
  // Takes effect at the next step, and after the references.
  void set_thread_count(uint32_t thread_count) override { thread_count_ = std::max(thread_count, 1U); }

  [[nodiscard]] bool is_finished() const override { return progress_.step_index == progress_.step_count; }
  [[nodiscard]] const Progress& get_progress() const override { return progress_; }
  // The corrections of up to 7 repetitions follow their values, until a window or the run ends.
  [[nodiscard]] const RunResult& get_result() const override { return result_; }
  [[nodiscard]] const RunStatistics& get_statistics() const override { return statistics_; }
  [[nodiscard]] uint64_t count_state_result_bytes() const override;
  [[nodiscard]] uint64_t get_peak_term_count() const override { return peak_term_count_; }

  std::string compute_digest(const std::array<uint64_t, 2>& chunk_hash) override;
  void visit_terms(const TermVisitor& visit_term) override;
  [[nodiscard]] std::string save_state() override;
  // Must be the first call on the object.
  void restore_state(std::string_view state) override;
  void export_terms(const std::function<void(std::string_view chunk)>& write_chunk) override;
  void import_terms(const std::function<std::optional<std::string>()>& read_chunk) override;
  std::array<uint64_t, 2> hash_terms(const std::function<std::optional<std::string>()>& read_chunk) override;

 private:
  struct Engine;

  [[nodiscard]] OperatorFrame make_frame() const;
  void apply_thread_count();
  void prepare_references();
  void run_step();
  // Collective. Adds the work of all workers since the previous call.
  void record_work(double busy_seconds);
  // Runs `action`, and reports an exhausted limit as the refusal of the next step.
  void refuse_on_limit(const std::function<void()>& action);
  [[nodiscard]] CapacityExceeded make_refusal(const char* cause) const;

  std::shared_ptr<const Program> program_;
  std::atomic<uint32_t> thread_count_;
  uint32_t rank_ = 0;
  uint64_t peak_term_count_ = 0;
  Progress progress_;
  RunResult result_;
  RunStatistics statistics_;
  std::unique_ptr<Engine> engine_;
};

}  // namespace paulimesh

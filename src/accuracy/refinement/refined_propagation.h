#pragma once

#include <functional>
#include <memory>

#include "accuracy/refinement/level_history.h"
#include "accuracy/refinement/level_runner.h"
#include "accuracy/refinement/level_scheduler.h"
#include "engine/propagation.h"

namespace paulimesh {

// Runs a program with Program::accuracy as one Propagation for each level that a LevelScheduler chooses, and presents
// them as one run whose steps and layers are counted consecutively. A small level runs on a subgroup of the
// workers, so only rank 0 is certain to have a state for save_state.
//
// A state whose program had another AccuracyTarget or more or fewer repetitions is restored as a refinement: the run
// starts again and needs no chunks, but reuses the levels of that state. Its result is that of a fresh run.
class RefinedPropagation final : public Propagation {
 public:
  RefinedPropagation(std::shared_ptr<const Program> program, const EngineOptions& options, MemoryBudget& budget,
                     LevelRunner::Factory level_factory);

  using Propagation::compute_digest;
  using Propagation::load_observable;
  void load_observable(uint32_t rank) override;
  void join_workers(Communicator* communicator, std::span<const double> shares) override;
  void join_workers(Communicator* communicator, const PartitionMap& map) override;
  void advance_step() override;
  void set_thread_count(uint32_t thread_count) override { runner_.set_thread_count(thread_count); }

  [[nodiscard]] bool is_finished() const override { return scheduler_.is_finished(); }
  [[nodiscard]] const Progress& get_progress() const override { return progress_; }
  [[nodiscard]] const RunResult& get_result() const override { return scheduler_.get_result(); }
  [[nodiscard]] const RunStatistics& get_statistics() const override { return statistics_; }
  [[nodiscard]] uint64_t count_state_result_bytes() const override;
  [[nodiscard]] uint64_t get_peak_term_count() const override;

  std::string compute_digest(const std::array<uint64_t, 2>& chunk_hash) override {
    return runner_.compute_digest(chunk_hash);
  }
  void visit_terms(const TermVisitor& visit_term) override {
    if (runner_.has_level()) runner_.get_level().visit_terms(visit_term);
  }
  [[nodiscard]] std::string save_state() override;
  void restore_state(std::string_view state) override;
  void export_terms(const std::function<void(std::string_view chunk)>& write_chunk) override {
    if (runner_.has_level()) runner_.get_level().export_terms(write_chunk);
  }
  void import_terms(const std::function<std::optional<std::string>()>& read_chunk) override;
  std::array<uint64_t, 2> hash_terms(const std::function<std::optional<std::string>()>& read_chunk) override {
    return runner_.get_level().hash_terms(read_chunk);
  }

 private:
  // Sums over levels.
  struct Totals {
    uint64_t step_offset = 0;
    uint64_t layer_offset = 0;
    RunStatistics previous_statistics;
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Totals, step_offset, layer_offset, previous_statistics)
  };

  // Replaces the level by an empty one for `key`.
  void create_level(const LevelKey& key);
  void start_next_level();
  void begin_refinement(const nlohmann::json& document);
  // Collective. The level has ended or has not started.
  [[nodiscard]] SubgroupPlan plan_subgroup();
  // Runs `join_level`, which makes the level join `communicator`.
  void join_level_workers(Communicator* communicator, std::span<const double> shares,
                          const std::function<void(Propagation&)>& join_level);
  // Runs `action` on the level, and converts its refusal to one of the whole run.
  void run_on_level(const std::function<void()>& action);
  [[nodiscard]] LevelStep describe_last_step(uint64_t previous_evaluation_work) const;
  [[nodiscard]] nlohmann::json describe_target() const;
  [[nodiscard]] Totals sum_all_levels() const { return {progress_.step_index, progress_.layer, statistics_}; }
  void update_totals();

  std::shared_ptr<const Program> program_;
  LevelScheduler scheduler_;
  LevelHistory history_;
  Totals previous_totals_;  // Without the present level.
  Progress progress_;
  RunStatistics statistics_;
  bool is_observable_due_ = false;  // A refinement loads it when it learns its rank.

  LevelKey level_key_;  // The scheduler has a later one after replayed levels.
  LevelRunner runner_;
  SubgroupPlan next_plan_;  // Of the level after one that has ended.
};

}  // namespace paulimesh

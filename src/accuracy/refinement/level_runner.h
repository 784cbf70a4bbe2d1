#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "accuracy/refinement/subgroup_plan.h"
#include "engine/peers/subgroup_communicator.h"
#include "engine/propagation.h"

namespace paulimesh {

// Runs one Propagation at a time, on all workers or on a subgroup. The other workers are idle: they hold no terms, and
// receive the progress and the result from rank 0 after each step. Methods without a comment are those of Propagation.
class LevelRunner {
 public:
  using Factory = std::function<std::unique_ptr<Propagation>(std::shared_ptr<const Program> program,
                                                             const EngineOptions& options, MemoryBudget& budget)>;

  LevelRunner(const EngineOptions& options, MemoryBudget& budget, Factory factory)
      : options_(options), budget_(budget), factory_(std::move(factory)) {}

  // Replaces the level by an empty one.
  void create_level(std::shared_ptr<const Program> program);
  // Collective among the workers of the last join_workers or set_workers. Loads the observable of an empty level.
  void start_level(const SubgroupPlan& plan);
  // Sets the workers of the next level.
  void set_workers(Communicator* communicator, std::span<const double> shares);
  // Collective. Ends the subgroup, and calls `join_level`, which has to make its argument join `communicator`.
  void join_workers(Communicator* communicator, std::span<const double> shares,
                    const std::function<void(Propagation&)>& join_level);
  // Collective. These two return the plan of the next level; see subgroup_plan.h.
  [[nodiscard]] SubgroupPlan plan_budget_level(uint64_t term_budget);
  [[nodiscard]] SubgroupPlan plan_cutoff_level(uint64_t previous_term_count);

  void advance_step();
  void set_thread_count(uint32_t thread_count);
  std::string compute_digest(const std::array<uint64_t, 2>& chunk_hash);

  // False on an idle worker, and after a failed create_level. Rank 0 is never idle.
  [[nodiscard]] bool has_level() const { return level_ != nullptr; }
  // Throws std::logic_error unless has_level.
  [[nodiscard]] Propagation& get_level() const;
  // The size of the subgroup in the last step and in the next one, or 0 for all workers.
  [[nodiscard]] uint32_t get_subgroup_size() const { return plan_.worker_count; }
  [[nodiscard]] uint32_t get_next_subgroup_size() const { return has_outgrown_subgroup() ? 0 : plan_.worker_count; }

  [[nodiscard]] bool is_finished() const { return is_idle() ? report_.is_finished : level_->is_finished(); }
  [[nodiscard]] Progress get_progress() const;
  [[nodiscard]] const RunResult& get_result() const { return is_idle() ? report_.result : level_->get_result(); }
  [[nodiscard]] const RunStatistics& get_statistics() const {
    return is_idle() ? report_.statistics : level_->get_statistics();
  }
  [[nodiscard]] uint64_t count_state_result_bytes() const;

 private:
  // What an idle worker knows of the level.
  struct Report {
    bool is_finished = false;
    Progress progress;
    RunStatistics statistics;
    RunResult result;
  };

  [[nodiscard]] bool is_idle() const { return plan_.worker_count != 0 && rank_ >= plan_.worker_count; }
  void replace_level(bool creates_level);
  void join_all_workers();
  [[nodiscard]] bool has_outgrown_subgroup() const;
  [[nodiscard]] WorkerResources find_resources();
  // Returns false if the level's only worker lacks capacity.
  bool advance_subgroup();
  // Collective. Returns `has_advanced` of rank 0.
  bool broadcast_report(bool has_advanced);

  std::mutex mutex_;  // Guards `options_.thread_count`, and the replacement of `level_`.
  EngineOptions options_;
  MemoryBudget& budget_;
  Factory factory_;
  Communicator* communicator_ = nullptr;
  uint32_t rank_ = 0;
  std::vector<double> shares_ = {1};

  std::shared_ptr<const Program> program_;
  SubgroupPlan plan_;
  std::optional<SubgroupCommunicator> subgroup_;
  std::unique_ptr<Propagation> level_;  // Null on an idle worker.
  Report report_;
};

}  // namespace paulimesh

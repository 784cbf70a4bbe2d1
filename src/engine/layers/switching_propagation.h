#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "engine/layers/layer_propagation.h"

namespace paulimesh {

// A run with a cutoff that has the rule of single gates while its operator is small, and then the layer rule, unless
// switch_criterion.h rejects that.
class SwitchingPropagation final : public Propagation {
 public:
  SwitchingPropagation(std::shared_ptr<const Program> program, const EngineOptions& options, MemoryBudget& budget);

  using Propagation::compute_digest;
  using Propagation::load_observable;
  void load_observable(uint32_t rank) override;
  void join_workers(Communicator* communicator, std::span<const double> shares) override;
  void join_workers(Communicator* communicator, const PartitionMap& map) override;
  void advance_step() override;
  void set_thread_count(uint32_t thread_count) override;

  [[nodiscard]] bool is_finished() const override { return get_active().is_finished(); }
  [[nodiscard]] const Progress& get_progress() const override { return progress_; }
  [[nodiscard]] const RunResult& get_result() const override { return get_active().get_result(); }
  [[nodiscard]] const RunStatistics& get_statistics() const override { return statistics_; }
  [[nodiscard]] uint64_t count_state_result_bytes() const override { return get_active().count_state_result_bytes(); }
  [[nodiscard]] uint64_t get_peak_term_count() const override { return get_active().get_peak_term_count(); }

  std::string compute_digest(const std::array<uint64_t, 2>& chunk_hash) override {
    return get_active().compute_digest(chunk_hash);
  }
  void visit_terms(const TermVisitor& visit_term) override { get_active().visit_terms(visit_term); }
  [[nodiscard]] std::string save_state() override { return get_active().save_state(); }
  void restore_state(std::string_view state) override;
  void export_terms(const std::function<void(std::string_view chunk)>& write_chunk) override {
    get_active().export_terms(write_chunk);
  }
  void import_terms(const ChunkSource& read_chunk) override { get_active().import_terms(read_chunk); }
  std::array<uint64_t, 2> hash_terms(const ChunkSource& read_chunk) override {
    return get_active().hash_terms(read_chunk);
  }

 private:
  [[nodiscard]] Propagation& get_active() const { return gates_ ? static_cast<Propagation&>(*gates_) : *layers_; }
  // Plans at the first call, which a small run never makes.
  const std::optional<layers::LayerPlan>& prepare_plan();
  [[nodiscard]] bool is_switch_due();
  [[nodiscard]] bool may_switch();
  std::unique_ptr<CutoffPropagation> create_gate_propagation();
  void switch_to_layers();
  void switch_to_gates();
  void copy_progress();
  // Returns the propagation that was active.
  std::unique_ptr<CutoffPropagation> activate_layers();

  std::shared_ptr<const Program> program_;
  bool is_planned_ = false;
  std::optional<layers::LayerPlan> plan_;
  MemoryBudget& budget_;
  std::mutex mutex_;  // Guards the next three members against set_thread_count.
  EngineOptions options_;
  std::unique_ptr<CutoffPropagation> gates_;
  std::unique_ptr<LayerPropagation> layers_;
  Communicator* communicator_ = nullptr;
  std::vector<double> shares_;
  // Copies, since callers keep references to them.
  Progress progress_;
  RunStatistics statistics_;
};

}  // namespace paulimesh

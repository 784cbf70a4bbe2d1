#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "accuracy/correction/image_maps.h"
#include "accuracy/correction/lag_grid.h"
#include "accuracy/correction/reference_model.h"
#include "accuracy/correction/step_circuit.h"
#include "accuracy/correction/table_cache.h"
#include "base/buffer.h"
#include "base/thread_pool.h"

namespace paulimesh::correction {

// Evolves the reference states forward through a repetition, against the order of its growth steps. The tables of a
// step do not depend on the steps that were selected before.
class ReferenceTables {
 public:
  // `steps` is one repetition of `program`. Returns null if it has a basis change or the tables would be too large.
  // Throws LimitExceeded or Interrupted. `cancelled` may be null.
  static std::unique_ptr<ReferenceTables> create_tables(const Program& program, std::span<const GrowthStep> steps,
                                                        const std::atomic<bool>* cancelled, MemoryBudget& budget);

  // True if `steps` is the first repetition and the Clifford gates of a repetition only permute the model's entries.
  // The tables then serve all repetitions. Otherwise they serve one, and have only lag 0.
  [[nodiscard]] bool is_periodic() const { return is_periodic_; }
  // Builds the circuit and the tables of steps[`step_index`], unless they are kept. `cache` may be null. Throws
  // LimitExceeded.
  void select_step(uint64_t repetition, size_t step_index, ThreadPool& pool, TableCache* cache);

  [[nodiscard]] const ReferenceModel& get_model() const { return *model_; }
  [[nodiscard]] const LagGrid& get_lag_grid() const { return lag_grid_; }
  // The number of lags that can affect a value of the program.
  [[nodiscard]] size_t get_lag_count() const { return lag_count_; }
  [[nodiscard]] const StepCircuit& get_circuit() const { return *kept_steps_[selected_index_].circuit; }
  [[nodiscard]] const StepTables& get_tables(size_t state_index) const {
    return (*tables_)[selected_index_][state_index];
  }
  [[nodiscard]] std::span<const ImageMap> get_image_maps(size_t state_index) const {
    return kept_steps_[selected_index_].image_maps[state_index];
  }
  [[nodiscard]] const ReferenceState& get_initial_state(size_t state_index) const {
    return initial_states_[state_index];
  }
  // Returns the value of a string of the selected repetition in the reference of an initial state, before any rotation.
  // `model_modes` is scratch space.
  [[nodiscard]] double compute_initial_value(std::span<const Mode> modes, size_t state_index,
                                             ModeList& model_modes) const;
  // True if the reference applies a rotation of the selected repetition about `generator` without a mean field.
  [[nodiscard]] bool is_exact_rotation(ModeList generator) const;

 private:
  // The states of all lanes of all initial states, after `applied_count` steps of the repetition.
  struct Snapshot {
    size_t applied_count = 0;
    std::vector<ReferenceState> states;
  };

  struct KeptStep {
    std::shared_ptr<const StepCircuit> circuit;
    std::optional<size_t> frame_index{};              // Of the image maps.
    std::vector<std::vector<ImageMap>> image_maps{};  // By initial state.
  };

  ReferenceTables(const SymmetryGroup& symmetry, std::span<const GrowthStep> steps, MemoryBudget& budget)
      : symmetry_(symmetry), steps_(steps), budget_(budget), reservation_(budget) {}

  [[nodiscard]] uint64_t count_table_bytes(const GrowthStep& step) const;
  [[nodiscard]] uint64_t count_snapshot_bytes() const;
  void find_frames(const Program& program);
  // Chooses the lanes and the kept steps. Returns false if their tables would be too large or too slow to evolve.
  bool reserve_tables(const Program& program, size_t gate_count);
  void load_repetition(ThreadPool& pool, TableCache* cache);
  std::vector<StepTables> build_step(size_t step_index, ThreadPool& pool);
  void compile_circuit(size_t step_index, const std::atomic<bool>* cancelled);
  void apply_steps(Snapshot& snapshot, size_t applied_count, ThreadPool& pool);
  void build_first_snapshot(ThreadPool& pool);

  const SymmetryGroup& symmetry_;
  std::span<const GrowthStep> steps_;
  MemoryBudget& budget_;
  Reservation reservation_;
  std::unique_ptr<ReferenceModel> model_;
  // Element r maps the mode lists of `steps_` to those of r repetitions later, up to the period.
  std::vector<ModePermutation> frames_;
  bool is_periodic_ = false;
  std::vector<SignedEntry> frame_entries_;  // The images of the entries after one repetition; empty if they stay.
  ImageMap frame_map_;                      // From the mode lists of the selected repetition to the model.
  LagGrid lag_grid_;
  size_t lag_count_ = 1;
  std::vector<uint32_t> lags_;  // Those of the grid that the program needs.
  uint64_t table_bytes_ = 0;
  std::vector<ReferenceState> initial_states_;
  // By ascending applied_count. Each halves the distance to the selected step, which bounds both time and memory.
  std::vector<Snapshot> snapshots_;
  const std::vector<Operation>* compiled_operations_ = nullptr;
  std::shared_ptr<const StepCircuit> circuit_;  // Of compiled_operations_.
  // One for each step if they repeat and fit, and otherwise one for the selected step. `tables_` is parallel to it.
  std::vector<KeptStep> kept_steps_;
  std::shared_ptr<const RepetitionTables> tables_;
  size_t selected_index_ = 0;
};

}  // namespace paulimesh::correction

#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include <boost/align/aligned_allocator.hpp>

#include "accuracy/correction/lag_grid.h"

namespace paulimesh::correction {

using Lanes = float __attribute__((vector_size(kLaneCount * sizeof(float)), aligned(kLaneCount * sizeof(float))));

// An entry of a table with several lanes. The wrapper keeps the alignment of Lanes in templates.
struct WideEntry {
  Lanes values;
};
struct NarrowEntry {
  float values;
};

// A value for each entry and lag.
class Table {
 public:
  Table() = default;
  Table(size_t entry_count, size_t lane_count) : stride_(get_stride(lane_count)), values_(entry_count * stride_) {}

  // Returns the number of floats that an entry takes.
  static size_t get_stride(size_t lane_count) { return lane_count == 1 ? 1 : kLaneCount; }

  [[nodiscard]] bool is_narrow() const { return stride_ == 1; }
  [[nodiscard]] std::span<float> get_lanes(size_t entry) { return {&values_[entry * stride_], stride_}; }
  [[nodiscard]] std::span<const float> get_lanes(size_t entry) const { return {&values_[entry * stride_], stride_}; }
  // `Entry` is NarrowEntry if is_narrow, and otherwise WideEntry.
  template <typename Entry>
  [[nodiscard]] const Entry* get_entries() const {
    return reinterpret_cast<const Entry*>(values_.data());
  }

 private:
  size_t stride_ = 1;
  std::vector<float, boost::alignment::aligned_allocator<float, alignof(WideEntry)>> values_;
};

struct StageTables {
  Table branch_table;  // Halfway through a round, or where the operator leaves a noise layer with damping.
  // By gate, the relative decay of a string whose branch is evaluated in `branch_table`: 1 minus the cosine, less the
  // part that half a round of mean field already gives that branch.
  Table gate_decays;
};

// The reference of one initial state at the positions of one growth step.
struct StepTables {
  std::vector<StageTables> stages;  // The expanded ones.
  Table end_table;                  // Where the operator leaves the step.
  // Where the operator leaves the expanded stages, unless those are all stages.
  std::optional<Table> expanded_table;
};

using RepetitionTables = std::vector<std::vector<StepTables>>;  // [step][initial state]

}  // namespace paulimesh::correction

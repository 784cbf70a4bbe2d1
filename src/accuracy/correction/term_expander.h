#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "accuracy/correction/position_sampler.h"
#include "accuracy/correction/reference_tables.h"
#include "accuracy/correction/term_sampler.h"
#include "compiler/program.h"
#include "engine/state/engine_options.h"

namespace paulimesh::correction {

// Sums the expectation values of terms in the reference states of a growth step, for all lags. The sums are exact, so
// they do not depend on the order of the terms. An object belongs to one thread.
class alignas(kCacheLineBytes) TermExpander {
 public:
  // Expansions are abandoned once get_evaluation_count exceeds `max_evaluation_count`. `cancelled` may be null.
  TermExpander(const ReferenceTables& reference, size_t state_index, InstructionSet instruction_set,
               uint64_t max_evaluation_count, double deviation_scale, const std::atomic<bool>* cancelled);

  // Copies the string for the next call of the two methods below. The caller may change the modes of the copy.
  std::span<Mode> load_string(std::span<const Mode> modes) {
    branch_modes_.assign(modes.begin(), modes.end());
    return branch_modes_;
  }
  // Adds the value of the string where the operator leaves the step.
  void evaluate_string(double coefficient);
  // Adds the value there of the image of a string that enters the step. Branches above `threshold` are expanded in
  // turn if `sample` includes them, and the others are evaluated where they arise.
  void expand_string(double coefficient, double threshold, const Sample& sample);

  [[nodiscard]] const std::array<FixedPoint, kLaneCount>& get_sums() const { return sums_; }
  // An estimate of what those sums lack because of the branches' positions in their rounds; see PositionSampler.
  [[nodiscard]] const std::array<FixedPoint, kLaneCount>& get_position_sums() const { return position_sums_; }
  // The sampling variances of the position sums times `deviation_scale`.
  [[nodiscard]] const std::array<WideFixedPoint, kLaneCount>& get_position_variances() const {
    return position_variances_;
  }
  [[nodiscard]] uint64_t get_evaluation_count() const { return evaluation_count_; }

 private:
  // A string that has yet to pass a stage from a position in Stage::masks on, and all later stages.
  struct Branch {
    double coefficient = 0;
    double threshold = 0;  // Has the same sampling weight as `coefficient`.
    uint32_t stage_index = 0;
    uint32_t first_index = 0;
    uint32_t length = 0;
  };
  struct Kernel;

  const ReferenceModel& model_;
  const StepCircuit& circuit_;
  const StepTables& tables_;
  // Expands `modes` as the given branch, with a table for the end of its path.
  void (*expand_branch_)(TermExpander& self, std::span<const Mode> modes, const Branch& branch, const Table& end_table);
  uint64_t max_evaluation_count_;
  double deviation_scale_;
  const std::atomic<bool>* cancelled_;
  Sample sample_;
  PositionSampler position_sampler_;
  std::vector<Branch> pending_branches_;
  ModeList pending_modes_;  // Of pending_branches_, concatenated.
  ModeList branch_modes_;
  ModeList product_modes_;
  std::array<FixedPoint, kLaneCount> sums_{};
  std::array<FixedPoint, kLaneCount> position_sums_{};
  std::array<WideFixedPoint, kLaneCount> position_variances_{};
  LaneValues string_variances_{};  // The part of the string that is being expanded.
  uint64_t evaluation_count_ = 0;
};

}  // namespace paulimesh::correction

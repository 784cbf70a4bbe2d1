#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

namespace paulimesh {

// The operator after one repetition. Truncated and damped weights are cumulative.
struct StepRecord {
  uint64_t term_count = 0;
  double retained_norm_squared = 0;
  double truncated_norm_squared = 0;
  double truncated_l1 = 0;
  double damped_norm_squared = 0;
  uint64_t layer = 0;  // Layers applied so far.
  bool operator==(const StepRecord&) const = default;
};

// Best values and their error bars.
struct ErrorEstimates {
  std::vector<std::vector<double>> estimates;        // [state][repetition]
  std::vector<std::vector<double>> errors;           // [state][repetition]
  std::vector<std::vector<double>> gradient_errors;  // [state][parameter]; empty without a gradient.
  bool operator==(const ErrorEstimates&) const = default;
};

// What a run with a tolerance adds to the result of the cutoff that it reports. That result is replaced whenever this
// changes, and is constant otherwise.
struct Refinement {
  double cutoff = 0;  // In the job's units; 0 for a run without a tolerance.
  ErrorEstimates error_estimates;
  std::string stop_reason;  // Empty until the run has finished.
  bool operator==(const Refinement&) const = default;
};

// What the error bars need of a run apart from its values and steps; see docs/accuracy.md.
struct ErrorScales {
  // [repetition]: the sum over the growth steps so far of the 2-norm that each truncated.
  std::vector<double> truncated_l2;
  // The tangents that a cutoff truncates are not measured. This is their `truncated_l2` after the last repetition if
  // each term loses one branch at the cutoff in each growth step. 0 without a gradient.
  double tangent_l2 = 0;
  // [parameter]: the last `truncated_l2` of the derivatives that a weight limit removed. Empty without such a gradient.
  std::vector<double> dropped_derivative_l2;
  // [parameter]: the typical relative derivative of a truncated term. Empty without a gradient.
  std::vector<double> parameter_sensitivities;
  // [repetition]: the magnitudes of the branches that were truncated so far, each times the absolute value that it can
  // have in the state. A repetition has its element from its first growth step on. Empty without any truncation.
  std::vector<double> effective_l1;
  std::vector<double> residual_l1;   // The same for the part of each value that the correction's reference lacks.
  uint64_t corrected_lag_count = 0;  // The correction has the full value of a branch for this many repetitions.
  // [repetition with a correction]: the largest error of a correction so far that PositionSampler has measured.
  std::vector<double> position_errors;
  // [parameter]: the same as the last `effective_l1` for the derivatives of the branches. Empty without a gradient.
  std::vector<double> hub_derivative_l1;
  std::vector<double> source_derivative_l1;  // The same for the derivatives that branches inherit from their terms.
  // With a gradient, the magnitudes of all truncated branches, and [parameter] of their derivatives, whatever their
  // value.
  double branch_l1 = 0;
  std::vector<double> branch_derivative_l1;
  bool operator==(const ErrorScales&) const = default;
};

struct RunResult {
  std::vector<std::vector<double>> values;     // [state][repetition]
  std::vector<std::vector<double>> gradients;  // [state][parameter]; empty without a gradient.
  std::vector<StepRecord> steps;               // [repetition]
  std::string operator_digest;
  // [state][repetition]. values + corrections estimates the exact value; see docs/accuracy.md. Empty
  // without Program::computes_corrections, and where no reference state applies.
  std::vector<std::vector<double>> corrections{};
  Refinement refinement{};
  ErrorScales error_scales{};  // Empty without Program::computes_corrections.
  // The squared norms of `steps` are those of the operator times this power of two. It is 1 unless they could
  // underflow.
  double norm_scale = 1;
  bool operator==(const RunResult&) const = default;
};

struct RunStatistics {
  uint64_t peak_term_count = 0;
  uint64_t peak_stored_term_count = 0;  // One for each symmetry orbit.
  uint32_t symmetry_group_order = 1;
  uint64_t peak_memory_bytes = 0;
  uint64_t branch_count = 0;  // Terms that passed the branch test, summed over gates.
  uint64_t remote_branch_count = 0;
  uint64_t wire_bytes = 0;
  uint64_t exchange_count = 0;  // One-way message phases between the workers.
  uint64_t rebalanced_term_count = 0;
  uint64_t swept_term_count = 0;
  uint64_t derivative_term_count = 0;  // At the peak, the terms that only a gradient needs.
  double max_worker_imbalance = 1;
};

enum class CapacityKind : uint8_t { kPartitionCapacity, kIndexCeiling, kMemory };

// For kIndexCeiling and kMemory, `partition` is the worker's rank and the counts are that worker's.
struct CapacityError {
  CapacityKind kind = CapacityKind::kPartitionCapacity;
  std::string message;
  uint64_t step_index = 0;
  uint64_t layer = 0;
  uint32_t partition = 0;
  uint64_t term_count = 0;      // Before the step.
  uint64_t required_count = 0;  // A lower bound.
  uint64_t capacity = 0;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StepRecord, term_count, retained_norm_squared, truncated_norm_squared, truncated_l1,
                                   damped_norm_squared, layer)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ErrorEstimates, estimates, errors, gradient_errors)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ErrorScales, truncated_l2, tangent_l2, parameter_sensitivities,
                                                effective_l1, residual_l1, corrected_lag_count, hub_derivative_l1,
                                                branch_l1, branch_derivative_l1, position_errors, dropped_derivative_l2,
                                                source_derivative_l1)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Refinement, cutoff, error_estimates, stop_reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunResult, values, gradients, steps, operator_digest, corrections,
                                                refinement, error_scales, norm_scale)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunStatistics, peak_term_count, peak_stored_term_count,
                                                symmetry_group_order, peak_memory_bytes, branch_count,
                                                remote_branch_count, wire_bytes, exchange_count, rebalanced_term_count,
                                                swept_term_count, derivative_term_count, max_worker_imbalance)
NLOHMANN_JSON_SERIALIZE_ENUM(CapacityKind, {{CapacityKind::kPartitionCapacity, "partition_capacity"},
                                            {CapacityKind::kIndexCeiling, "index_ceiling"},
                                            {CapacityKind::kMemory, "memory"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CapacityError, kind, message, step_index, layer, partition, term_count,
                                   required_count, capacity)

}  // namespace paulimesh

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

// What a run with a term budget adds to each StepRecord, whose bytes are a stored format.
struct BudgetStepRecord {
  // The part of StepRecord::truncated_norm_squared, in its units, by which the arithmetic itself has changed the
  // squared norm. It is cumulative and has either sign.
  double rule_norm_change = 0;
  double threshold = 0;  // Of the selection in effect, in the units of the observable's coefficients.
  bool operator==(const BudgetStepRecord&) const = default;
};

// The size of what a run with a term budget has lost so far, in the units of the observable. Each half period adds the
// mean magnitude of its loss's reference values over the lags, so no losses of different times cancel.
struct LossScale {
  double total = 0;
  double faded = 0;  // The part for which the reference is unreliable. It grows with the lag, up to the horizon.
  bool operator==(const LossScale&) const = default;
};

// An estimate of the exact value that is independent of the truncation; see docs/accuracy.md.
struct SampledValue {
  double value = 0;
  double margin = 0;  // The half-width of its confidence interval.
  bool operator==(const SampledValue&) const = default;
};

// Best values and their error bars.
struct ErrorEstimates {
  std::vector<std::vector<double>> estimates;        // [state][repetition]
  std::vector<std::vector<double>> errors;           // [state][repetition]
  std::vector<std::vector<double>> gradient_errors;  // [state][parameter]; empty without a gradient.
  bool operator==(const ErrorEstimates&) const = default;
};

// What a run with Program::accuracy adds to the result of the level that it reports. That result is replaced whenever
// this changes, and is constant otherwise.
struct Refinement {
  double cutoff = 0;               // In the job's units; 0 if the level has none.
  ErrorEstimates error_estimates;  // Also for later repetitions, from the coarser levels that reached them.
  std::string stop_reason;         // Empty until the run has finished.
  uint64_t max_term_count = 0;     // The level's term budget; 0 if it has none.
  bool operator==(const Refinement&) const = default;
};

// Terms of an observable whose coefficients have one binary exponent.
struct MagnitudeClass {
  double mean_magnitude = 0;
  uint64_t term_count = 0;
  bool operator==(const MagnitudeClass&) const = default;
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
  // The observable's terms by ascending binary exponent, and the run's larger cutoff in their units.
  std::vector<MagnitudeClass> observable_magnitudes;
  double cutoff = 0;
  // The largest correlation of two qubits in an initial state that the correction's reference lacks, from 0 to 2.
  double missing_correlation = 0;
  bool operator==(const ErrorScales&) const = default;
};

// What a run with Program::correlator reports in place of RunResult::values. A refused run may lack the last
// repetition.
struct CorrelatorValues {
  std::vector<std::vector<double>> values;            // [output x state count + state][repetition]
  std::vector<std::vector<double>> imaginary_values;  // The same; empty for a correlator that is always real.
  double source_norm = 0;                             // These two are as in Correlator.
  double probe_norm = 0;
  std::vector<double> state_purities;  // [state]: from 0 for the maximally mixed state to 1 for a pure one.
  bool operator==(const CorrelatorValues&) const = default;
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
  std::vector<BudgetStepRecord> budget_steps{};  // [repetition]; empty without a term budget.
  CorrelatorValues correlator{};
  // [state][repetition]; as long as `corrections` with a term budget, and otherwise empty.
  std::vector<std::vector<LossScale>> loss_scales{};
  // [repetition]: as in BudgetStepRecord, for the layer rule. It ends with the last repetition under that rule.
  std::vector<double> rule_norm_changes{};
  // [state][repetition]; empty without corrections. The rows end where the sample has become too noisy.
  std::vector<std::vector<SampledValue>> sampled_values{};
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
  // The nominal nanoseconds of the correction's evaluations. They follow from the terms alone, so they are equal for
  // any workers and after any restore, and the levels of Program::accuracy may depend on them.
  uint64_t evaluation_work = 0;
  // With Program::accuracy, the part of Progress::layer and CapacityError::layer that belongs to earlier levels.
  uint64_t previous_level_layer_count = 0;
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
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MagnitudeClass, mean_magnitude, term_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ErrorScales, missing_correlation, truncated_l2, tangent_l2,
                                                parameter_sensitivities, effective_l1, residual_l1, corrected_lag_count,
                                                hub_derivative_l1, branch_l1, branch_derivative_l1, position_errors,
                                                dropped_derivative_l2, source_derivative_l1, observable_magnitudes,
                                                cutoff)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Refinement, cutoff, error_estimates, stop_reason, max_term_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CorrelatorValues, values, imaginary_values, source_norm, probe_norm, state_purities)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SampledValue, value, margin)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LossScale, total, faded)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BudgetStepRecord, rule_norm_change, threshold)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunStatistics, peak_term_count, peak_stored_term_count,
                                                symmetry_group_order, peak_memory_bytes, branch_count,
                                                remote_branch_count, wire_bytes, exchange_count, rebalanced_term_count,
                                                swept_term_count, derivative_term_count, max_worker_imbalance,
                                                evaluation_work, previous_level_layer_count)
NLOHMANN_JSON_SERIALIZE_ENUM(CapacityKind, {{CapacityKind::kPartitionCapacity, "partition_capacity"},
                                            {CapacityKind::kIndexCeiling, "index_ceiling"},
                                            {CapacityKind::kMemory, "memory"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CapacityError, kind, message, step_index, layer, partition, term_count,
                                   required_count, capacity)

// Calls visit(key, field) for each field that every stored result has.
template <typename Result, typename Visitor>
void visit_common_result_fields(Result& result, const Visitor& visit) {
  visit("values", result.values);
  visit("gradients", result.gradients);
  visit("steps", result.steps);
  visit("operator_digest", result.operator_digest);
  visit("corrections", result.corrections);
  visit("refinement", result.refinement);
  visit("error_scales", result.error_scales);
  visit("norm_scale", result.norm_scale);
}

inline void to_json(nlohmann::json& json, const RunResult& result) {
  visit_common_result_fields(result, [&](const char* key, const auto& field) { json[key] = field; });
  if (!result.budget_steps.empty()) json["budget_steps"] = result.budget_steps;
  if (!result.rule_norm_changes.empty()) json["rule_norm_changes"] = result.rule_norm_changes;
  if (!result.loss_scales.empty()) json["loss_scales"] = result.loss_scales;
  if (!result.sampled_values.empty()) json["sampled_values"] = result.sampled_values;
  if (!result.correlator.state_purities.empty()) json["correlator"] = result.correlator;
}

// Absent fields keep their defaults.
inline void from_json(const nlohmann::json& json, RunResult& result) {
  result = {};
  const auto read_field = [&](const char* key, auto& field) { field = json.value(key, field); };
  visit_common_result_fields(result, read_field);
  read_field("budget_steps", result.budget_steps);
  read_field("rule_norm_changes", result.rule_norm_changes);
  read_field("loss_scales", result.loss_scales);
  read_field("sampled_values", result.sampled_values);
  read_field("correlator", result.correlator);
}

}  // namespace paulimesh

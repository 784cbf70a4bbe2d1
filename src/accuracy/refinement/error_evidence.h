#pragma once

// What the estimators of error bars read from runs that differ only in their cutoff.

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "accuracy/refinement/error_estimate.h"

namespace paulimesh {

// The factor from the unseen error to its bar. That error is tight for some problems.
inline constexpr double kErrorBarMargin = 1.5;
// The range of the factor by which truncated terms of one sign exceed their 2-norm.
inline constexpr double kMinCoherence = 2;
inline constexpr double kMaxCoherence = 16;
// No cutoff reveals what a weight limit removed, and that may be this multiple of the truncated size.
inline constexpr double kWeightLimitFactor = 3;

// A coarser run, and the factor from its difference with the finest run to the error of the finest run.
struct Comparison {
  const RunResult* result = nullptr;
  double weight = 0;
};

// What the error bars of all states at one repetition share.
struct RepetitionEvidence {
  std::span<const ComparedRun> runs;
  size_t repetition = 0;
  std::vector<Comparison> comparisons;
  double truncated_size = 0;  // See observable_size.h.
  double coherent_size = 0;   // The same, with the 2-norms of the growth steps added linearly.
  // The part of `truncated_size` that belongs to small terms of the observable, of which the cutoffs show too little.
  double unresolved_size = 0;
  double sample_size = 1;  // The number of terms that the finest cutoff added.
  // The error if all truncated branches of each term have one sign, over the root of `sample_size`.
  double unsampled_error = 0;
  double rounding_error = 0;
  double correction_rounding_error = 0;
};

inline double get_margin(const ErrorModel& model) { return model.arithmetic_version < 5 ? 1 : kErrorBarMargin; }

// `runs` is sorted by ascending cutoff, here and below.
std::vector<Comparison> list_comparisons(std::span<const ComparedRun> runs, size_t repetition);

// Returns, for each repetition, by how much the peak term count so far exceeds that of the next coarser run.
std::vector<uint64_t> count_added_terms(std::span<const ComparedRun> runs);

RepetitionEvidence collect_evidence(std::span<const ComparedRun> runs, size_t repetition, uint64_t added_term_count,
                                    const ErrorModel& model);

// Returns the observable's 1-norm times the ratio of `l2_norm` to the observable's 2-norm. `l2_norm` includes
// the factor RunResult::norm_scale.
double convert_to_size(double l2_norm, const StepRecord& step, const ErrorModel& model);

// Returns 0 beyond `norms`, a list of ErrorScales. A result of arithmetic version 4 or earlier has no such norms.
double get_cumulative_norm(const std::vector<double>& norms, size_t repetition);

// Returns the part of ErrorScales::effective_l1 at `repetition` that a correction has the value of.
double get_correctable_l1(const ErrorScales& scales, size_t repetition);

double compute_rounding_error(const StepRecord& step, const ErrorModel& model);

std::optional<double> find_correction(const RunResult& result, size_t state, size_t repetition);

// Returns the distance from the plain value of `runs[0]` to the corrected value of the finest run that has one, since
// the corrections of a fine cutoff can end early. It is 0 without any.
double measure_correction(const RepetitionEvidence& evidence, size_t state);

// Returns the part of the magnitude `correction` that is no rounding error, or that truncation can explain.
double discount_correction_rounding(double correction, const RepetitionEvidence& evidence);

}  // namespace paulimesh

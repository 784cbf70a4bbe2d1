#include "accuracy/correction/corrector.h"

#include <algorithm>
#include <atomic>
#include <cmath>

#include <nlohmann/json.hpp>

#include "base/charged_allocation.h"

// The reference is Hartree-Fock in the Majorana basis, which is exact for quadratic gates. In the Pauli basis it has
// blocks of up to 6 qubits, coupled in mean field. The lag of a truncated branch is the number of repetitions that
// remain. Sixteen lags are computed and the others interpolated. Small terms are sampled by a hash of their key. Each
// worker holds the reference's tables, which count against its memory.
//
// - A correction reaches a horizon of 4.7 radians of the fastest mode, and fades over its last third.
// - A string with over 10 Majorana operators among coupled modes counts as 0.
// - Corrections end at a basis change, when large angles make them expensive, and once a large operator has lost a
//   fifth of its squared norm.
// - There are none with tables over 512 MiB, if evolving the reference would take over about 10 s for a state, or at
//   cutoff 0 without a weight limit.
// - Tables over 128 MiB are rebuilt in each repetition, which can take a second even for a few terms.

namespace paulimesh {
namespace {

using correction::kLaneCount;

// Expansions merge no strings, so with large angles they can outgrow the propagation. The corrections then end.
constexpr uint64_t kMaxEvaluationsPerTerm = 32;
constexpr uint64_t kFreeEvaluationCount = uint64_t{1} << 22;
// A step whose angles on one mode add up to more has lower limits, since a mean field describes it poorly.
constexpr double kLargeRotationRate = 1.5;
constexpr uint64_t kLargeAngleEvaluationDivisor = 32;
constexpr uint64_t kEvaluationWork = 310;  // See RunStatistics::evaluation_work.
constexpr size_t kEvaluationCountIndex = kLaneCount;
constexpr size_t kSampleValueIndex = kLaneCount + 1;
constexpr size_t kPositionErrorIndex = kLaneCount + 2;
constexpr size_t kPositionVarianceIndex = kPositionErrorIndex + kLaneCount;
// The noise of the sample can cancel the position error, so this many standard errors are added to it.
constexpr double kStandardErrorCount = 2;
// Of the scaled operator; below the rounding error of the tables.
constexpr double kMinExpansionThreshold = 0x1p-28;
// A reference is not a physical state for long strings, so its values can exceed the operator's norm.
constexpr double kSumHeadroom = 64;
// With fewer lags, the contributions of a term to two repetitions do not cancel, so sampling would add too much noise.
constexpr size_t kMinSampledLagCount = 5;
constexpr uint64_t kMinSampledTermCount = 1024;
// Beyond this share of the squared norm, the error bar of a corrected value exceeds the observable's range. The
// corrections then end, unless the operator is small.
constexpr double kMaxTruncatedFraction = 0.2;
constexpr uint64_t kSmallTermCount = 4096;

double compute_truncated_fraction(const NormBalance& balance) {
  const double truncated_norm = balance.get_truncated_norm();
  return truncated_norm / (truncated_norm + convert_to_double(balance.retained_norm + balance.damped_norm));
}

void add_by_lag(double sign, std::span<const double> addends, std::vector<double>& sums) {
  sums.resize(std::max(sums.size(), addends.size()));
  for (size_t lag = 0; lag < addends.size(); ++lag) sums[lag] += sign * addends[lag];
}

// Returns the last value without the conserved terms, which are in no sample.
double compute_stored_value(const Program& program, const Evaluator& evaluator, const RunResult& result,
                            size_t state_index) {
  double value = result.values[state_index].back();
  PauliString string;
  for (const CompiledTerm& term : program.conserved_terms) {
    evaluator.get_basis().multiply_modes(term.modes, string);
    value -= term.coefficient * evaluator.get_expectation(string, state_index);
  }
  return value;
}

}  // namespace

Corrector::Corrector(const StepContext& context)
    : program_(context.program),
      options_(context.options),
      operator_scale_(context.scales.operator_scale),
      sum_scale_(context.scales.value_scale / kSumHeadroom),
      terms_(context.terms),
      run_(context.run),
      error_scales_(program_, context.scales, terms_, run_),
      residuals_(program_, options_, context.scales, terms_, run_),
      sample_(terms_) {}

void Corrector::save_state(nlohmann::json& fields) const {
  if (!pending_corrections_.empty()) fields["pending_corrections"] = pending_corrections_;
  if (!pending_position_errors_.empty()) fields["pending_position_errors"] = pending_position_errors_;
  if (!pending_position_variances_.empty()) fields["pending_position_variances"] = pending_position_variances_;
}

void Corrector::restore_state(const nlohmann::json& fields) {
  pending_corrections_ = fields.value("pending_corrections", SumsByLag());
  pending_position_errors_ = fields.value("pending_position_errors", SumsByLag());
  pending_position_variances_ = fields.value("pending_position_variances", SumsByLag());
}

void Corrector::begin_step(const ScheduledStep& step) {
  error_scales_.begin_step();
  add_step_image(step);
  residuals_.begin_step(step, reference_.get());
}

void Corrector::add_step_image(const ScheduledStep& step) {
  if (run_.step_index == 0 && correction::is_corrected(program_))
    pending_corrections_.resize(program_.initial_states.size());
  if (pending_corrections_.empty()) return;
  const bool is_too_truncated = run_.balance.stored_term_count > kSmallTermCount &&
                                compute_truncated_fraction(run_.balance) > kMaxTruncatedFraction;
  if (is_too_truncated || !select_reference(step.program_step)) return stop_corrections();
  prepare_sample(step.program_step, false) ? sample_.validate_copy(step.program_step) : sample_.discard_copy();
  if (!add_operator_values({choose_expansion_threshold(), choose_evaluation_limit(step.program_step)}))
    stop_corrections();
  sample_.discard_copy();
}

void Corrector::end_step(const ScheduledStep& step) {
  error_scales_.end_step(step);
  residuals_.end_step(step, reference_.get());
  if (pending_corrections_.empty()) return;
  const bool ends_repetition = program_.steps[step.program_step].ends_repetition;
  const bool is_sparse = prepare_sample(step.program_step + 1, true);
  if (is_sparse) sample_.store_copy(step.program_step + 1);
  add_operator_values({.expansion_threshold = std::nullopt, .evaluates_sample = ends_repetition && is_sparse});
  sample_.allow_eviction();
  if (!ends_repetition) return;
  run_.result.corrections.resize(pending_corrections_.size());
  std::vector<double>& max_position_errors = run_.result.error_scales.position_errors;
  max_position_errors.resize(run_.result.steps.size(), max_position_errors.empty() ? 0 : max_position_errors.back());
  for (size_t state_index = 0; state_index < pending_corrections_.size(); ++state_index) {
    std::vector<double>& pending = pending_corrections_[state_index];
    run_.result.corrections[state_index].push_back(pending.front());
    pending.erase(pending.begin());
    std::vector<double>& position_errors = pending_position_errors_[state_index];
    std::vector<double>& variances = pending_position_variances_[state_index];
    const double position_error =
        std::abs(position_errors.front()) + kStandardErrorCount * std::sqrt(variances.front()) / operator_scale_;
    max_position_errors.back() = std::max(max_position_errors.back(), position_error);
    variances.erase(variances.begin());
    position_errors.erase(position_errors.begin());
  }
  // The later passes of a gradient give no values.
  if (step.ends_pass && program_.gradient) stop_corrections();
}

void Corrector::stop_corrections() {
  pending_corrections_.clear();
  pending_position_errors_.clear();
  pending_position_variances_.clear();
  reference_.reset();
  sample_.discard_copy();
}

bool Corrector::select_reference(size_t program_step) {
  const std::span<const GrowthStep> steps = program_.steps;
  const size_t step_count = std::ranges::find_if(steps, &GrowthStep::ends_repetition) - steps.begin() + 1;
  const size_t step_index = program_step % step_count;
  const auto create_reference = [&](size_t first_step) {
    reference_.reset();
    reference_ = correction::ReferenceTables::create_tables(program_, steps.subspan(first_step, step_count),
                                                            options_.cancelled, terms_.context.budget);
    first_reference_step_ = first_step;
  };
  // The first repetition tells whether the reference is periodic, also after a restore.
  if (!reference_) create_reference(0);
  if (reference_ && !reference_->is_periodic() && first_reference_step_ != program_step - step_index) {
    create_reference(program_step - step_index);
  }
  // The tables of the first repetition do not apply after a later one has changed the basis.
  if (!reference_ || has_basis_change(steps[program_step])) return false;
  reference_->select_step(program_step / step_count, step_index, terms_.context.pool, options_.table_cache);
  return true;
}

// A branch that is not expanded is approximated for the rest of the step, and a truncated one for all later steps. So
// the threshold may be as large as what is truncated, which weight limits can make larger than the cutoff.
double Corrector::choose_expansion_threshold() const {
  const Truncation& truncation = terms_.truncation;
  double threshold = std::max({truncation.cutoff, truncation.branch_cutoff, kMinExpansionThreshold});
  if (truncation.limits.has_limit()) {
    const auto term_count = static_cast<double>(run_.balance.term_count + 1);
    // Orbit rounds tally the branches beyond a limit as skipped.
    const double removed_norm =
        terms_.orbits ? run_.balance.get_truncated_norm() : convert_to_double(run_.balance.dropped_norm);
    threshold = std::max(threshold, std::sqrt(removed_norm / term_count) / 8);
  }
  return threshold;
}

uint64_t Corrector::choose_evaluation_limit(size_t program_step) const {
  const auto gates = correction::list_rotations({&program_.steps[program_step], 1});
  if (correction::compute_rotation_rate(gates, terms_.format.get_mode_count()) <= kLargeRotationRate)
    return kFreeEvaluationCount + kMaxEvaluationsPerTerm * run_.balance.term_count;
  return (kFreeEvaluationCount + 8 * run_.balance.stored_term_count) / kLargeAngleEvaluationDivisor;
}

bool Corrector::prepare_sample(size_t step_count, bool is_subtracted) {
  sample_.set_sampler({}, nullptr);
  if (step_count == 0 || run_.balance.stored_term_count < kMinSampledTermCount) return false;
  const GrowthStep& step = program_.steps[step_count - 1];
  const size_t lag_count = reference_->get_lag_grid().get_lags().size();
  // The subtraction at lag 0 has a control variate.
  if (step.ends_repetition && lag_count < kMinSampledLagCount && (lag_count > 1 || !is_subtracted)) return false;
  if (!evaluator_ || &evaluator_->get_basis() != step.basis.get()) {
    evaluator_.reset();
    evaluator_ = make_charged_object<Evaluator>(terms_.context.budget, options_.cancelled, *step.basis, program_,
                                                terms_.orbits.get());
  }
  size_t observable_length = 0;
  for (const CompiledTerm& term : program_.observable)
    observable_length = std::max(observable_length, term.modes.size());
  const correction::TermSampler sampler({terms_.truncation.cutoff, run_.balance.stored_term_count, step_count,
                                         compute_truncated_fraction(run_.balance), observable_length,
                                         !program_.prepared_states.empty()});
  sample_.set_sampler(sampler, evaluator_.get());
  return sampler.get_diagonal_threshold() > 0;
}

double Corrector::compute_deviation_scale(const OperatorPass& pass) const {
  return 1 / (sum_scale_ * pass.expansion_threshold.value_or(1));
}

void Corrector::add_position_errors(const OperatorPass& pass, const PassSums& sums, size_t state_index) {
  pending_position_errors_.resize(pending_corrections_.size());
  pending_position_variances_.resize(pending_corrections_.size());
  correction::LaneValues errors;
  correction::LaneValues deviations;
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    errors[lane] = convert_to_double(sums[kPositionErrorIndex + lane]) / sum_scale_ / operator_scale_;
    const double variance = convert_to_double(join_words(&sums[kPositionVarianceIndex + kWideWordCount * lane]));
    deviations[lane] = std::sqrt(variance) / compute_deviation_scale(pass) / sum_scale_;
  }
  const correction::LagGrid& grid = reference_->get_lag_grid();
  add_by_lag(1, grid.interpolate_values(errors, reference_->get_lag_count()), pending_position_errors_[state_index]);
  std::vector<double> variances = grid.interpolate_values(deviations, reference_->get_lag_count());
  for (double& variance : variances) variance *= variance;
  add_by_lag(1, variances, pending_position_variances_[state_index]);
}

bool Corrector::add_operator_values(const OperatorPass& pass) {
  const double sign = pass.expansion_threshold ? 1 : -1;
  const auto unscale_sum = [&](uint64_t sum) {
    return (convert_to_double(sum) / sum_scale_ + terms_.identity_coefficient) / operator_scale_;
  };
  for (size_t state_index = 0; state_index < pending_corrections_.size(); ++state_index) {
    PassSums sums = sum_local_terms(pass, state_index);
    terms_.context.workers.sum_words(sums);
    run_.statistics.evaluation_work +=
        kEvaluationWork * std::min(sums[kEvaluationCountIndex], pass.max_evaluation_count);
    if (sums[kEvaluationCountIndex] > pass.max_evaluation_count) return false;
    correction::LaneValues values;
    for (size_t lane = 0; lane < kLaneCount; ++lane) values[lane] = unscale_sum(sums[lane]);
    const correction::LagGrid& grid = reference_->get_lag_grid();
    // No later step cancels the sample's noise at lag 0, so the sample's exact value serves as a control variate.
    const double sample_error = pass.evaluates_sample
                                    ? unscale_sum(sums[kSampleValueIndex]) -
                                          compute_stored_value(program_, *evaluator_, run_.result, state_index)
                                    : 0;
    const bool continues_first_lane = grid.get_lags().size() == 1;
    if (continues_first_lane) values.front() -= sample_error;
    std::vector<double> addends = grid.interpolate_values(values, reference_->get_lag_count());
    if (!continues_first_lane) addends.front() -= sample_error;
    add_by_lag(sign, addends, pending_corrections_[state_index]);
    if (pass.expansion_threshold) add_position_errors(pass, sums, state_index);
  }
  return true;
}

FixedPoint Corrector::add_terms(const OperatorPass& pass, size_t state_index, const correction::SampleChunk& chunk,
                                correction::TermExpander& expander) const {
  FixedPoint exact_value = 0;
  PauliString product;
  std::vector<double> image_sums;
  const auto compute_mean_value = [&](std::span<const Mode> modes) {
    if (!terms_.orbits) {
      evaluator_->get_basis().multiply_modes(modes, product);
      return evaluator_->get_expectation(product, state_index);
    }
    image_sums.assign(evaluator_->get_state_count(), 0);
    evaluator_->add_image_expectations(modes, product, image_sums);
    return image_sums[state_index] / terms_.orbits->get_order();
  };
  size_t position = 0;
  for (const correction::SampledTerm& term : chunk.terms) {
    const auto modes = std::span(chunk.modes).subspan(std::exchange(position, position + term.length), term.length);
    const double coefficient = term.coefficient * term.weight;
    const double orbit_scale = term.orbit_size * sum_scale_;
    if (pass.evaluates_sample && term.may_have_value)
      exact_value += convert_to_fixed_point(coefficient * orbit_scale * compute_mean_value(modes));
    for (const correction::ImageMap& map : reference_->get_image_maps(state_index)) {
      check_cancellation(options_.cancelled);
      const double scale = map.map_term(terms_.algebra, expander.load_string(modes)) * orbit_scale;
      if (pass.expansion_threshold) {
        expander.expand_string(coefficient * scale, *pass.expansion_threshold * term.weight * std::abs(scale),
                               {term.branch_sample.threshold * std::abs(scale), term.branch_sample.random_state});
      } else {
        expander.evaluate_string(coefficient * scale);
      }
    }
  }
  return exact_value;
}

// Whichever thread first exceeds the limit of the evaluations, the complete sum over all workers would exceed it too.
// So stopping early does not make the outcome depend on timing.
Corrector::PassSums Corrector::sum_local_terms(const OperatorPass& pass, size_t state_index) const {
  std::array<std::atomic<uint64_t>, kPositionVarianceIndex + kWideWordCount * kLaneCount> sums{};
  std::atomic<uint64_t>& evaluation_count = sums[kEvaluationCountIndex];
  sample_.visit_chunks([&](const correction::SampleChunk& chunk) {
    check_cancellation(options_.cancelled);
    if (evaluation_count > pass.max_evaluation_count) return false;
    correction::TermExpander expander(*reference_, state_index, options_.instruction_set, pass.max_evaluation_count,
                                      compute_deviation_scale(pass), options_.cancelled);
    sums[kSampleValueIndex] += add_terms(pass, state_index, chunk, expander);
    evaluation_count += expander.get_evaluation_count();
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      sums[lane] += expander.get_sums()[lane];
      sums[kPositionErrorIndex + lane] += expander.get_position_sums()[lane];
      std::array<uint64_t, kWideWordCount> words{};
      split_into_words(expander.get_position_variances()[lane], words.data());
      for (size_t word = 0; word < words.size(); ++word)
        sums[kPositionVarianceIndex + kWideWordCount * lane + word] += words[word];
    }
    return true;
  });
  return {sums.begin(), sums.end()};
}

}  // namespace paulimesh

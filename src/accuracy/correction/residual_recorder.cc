#include "accuracy/correction/residual_recorder.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <map>
#include <ranges>

#include "accuracy/correction/path_tracer.h"
#include "accuracy/correction/reference_purity.h"
#include "base/charged_allocation.h"
#include "compiler/encoding.h"
#include "compiler/streamed_orbits.h"
#include "engine/state/run_errors.h"
#include "pauli/mode_products.h"

namespace paulimesh {
namespace {

constexpr double kMaxSampledTermCount = 8192;
constexpr uint64_t kMinResidualSampleSize = 256;
// The terms near the cutoff lose the most branches, but can have too little of the 1-norm to be sampled by magnitude.
// So a sample also has about this many terms regardless of their magnitudes.
constexpr double kUniformSampleSize = 1024;
constexpr double kThresholdDivisor = 16;  // After a scan whose sample is smaller.
constexpr size_t kMaxScanCount = 12;
// A gate near the angle 0 gives even the largest terms a truncated branch, and those must not complete the sample.
constexpr double kMinTangentSourceFraction = 1.0 / 64;
// A string takes long to evaluate in a prepared state, so a large operator has only one in this many evaluated.
constexpr uint64_t kMaxBranchStride = 16;
constexpr uint64_t kTermsPerBranchStride = 128;
constexpr size_t kCorrelationPartnerCount = 4;
// The number of branches of a step whose paths are traced follows the operator's size, and falls for many classes of
// states.
constexpr double kTermsPerTracedBranch = 4;
constexpr double kMinTracedBranchCount = 64;
constexpr double kMaxTracedBranchCount = 1024;
constexpr double kMaxTracedClassCount = 16;

constexpr double kMinProbe = kGenericProbe / 2;
// With a gradient, the sums of the states are followed by those of the parameters, and by ErrorScales::branch_l1.
constexpr size_t kSumsPerState = 3;
constexpr size_t kSumsPerParameter = 2;
// The last sums are `listed_l1` and `damping_l1`.
constexpr size_t kDampingSumCount = 2;

// A rotation, or one of the two entries of an amplitude damping channel: its Z, which has no branch, and then its X.
struct ScannedGate {
  const CompiledGate* gate = nullptr;       // Null for damping.
  const ModeList* branch_factor = nullptr;  // A branch is its product with the term.
  double sine = 0;                          // Its absolute value, or gamma.
  const Basis* weight_basis = nullptr;
  size_t operation_index = 0;
};

struct ContinuedTracer {
  ContinuedTracer(const Program& program, const correction::BasisSegment& segment, size_t step,
                  correction::PathContinuation& path_continuation)
      : continuation(&path_continuation), tracer(program, segment, step, nullptr, &path_continuation.remaining_gates) {}

  const correction::PathContinuation* continuation;
  correction::PathTracer tracer;
};

// What one pass over the sample lists.
struct ScannedOperations {
  std::vector<ScannedGate> gates;
  correction::AnticommutationMasks masks;  // Of `gates`.
  bool precedes_sweep = false;             // The terms themselves may yet be truncated.
  bool precedes_damping = false;
  const Basis* weight_check_basis = nullptr;
  std::optional<correction::PathTracer> path_tracer;
  std::optional<ContinuedTracer> value_tracer;  // Empty if `path_tracer` finds the same values.
  std::optional<ContinuedTracer> derivative_tracer;
  const correction::ShiftedStateTracer* shifted_state_tracer = nullptr;  // It follows the paths of `derivative_tracer`.
  double shifted_path_threshold = 0;    // The same as `path_threshold`, for the shifted states.
  double path_threshold = 0;            // The magnitude from which the paths of a branch are always traced.
  double discounted_tangent_ratio = 0;  // TangentWeights::typical_ratio, or 0 in a scan of the coefficients.
  double min_source_fraction = 0;  // Of the cutoff. A term whose branches are all smaller does not count as a source.
};

ScannedOperations list_scanned_operations(const Program& program, const correction::BasisSegment& segment,
                                          correction::ProgramPosition position) {
  const std::vector<Operation>& operations = *program.steps[position.first].operations;
  ScannedOperations scanned;
  scanned.precedes_sweep = position.second < operations.size();
  std::vector<ModeList> generators;
  for (size_t index = 0; index < operations.size(); ++index) {
    if (!segment.contains_position({position.first, index})) continue;
    if (const auto* check = std::get_if<WeightCheck>(&operations[index]))
      scanned.weight_check_basis = check->basis.get();
    if (const auto* layer = std::get_if<NoiseLayer>(&operations[index])) {
      for (const auto& channel : layer->channels) {
        const auto* damping = std::get_if<CompiledDamping>(&channel);
        if (damping == nullptr) continue;
        scanned.gates.insert(
            scanned.gates.end(),
            {{}, {.branch_factor = &damping->z_modes, .sine = damping->gamma, .operation_index = index}});
        generators.insert(generators.end(), {damping->z_modes, damping->x_modes});
      }
    }
    const auto* round = std::get_if<Round>(&operations[index]);
    if (round == nullptr) continue;
    for (const CompiledGate& gate : round->gates) {
      scanned.gates.push_back({&gate, &gate.generator, std::abs(compute_gate_constants(gate.angle).sine),
                               round->weight_basis.get(), index});
      generators.push_back(gate.generator);
    }
  }
  scanned.masks = correction::AnticommutationMasks(segment.basis->algebra, segment.basis->modes.size(), generators);
  return scanned;
}

std::vector<double> compute_parameter_scales(const Program& program, const std::atomic<bool>* cancelled) {
  std::vector<double> scales(program.parameter_count);
  const auto raise_scale = [&](const ParameterTerm& term) {
    scales[term.parameter] = std::max(scales[term.parameter], std::abs(term.scale));
  };
  correction::visit_parameter_terms(program, cancelled,
                                    [&](const CompiledGate&, const ParameterTerm& term) { raise_scale(term); });
  if (program.shifted_states)
    std::ranges::for_each(program.shifted_states->parameter_terms | std::views::join, raise_scale);
  return scales;
}

}  // namespace

// Sums the norms of the terms that one thread passes to it.
class ResidualRecorder::BranchScanner {
 public:
  BranchScanner(const ResidualRecorder& recorder, const ScannedOperations& operations,
                const correction::ReferenceTables* reference)
      : recorder_(recorder),
        operations_(operations),
        reference_(reference),
        truncation_(recorder.terms_.truncation),
        correlation_(recorder.bound_correlation(reference)),
        norms_(recorder.program_.initial_states.size()),
        sums_(recorder.count_sums()) {
    if (!recorder.program_.prepared_states.empty()) {
      stride_ = std::min(recorder.run_.balance.stored_term_count / kTermsPerBranchStride + 1, kMaxBranchStride);
    }
  }

  // Returns whether the term has a listed branch, or is itself listed.
  bool add_term(const correction::SampledTerm& term, std::span<const Mode> stored_modes) {
    const Algebra algebra = recorder_.terms_.algebra;
    uint64_t random_state = mix_bits(term.branch_sample.random_state);
    modes_.assign(stored_modes.begin(), stored_modes.end());
    // The states need not be symmetric, so a random string of the orbit stands for all.
    if (const auto& elements = recorder_.program_.symmetry.elements; !elements.empty())
      replace_by_images(algebra, elements[random_state % elements.size()].images, modes_);
    const double magnitude =
        std::max(std::abs(term.coefficient) - operations_.discounted_tangent_ratio * term.operator_magnitude, 0.0);
    const double weight = term.weight * term.orbit_size;
    const correction::HubAnalysis& hubs = recorder_.segment_.hubs;
    const bool touches_hub = hubs.touches_hub(modes_);
    bool is_source = operations_.precedes_sweep &&
                     (term.magnitude <= truncation_.cutoff || exceeds_limit(modes_, operations_.weight_check_basis));
    if (is_source) {
      add_string(modes_, magnitude * weight, touches_hub);
      add_damping_bound(modes_, magnitude * weight);
    }
    const double threshold = std::max(truncation_.cutoff, truncation_.branch_cutoff);
    uint32_t skipped_index = UINT32_MAX;
    operations_.masks.visit_strings(modes_, 0, [&](uint32_t index) {
      const ScannedGate& gate = operations_.gates[index];
      // A term that anticommutes with the Z of a damping channel has no branch there.
      if (gate.branch_factor == nullptr) skipped_index = index + 1;
      if (gate.branch_factor == nullptr || index == skipped_index) return;
      const bool is_small = term.magnitude * gate.sine <= threshold;
      if (!is_small && gate.weight_basis == nullptr) return;
      random_state = mix_bits(random_state);
      if (stride_ > 1 && random_state % stride_ != 0) return;
      check_cancellation(recorder_.options_.cancelled);
      const ModeList& generator = *gate.branch_factor;
      branch_modes_.resize(generator.size() + modes_.size());
      branch_modes_.resize(merge_modes(algebra, generator, modes_, branch_modes_.data()).length);
      // A branch to the identity is always applied.
      if (branch_modes_.empty() || (!is_small && !exceeds_limit(branch_modes_, gate.weight_basis))) return;
      is_source = is_source || term.magnitude * gate.sine >= operations_.min_source_fraction * threshold;
      const double source_l1 = magnitude * weight * static_cast<double>(stride_);
      const bool is_from_hub = touches_hub || hubs.touches_hub(generator);
      add_damping_bound(branch_modes_, source_l1 * gate.sine);
      double max_value = add_string(branch_modes_, source_l1 * gate.sine, is_from_hub);
      max_value += add_paths({branch_modes_, gate.operation_index, ~random_state}, source_l1 * gate.sine, is_from_hub);
      if (!is_from_hub) {
        max_value = std::max(max_value, add_continued_paths({branch_modes_, gate.operation_index, ~random_state},
                                                            source_l1 * gate.sine));
      }
      if (!recorder_.program_.gradient) return;
      if (!is_from_hub)
        add_state_derivatives({branch_modes_, gate.operation_index, ~random_state}, source_l1 * gate.sine);
      const bool has_derivatives = gate.gate != nullptr && !gate.gate->derivatives.empty();
      // The tangent keeps a small branch of a large term.
      if (has_derivatives && magnitude * kMinProbe > threshold && !exceeds_limit(branch_modes_, gate.weight_basis))
        return;
      sums_[sums_.size() - kDampingSumCount - 1] += convert_to_wide_fixed_point(source_l1 * gate.sine);
      if (has_derivatives) add_derivatives(*gate.gate, source_l1, max_value);
      if (!is_from_hub)
        add_continued_paths({branch_modes_, gate.operation_index, ~random_state, true}, source_l1 * gate.sine);
    });
    for (size_t state = 0; state < norms_.size(); ++state) {
      const WeightedNorms norms = std::exchange(norms_[state], {});
      sums_[kSumsPerState * state] += convert_to_wide_fixed_point(norms.effective_l1 + hub_norms_.effective_l1);
      sums_[kSumsPerState * state + 1] += convert_to_wide_fixed_point(norms.residual_l1 + hub_norms_.residual_l1);
      sums_[kSumsPerState * state + 2] += convert_to_wide_fixed_point(norms.final_l1 + hub_norms_.effective_l1);
    }
    hub_norms_ = {};
    return is_source;
  }

  void add_sums_to_words(std::span<std::atomic<uint64_t>> totals) const {
    for (size_t index = 0; index < sums_.size(); ++index) {
      std::array<uint64_t, kWideWordCount> words{};
      split_into_words(sums_[index], words.data());
      for (size_t word = 0; word < words.size(); ++word) totals[kWideWordCount * index + word] += words[word];
    }
  }

 private:
  bool exceeds_limit(std::span<const Mode> modes, const Basis* weight_basis) {
    if (weight_basis == nullptr) return false;
    weight_basis->multiply_modes(modes, string_);
    return exceeds_weight_limit(BlockString(string_), truncation_.limits);
  }

  [[nodiscard]] size_t count_added_qubits(std::span<const Mode> modes) const {
    return std::max(correction::count_qubits(modes), recorder_.observable_qubit_count_) -
           recorder_.observable_qubit_count_;
  }

  // The branch is a power of the angles whose exponent is at least the number of qubits that the gates have added.
  void add_derivatives(const CompiledGate& gate, double source_l1, double max_value) {
    const auto exponent = static_cast<double>(std::max<size_t>(count_added_qubits(branch_modes_), 1));
    add_parameter_sums(gate.derivatives, exponent * source_l1 * max_value, exponent * source_l1);
  }

  // Adds the derivatives of a branch by the angles of the preparation. No tangent carries those.
  void add_state_derivatives(correction::PathTracer::Source source, double magnitude) {
    if (operations_.shifted_state_tracer == nullptr || !operations_.derivative_tracer) return;
    correction::Sample sample{operations_.shifted_path_threshold, source.random_state};
    const double weight = sample.draw_weight(magnitude);
    if (weight == 0) return;
    source.random_state = sample.random_state;
    operations_.shifted_state_tracer->trace_derivatives(
        operations_.derivative_tracer->tracer, source, [&](std::span<const ParameterTerm> terms, double derivative_l1) {
          add_parameter_sums(terms, weight * magnitude * derivative_l1, 0);
        });
  }

  // Converts derivatives with respect to the angle with `terms` to the two sums of ErrorScales with these names.
  void add_parameter_sums(std::span<const ParameterTerm> terms, double hub_derivative_l1, double branch_derivative_l1) {
    for (const ParameterTerm& term : terms) {
      if (term.scale == 0) continue;
      const double relative_scale = std::abs(term.scale) / recorder_.parameter_scales_[term.parameter];
      const size_t index = kSumsPerState * norms_.size() + kSumsPerParameter * term.parameter;
      sums_[index] += convert_to_wide_fixed_point(hub_derivative_l1 * relative_scale);
      sums_[index + 1] += convert_to_wide_fixed_point(branch_derivative_l1 * relative_scale);
    }
  }

  // With `source.is_differentiated`, adds the derivatives that later rotations give a branch. It has no tangent for
  // them yet, and at the angle 0 they give it no value. Otherwise adds its values. Returns the largest sum of a class's
  // paths.
  double add_continued_paths(correction::PathTracer::Source source, double magnitude) {
    const std::optional<ContinuedTracer>& paths =
        source.is_differentiated ? operations_.derivative_tracer : operations_.value_tracer;
    if (!paths) return 0;
    correction::Sample sample{operations_.path_threshold, source.random_state};
    const double weight = sample.draw_weight(magnitude);
    if (weight == 0) return 0;
    source.random_state = sample.random_state;
    const Evaluator& evaluator = *paths->continuation->evaluator;
    double max_value_sum = 0;
    for (const correction::StateClass& state_class : paths->continuation->state_classes) {
      check_cancellation(recorder_.options_.cancelled);
      double value_sum = 0;
      const auto add_path = [&](const correction::PathTracer::PathEnd& path) {
        evaluator.get_basis().multiply_modes(path.modes, string_);
        double max_value = 0;
        for (const size_t state : state_class.states) {
          check_cancellation(recorder_.options_.cancelled);
          const double value = weight * path.magnitude * std::abs(evaluator.get_expectation(string_, state));
          if (!source.is_differentiated) norms_[state].final_l1 += magnitude * value;
          max_value = std::max(max_value, value);
        }
        if (source.is_differentiated)
          add_parameter_sums(path.differentiated_gate->derivatives, magnitude * max_value, 0);
        value_sum += max_value;
      };
      paths->tracer.trace_paths(source, state_class, add_path);
      max_value_sum = std::max(max_value_sum, value_sum);
    }
    return max_value_sum;
  }

  void add_damping_bound(std::span<const Mode> modes, double magnitude) {
    if (!operations_.precedes_damping) return;
    const auto sums = std::span(sums_).last<kDampingSumCount>();
    sums[0] += convert_to_wide_fixed_point(magnitude);
    sums[1] += convert_to_wide_fixed_point(magnitude * recorder_.damping_bound_->bound_value_change(modes));
  }

  // Returns the largest absolute value that the string is taken to have in any state.
  double add_string(std::span<const Mode> modes, double magnitude, bool is_from_hub) {
    if (is_from_hub) {
      // The string may have any value in a later state. What a mean field misses of it has one factor of the
      // correlation for each qubit that the gates have added, and at least two.
      double missed_value = correlation_ * correlation_;
      for (size_t count = count_added_qubits(modes); count > 2; --count) missed_value *= correlation_;
      hub_norms_.effective_l1 += magnitude;
      hub_norms_.residual_l1 += magnitude * missed_value;
      if (correlation_ == 1) return 1;
    }
    double max_value = is_from_hub ? 1 : 0;
    const Evaluator& evaluator = *recorder_.evaluator_;
    bool has_string = false;
    for (const correction::StateClass& state_class : recorder_.state_classes_) {
      if (correction::compute_failed_checks(modes, state_class.checks_by_mode) != 0) continue;
      if (!std::exchange(has_string, true)) evaluator.get_basis().multiply_modes(modes, string_);
      for (const size_t state : state_class.states) {
        const auto [value, missed_value] = evaluate_string(modes, state, reference_);
        if (!is_from_hub) norms_[state].effective_l1 += magnitude * value;
        norms_[state].residual_l1 += magnitude * missed_value;
        max_value = std::max(max_value, value);
      }
    }
    return max_value;
  }

  // Adds the values that later rotations give a branch. Returns the largest part of them that the reference lacks.
  double add_paths(correction::PathTracer::Source source, double magnitude, bool is_from_hub) {
    if (!operations_.path_tracer || (is_from_hub && correlation_ == 1)) return 0;
    correction::Sample sample{operations_.path_threshold, source.random_state};
    const double weight = sample.draw_weight(magnitude);
    if (weight == 0) return 0;
    source.random_state = sample.random_state;
    const Evaluator& evaluator = *recorder_.evaluator_;
    double max_missed_value = 0;
    for (const correction::StateClass& state_class : recorder_.state_classes_) {
      check_cancellation(recorder_.options_.cancelled);
      double missed_sum = 0;
      const auto add_path = [&](const correction::PathTracer::PathEnd& path) {
        evaluator.get_basis().multiply_modes(path.modes, string_);
        const correction::ReferenceTables* reference = path.has_long_generator ? nullptr : reference_;
        double max_missed = 0;
        for (const size_t state : state_class.states) {
          const auto [value, missed_value] = evaluate_string(path.modes, state, reference);
          if (!is_from_hub) norms_[state].effective_l1 += magnitude * weight * path.magnitude * value;
          norms_[state].residual_l1 += magnitude * weight * path.magnitude * missed_value;
          max_missed = std::max(max_missed, missed_value);
        }
        missed_sum += weight * path.magnitude * max_missed;
      };
      operations_.path_tracer->trace_paths(source, state_class, add_path);
      max_missed_value = std::max(max_missed_value, missed_sum);
    }
    return max_missed_value;
  }

  // Returns the absolute value in an initial state of `string_`, the product of `modes`, and its distance from the
  // value in `reference`.
  std::pair<double, double> evaluate_string(std::span<const Mode> modes, size_t state,
                                            const correction::ReferenceTables* reference) {
    check_cancellation(recorder_.options_.cancelled);
    const double value = recorder_.evaluator_->get_expectation(string_, state);
    const double reference_value =
        reference != nullptr ? reference->compute_initial_value(modes, state, model_modes_) : 0;
    return {std::abs(value), std::abs(value - reference_value)};
  }

  const ResidualRecorder& recorder_;
  const ScannedOperations& operations_;
  const correction::ReferenceTables* reference_;
  const Truncation& truncation_;
  double correlation_;
  uint64_t stride_ = 1;
  // Of the present term: the part of each state, and the part that all share.
  std::vector<WeightedNorms> norms_;
  WeightedNorms hub_norms_;
  std::vector<WideFixedPoint> sums_;
  ModeList modes_;
  ModeList branch_modes_;
  ModeList model_modes_;
  PauliString string_;
};

ResidualRecorder::ResidualRecorder(const Program& program, const EngineOptions& options, const ProgramScales& scales,
                                   WorkerOperator& terms, RunState& run)
    : program_(program),
      options_(options),
      operator_scale_(scales.operator_scale),
      terms_(terms),
      run_(run),
      sample_(terms) {
  for (const CompiledTerm& term : program.observable)
    observable_qubit_count_ = std::max(observable_qubit_count_, correction::count_qubits(term.modes));
}

bool ResidualRecorder::is_recorded(const ScheduledStep& step) const {
  return correction::is_corrected(program_) && !step.is_backward &&
         (step.state_index == 0 || has_forward_mode_gradient(program_));
}

// The operator after a step has the sources of nearly all branches that the step truncated. Those that it lacks are in
// another basis, or are terms of the observable that the first sweep removes.
void ResidualRecorder::begin_step(const ScheduledStep& step, const correction::ReferenceTables* reference) {
  if (!is_recorded(step)) return;
  if (program_.gradient && parameter_scales_.empty())
    parameter_scales_ = compute_parameter_scales(program_, options_.cancelled);
  repetition_ = run_.result.steps.size();
  initial_truncated_l1_ = run_.balance.truncated_l1;
  if (step.state_index != 0) return;
  initial_dropped_norm_ = convert_to_double(run_.balance.dropped_norm);
  const bool has_other_sources = step.program_step == 0 || has_basis_change(program_.steps[step.program_step]);
  initial_norms_ = has_other_sources ? measure_norms({step.program_step, 0}, reference, 0) : WeightedNorms();
}

void ResidualRecorder::end_step(const ScheduledStep& step, const correction::ReferenceTables* reference) {
  if (!is_recorded(step)) return;
  if (step.state_index != 0) return add_tangent_branches(step);
  const GrowthStep& growth_step = program_.steps[step.program_step];
  const double max_norm = run_.balance.truncated_l1 - initial_truncated_l1_;
  WeightedNorms norms;
  if (max_norm > 0 || program_.gradient) {
    norms = measure_norms({step.program_step, growth_step.operations->size()}, reference, max_norm);
    add_swept_terms(reference, norms);
  }
  const double damping_l1 = max_norm > 0 ? max_norm * compute_mean_damping_bound(step.program_step, norms) : 0;
  const auto add_norm = [&](std::vector<double>& sums, double norm) {
    sums.resize(repetition_ + 1, sums.empty() ? 0 : sums.back());
    sums.back() += std::min(norm + damping_l1, max_norm) / operator_scale_;
  };
  ErrorScales& scales = run_.result.error_scales;
  add_norm(scales.effective_l1, norms.effective_l1 + initial_norms_.effective_l1);
  add_norm(scales.residual_l1, norms.residual_l1 + initial_norms_.residual_l1);
  if (reference != nullptr && scales.corrected_lag_count == 0) {
    select_segment({step.program_step, growth_step.operations->size()}, reference);
    scales.missing_correlation =
        std::max(measure_missing_pair_correlation(*reference),
                 correction::measure_missing_entanglement(*reference, program_, *segment_.basis));
  }
  if (reference != nullptr) scales.corrected_lag_count = reference->get_lag_grid().count_complete_lags();
  add_hub_derivatives(std::min(norms.effective_l1 + initial_norms_.effective_l1, max_norm));
  if (has_backward_passes(program_)) add_tangent_branches(step);
}

// The listed strings give only a mean: their sources decay within the step, and others exist only within a run of
// channels or are swept. Those need not resemble the listed ones, so the mean has a lower limit.
double ResidualRecorder::compute_mean_damping_bound(size_t step, const WeightedNorms& norms) const {
  if (!damping_bound_->affects_step(step)) return 0;
  const double listed_l1 = norms.listed_l1 + initial_norms_.listed_l1;
  if (listed_l1 == 0) return damping_bound_->bound_value_change(segment_.basis->get_qubit_count());
  return std::max((norms.damping_l1 + initial_norms_.damping_l1) / listed_l1,
                  damping_bound_->bound_unlisted_change(step));
}

// A string of a hub may have any value in a later state, so its derivative with respect to an angle may be 1.
void ResidualRecorder::add_hub_derivatives(double l1_norm) {
  if (!program_.gradient || segment_.hubs.is_hub.empty()) return;
  std::vector<double>& sums = run_.result.error_scales.hub_derivative_l1;
  sums.resize(program_.parameter_count);
  for (size_t parameter = 0; parameter < sums.size(); ++parameter)
    sums[parameter] += l1_norm * parameter_scales_[parameter] / operator_scale_;
}

// Near the angle 0, the strings that carry a derivative have a tangent and almost no coefficient.
void ResidualRecorder::add_tangent_branches(const ScheduledStep& step) {
  // No balance has the truncated tangents. The paths are sampled as if each term lost one branch at the cutoff.
  const double cutoff = std::max(terms_.truncation.cutoff, terms_.truncation.branch_cutoff);
  const double truncated_l1 = std::max(run_.balance.truncated_l1 - initial_truncated_l1_,
                                       cutoff * static_cast<double>(run_.balance.term_count));
  const correction::ProgramPosition position{step.program_step, program_.steps[step.program_step].operations->size()};
  if (tangent_weights_.derivative_ratios.empty())
    tangent_weights_ = correction::compute_tangent_weights(program_, options_.cancelled);
  const WeightedNorms norms = measure_norms(position, nullptr, truncated_l1, kTangentColumn);
  const double tangent_l1 = norms.effective_l1 + norms.damping_l1;
  std::vector<double>& sums = run_.result.error_scales.source_derivative_l1;
  sums.resize(program_.parameter_count);
  for (size_t parameter = 0; parameter < sums.size(); ++parameter) {
    if (!has_backward_passes(program_) && parameter + 1 != step.state_index) continue;
    const double share = segment_.hubs.is_hub.empty() ? tangent_weights_.excess_shares[parameter] : 1;
    sums[parameter] += share * tangent_l1 * tangent_weights_.derivative_ratios[parameter] / operator_scale_;
  }
}

// The terms of a hub can have equal magnitudes, so one sweep may remove them all, and no sample lists them. They are
// near the cutoff, and resemble the listed branches if there are any.
void ResidualRecorder::add_swept_terms(const correction::ReferenceTables* reference, WeightedNorms& norms) const {
  if (segment_.hubs.is_hub.empty() || terms_.truncation.cutoff == 0) return;
  const double swept_l1 =
      (convert_to_double(run_.balance.dropped_norm) - initial_dropped_norm_) / terms_.truncation.cutoff;
  const double correlation = bound_correlation(reference);
  norms.residual_l1 +=
      swept_l1 * (norms.effective_l1 > 0 ? norms.residual_l1 / norms.effective_l1 : correlation * correlation);
  norms.effective_l1 += swept_l1;
}

size_t ResidualRecorder::count_sums() const {
  return kSumsPerState * program_.initial_states.size() +
         (program_.gradient ? kSumsPerParameter * program_.parameter_count + 1 : 0) + kDampingSumCount;
}

size_t ResidualRecorder::count_scan_bytes() const {
  const size_t scanner_count =
      std::min<size_t>(terms_.context.pool.get_thread_count(), terms_.table->get_store().get_blocks().size());
  const size_t scanner_bytes =
      count_sums() * sizeof(WideFixedPoint) + program_.initial_states.size() * sizeof(WeightedNorms);
  // The atomic totals of a scan, their copy, and the totals of the previous scan.
  return scanner_count * scanner_bytes + 3 * count_sums() * kWideWordCount * sizeof(uint64_t);
}

double ResidualRecorder::bound_correlation(const correction::ReferenceTables* reference) const {
  if (reference == nullptr) return 1;
  const auto repetition_count = static_cast<double>(repetition_ + 1);
  const double pair_correlation = missing_correlation_.value_or(0) + segment_.hubs.hub_bond_angle * repetition_count;
  return std::min(segment_.hubs.correlation_angle * repetition_count + std::sqrt(pair_correlation), 1.0);
}

void ResidualRecorder::select_segment(correction::ProgramPosition position,
                                      const correction::ReferenceTables* reference) {
  if (evaluator_ && segment_.contains_position(position)) return;
  segment_ = correction::find_basis_segment(program_, position, segment_, options_.cancelled, terms_.context.budget);
  if (!evaluator_ || &evaluator_->get_basis() != segment_.basis) {
    evaluator_.reset();
    evaluator_ = make_charged_object<Evaluator>(terms_.context.budget, options_.cancelled, *segment_.basis, program_);
    missing_correlation_.reset();
    state_classes_ = correction::group_states_by_checks(*evaluator_);
  }
  if (!damping_bound_) damping_bound_ = std::make_unique<correction::DampingBound>(program_, options_.cancelled);
  damping_bound_->select_segment(segment_, *evaluator_);
  if (reference == nullptr || segment_.hubs.is_hub.empty()) return;
  if (!missing_correlation_ || !reference->is_periodic())
    missing_correlation_ = measure_missing_correlation(*reference);
}

correction::PathContinuation& ResidualRecorder::prepare_repetition_continuation(size_t step) {
  if (!repetition_continuation_ || step >= repetition_continuation_->end_step) {
    size_t first_step = step;
    while (first_step > 0 && !program_.steps[first_step - 1].ends_repetition) --first_step;
    size_t last_step = step;
    while (!program_.steps[last_step].ends_repetition) ++last_step;
    repetition_continuation_.reset();
    repetition_continuation_ = std::make_unique<correction::PathContinuation>(
        program_, first_step, last_step, parameter_scales_, options_.cancelled, terms_.context.budget);
  }
  return *repetition_continuation_;
}

correction::PathContinuation& ResidualRecorder::prepare_program_continuation() {
  if (!program_continuation_) {
    program_continuation_ = std::make_unique<correction::PathContinuation>(
        program_, 0, program_.steps.size() - 1, parameter_scales_, options_.cancelled, terms_.context.budget);
  }
  return *program_continuation_;
}

double ResidualRecorder::measure_missing_correlation(const correction::ReferenceTables& reference) const {
  const uint32_t qubit_count = segment_.basis->get_qubit_count();
  double correlation = 0;
  ModeList modes;
  ModeList model_modes;
  PauliString string;
  for (uint32_t pair = 0; pair < kCorrelationPartnerCount * qubit_count; ++pair) {
    const auto [first, second] = std::minmax({pair % qubit_count, static_cast<uint32_t>(mix_bits(pair) % qubit_count)});
    // The four bits select among the modes of the two qubits.
    for (uint32_t bits = 1; first != second && bits < 16; ++bits) {
      modes.clear();
      for (uint32_t bit = 0; bit < 4; ++bit) {
        if ((bits >> bit & 1) != 0) modes.push_back(static_cast<Mode>(2 * (bit < 2 ? first : second) + bit % 2));
      }
      segment_.basis->multiply_modes(modes, string);
      for (size_t state = 0; state < evaluator_->get_state_count(); ++state) {
        check_cancellation(options_.cancelled);
        correlation = std::max(correlation, std::abs(evaluator_->get_expectation(string, state) -
                                                     reference.compute_initial_value(modes, state, model_modes)));
      }
    }
  }
  return correlation;
}

// The product of two strings has a value only if they fail the same checks. Each string on one qubit is paired with
// the last such string on an earlier qubit.
double ResidualRecorder::measure_missing_pair_correlation(const correction::ReferenceTables& reference) const {
  double correlation = 0;
  ModeList model_modes;
  PauliString string;
  for (size_t state = 0; state < program_.prepared_states.size(); ++state) {
    const PreparedState& prepared_state = *program_.prepared_states[state];
    if (prepared_state.is_diagonal_product() || prepared_state.is_sampled()) continue;
    std::map<uint64_t, ModeList> last_factors;  // By parities.
    for (uint32_t qubit = 0; qubit < segment_.basis->get_qubit_count(); ++qubit) {
      check_cancellation(options_.cancelled);
      const auto first_mode = static_cast<Mode>(2 * qubit);
      const auto second_mode = static_cast<Mode>(first_mode + 1);
      std::vector<std::pair<uint64_t, ModeList>> factors = {
          {0, {first_mode}}, {0, {second_mode}}, {0, {first_mode, second_mode}}};
      for (auto& [parities, factor] : factors) {
        segment_.basis->multiply_modes(factor, string);
        parities = prepared_state.get_dominant_parities(string);
        const auto partner = last_factors.find(parities);
        if (partner == last_factors.end()) continue;
        ModeList modes = partner->second;
        modes.insert(modes.end(), factor.begin(), factor.end());
        segment_.basis->multiply_modes(modes, string);
        correlation = std::max(correlation, std::abs(prepared_state.get_expectation(string) -
                                                     reference.compute_initial_value(modes, state, model_modes)));
      }
      for (auto& [parities, factor] : factors) last_factors[parities] = std::move(factor);
    }
  }
  return correlation;
}

ResidualRecorder::WeightedNorms ResidualRecorder::measure_norms(correction::ProgramPosition position,
                                                                const correction::ReferenceTables* reference,
                                                                double truncated_l1, uint32_t column) {
  const NormBalance& balance = run_.balance;
  select_segment(position, reference);
  if (balance.term_count == 0) return {};
  Reservation reservation(terms_.context.budget);
  reservation.set_bytes(count_scan_bytes());
  ScannedOperations operations;
  charge_allocations(reservation, options_.cancelled, [&] {
    operations = list_scanned_operations(program_, segment_, position);
    if (truncated_l1 > 0) operations.path_tracer.emplace(program_, segment_, position.first, reference, nullptr);
  });
  operations.precedes_damping = damping_bound_->affects_step(position.first);
  if (column == kTangentColumn) {
    operations.min_source_fraction = kMinTangentSourceFraction;
    operations.discounted_tangent_ratio = tangent_weights_.typical_ratio;
  }
  if (truncated_l1 > 0) {
    // Beyond the gate limit, a correction has the values that rotations create.
    const bool has_incomplete_paths = segment_.end.second < program_.steps[segment_.end.first].operations->size() ||
                                      (operations.path_tracer->is_at_gate_limit() && reference == nullptr);
    const auto continue_paths = [&](std::optional<ContinuedTracer>& tracer,
                                    correction::PathContinuation& continuation) {
      charge_allocations(reservation, options_.cancelled,
                         [&] { tracer.emplace(program_, segment_, position.first, continuation); });
    };
    if (column == kCoefficientColumn) {
      if (has_incomplete_paths)
        continue_paths(operations.value_tracer, prepare_repetition_continuation(position.first));
      if (program_.gradient) continue_paths(operations.derivative_tracer, prepare_program_continuation());
    } else if (has_incomplete_paths || segment_.basis != program_.steps.back().basis.get()) {
      continue_paths(operations.value_tracer, prepare_program_continuation());
    }
    const double traced_count = std::clamp(static_cast<double>(balance.stored_term_count) / kTermsPerTracedBranch,
                                           kMinTracedBranchCount, kMaxTracedBranchCount);
    const auto compute_path_threshold = [&](size_t class_count) {
      return truncated_l1 / traced_count * std::max(static_cast<double>(class_count) / kMaxTracedClassCount, 1.0);
    };
    operations.path_threshold = compute_path_threshold(state_classes_.size());
    if (column == kCoefficientColumn && program_.shifted_states) {
      if (!shifted_state_tracer_) shifted_state_tracer_.emplace(program_, options_.cancelled, terms_.context.budget);
      operations.shifted_state_tracer = &*shifted_state_tracer_;
      operations.shifted_path_threshold = compute_path_threshold(shifted_state_tracer_->get_class_count());
    }
  }
  const double mean_square = convert_to_double(balance.retained_norm) / static_cast<double>(balance.term_count);
  double threshold = std::sqrt(mean_square) * (static_cast<double>(balance.stored_term_count) / kMaxSampledTermCount);
  // The sums are followed by the numbers of sampled terms and of those with a truncated branch.
  const size_t term_count_index = kWideWordCount * count_sums();
  const double min_probability =
      kUniformSampleSize / std::max(static_cast<double>(balance.stored_term_count), kUniformSampleSize);
  const auto scan_sample = [&] {
    sample_.set_sampler(correction::TermSampler(threshold, min_probability, position.first), evaluator_.get(), column);
    std::vector<std::atomic<uint64_t>> sums(term_count_index + 2);
    sample_.visit_chunks([&](const correction::SampleChunk& chunk) {
      BranchScanner scanner(*this, operations, reference);
      size_t offset = 0;
      uint64_t term_count = 0;
      uint64_t source_count = 0;
      for (const correction::SampledTerm& term : chunk.terms) {
        check_cancellation(options_.cancelled);
        const auto modes = std::span(chunk.modes).subspan(std::exchange(offset, offset + term.length), term.length);
        const bool is_source = scanner.add_term(term, modes);
        if (term.is_supplementary) continue;
        ++term_count;
        source_count += is_source ? 1 : 0;
      }
      scanner.add_sums_to_words(sums);
      sums[term_count_index] += term_count;
      sums.back() += source_count;
      return true;
    });
    std::vector<uint64_t> totals(sums.begin(), sums.end());
    terms_.context.workers.sum_words(totals);
    return totals;
  };
  // A few large terms can hold nearly all of the norm, while the small ones lose the branches.
  const uint64_t sufficient_term_count =
      std::min(balance.stored_term_count, static_cast<uint64_t>(kMaxSampledTermCount));
  std::vector<uint64_t> words = scan_sample();
  for (size_t scan_count = 1; scan_count < kMaxScanCount && min_probability < 1; ++scan_count) {
    if (words.back() >= kMinResidualSampleSize || words[term_count_index] >= sufficient_term_count) break;
    threshold /= kThresholdDivisor;
    words = scan_sample();
  }
  const auto get_sum = [&](size_t index) { return convert_to_double(join_words(&words[kWideWordCount * index])); };
  WeightedNorms norms;
  size_t index = 0;
  for (; index < kSumsPerState * program_.initial_states.size(); index += kSumsPerState) {
    const double final_l1 = operations.value_tracer ? get_sum(index + 2) : 0;
    norms.effective_l1 = std::max({norms.effective_l1, get_sum(index), final_l1});
    norms.residual_l1 = std::max({norms.residual_l1, get_sum(index + 1), final_l1});
  }
  if (operations.precedes_damping) {
    norms.listed_l1 = get_sum(count_sums() - kDampingSumCount);
    norms.damping_l1 = get_sum(count_sums() - kDampingSumCount + 1);
  }
  if (!program_.gradient || column != kCoefficientColumn) return norms;
  ErrorScales& scales = run_.result.error_scales;
  scales.hub_derivative_l1.resize(program_.parameter_count);
  scales.branch_derivative_l1.resize(program_.parameter_count);
  for (size_t parameter = 0; parameter < program_.parameter_count; ++parameter, index += kSumsPerParameter) {
    const double unit = parameter_scales_[parameter] / operator_scale_;
    scales.hub_derivative_l1[parameter] += get_sum(index) * unit;
    scales.branch_derivative_l1[parameter] += get_sum(index + 1) * unit;
  }
  scales.branch_l1 += get_sum(index) / operator_scale_;
  return norms;
}

}  // namespace paulimesh

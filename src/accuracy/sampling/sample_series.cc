#include "accuracy/sampling/sample_series.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "base/charged_allocation.h"

namespace paulimesh::sampling {
namespace {

// A margin is this many standard errors plus this many thresholds. The latter cover the case that few sampled strings
// have a value, so that the variance is unknown. See journal/sampled-check.md.
constexpr double kMarginStandardErrorCount = 4.5;
constexpr double kMarginThresholdCount = 4;
constexpr double kMaxMargin = 0.5;  // Of the observable's 1-norm.
// The size halves after the work of this many full stages, and goes on falling with the work. So the time of a series
// grows only with the root of its length, until the size has fallen by the second factor.
constexpr double kFullSizeStageCount = 16;
constexpr double kMaxSizeReduction = 16;
constexpr double kMaxWork = 1 << 23;  // About 2 s.

}  // namespace

SampleSeries::SampleSeries(const Program& program, uint64_t sample_size, MemoryBudget& budget,
                           const std::atomic<bool>* cancelled)
    : program_(program),
      sample_size_(static_cast<double>(sample_size)),
      budget_(UINT64_MAX, &budget, MemoryUse::kCache),
      cancelled_(cancelled),
      values_(budget) {
  for (const CompiledTerm& term : program.observable) l1_norm_ += std::abs(term.coefficient);
  has_ended_ = !std::isnormal(l1_norm_);
}

std::span<const SampledValue> SampleSeries::compute_values(size_t repetition) {
  const size_t state_count = program_.initial_states.size();
  const auto has_values = [&] { return values_.size() > repetition * state_count; };
  if (!has_ended_ && !has_values()) {
    budget_.set_evictor(nullptr);
    while (!has_ended_ && !has_values()) advance_step();
    budget_.set_evictor([this](uint64_t) {
      evaluator_.reset();
      return std::exchange(terms_, nullptr) != nullptr;
    });
  }
  if (!has_values()) return {};
  return {values_.data() + repetition * state_count, state_count};
}

void SampleSeries::advance_step() {
  std::unique_ptr<StochasticOperator> terms = std::move(terms_);
  if (!terms) {
    step_count_ = 0;
    values_.clear();
    terms = std::make_unique<StochasticOperator>(program_.initial_basis->algebra, program_.observable, 1 / l1_norm_,
                                                 static_cast<uint64_t>(sample_size_), budget_, cancelled_);
  }
  const GrowthStep& step = program_.steps.at(step_count_++);
  has_ended_ = !apply_step(step, *terms);
  if (!has_ended_ && step.ends_repetition) append_values(*step.basis, *terms);
  has_ended_ = has_ended_ || step_count_ == program_.steps.size();
  if (has_ended_) {
    evaluator_.reset();
  } else {
    terms_ = std::move(terms);
  }
}

bool SampleSeries::apply_step(const GrowthStep& step, StochasticOperator& terms) {
  for (const Operation& operation : *step.operations) {
    if (terms.get_work() > kMaxWork) return false;
    Reservation reservation(budget_);
    std::optional<BranchingStage> stage;
    if (const auto* round = std::get_if<Round>(&operation)) {
      charge_allocations(reservation, cancelled_, [&] { stage.emplace(*step.basis, *round); });
    } else if (const auto* layer = std::get_if<NoiseLayer>(&operation)) {
      charge_allocations(reservation, cancelled_, [&] { stage.emplace(*step.basis, *layer); });
    } else if (const auto* change = std::get_if<BasisChange>(&operation)) {
      std::optional<Encoding> encoding;
      charge_allocations(reservation, cancelled_, [&] { encoding = derive_encoding(*change->to); });
      terms.change_basis(*change->from, encoding.value());
    }
    if (!stage) continue;
    const double reduction = 1 + terms.get_work() / (kFullSizeStageCount * sample_size_);
    terms.apply_stage(*stage, sample_size_ / std::min(reduction, kMaxSizeReduction));
    if (kMarginThresholdCount * terms.get_max_threshold() > kMaxMargin) return false;
  }
  return true;
}

void SampleSeries::append_values(const Basis& basis, StochasticOperator& terms) {
  if (!evaluator_ || &evaluator_->get_basis() != &basis) {
    evaluator_.reset();
    evaluator_ = make_charged_object<Evaluator>(budget_, cancelled_, basis, program_);
  }
  const std::vector<RandomCoefficient> sums = terms.evaluate_terms(*evaluator_);
  std::vector<double> conserved_values(sums.size(), program_.identity_coefficient);
  double total_l1_norm = l1_norm_ + std::abs(program_.identity_coefficient);
  PauliString string;
  for (const CompiledTerm& term : program_.conserved_terms) {
    basis.multiply_modes(term.modes, string);
    for (size_t state = 0; state < sums.size(); ++state)
      conserved_values[state] += term.coefficient * evaluator_->get_expectation(string, state);
    total_l1_norm += std::abs(term.coefficient);
  }
  values_.reserve_tail(sums.size());
  double min_margin = HUGE_VAL;
  for (size_t state = 0; state < sums.size(); ++state) {
    const double margin =
        kMarginStandardErrorCount * std::sqrt(sums[state].variance) + kMarginThresholdCount * terms.get_max_threshold();
    min_margin = std::min(min_margin, margin);
    values_.push_back({conserved_values[state] + l1_norm_ * sums[state].value,
                       l1_norm_ * margin + kSampleRoundingError * total_l1_norm});
  }
  has_ended_ = min_margin > kMaxMargin;
}

}  // namespace paulimesh::sampling

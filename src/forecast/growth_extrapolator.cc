#include "forecast/growth_extrapolator.h"

#include <algorithm>
#include <cmath>

#include "engine/state/schedule.h"

namespace paulimesh {
namespace {

// An operator has at most norm^2 / cutoff^2 terms. The benchmark workloads stop growing at 0.4% to 4% of that.
constexpr double kSaturationFraction = 0.006;
constexpr double kMinSaturationRatio = 1.5;  // Of the saturation count to the present term count.
constexpr double kMaxTermCount = 1e12;
constexpr double kSaturatedWorkRatio = 0.2;  // The part of a term's work that remains when few terms branch.
constexpr double kFitStartFraction = 0.7;    // The growth rate is fitted from this part of the position on.
constexpr double kMaxQuadraturePointCount = 16;

double compute_saturation_term_count(const Program& program) {
  double squared_norm = 0;
  for (const CompiledTerm& term : program.observable) squared_norm += term.coefficient * term.coefficient;
  const double cutoff = std::max(program.truncation.cutoff, program.truncation.branch_cutoff);
  const double term_count = kSaturationFraction * squared_norm / (cutoff * cutoff);
  return std::isfinite(term_count) ? std::min(term_count, kMaxTermCount) : kMaxTermCount;
}

}  // namespace

double count_register_strings(const Program& program) {
  return std::ldexp(1.0, static_cast<int>(2 * program.initial_basis->get_qubit_count())) / program.symmetry.get_order();
}

GrowthExtrapolator::GrowthExtrapolator(const Program& program)
    : pass_step_count_(program.steps.size()),
      pass_count_(count_passes(program)),
      string_count_(count_register_strings(program)),
      saturation_term_count_(compute_saturation_term_count(program)) {}

void GrowthExtrapolator::record_step(uint64_t step_index, uint64_t previous_term_count, uint64_t term_count,
                                     double work) {
  const auto position = static_cast<double>(step_index % pass_step_count_);
  const bool is_backward = step_index / pass_step_count_ % 2 == 1;
  const bool is_consecutive = step_index == next_step_index_ && step_index > 0;
  next_step_index_ = step_index + 1;
  step_work_ = work;
  if (is_backward) {
    // After a restore, the forward pass is unknown.
    if (forward_work_ == 0) forward_work_ = work * static_cast<double>(pass_step_count_);
    return;
  }
  if (!is_consecutive || position == 0) {
    samples_ = {{position, std::max(1.0, static_cast<double>(previous_term_count))}};
    forward_work_ = 0;
  }
  samples_.push_back({position + 1, std::max(1.0, static_cast<double>(term_count))});
  forward_work_ += work;
}

// The logit of the term count, relative to saturation, is taken to be linear in the square root of the position.
double GrowthExtrapolator::forecast_forward_work() const {
  const Sample& last = samples_.back();
  const Sample& first =
      *std::ranges::lower_bound(samples_, std::floor(kFitStartFraction * last.position), {}, &Sample::position);
  const double saturation_count = std::max(std::min(saturation_term_count_, string_count_),
                                           kMinSaturationRatio * std::max(last.term_count, first.term_count));
  const auto compute_logit = [&](double term_count) { return std::log(term_count / (saturation_count - term_count)); };
  const double last_logit = compute_logit(last.term_count);
  const double rate = std::max(
      0.0, (last_logit - compute_logit(first.term_count)) / (std::sqrt(last.position) - std::sqrt(first.position)));

  const double step_count = static_cast<double>(pass_step_count_) - last.position;
  const auto point_count = static_cast<int>(std::min(step_count, kMaxQuadraturePointCount));
  double work = 0;
  for (int point = 0; point < point_count; ++point) {
    const double width = step_count / point_count;
    const double position = last.position + 0.5 + (point + 0.5) * width;
    const double logit = last_logit + rate * (std::sqrt(position) - std::sqrt(last.position));
    const double term_count = saturation_count / (1 + std::exp(-logit));
    const double activity = (saturation_count - term_count) / (saturation_count - last.term_count);
    work += width * step_work_ * term_count / last.term_count * std::lerp(kSaturatedWorkRatio, 1.0, activity);
  }
  return work;
}

// A backward pass takes about the work of the forward pass, and its steps become smaller.
double GrowthExtrapolator::forecast_remaining_work() const {
  if (next_step_index_ == 0) return 0;
  const uint64_t pass = (next_step_index_ - 1) / pass_step_count_;
  const auto later_pass_count = static_cast<double>(pass_count_ - 1 - pass);
  if (pass % 2 == 0) {
    const double work = forecast_forward_work();
    return work + later_pass_count * (forward_work_ + work);
  }
  const auto step_count = static_cast<double>((pass + 1) * pass_step_count_ - next_step_index_);
  const double mean_step_work = forward_work_ / static_cast<double>(pass_step_count_);
  return step_count * std::min(step_work_, mean_step_work) + later_pass_count * forward_work_;
}

}  // namespace paulimesh

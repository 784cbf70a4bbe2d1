#include "partition/operator_forecast.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

#include "partition/gate_index.h"
#include "pauli/mode_products.h"

namespace paulimesh {
namespace {

// journal/partition-planner.md compares these forecasts with real operators.
// A term takes this many random branches for each halving of the cutoff, and for each doubling of the term count and
// of the step index. The first is uncertain, so a map has to be balanced for a larger and a smaller one. Streamed
// rounds have larger angles, so more of their branches pass the cutoff.
constexpr std::array kOrbitBranchesPerCutoffHalving = {3.25, 1.25};
constexpr std::array kStreamedBranchesPerCutoffHalving = {9.0, 1.5};
constexpr double kBranchesPerSizeDoubling = 0.5;
constexpr double kBranchesPerAgeDoubling = 1.5;
// Large terms change less, so the branch count is divided by this power of the magnitude.
constexpr double kMagnitudeExponent = 0.3;
// More of a job's terms branch than of its pilot's, so magnitudes are multiplied by this power of the cutoff ratio.
constexpr double kMagnitudeGain = 0.06;
constexpr double kMaxBranchCount = 40;
constexpr int kAttemptsPerBranch = 16;
// The term count at the peak grows with this power of the inverse cutoff.
constexpr double kTermExponent = 1.9;
// The present terms describe the largest operator better than a pilot's do if it has at most this multiple of them.
constexpr double kMaxGrowthOfPresentTerms = 2;
constexpr double kMaxExtrapolatedGrowth = 4;  // Without a pilot.
constexpr double kLargeRelativeSize = 0.75;

// Returns `sample` after each term has taken `branch_count` random branches on average. An operator that has grown, or
// has a smaller cutoff, consists mostly of such descendants.
OperatorSample branch_terms(const Program& program, const OperatorSample& sample, double branch_count) {
  const std::vector<const CompiledGate*> gates = list_next_gates(program, sample.step_index).gates;
  const GateIndex gate_index(*program.initial_basis, gates);
  const Algebra algebra = program.initial_basis->algebra;
  double max_angle = 0;
  for (const CompiledGate* gate : gates) max_angle = std::max(max_angle, std::abs(gate->angle));

  OperatorSample branched{sample.step_index};
  std::minstd_rand random(sample.step_index + 1);
  ModeList modes;
  ModeList product;
  double due_branch_count = 0;
  // Rejection sampling draws an anticommuting gate with a probability proportional to its angle.
  const auto try_branch = [&] {
    const Mode mode = modes[random() % modes.size()];
    const std::vector<uint32_t>& candidates =
        gate_index.get_gates_of_mode()[algebra == Algebra::kPauli ? mode ^ 1 : mode];
    if (candidates.empty()) return false;
    const CompiledGate& gate = *gates[candidates[random() % candidates.size()]];
    if (static_cast<double>(random()) > std::abs(gate.angle) / max_angle * std::minstd_rand::max() ||
        multiply_mode_lists(algebra, modes, gate.generator, product) % 2 == 0)
      return false;
    modes.swap(product);
    return true;
  };
  sample.visit_terms([&](const OperatorSample::Term& term, std::span<const Mode> term_modes) {
    modes.assign(term_modes.begin(), term_modes.end());
    due_branch_count += std::clamp(branch_count, 0.0, kMaxBranchCount) *
                        std::pow(std::clamp(term.magnitude, 1.0F, 100.0F), -kMagnitudeExponent);
    auto remaining_count = static_cast<int>(due_branch_count);
    due_branch_count -= remaining_count;
    for (int attempt = kAttemptsPerBranch * remaining_count; attempt > 0 && remaining_count > 0; --attempt)
      remaining_count -= try_branch() ? 1 : 0;
    branched.append_term(term, modes);
  });
  return branched;
}

// A smaller cutoff steepens the rise of the term count and flattens its decline.
std::vector<double> scale_term_counts(const PilotResult& pilot) {
  const double halving_count = std::log2(pilot.cutoff_ratio);
  const double peak_count = std::ranges::max(pilot.term_counts);
  std::vector<double> sizes;
  double earlier_peak_count = 1;
  for (const double term_count : pilot.term_counts) {
    earlier_peak_count = std::max(earlier_peak_count, term_count);
    sizes.push_back(std::pow(earlier_peak_count / peak_count, 1 + halving_count / 5) *
                    std::pow(std::max(1.0, term_count) / earlier_peak_count, 1 / (1 + halving_count / 2)));
  }
  return sizes;
}

}  // namespace

OperatorForecast::OperatorForecast(const Program& program, PilotResult pilot, const TaskRunner& run_tasks)
    : program_(program) {
  if (pilot.samples.empty()) return;
  relative_sizes_ = scale_term_counts(pilot);
  peak_term_count_ =
      std::min(std::ranges::max(pilot.term_counts) * std::pow(pilot.cutoff_ratio, kTermExponent), 0x1p60);
  // Keeps the last sample, and others that divide the time evenly. A term of a smaller operator takes more time.
  double total_size = 0;
  for (const OperatorSample& sample : pilot.samples) total_size += std::sqrt(relative_sizes_[sample.step_index]);
  double later_size = 0;
  for (auto sample = pilot.samples.rbegin(); sample != pilot.samples.rend(); ++sample) {
    const bool is_kept =
        later_size * (kMaxPeriodCount - 1.25) >= total_size * static_cast<double>(pilot_samples_.size());
    later_size += std::sqrt(relative_sizes_[sample->step_index]);
    if (is_kept) pilot_samples_.push_back(std::move(*sample));
  }
  run_tasks(pilot_samples_.size(), [&](size_t index) {
    const auto& branches_per_halving = program.round_path == RoundPath::kOrbitRounds
                                           ? kOrbitBranchesPerCutoffHalving
                                           : kStreamedBranchesPerCutoffHalving;
    const double branch_count = branches_per_halving[index % 2] * std::log2(pilot.cutoff_ratio);
    pilot_samples_[index] = branch_terms(program, pilot_samples_[index], branch_count);
    const auto gain = static_cast<float>(std::pow(pilot.cutoff_ratio, kMagnitudeGain));
    for (OperatorSample::Term& term : pilot_samples_[index].terms) term.magnitude *= gain;
  });
}

size_t OperatorForecast::find_first_large_step() const {
  const auto is_large = [](double size) { return size >= kLargeRelativeSize; };
  return std::max<size_t>(std::ranges::find_if(relative_sizes_, is_large) - relative_sizes_.begin(), 1) - 1;
}

size_t OperatorForecast::get_byte_count() const {
  size_t byte_count = 0;
  for (const OperatorSample& sample : pilot_samples_) byte_count += sample.get_byte_count();
  return byte_count;
}

std::vector<OperatorSample> OperatorForecast::list_samples(OperatorSample present, std::span<const size_t> step_indices,
                                                           double growth, const TaskRunner& run_tasks) const {
  const size_t present_index = present.step_index;
  const auto get_age_ratio = [&](size_t index) {
    return static_cast<double>(index + 1) / static_cast<double>(present_index + 1);
  };
  const auto get_size_ratio = [&](size_t index) {
    if (!relative_sizes_.empty()) return relative_sizes_[index] / relative_sizes_[present_index];
    // The growth rate is taken to fall as the inverse fourth power of the step index.
    const double step_count =
        static_cast<double>(present_index + 1) / 3 * (1 - std::pow(std::max(1.0, get_age_ratio(index)), -3));
    return std::min(std::pow(std::max(1.0, growth), step_count), kMaxExtrapolatedGrowth);
  };
  double peak_ratio = 1;
  size_t last_index = present_index;
  for (const size_t index : step_indices) {
    peak_ratio = std::max(peak_ratio, get_size_ratio(index));
    last_index = std::max(last_index, std::min(index, 2 * present_index + 1));
  }

  std::vector<OperatorSample> samples;
  samples.push_back(std::move(present));
  if (has_pilot() && peak_ratio > kMaxGrowthOfPresentTerms) {
    // The size of the observable says nothing about that of the peak.
    if (present_index == 0) samples.front().term_count = peak_term_count_ * relative_sizes_[0];
    samples.insert(samples.end(), pilot_samples_.begin(), pilot_samples_.end());
  } else {
    samples.resize(1 + std::min<size_t>(2, last_index - present_index));
    run_tasks(samples.size() - 1, [&](size_t task) {
      const size_t index = task == 0 ? last_index : (present_index + last_index) / 2;
      samples[task + 1] = branch_terms(program_, samples.front(),
                                       kBranchesPerSizeDoubling * std::log2(get_size_ratio(index)) +
                                           kBranchesPerAgeDoubling * std::log2(get_age_ratio(index)));
      samples[task + 1].step_index = index;
    });
  }
  for (OperatorSample& sample : samples) {
    sample.weighted_step_count = sample.step_count = &sample == samples.data() ? 0.5 : 0;
    sample.term_count = samples.front().term_count * get_size_ratio(sample.step_index);
  }
  for (const size_t index : step_indices) {
    OperatorSample& nearest = *std::ranges::min_element(samples, {}, [&](const OperatorSample& sample) {
      return std::max(sample.step_index, index) - std::min(sample.step_index, index);
    });
    ++nearest.step_count;
    nearest.weighted_step_count += get_size_ratio(index) / get_size_ratio(nearest.step_index);
  }
  std::erase_if(samples, [](const OperatorSample& sample) { return sample.step_count == 0; });
  return samples;
}

}  // namespace paulimesh

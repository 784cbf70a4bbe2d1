#include "job/estimator.h"

#include <algorithm>
#include <chrono>
#include <cmath>

#include "job/tolerance_forecaster.h"

namespace paulimesh {
namespace {

constexpr double kSweptTermWork = 0.3;  // Time of a swept term over that of a branch.
constexpr double kPilotGrowth = 2.5;    // Intended ratio of the term counts of successive pilots.
constexpr double kMaxCutoffRatio = 8;
constexpr size_t kMinFitPilotCount = 3;
// Predictions are within about 2x for a job with up to this many times the terms of its largest pilot.
constexpr double kMaxExtrapolationFactor = 100;
// The power law sets in once the operator has this many terms, and this many times those of the observable.
constexpr double kMinPowerLawTermCount = 30'000;
constexpr double kMinObservableGrowth = 10;
// Smaller pilots are cheap, and fixed costs dominate their time and memory.
constexpr double kSufficientPilotSeconds = 0.5;
constexpr double kPilotTermsPerThread = 200'000;
// The coarser cutoffs of a tolerance, and the runs with half the time step, multiply the work by about these factors.
constexpr double kRefinementWorkFactor = 1.5;
constexpr double kTrotterWorkFactor = 5;
constexpr size_t kMaxSampledObservableCount = 8;
constexpr size_t kMinSampledRunCount = 32;

template <typename Element>
void keep_evenly_spaced(std::vector<Element>& elements, size_t count) {
  if (elements.size() <= count) return;
  std::vector<Element> sample(count);
  for (size_t index = 0; index < count; ++index) {
    sample[index] = std::move(elements[(2 * index + 1) * elements.size() / (2 * count)]);
  }
  elements = std::move(sample);
}

// Returns a cutoff at which every observable keeps a term and barely grows.
double select_coarsest_cutoff(const Job& job) {
  double cutoff = HUGE_VAL;
  for (const Observable& observable : job.observables) {
    double largest_magnitude = 0;
    for (const ObservableTerm& term : observable.terms) {
      if (!term.pauli.empty()) largest_magnitude = std::max(largest_magnitude, std::abs(term.coefficient));
    }
    if (largest_magnitude > 0) cutoff = std::min(cutoff, largest_magnitude / observable.cutoff_scale / 16);
  }
  return std::isfinite(cutoff) ? cutoff : 0;
}

class PilotRunner {
 public:
  PilotRunner(Job job, LocalOptions options, const PilotLimits& limits)
      : job_(std::move(job)),
        truncations_(job_.truncations),
        options_(std::move(options)),
        limits_(limits),
        coarsest_cutoff_(select_coarsest_cutoff(job_)),
        target_cutoff_(get_effective_cutoff(std::ranges::min(truncations_, {}, get_effective_cutoff))) {
    if (const auto accuracy = std::exchange(job_.accuracy, std::nullopt)) {
      forecaster_.emplace(*accuracy);
      target_cutoff_ = 0;
      work_factor_ = kRefinementWorkFactor * (accuracy->estimates_trotter_error ? kTrotterWorkFactor : 1);
    }
    const auto run_count = static_cast<double>(count_runs(job_));
    // The sample has enough runs to occupy the threads as the whole job would.
    const size_t sample_size = std::max<size_t>(kMinSampledRunCount, 2 * size_t{options_.thread_count});
    keep_evenly_spaced(job_.observables,
                       std::max(kMaxSampledObservableCount, sample_size / job_.parameter_points.size()));
    keep_evenly_spaced(job_.parameter_points, std::max<size_t>(1, sample_size / job_.observables.size()));
    sample_count_ = static_cast<double>(count_runs(job_));
    sampling_ratio_ = run_count / sample_count_;
    job_.resources.partition_capacity.reset();
  }

  Estimate compute_estimate() {
    std::optional<double> cutoff = std::max(coarsest_cutoff_, target_cutoff_);
    while (cutoff && run_pilot(*cutoff)) cutoff = select_next_cutoff();

    Estimate estimate = {
        .method = EstimateMethod::kLowerBound, .cost = {}, .pilots = pilots_, .trusted_repetition_count = {}};
    if (pilots_.empty()) return estimate;
    estimate.cost = pilots_.back();
    if (is_target_reached()) {
      estimate.method = EstimateMethod::kMeasured;
    } else if (can_extrapolate()) {
      estimate.method = is_extrapolation_reliable() ? EstimateMethod::kExtrapolated : EstimateMethod::kUncertain;
      estimate.cost = predict_size(target_cutoff_);
    }
    if (!is_target_reached()) estimate.cost.seconds = predict_seconds(estimate.cost, options_.thread_count);
    estimate.cost.cutoff = target_cutoff_;
    estimate.cost.work *= sampling_ratio_ * work_factor_;
    estimate.cost.seconds *= sampling_ratio_ * work_factor_;
    if (!forecaster_) return estimate;
    // Each halving of the cutoff repeats the fixed part of the time.
    const double level_count = coarsest_cutoff_ > target_cutoff_ ? std::log2(coarsest_cutoff_ / target_cutoff_) : 0;
    estimate.cost.seconds += level_count * sampling_ratio_ * std::ranges::min(pilots_, {}, &JobCost::seconds).seconds;
    estimate.trusted_repetition_count = forecaster_->predict_trusted_count();
    return estimate;
  }

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] bool is_target_reached() const { return !pilots_.empty() && pilots_.back().cutoff == target_cutoff_; }
  [[nodiscard]] bool can_extrapolate() const { return target_cutoff_ > 0 && pilots_.size() >= kMinFitPilotCount; }

  [[nodiscard]] bool is_extrapolation_reliable() const {
    if (!can_extrapolate()) return false;
    double min_term_count = kMinPowerLawTermCount;
    for (const Observable& observable : job_.observables) {
      min_term_count = std::max(min_term_count, kMinObservableGrowth * static_cast<double>(observable.terms.size()));
    }
    const double term_count = pilots_.back().term_count;
    return term_count >= min_term_count &&
           predict_size(target_cutoff_).term_count <= kMaxExtrapolationFactor * term_count;
  }

  [[nodiscard]] double get_remaining_seconds() const {
    return limits_.seconds - std::chrono::duration<double>(Clock::now() - start_time_).count();
  }

  [[nodiscard]] JobCost predict_size(double cutoff) const {
    return extrapolate_size(pilots_, cutoff, std::pow(4.0, job_.qubit_count) / pilots_.back().orbit_size);
  }

  [[nodiscard]] double predict_seconds(const JobCost& size, uint32_t thread_count) const {
    return extrapolate_seconds(pilots_, size.work, predict_speedup(thread_count, sample_count_, size.term_count));
  }

  // A coarse pilot gets only the threads that it keeps busy, so that barriers do not distort its rate.
  [[nodiscard]] uint32_t select_thread_count(double cutoff) const {
    if (cutoff == target_cutoff_) return options_.thread_count;
    const double term_count = pilots_.empty() ? 0 : predict_size(cutoff).term_count;
    const double threads_per_run = std::max(1.0, std::floor(term_count / kPilotTermsPerThread));
    return static_cast<uint32_t>(std::min<double>(options_.thread_count, sample_count_ * threads_per_run));
  }

  [[nodiscard]] std::optional<double> select_next_cutoff() const {
    if (is_target_reached()) return std::nullopt;
    const JobCost& last = pilots_.back();
    if (is_extrapolation_reliable() && last.seconds >= kSufficientPilotSeconds) return std::nullopt;
    // The last step is shortened to end at the term limit.
    const double growth =
        std::min(kPilotGrowth, static_cast<double>(limits_.term_count) / (last.term_count * last.orbit_size));
    if (growth < 1.2) return std::nullopt;
    const double exponent = pilots_.size() < kMinFitPilotCount ? 2 : fit_term_exponent(pilots_);
    // The cutoff of a tolerance is only a prediction, and error bars need cutoffs that are well apart.
    const double cutoff = std::max(forecaster_ ? std::min(target_cutoff_, last.cutoff / 2) : target_cutoff_,
                                   last.cutoff / std::min(std::pow(growth, 1 / exponent), kMaxCutoffRatio));
    if (predict_seconds(predict_size(cutoff), select_thread_count(cutoff)) > get_remaining_seconds())
      return std::nullopt;
    if (cutoff >= 1e-16 * coarsest_cutoff_) return cutoff;
    return forecaster_ ? std::nullopt : std::optional(target_cutoff_);
  }

  // Scales all of the job's cutoffs by the factor that takes the finest one to `cutoff`.
  void coarsen_truncations(double cutoff) {
    job_.truncations = truncations_;
    if (forecaster_) {
      job_.truncations[0].cutoff = job_.truncations[0].branch_cutoff = cutoff;
      return;
    }
    for (Truncation& truncation : job_.truncations) {
      const double effective_cutoff = get_effective_cutoff(truncation);
      if (effective_cutoff == 0) {
        truncation.cutoff = truncation.branch_cutoff = cutoff;
        continue;
      }
      const double factor = target_cutoff_ > 0 ? cutoff / target_cutoff_ : cutoff / effective_cutoff;
      const double bounded_factor = std::max(1.0, std::min(factor, coarsest_cutoff_ / effective_cutoff));
      truncation.cutoff *= bounded_factor;
      truncation.branch_cutoff *= bounded_factor;
    }
  }

  // Returns false if the pilot exceeded the time or memory limit.
  bool run_pilot(double cutoff) {
    coarsen_truncations(cutoff);
    LocalOptions options = options_;
    options.thread_count = select_thread_count(cutoff);
    options.report_progress = [this](const JobProgress& progress) {
      if (get_remaining_seconds() < 0) throw Interrupted("the time limit of the pilots has expired");
      if (options_.report_progress) options_.report_progress(progress);
    };
    JobOutcome outcome;
    try {
      outcome = LocalRunner(job_, options).run_job();
    } catch (const Interrupted&) {
      return false;
    }
    JobCost cost = {.cutoff = cutoff, .seconds = outcome.seconds};
    for (const std::optional<RunOutcome>& run : outcome.runs) {
      if (run->error) return false;
      const RunStatistics& statistics = run->statistics;
      if (const auto term_count = static_cast<double>(statistics.peak_stored_term_count);
          term_count > cost.term_count) {
        cost.term_count = term_count;
        cost.orbit_size = static_cast<double>(statistics.peak_term_count) / term_count;
      }
      cost.memory_bytes = std::max(cost.memory_bytes, static_cast<double>(statistics.peak_memory_bytes));
      cost.work += static_cast<double>(statistics.branch_count) +
                   kSweptTermWork * static_cast<double>(statistics.swept_term_count);
    }
    cost.speedup = predict_speedup(options.thread_count, sample_count_, cost.term_count);
    pilots_.push_back(cost);
    if (forecaster_) {
      forecaster_->record_pilot(job_, cutoff, std::move(outcome));
      target_cutoff_ = forecaster_->predict_cutoff();
    }
    return true;
  }

  Job job_;
  const std::vector<Truncation> truncations_;
  const LocalOptions options_;
  const PilotLimits limits_;
  const double coarsest_cutoff_;
  double target_cutoff_;  // For a tolerance, the latest prediction.
  std::optional<ToleranceForecaster> forecaster_;
  double work_factor_ = 1;
  const Clock::time_point start_time_ = Clock::now();
  double sample_count_ = 1;
  double sampling_ratio_ = 1;
  std::vector<JobCost> pilots_;
};

}  // namespace

Estimate estimate_job(Job job, const LocalOptions& options, const PilotLimits& limits) {
  return PilotRunner(std::move(job), options, limits).compute_estimate();
}

}  // namespace paulimesh

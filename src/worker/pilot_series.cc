#include "worker/pilot_series.h"

#include <algorithm>
#include <cmath>
#include <ctime>
#include <numeric>
#include <span>

#include "engine/propagation.h"
#include "engine/work_forecaster.h"
#include "job/extrapolation.h"

namespace paulimesh {
namespace {

// The processor time of all pilots of a job: this part of the forecast, up to the limit.
constexpr double kPilotTimeFraction = 0.01;
constexpr double kMaxPilotSeconds = 3;
// A smaller operator grows more slowly with the cutoff, and forecasts from it were up to 450 times too low.
constexpr double kMinPowerLawTermCount = 40'000;
constexpr double kPilotGrowth = 3;  // Intended ratio of the term counts of successive pilots.
constexpr double kMaxCutoffRatio = 4;
constexpr double kMaxExtrapolationFactor = 1e7;
constexpr uint64_t kMaxSegmentCount = 40;

double read_thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

double get_effective_cutoff(const Truncation& truncation) {
  return std::max(truncation.cutoff, truncation.branch_cutoff);
}

class PilotSeries {
 public:
  PilotSeries(const Program& program, MemoryBudget& budget, const std::atomic<bool>& is_cancelled)
      : program_(program), budget_(budget), target_cutoff_(get_effective_cutoff(program.truncation)) {
    options_.cancelled = &is_cancelled;
  }

  ForecastReport compute_forecast() {
    double max_magnitude = 0;
    for (const CompiledTerm& term : program_.observable)
      max_magnitude = std::max(max_magnitude, std::abs(term.coefficient));
    double cutoff = std::max(max_magnitude / 16, target_cutoff_);
    while (run_pilot(cutoff) && cutoff > target_cutoff_ && has_time_for_pilot()) {
      const double exponent = pilots_.size() < 3 ? 2 : std::max(fit_term_exponent(pilots_), 0.1);
      cutoff /= std::min(std::pow(kPilotGrowth, 1 / exponent), kMaxCutoffRatio);
      if (cutoff < std::max(target_cutoff_, 1e-16 * max_magnitude)) cutoff = target_cutoff_;
    }
    if (!is_target_reached() && !can_extrapolate()) return {};
    const JobCost cost =
        is_target_reached() ? pilots_.back() : extrapolate_size(get_fitted_pilots(), target_cutoff_, HUGE_VAL);
    if (cost.work > kMaxExtrapolationFactor * pilots_.back().work) return {};
    report_.cumulative_works = extrapolate_segments(cost.work);
    report_.seconds_per_work = extrapolate_seconds(pilots_, cost.work, 1) / cost.work;
    report_.peak_stored_term_count = cost.term_count;
    report_.peak_bytes = extrapolate_bytes(cost.term_count);
    return report_;
  }

  // Returns the size of a run at `cutoff` over that of the target.
  [[nodiscard]] double compute_scale(double cutoff) const {
    return cutoff > target_cutoff_
               ? std::pow(std::max(target_cutoff_ / cutoff, 1e-3), fit_term_exponent(get_fitted_pilots()))
               : 1;
  }

 private:
  // The exponent rises with the size, so only the last two pilots count.
  [[nodiscard]] std::span<const JobCost> get_fitted_pilots() const {
    return std::span(pilots_).last(std::min<size_t>(pilots_.size(), 2));
  }
  [[nodiscard]] bool is_target_reached() const { return !pilots_.empty() && pilots_.back().cutoff == target_cutoff_; }
  [[nodiscard]] bool can_extrapolate() const { return target_cutoff_ > 0 && pilots_.size() >= 3; }
  [[nodiscard]] double get_elapsed_seconds() const { return read_thread_seconds() - start_seconds_; }

  [[nodiscard]] bool has_time_for_pilot() const {
    double seconds = kMaxPilotSeconds;
    if (can_extrapolate()) {
      const double work = extrapolate_size(get_fitted_pilots(), target_cutoff_, HUGE_VAL).work;
      const bool shows_power_law = pilots_.back().term_count >= kMinPowerLawTermCount;
      if (shows_power_law) seconds = std::min(kPilotTimeFraction * extrapolate_seconds(pilots_, work, 1), seconds);
    }
    return get_elapsed_seconds() + extrapolate_seconds(pilots_, kPilotGrowth * pilots_.back().work, 1) < seconds;
  }

  // Returns false if the pilot exceeded the time or memory limit.
  bool run_pilot(double cutoff) {
    auto program = std::make_shared<Program>(program_);
    for (double* value : {&program->truncation.cutoff, &program->truncation.branch_cutoff}) {
      *value = target_cutoff_ > 0 ? *value * (cutoff / target_cutoff_) : cutoff;
    }
    const double start_seconds = read_thread_seconds();
    MemoryBudget budget(UINT64_MAX, &budget_);
    Propagation propagation(program, options_, budget);
    const Progress& progress = propagation.get_progress();
    JobCost cost{.cutoff = cutoff};
    std::vector<double> works(std::min(progress.step_count, kMaxSegmentCount));
    uint64_t max_cache_bytes = 0;
    try {
      propagation.load_observable();
      while (!propagation.is_finished()) {
        if (get_elapsed_seconds() > 2 * kMaxPilotSeconds) return false;
        propagation.advance_step();
        works[(progress.step_index - 1) * works.size() / progress.step_count] += progress.step_work;
        cost.work += progress.step_work;
        max_cache_bytes = std::max(max_cache_bytes, progress.cache_bytes);
      }
    } catch (const CapacityExceeded&) {
      return false;
    }
    cost.term_count = static_cast<double>(propagation.get_statistics().peak_stored_term_count);
    // A run without its cache is faster than one that is spread to make room for it.
    cost.memory_bytes = static_cast<double>(budget.get_peak_bytes() - max_cache_bytes);
    cost.seconds = read_thread_seconds() - start_seconds;
    pilots_.push_back(cost);
    previous_works_ = std::exchange(works_, std::move(works));
    report_.step_count = progress.step_count;
    report_.layer_count = progress.layer_count;
    return true;
  }

  // Early steps grow more slowly with the cutoff than late ones, so each segment follows its own power law.
  [[nodiscard]] std::vector<double> extrapolate_segments(double total_work) const {
    std::vector<double> works = works_;
    if (!is_target_reached()) {
      const JobCost& last = pilots_.back();
      const JobCost& previous = pilots_[pilots_.size() - 2];
      const double power = std::log(last.cutoff / target_cutoff_) / std::log(previous.cutoff / last.cutoff);
      const double max_ratio = std::max(1.0, last.work / previous.work);
      for (size_t index = 0; index < works.size(); ++index) {
        works[index] *= std::pow(std::clamp(works[index] / previous_works_[index], 1.0, max_ratio), power);
      }
    }
    std::vector<double> cumulative_works(works.size() + 1);
    std::partial_sum(works.begin(), works.end(), cumulative_works.begin() + 1);
    const double factor = total_work / cumulative_works.back();
    for (double& work : cumulative_works) work *= factor;
    return cumulative_works;
  }

  // The first pilot has the memory that does not depend on the terms.
  [[nodiscard]] double extrapolate_bytes(double term_count) const {
    const JobCost& first = pilots_.front();
    const JobCost& last = pilots_.back();
    const double term_bytes =
        (last.memory_bytes - first.memory_bytes) / std::max(last.term_count - first.term_count, 1.0);
    return last.memory_bytes + std::max(term_bytes, 0.0) * (term_count - last.term_count);
  }

  const Program& program_;
  MemoryBudget& budget_;
  EngineOptions options_;
  const double target_cutoff_;
  const double start_seconds_ = read_thread_seconds();
  std::vector<JobCost> pilots_;
  // By segment of the steps, for the last two pilots.
  std::vector<double> works_;
  std::vector<double> previous_works_;
  ForecastReport report_;
};

}  // namespace

ForecastReport forecast_runs(const Job& job, const Program& program, MemoryBudget& budget,
                             const std::atomic<bool>& is_cancelled) {
  PilotSeries series(program, budget, is_cancelled);
  ForecastReport report = series.compute_forecast();
  if (report.cumulative_works.empty()) return report;
  // The program's cutoff is the job's finest, times a factor of the observable.
  const double min_cutoff = get_effective_cutoff(std::ranges::min(job.truncations, {}, get_effective_cutoff));
  const double cutoff_factor = min_cutoff > 0 ? get_effective_cutoff(program.truncation) / min_cutoff : 1;
  for (const Truncation& truncation : job.truncations) {
    report.cutoff_scales.push_back(series.compute_scale(cutoff_factor * get_effective_cutoff(truncation)));
  }
  report.point_count = static_cast<uint32_t>(job.parameter_points.size());
  return report;
}

}  // namespace paulimesh

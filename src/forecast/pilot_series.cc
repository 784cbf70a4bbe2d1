#include "forecast/pilot_series.h"

#include <algorithm>
#include <numbers>
#include <numeric>
#include <utility>

#include "base/heap_meter.h"
#include "engine/distributed/pilot_program.h"
#include "engine/state/result_codec.h"
#include "forecast/extrapolation.h"
#include "forecast/thread_speedup.h"
#include "job/convergence.h"
#include "job/metered_compiler.h"

namespace paulimesh {
namespace {

constexpr double kFirstCutoffDivisor = 16;  // Of an observable's largest magnitude.
constexpr double kMinRelativeCutoff = 1e-16;
// A smaller truncated part of the squared norm is rounding.
constexpr double kMaxRoundedNormFraction = 1e-14;
// The intended and the least useful ratio of the term counts of successive pilots.
constexpr double kPilotGrowth = 3;
constexpr double kMinPilotGrowth = 1.25;
constexpr size_t kMinFitPilotCount = 3;
// The power law sets in once the operator has kMinPilotTermCount terms, and this many times those of the observable.
constexpr double kMinObservableGrowth = 10;
// The sample is halved at each cutoff at which it takes this much work.
constexpr double kMaxSampleWork = 0.02;
// Compiling the sample may take these fractions of the limits.
constexpr double kCompileTimeFraction = 0.05;
constexpr double kProgramMemoryFraction = 0.25;

// Returns up to `count` different pairs of an observable and a parameter point, as observable x points + point. Every
// prefix is spread over the job.
std::vector<size_t> select_sample(const Job& job, size_t count) {
  const size_t point_count = job.parameter_points.size();
  const size_t pair_count = job.observables.size() * point_count;
  // A sweep tends to be largest at one of its ends, and for the longest observable.
  const size_t longest_index =
      std::ranges::max_element(job.observables, {}, [](const Observable& item) { return item.terms.size(); }) -
      job.observables.begin();
  std::vector<size_t> indices;
  const auto add_index = [&](size_t index) {
    if (indices.size() < count && std::ranges::count(indices, index) == 0) indices.push_back(index);
  };
  add_index((longest_index + 1) * point_count - 1);
  add_index(longest_index * point_count);
  for (double position = 0.5; indices.size() < std::min(count, pair_count);) {
    add_index(static_cast<size_t>(position * static_cast<double>(pair_count)));
    position = std::fmod(position + std::numbers::phi, 1);
  }
  return indices;
}

// The memory for building tables can hide a small operator at the peak, so the operator's part is taken from the
// segment in which it adds most to the `first` pilot.
void separate_table_peak(const CutoffCost& first, CutoffCost& cost) {
  // No segment shows it if the corrections of a larger pilot end early and release their tables.
  constexpr double kMinBytesPerTerm = 16;
  cost.required_bytes =
      std::max(cost.required_bytes, first.required_bytes + kMinBytesPerTerm * (cost.term_count - first.term_count));
  for (size_t index = 0; index < cost.segment_bytes.size(); ++index) {
    const double operator_bytes = cost.segment_bytes[index] - first.segment_bytes[index];
    cost.required_bytes = std::max(cost.required_bytes, first.required_bytes + operator_bytes);
  }
}

// An operator that fills its register loses no norm, so unlike those of the pilots it does not shrink after its peak.
void keep_peak_work(CutoffCost& cost) {
  std::vector<double>& works = cost.segment_works;
  std::inclusive_scan(works.begin(), works.end(), works.begin(), std::ranges::max);
  const double work = std::reduce(works.begin(), works.end());
  cost.thread_seconds *= work / std::exchange(cost.work, work);
}

// Returns false if `action` has exceeded the time or the memory limit.
bool run_within_limits(const std::function<void()>& action) {
  try {
    action();
    return true;
  } catch (const CapacityExceeded&) {
    return false;
  } catch (const LimitExceeded&) {
    return false;
  } catch (const Interrupted&) {
    return false;
  }
}

}  // namespace

PilotSeries::PilotSeries(const Job& job, PilotSettings settings, MemoryBudget& budget)
    : job_(job), settings_(std::move(settings)), budget_(budget), start_seconds_(settings_.read_seconds()) {}

void PilotSeries::run_pilots(const std::function<double()>& get_planned_seconds) {
  run_within_limits([&] { compile_samples(); });
  if (samples_.empty()) return;
  std::optional<double> cutoff = std::max(select_first_cutoff(), target_cutoff_);
  while (cutoff && run_within_limits([&] { run_level(*cutoff); }) && !is_target_reached())
    cutoff = select_next_cutoff(std::min(get_planned_seconds(), settings_.limits.seconds));
}

void PilotSeries::compile_samples() {
  const auto finest = std::ranges::min_element(job_.truncations, {}, get_effective_cutoff);
  if (!job_.accuracy) target_cutoff_ = get_effective_cutoff(*finest);
  const double max_bytes = kProgramMemoryFraction * static_cast<double>(budget_.get_free_bytes());
  for (const size_t index : select_sample(job_, settings_.max_sample_count)) {
    const RunSelection selection{.observable = index / job_.parameter_points.size(),
                                 .truncation = static_cast<size_t>(finest - job_.truncations.begin()),
                                 .parameter_point = index % job_.parameter_points.size()};
    const uint64_t previous_bytes = budget_.get_used_bytes();
    SampledRun run{.index = index,
                   .program = compile_within_budget(job_, selection, budget_, settings_.cancelled),
                   .program_bytes = static_cast<double>(budget_.get_used_bytes() - previous_bytes),
                   .cutoff_scale = job_.observables[selection.observable].cutoff_scale};
    if (job_.accuracy)
      run.tolerance.emplace(*job_.accuracy, make_error_model(job_, selection.observable, selection.parameter_point));
    samples_.push_back(std::move(run));
    ++sample_count_;
    if (get_elapsed_seconds() > kCompileTimeFraction * settings_.limits.seconds ||
        static_cast<double>(budget_.get_used_bytes()) > max_bytes) {
      return;
    }
  }
}

// At this cutoff every observable keeps a term and barely grows.
double PilotSeries::select_first_cutoff() const {
  double cutoff = HUGE_VAL;
  for (const SampledRun& run : samples_) {
    const double max_magnitude = find_max_magnitude(*run.program);
    if (max_magnitude > 0) cutoff = std::min(cutoff, max_magnitude / run.cutoff_scale / kFirstCutoffDivisor);
  }
  return std::isfinite(cutoff) ? cutoff : 0;
}

std::optional<double> PilotSeries::select_next_cutoff(double planned_seconds) const {
  // Smaller positive cutoffs would only repeat the last pilots.
  if (!job_.accuracy && target_cutoff_ == 0 && std::ranges::all_of(samples_, &SampledRun::is_exact)) return 0.0;
  const CutoffCost& last = get_pilots().back();
  double fixed_seconds = 0;
  double level_seconds = 0;
  for (const SampledRun& run : samples_) {
    const CutoffCost& cost = run.pilots.back();
    fixed_seconds += get_fixed_seconds(run.pilots);
    level_seconds +=
        cost.thread_seconds / predict_thread_speedup(select_thread_count(cost.term_count), cost.term_count);
  }
  // The last step is shortened to end at a limit.
  const double growth = std::min(
      {kPilotGrowth, static_cast<double>(settings_.limits.term_count) / (last.term_count * last.orbit_size),
       (planned_seconds - get_elapsed_seconds() - fixed_seconds) / std::max(level_seconds - fixed_seconds, 1e-9)});
  if (growth < kMinPilotGrowth) return std::nullopt;
  const double exponent = get_pilots().size() < kMinFitPilotCount ? 2 : fit_term_exponent(get_pilots());
  // The cutoff of a tolerance is only a prediction, and error bars need cutoffs that are well apart.
  const double cutoff = std::max(job_.accuracy ? std::min(target_cutoff_, last.cutoff / 2) : target_cutoff_,
                                 last.cutoff / std::min(std::pow(growth, 1 / exponent), kMaxPilotCutoffRatio));
  if (cutoff >= kMinRelativeCutoff * get_pilots().front().cutoff) return cutoff;
  return job_.accuracy ? std::nullopt : std::optional(target_cutoff_);
}

// A pilot gets only the threads that it keeps busy, so that barriers do not distort its rate.
uint32_t PilotSeries::select_thread_count(double term_count) const {
  constexpr double kTermsPerThread = 200'000;
  return static_cast<uint32_t>(std::clamp<double>(term_count / kTermsPerThread, 1, settings_.thread_count));
}

Pilot PilotSeries::run_pilot(const SampledRun& run, double cutoff) {
  Program program = make_pilot_program(*run.program, cutoff * run.cutoff_scale);
  EngineOptions options;
  options.cancelled = settings_.cancelled;
  options.table_cache = &table_cache_;
  if (!run.pilots.empty()) options.thread_count = select_thread_count(extrapolate_cost(run.pilots, cutoff).term_count);
  Pilot pilot = measure_pilot(std::move(program), options, budget_, [&](const Progress& progress) {
    if (get_elapsed_seconds() > settings_.limits.seconds) throw Interrupted("the time limit of the pilots has expired");
    if (settings_.report_progress) settings_.report_progress(progress);
  });
  pilot.cost.cutoff = cutoff;
  result_bytes_ = std::max(result_bytes_, count_result_bytes(pilot.result));
  if (!run.pilots.empty()) separate_table_peak(run.pilots.front(), pilot.cost);
  return pilot;
}

// Records nothing unless the pilots of all sampled runs finish.
void PilotSeries::run_level(double cutoff) {
  std::vector<Pilot> pilots;
  pilots.reserve(samples_.size());
  for (SampledRun& run : samples_) {
    pilots.push_back(run_pilot(run, cutoff));
    if (!run.pilots.empty() || !run.program->computes_corrections) continue;
    // The first pilot has filled the table cache, and is repeated to be comparable with the later ones.
    const double uncached_seconds = std::exchange(pilots.back(), run_pilot(run, cutoff)).cost.thread_seconds;
    run.table_seconds = std::max(uncached_seconds - pilots.back().cost.thread_seconds, 0.0);
  }
  if (job_.accuracy) target_cutoff_ = cutoff;
  for (size_t index = 0; index < samples_.size(); ++index) {
    SampledRun& run = samples_[index];
    run.pilots.push_back(std::move(pilots[index].cost));
    const StepRecord& last_step = pilots[index].result.steps.back();
    run.is_exact = last_step.truncated_norm_squared <= kMaxRoundedNormFraction * last_step.retained_norm_squared;
    if (!run.tolerance) continue;
    run.tolerance->record_pilot(run.pilots.back(), std::move(pilots[index].result));
    target_cutoff_ = std::min(target_cutoff_, run.tolerance->predict_cutoff());
  }
  drop_smaller_runs();
}

void PilotSeries::drop_smaller_runs() {
  std::ranges::stable_sort(samples_, std::greater(),
                           [](const SampledRun& run) { return run.pilots.back().term_count; });
  const CutoffCost& largest = get_pilots().back();
  double work = 0;
  for (const SampledRun& run : samples_) {
    const CutoffCost& cost = run.pilots.back();
    work += cost.work;
    sample_sizes_[run.index] = {(cost.term_count + 1) / (largest.term_count + 1),
                                cost.work < largest.work ? cost.work / largest.work : 1};
  }
  if (work < kMaxSampleWork) return;
  const size_t kept_count = (samples_.size() + 1) / 2;
  for (SampledRun& kept = samples_[kept_count - 1]; samples_.size() > kept_count; samples_.pop_back())
    kept.weight += samples_.back().weight * samples_.back().pilots.back().work / kept.pilots.back().work;
}

std::span<const CutoffCost> PilotSeries::get_pilots() const {
  return samples_.empty() ? std::span<const CutoffCost>() : samples_.front().pilots;
}

bool PilotSeries::can_extrapolate() const { return target_cutoff_ > 0 && get_pilots().size() >= kMinFitPilotCount; }

bool PilotSeries::shows_power_law() const {
  const CutoffCost& last = get_pilots().back();
  return last.term_count >= kMinPilotTermCount &&
         last.term_count * last.orbit_size >=
             kMinObservableGrowth * static_cast<double>(get_program().observable.size());
}

CutoffCost PilotSeries::predict_cost(double cutoff, double max_term_count) const {
  const double string_count = std::pow(4.0, job_.qubit_count) / get_pilots().back().orbit_size;
  CutoffCost cost = extrapolate_cost(get_pilots(), cutoff, std::min(max_term_count, string_count));
  if (cost.term_count > get_pilots().back().term_count && cost.term_count + 1 > string_count) keep_peak_work(cost);
  if (job_.accuracy && cutoff > 0) {
    // The run halves its cutoff level by level, and each level repeats the fixed part of the time.
    constexpr double kLevelWorkFactor = 1.5;
    const double level_count = std::max(std::log2(get_pilots().front().cutoff / cutoff), 0.0);
    cost.work *= kLevelWorkFactor;
    cost.thread_seconds = kLevelWorkFactor * cost.thread_seconds + level_count * get_fixed_seconds(get_pilots());
  }
  cost.thread_seconds += samples_.front().table_seconds;
  return cost;
}

double PilotSeries::get_mean_work_ratio() const {
  double work = 0;
  for (const SampledRun& run : samples_) work += run.weight * run.pilots.back().work;
  return work / sample_count_ / get_pilots().back().work;
}

uint64_t PilotSeries::predict_trusted_count() const {
  uint64_t trusted_count = UINT64_MAX;
  for (const SampledRun& run : samples_)
    trusted_count = std::min(trusted_count, run.tolerance.value().predict_trusted_count());
  return trusted_count;
}

}  // namespace paulimesh

#include "coordinator/scheduler/cost_model.h"

#include <algorithm>
#include <numeric>

#include "coordinator/state/attempts.h"
#include "coordinator/state/checkpoints.h"
#include "forecast/thread_speedup.h"
#include "forecast/work.h"

namespace paulimesh {
namespace {

using Terms = std::array<double, 3>;

// RunCost::coefficients before any measurement, by get_kind_index. See journal/plan-once.md.
constexpr std::array<Terms, kRunKindCount> kPriorCoefficients{
    {{1, 0.65, 0.01}, {1, 0.4, 0.01}, {1, 3, 0.01}, {1, 3, 0.01}, {1, 0.25, 0.002}, {1, 0.12, 0.002}}};
// A term under a budget has as much work between two barriers as this many terms under a cutoff.
constexpr double kBudgetTermWeight = 8;
constexpr size_t kBudgetKindIndex = kRunKindCount - 1;
constexpr size_t kLayerRuleKindIndex = kRunKindCount - 2;
constexpr double kMovedBytesPerSecond = 1e8;   // Of each member.
constexpr double kContentionPerThread = 0.03;  // The work that each further thread of a worker adds, as a fraction.
// The margin falls with the worker count, since the same margin costs a wider run more workers.
constexpr double kTimeMargin = 1.6;
constexpr double kMarginExponent = 0.17;
// Spread runs of one kind take about the same time for a unit of work, while a pilot's timing varies with its machine's
// load. The times of large runs therefore move toward their mean, by this power of the ratio and at most by the factor.
constexpr double kMinPooledThreadSeconds = 400;
constexpr double kPoolingExponent = 0.8;
constexpr double kMaxPoolingFactor = 1.6;
constexpr double kStoredTermsPerThread = 100'000;
// The weight of a prior: in seconds of measured steps for a kind of run, and as a fraction of a run for its own steps.
constexpr Terms kKindPriorSeconds{30, 1, 1};
constexpr double kRunPriorFraction = 0.01;
constexpr double kRunStepDecay = 0.85;
constexpr double kSmallStepFraction = 0.2;  // Of the mean work of the remaining steps.
constexpr double kKindTimeConstantSeconds = 3600;

// Returns the seconds of computation, exchange and latency.
Terms predict_terms(const RunCost& cost, const RunSize& size) {
  const double speed = size.speed * predict_thread_speedup(std::max(size.thread_count, 1.0), cost.stored_term_count);
  const double contention_factor = 1 + kContentionPerThread * (size.thread_count / size.worker_count - 1);
  const double thread_seconds = cost.thread_seconds + (size.worker_count - 1) * cost.replicated_thread_seconds;
  const double seconds = contention_factor * cost.coefficients[0] * thread_seconds / speed;
  const double doubling_count = size.worker_count > 1 ? std::log2(size.worker_count) : 0;
  return {seconds, doubling_count * cost.coefficients[1] * seconds,
          doubling_count * cost.coefficients[2] * cost.layer_count};
}

void apply_decay(Calibration& sums, double decay) {
  sums = {decay * sums.measured_seconds, decay * sums.predicted_seconds};
}

size_t get_kind_index(const RunForecast* forecast) {
  if (forecast != nullptr && forecast->has_term_budget) return kBudgetKindIndex;
  if (forecast != nullptr && forecast->has_layer_rule) return kLayerRuleKindIndex;
  return forecast == nullptr ? 0 : 2 * size_t{forecast->has_gradient} + size_t{forecast->has_orbits};
}

// Returns the fraction of the forecast's `thread_seconds` that remains after `step_index` steps.
double get_remaining_fraction(const RunForecast& forecast, uint64_t step_index) {
  if (forecast.time_fractions.size() < 2 || step_index >= forecast.step_count) return step_index == 0 ? 1 : 0;
  return 1 - interpolate_fraction(forecast.time_fractions,
                                  static_cast<double>(step_index) / static_cast<double>(forecast.step_count));
}

double get_pooling_factor(const ClusterState& state, const RunForecast* forecast) {
  const Calibration& sums = state.scheduler.kind_forecast_sums[get_kind_index(forecast)];
  if (forecast == nullptr || forecast->thread_seconds < kMinPooledThreadSeconds || sums.predicted_seconds <= 0)
    return 1;
  const double ratio = sums.measured_seconds / sums.predicted_seconds / forecast->seconds_per_work;
  return std::clamp(std::pow(ratio, kPoolingExponent), 1 / kMaxPoolingFactor, kMaxPoolingFactor);
}

struct RunKind {
  size_t index = 0;
  double pooling_factor = 1;
};

// The pilots of a run with `accuracy` have cutoffs, whatever its later levels have.
RunKind get_run_kind(const ClusterState& state, const RunForecast* forecast, const AttemptReport& progress) {
  if (progress.budget) return {kBudgetKindIndex};
  return {get_kind_index(forecast), get_pooling_factor(state, forecast)};
}

// The measurements of the run's kind refine the priors, and the run's own refine the result. `size` weighs the latter.
void set_coefficients(const ClusterState& state, const RunKind& kind, const RunHistory& history, const RunSize& size,
                      RunCost& cost) {
  const auto refine = [](double prior, double prior_seconds, const Calibration& calibration) {
    return (calibration.measured_seconds + prior_seconds) / (calibration.predicted_seconds + prior_seconds / prior);
  };
  cost.coefficients = kPriorCoefficients[kind.index];
  const Terms seconds = predict_terms(cost, size);
  const Calibrations& kind_calibrations = state.scheduler.kind_calibrations[kind.index];
  for (size_t index = 0; index < seconds.size(); ++index) {
    double& coefficient = cost.coefficients[index];
    coefficient = refine(coefficient, kKindPriorSeconds[index], kind_calibrations[index]);
    if (index == 0) coefficient *= kind.pooling_factor;
    coefficient = refine(coefficient, 1 + kRunPriorFraction * seconds[index], history.calibrations[index]);
  }
}

// The sample's prediction is that of the coefficient 1.
void add_calibration_sample(ClusterState& state, const RunKind& kind, size_t index, const Calibration& sample,
                            RunHistory& history) {
  // The cost of a run's steps drifts as its operator grows, so the recent ones count more.
  apply_decay(history.calibrations[index], kRunStepDecay);
  history.calibrations[index].add_sample(sample.measured_seconds, sample.predicted_seconds);
  state.scheduler.kind_calibrations[kind.index][index].add_sample(
      sample.measured_seconds, sample.predicted_seconds * (index == 0 ? kind.pooling_factor : 1));
}

// The members' busy time calibrates the computation at any size. Their waiting calibrates the latency or the exchange,
// whichever the model takes to be larger.
void calibrate_with_budget_steps(ClusterState& state, const AttemptReport& progress, const BudgetProgress& budget,
                                 const RunSize& size, RunHistory& history) {
  const StepTimes& times = budget.recent_steps;
  if (times.step_count == 0) return;
  const auto step_count = static_cast<double>(times.step_count);
  RunCost cost{.thread_seconds = times.thread_seconds / step_count,
               .layer_count = static_cast<double>(progress.layer_count) / static_cast<double>(progress.step_count),
               .stored_term_count = kBudgetTermWeight * budget.term_count};
  const auto add_sample = [&](size_t index, double measured_seconds) {
    const double predicted_seconds = predict_terms(cost, size)[index] / cost.coefficients[index];
    add_calibration_sample(state, {kBudgetKindIndex}, index, {measured_seconds, predicted_seconds}, history);
    set_coefficients(state, {kBudgetKindIndex}, history, size, cost);
  };
  set_coefficients(state, {kBudgetKindIndex}, history, size, cost);
  if (size.thread_count <= 1 + cost.get_max_thread_count()) add_sample(0, times.busy_seconds / step_count);
  if (size.worker_count == 1) return;
  const Terms terms = predict_terms(cost, size);
  const size_t index = terms[2] > terms[1] ? 2 : 1;
  add_sample(index, std::max((times.wall_seconds - times.busy_seconds) / step_count - terms[3 - index], 0.0));
}

// On one worker the last step calibrates the computation. On several it bounds that, and calibrates the latency if the
// step was small, or else the exchange.
void calibrate_with_step(ClusterState& state, const RunForecast* forecast, const AttemptReport& progress,
                         const RunSize& size, RunHistory& history) {
  RunCost cost{.thread_seconds = progress.step_thread_seconds,
               .layer_count = static_cast<double>(progress.layer_count) / static_cast<double>(progress.step_count),
               .stored_term_count = static_cast<double>(progress.stored_term_count)};
  const RunKind kind = get_run_kind(state, forecast, progress);
  set_coefficients(state, kind, history, size, cost);
  const bool is_small = cost.thread_seconds * static_cast<double>(progress.step_count - progress.step_index) <
                        kSmallStepFraction * progress.remaining_thread_seconds;
  const Terms terms = predict_terms(cost, size);
  const auto add_sample = [&](size_t index, double measured_seconds) {
    add_calibration_sample(state, kind, index, {measured_seconds, terms[index] / cost.coefficients[index]}, history);
  };
  const double seconds = progress.step_seconds;
  if ((size.worker_count == 1 || seconds < terms[0]) && size.thread_count <= 1 + cost.get_max_thread_count() / 2)
    add_sample(0, seconds);
  const size_t index = is_small && seconds > terms[0] + terms[1] ? 2 : 1;
  if (size.worker_count > 1) add_sample(index, std::max(terms[index] + seconds - predict_seconds(cost, size), 0.0));
}

void record_corrections(const ActiveAttempt& attempt, const AttemptReport& progress, const RunForecast* forecast,
                        RunHistory& history) {
  double operator_bytes = 0;
  for (const MemberState& member : attempt.members) {
    if (forecast != nullptr && !member.report->uses_forecast) return;
    if (member.report->forecast_memory_bytes == 0) return;
    operator_bytes += static_cast<double>(member.report->forecast_memory_bytes);
    operator_bytes -= forecast != nullptr ? forecast->table_bytes : 0;
  }
  history.operator_bytes = std::max(operator_bytes, 0.0);
  const double thread_seconds =
      forecast != nullptr ? forecast->thread_seconds * get_remaining_fraction(*forecast, progress.step_index) : 0;
  if (thread_seconds > 0) history.work_factor = progress.remaining_thread_seconds / thread_seconds;
}

void record_progress(ClusterState& state, const ActiveRun& run, const RunForecast* forecast, RunHistory& history) {
  const ActiveAttempt& attempt = state.attempts.at(run.attempt_id);
  const AttemptReport& progress = run.progress;
  const bool is_reported = is_steady(attempt) && progress.attempt_id == run.attempt_id;
  if (is_reported) record_corrections(attempt, progress, forecast, history);
  if (is_reported && history.epoch == attempt.plan->epoch && !is_waiting_for_memory(attempt)) {
    RunSize size = get_attempt_size(attempt);
    history.step_thread_seconds += size.thread_count * (state.now - state.updated_at);
    if (progress.step_index == history.step_index || state.now <= history.step_started_at) return;
    size.thread_count = history.step_thread_seconds / (state.now - history.step_started_at);
    // Pilots take processor time without holding threads.
    const bool is_disturbed = attempt.members.front().worker->pilots.size() > 1;
    if (progress.budget) {
      calibrate_with_budget_steps(state, progress, *progress.budget, size, history);
    } else if (progress.step_thread_seconds > 0 && !is_disturbed) {
      calibrate_with_step(state, forecast, progress, size, history);
    }
  }
  history.epoch = is_reported ? attempt.plan->epoch : 0;
  history.step_index = progress.step_index;
  history.step_started_at = state.now;
  history.step_thread_seconds = 0;
}

// Sets the work from the start of step `progress.step_index` on.
void set_remaining_work(const RunForecast& forecast, const AttemptReport& progress, uint64_t saved_step_index,
                        double work_factor, RunCost& cost) {
  const auto get_remaining_seconds = [&](uint64_t step_index) {
    return work_factor * forecast.thread_seconds * get_remaining_fraction(forecast, step_index);
  };
  const uint64_t step_index = progress.step_count > 0 ? progress.step_index : saved_step_index;
  cost.thread_seconds = get_remaining_seconds(step_index);
  cost.step_thread_seconds = cost.thread_seconds - get_remaining_seconds(step_index + 1);
  // A restore costs as much as a move.
  if (saved_step_index == 0) cost.unsaved_thread_seconds = get_remaining_seconds(0) - cost.thread_seconds;
  const uint64_t step_count = std::max(forecast.step_count, step_index + 1);
  cost.layer_count =
      static_cast<double>(forecast.layer_count * (step_count - step_index)) / static_cast<double>(step_count);
}

// The members know the cost of each step under a budget, which a forecast's profile does not resolve.
void apply_budget_progress(const AttemptReport& progress, const BudgetProgress& budget, RunCost& cost) {
  cost.is_known = true;
  cost.thread_seconds = progress.remaining_thread_seconds;
  cost.step_thread_seconds = std::min(cost.thread_seconds, budget.next_step_thread_seconds);
  cost.replicated_thread_seconds = budget.replicated_thread_seconds;
  cost.unsaved_thread_seconds = budget.completed_thread_seconds;
  cost.stored_term_count = kBudgetTermWeight * budget.peak_term_count;
}

void set_index_usage(const RunForecast* forecast, const AttemptReport& progress, RunCost& cost) {
  // A smaller operator's memory is mostly buffers.
  constexpr double kMinMeasuredTermCount = 1e6;
  cost.indexed_term_count =
      static_cast<double>(std::max(progress.stored_term_count, progress.statistics.peak_stored_term_count));
  if (forecast == nullptr) return;
  cost.indexed_term_count = std::max(cost.indexed_term_count, forecast->peak_stored_term_count);
  if (forecast->peak_stored_term_count >= kMinMeasuredTermCount && forecast->operator_bytes > 0)
    cost.bytes_per_term = forecast->operator_bytes / forecast->peak_stored_term_count;
}

void subtract_step_progress(const ClusterState& state, const RunHistory& history, RunSize size, RunCost& cost) {
  const double seconds = state.now - history.step_started_at;
  if (history.step_thread_seconds <= 0 || cost.thread_seconds <= 0) return;
  size.thread_count = history.step_thread_seconds / seconds;
  const double completed_seconds = seconds * cost.thread_seconds / predict_seconds(cost, size);
  // A step that has outlasted its forecast is assumed to take a quarter longer still.
  const double step_seconds = std::max(cost.step_thread_seconds - completed_seconds, completed_seconds / 4);
  cost.thread_seconds += step_seconds - std::exchange(cost.step_thread_seconds, step_seconds);
  cost.unsaved_thread_seconds += completed_seconds;
}

}  // namespace

double RunCost::get_max_thread_count() const { return std::max(1.0, stored_term_count / kStoredTermsPerThread); }

void RunSize::add_worker(double added_thread_count, double added_speed) {
  ++worker_count;
  thread_count += added_thread_count;
  speed += (added_speed - speed) * added_thread_count / thread_count;
}

RunSize get_attempt_size(const ActiveAttempt& attempt) {
  RunSize size{0, 0, 0};
  for (const MemberState& member : attempt.members) {
    if (member.share > 0) size.add_worker(member.thread_count, member.worker->get_identity().machine_speed);
  }
  return size.worker_count > 0 ? size : RunSize();
}

double predict_seconds(const RunCost& cost, const RunSize& size) {
  const Terms seconds = predict_terms(cost, size);
  return seconds[0] + seconds[1] + seconds[2];
}

double predict_seconds_with_margin(const RunCost& cost, const RunSize& size) {
  return kTimeMargin / std::pow(size.worker_count, kMarginExponent) * predict_seconds(cost, size);
}

double predict_move_seconds(const RunCost& cost, const ActiveAttempt& attempt) {
  uint64_t bytes = 0;
  for (const MemberState& member : attempt.members) {
    if (member.report) bytes = std::max(bytes, member.report->required_memory_bytes);
  }
  // A network on which the exchange costs little also moves terms quickly.
  const double network_factor = std::clamp(cost.coefficients[1] / kPriorCoefficients[1][1], 0.1, 1.0);
  return 1 + network_factor * static_cast<double>(bytes) / kMovedBytesPerSecond;
}

RunCost estimate_run_cost(const ClusterState& state, const ActiveJob& job, const JobHistory& history,
                          uint32_t run_index) {
  static const ActiveRun new_run;
  static const RunHistory new_history;
  const ActiveRun& run = job.runs.contains(run_index) ? job.runs.at(run_index) : new_run;
  const RunHistory& run_history = history.runs.contains(run_index) ? history.runs.at(run_index) : new_history;
  const CheckpointRecord* checkpoint = &run != &new_run ? find_latest_checkpoint(state, job, run_index) : nullptr;
  const RunForecast* forecast = history.find_forecast(run_index);
  const AttemptReport& progress = run.progress;
  RunCost cost{.is_known = true, .stored_term_count = static_cast<double>(progress.stored_term_count)};
  if (forecast != nullptr) {
    set_remaining_work(*forecast, progress.attempt_id == run.attempt_id ? progress : new_run.progress,
                       checkpoint != nullptr ? checkpoint->step_index : 0, run_history.work_factor, cost);
    cost.stored_term_count = std::max(cost.stored_term_count, forecast->peak_stored_term_count);
    cost.operator_bytes = forecast->operator_bytes;
    cost.table_bytes = forecast->table_bytes;
    cost.replicated_thread_seconds = forecast->replicated_thread_seconds;
    if (forecast->has_term_budget) cost.stored_term_count *= kBudgetTermWeight;
    // The steps of a tolerance's levels do not follow the forecast's profile.
    if (history.forecast->has_tolerance && progress.uses_forecast) {
      cost.thread_seconds = progress.remaining_thread_seconds;
      cost.step_thread_seconds = std::min(cost.thread_seconds, progress.step_thread_seconds);
      cost.unsaved_thread_seconds = compute_work(progress.statistics, progress.step_index);
    }
  } else {
    // An extrapolation from the first steps can be wrong by orders of magnitude, so it does not precede a pilot.
    const bool is_extrapolated = (progress.uses_forecast || !awaits_pilot(state, job, history)) &&
                                 progress.remaining_thread_seconds > 0 &&
                                 compute_work(progress.statistics, progress.step_index) >= kMinForecastWork;
    cost.is_known = is_extrapolated || history.finished_run_count > 0;
    cost.thread_seconds = is_extrapolated ? progress.remaining_thread_seconds : estimate_mean_thread_seconds(history);
    cost.step_thread_seconds = std::min(cost.thread_seconds, progress.step_thread_seconds);
    cost.layer_count = static_cast<double>(progress.layer_count - std::min(progress.layer_count, progress.layer));
    // Terms take about twice as much in memory as in a file.
    for (size_t index = 0; checkpoint != nullptr && index < checkpoint->files.size(); ++index) {
      cost.operator_bytes += 2 * static_cast<double>(checkpoint->files[index].size);
    }
  }
  // Until the members have the forecast, they assume that the operator fills its budget.
  if (progress.budget && progress.attempt_id == run.attempt_id &&
      (forecast == nullptr ? !awaits_pilot(state, job, history)
                           : progress.uses_forecast || !forecast->has_term_budget ||
                                 progress.budget->peak_term_count <= forecast->peak_stored_term_count)) {
    apply_budget_progress(progress, *progress.budget, cost);
  }
  set_index_usage(forecast, progress, cost);
  cost.operator_bytes =
      std::max(run_history.operator_bytes.value_or(cost.operator_bytes), static_cast<double>(run.min_memory_bytes));
  const RunSize size = run.attempt_id != 0 ? get_attempt_size(state.attempts.at(run.attempt_id)) : RunSize();
  set_coefficients(state, get_run_kind(state, forecast, progress), run_history, size, cost);
  if (run.attempt_id != 0) subtract_step_progress(state, run_history, size, cost);
  return cost;
}

bool awaits_pilot(const ClusterState& state, const ActiveJob& job, const JobHistory& history) {
  // A job file that is too large for etcd takes longer to parse and compile than a pilot may, and gets none.
  // Nor does a job that has crashed a worker under an earlier leader.
  return !history.forecast && is_inline(job.record->input) && job.crashes.step_indices.empty() &&
         state.options.policy == SchedulingPolicy::kFairShare;
}

double estimate_mean_thread_seconds(const JobHistory& history) {
  if (history.find_forecast(0) == nullptr) {
    return history.finished_run_count > 0 ? history.finished_thread_seconds / history.finished_run_count : 1;
  }
  double thread_seconds = 0;
  for (const TruncationForecast& truncation : history.forecast->truncations)
    thread_seconds += truncation.mean_thread_seconds;
  return thread_seconds / static_cast<double>(history.forecast->truncations.size());
}

void record_forecast(ClusterState& state, const JobForecast& forecast) {
  for (const TruncationForecast& truncation : forecast.truncations) {
    const RunForecast& run = truncation.largest_run;
    if (run.thread_seconds < kMinPooledThreadSeconds) continue;
    state.scheduler.kind_forecast_sums[get_kind_index(&run)].add_sample(run.seconds_per_work, 1);
  }
}

void decay_calibrations(ClusterState& state) {
  const double decay = std::exp((state.updated_at - state.now) / kKindTimeConstantSeconds);
  for (Calibration& sums : state.scheduler.kind_forecast_sums) apply_decay(sums, decay);
  for (Calibrations& calibrations : state.scheduler.kind_calibrations) {
    for (Calibration& sums : calibrations) apply_decay(sums, decay);
  }
}

std::vector<uint32_t> update_history(ClusterState& state, const ActiveJob& job, JobHistory& history) {
  for (const auto& [run_index, run] : job.runs) {
    RunHistory& run_history = history.runs[run_index];
    if (run.attempt_id != 0) record_progress(state, run, history.find_forecast(run_index), run_history);
  }
  std::vector<uint32_t> finished_indices;
  std::erase_if(history.runs, [&](const auto& entry) {
    const auto outcome = job.outcomes.find(entry.first);
    if (outcome != job.outcomes.end()) {
      history.last_run_thread_seconds = compute_work(outcome->second->statistics, entry.second.step_index);
      history.finished_thread_seconds += history.last_run_thread_seconds;
      ++history.finished_run_count;
      finished_indices.push_back(entry.first);
    }
    return !job.runs.contains(entry.first);
  });
  return finished_indices;
}

}  // namespace paulimesh

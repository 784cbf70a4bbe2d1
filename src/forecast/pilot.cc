#include "forecast/pilot.h"

#include <algorithm>
#include <ctime>

#include "accuracy/propagation_factory.h"
#include "base/heap_meter.h"
#include "forecast/thread_speedup.h"
#include "forecast/work.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMaxSegmentCount = 40;
// The result with its spare capacity, and the copy that measure_pilot returns.
constexpr uint64_t kPilotResultCopyCount = 3;

double read_clock_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

}  // namespace

double read_thread_seconds() { return read_clock_seconds(CLOCK_THREAD_CPUTIME_ID); }
double read_wall_seconds() { return read_clock_seconds(CLOCK_MONOTONIC); }

Pilot measure_pilot(Program program, const EngineOptions& options, MemoryBudget& parent_budget,
                    const std::function<void(const Progress&)>& before_step) {
  const double start_thread_seconds = read_thread_seconds();
  const double start_wall_seconds = read_wall_seconds();
  MemoryBudget budget(UINT64_MAX, &parent_budget);
  // The costs of one rule extrapolate better. Those of the layer rule differ by less than the extrapolation's error.
  program.min_layer_term_count = UINT64_MAX;
  const auto shared_program = std::make_shared<Program>(std::move(program));
  Reservation table_reservation(budget);
  // Not in `budget`, whose peak is extrapolated with the term count.
  Reservation result_reservation(parent_budget);
  std::unique_ptr<Propagation> propagation;
  run_with_heap_meter(table_reservation,
                      [&] { propagation = create_pilot_propagation(shared_program, options, budget); });
  const Progress& progress = propagation->get_progress();
  const RunStatistics& statistics = propagation->get_statistics();
  const uint64_t segment_count = std::min(progress.step_count, kMaxSegmentCount);
  CutoffCost cost;
  double segmented_work = 0;
  propagation->load_observable();
  while (!propagation->is_finished()) {
    before_step(progress);
    const double previous_work = cost.work;
    const double previous_term_count = cost.term_count;
    propagation->advance_step();
    result_reservation.set_bytes(kPilotResultCopyCount * propagation->count_state_result_bytes());
    cost.work = compute_work(statistics, progress.step_index);
    cost.term_count = std::max(static_cast<double>(statistics.peak_stored_term_count), 1.0);
    cost.cache_bytes = std::max(cost.cache_bytes, static_cast<double>(budget.get_cache_bytes()));
    // A segment ends after this fraction of the step.
    const double fraction = static_cast<double>((cost.segment_works.size() + 1) * progress.step_count -
                                                (progress.step_index - 1) * segment_count) /
                            static_cast<double>(segment_count);
    if (fraction > 1) continue;
    cost.segment_works.push_back(std::lerp(previous_work, cost.work, fraction) - segmented_work);
    cost.segment_bytes.push_back(static_cast<double>(budget.take_peak_required_bytes()));
    segmented_work += cost.segment_works.back();
    cost.segment_term_counts.push_back(std::lerp(previous_term_count, cost.term_count, fraction));
  }
  const double wall_seconds = read_wall_seconds() - start_wall_seconds;
  cost.orbit_size = std::max(static_cast<double>(statistics.peak_term_count) / cost.term_count, 1.0);
  cost.truncated_norm_squared = propagation->get_result().steps.back().truncated_norm_squared;
  cost.required_bytes = std::ranges::max(cost.segment_bytes);
  // The processor time of one thread does not depend on what else runs on the machine.
  cost.thread_seconds = options.thread_count == 1
                            ? read_thread_seconds() - start_thread_seconds
                            : wall_seconds * predict_thread_speedup(options.thread_count, cost.term_count);
  return {std::move(cost), propagation->get_result()};
}

}  // namespace paulimesh

#include "job/metered_compiler.h"

#include "base/cancellation.h"
#include "compiler/interruption.h"
#include "job/job_result.h"

namespace paulimesh {

std::shared_ptr<const Program> compile_within_budget(const Job& job, const RunSelection& selection,
                                                     MemoryBudget& budget, const std::atomic<bool>* cancelled) {
  const auto compiled = std::make_shared<std::pair<Reservation, Program>>(Reservation(budget), Program());
  const std::function<void()> check_interruption = [cancelled] { check_cancellation(cancelled); };
  const CompilerInterruptionScope interruption_scope(&check_interruption);
  run_with_heap_meter(
      compiled->first, [&] { compiled->second = compile_program(job, selection); }, check_interruption);
  return {compiled, &compiled->second};
}

bool has_other_later_program(const Job& job, size_t run_index) {
  const RunSelection run = get_run_selection(job, run_index);
  const RunSelection last_run = get_run_selection(job, count_runs(job) - 1);
  return !job.point_layer_counts.empty() || run.observable != last_run.observable ||
         run.truncation != last_run.truncation || run.halves_time_step != last_run.halves_time_step;
}

}  // namespace paulimesh

#include "coordinator/scheduler/time_slices.h"

#include <algorithm>

namespace paulimesh {
namespace {

constexpr double kMinMemorySliceSeconds = 60;
constexpr double kSliceCostFactor = 10;  // Of the time of a save and a restore.
// The bytes of an operator in memory that a member saves and restores in a second. Its files are half as large.
constexpr double kSwappedBytesPerSecond = 5e8;

double predict_swap_seconds(const RunPlan& run) {
  const size_t member_count = run.attempt != nullptr ? run.attempt->members.size() : run.size.worker_count;
  return run.cost.operator_bytes / static_cast<double>(std::max<size_t>(member_count, 1)) / kSwappedBytesPerSecond;
}

bool has_slice_ended(const Plan& plan, const RunPlan& run, const RunPlan& successor) {
  const double swap_seconds = std::max(predict_swap_seconds(run), predict_swap_seconds(successor));
  return plan.state.now > run.attempt->started_at + std::max(kMinMemorySliceSeconds, kSliceCostFactor * swap_seconds);
}

}  // namespace

bool is_overdue(const Plan& plan, const RunPlan& run) {
  const JobHistory& history = *run.job->history;
  return plan.is_fair && history.blocked_since && history.blocked_run_index == run.index &&
         run.job->has_top_priority() && plan.state.now > history.turn_started_at + kMinMemorySliceSeconds;
}

bool is_in_time_slice(const Plan& plan, const RunPlan& run, const RunPlan& successor) {
  // Two attempts that wait for memory must not protect each other.
  return run.job->user != successor.job->user && run.job->history->runs.at(run.index).has_time_slice &&
         !is_waiting_for_memory(*run.attempt) && !has_slice_ended(plan, run, successor);
}

bool has_time_slice_left(const Plan& plan, const RunPlan& run) {
  return run.job->history->runs.at(run.index).has_time_slice && !has_slice_ended(plan, run, run);
}

bool has_used_time_slice(const Plan& plan, const RunPlan& run, const RunPlan& successor) {
  return is_overdue(plan, successor) &&
         successor.job->user->get_usage() + kUsageResolution < run.job->user->get_usage() &&
         has_slice_ended(plan, run, successor) && run.predict_remaining_seconds() > kMinPreemptionMakespanSeconds;
}

}  // namespace paulimesh

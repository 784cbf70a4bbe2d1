#include "worker/progress_reporter.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace paulimesh {
namespace {

constexpr uint64_t kMinAnnouncedTermCount = 50'000;
constexpr double kMinCountedBudgetFraction = 0.5;

}  // namespace

ProgressReporter::ProgressReporter(WorkerContext& context, AttemptState& state, const Membership& membership,
                                   const Program& program, const Propagation& propagation, AttemptMemory& memory)
    : context_(context),
      state_(state),
      membership_(membership),
      propagation_(propagation),
      memory_(memory),
      tracker_(program, propagation, memory.get_budget()) {}

double ProgressReporter::get_planned_share(uint32_t subgroup_size) const {
  std::vector<double> shares = membership_.list_shares();
  const uint32_t rank = membership_.get_rank();
  if (rank < subgroup_size) shares.resize(subgroup_size);
  return shares[rank] / std::reduce(shares.begin(), shares.end());
}

// Members shift terms among themselves, but the counts of a nearly empty operator do not show its selected terms.
double ProgressReporter::get_budget_share(uint32_t subgroup_size) const {
  const Progress& progress = propagation_.get_progress();
  const std::vector<uint64_t>& term_counts = progress.worker_term_counts;
  const uint32_t rank = membership_.get_rank();
  const std::optional<BudgetProgress> budget = tracker_.get_budget_progress();
  if (!budget || rank >= term_counts.size() || term_counts[rank] == 0 || subgroup_size != progress.subgroup_size)
    return get_planned_share(subgroup_size);
  const auto total_count = static_cast<double>(std::reduce(term_counts.begin(), term_counts.end()));
  return total_count < kMinCountedBudgetFraction * budget->term_count
             ? get_planned_share(subgroup_size)
             : static_cast<double>(term_counts[rank]) / total_count;
}

void ProgressReporter::begin_step() {
  const uint32_t thread_count = state_.get_order()->thread_count;
  if (std::exchange(thread_count_, thread_count) != thread_count) discard_recent_steps();
  memory_.reset_exclusivity();
  memory_.get_budget().take_peak_required_bytes();
  initial_bytes_ = memory_.get_budget().get_required_bytes();
}

void ProgressReporter::end_step(double seconds) {
  MemoryBudget& budget = memory_.get_budget();
  const uint64_t boundary_bytes = std::max(initial_bytes_, budget.get_required_bytes());
  const uint64_t peak_bytes = std::max(budget.take_peak_required_bytes(), boundary_bytes);
  transient_bytes_ = peak_bytes - boundary_bytes;
  step_seconds_ = seconds - propagation_.get_progress().move_seconds;
  tracker_.record_step(step_seconds_, peak_bytes, get_budget_share(propagation_.get_progress().subgroup_size));
}

MemoryEstimate ProgressReporter::estimate_memory(const AttemptOrder& order) const {
  const uint64_t required_bytes = memory_.get_budget().get_required_bytes();
  const double share = get_budget_share(propagation_.get_progress().next_subgroup_size);
  if (const std::optional<MemoryEstimate> estimate = tracker_.estimate_budget_memory(share, get_budget_share(0)))
    return {std::max(estimate->next_step_bytes, required_bytes), std::max(estimate->peak_bytes, required_bytes)};
  const std::vector<uint64_t>& term_counts = propagation_.get_progress().worker_term_counts;
  const uint32_t rank = membership_.get_rank();
  return estimate_member_memory({.required_bytes = required_bytes,
                                 .transient_bytes = transient_bytes_,
                                 .term_count = rank < term_counts.size() ? term_counts[rank] : 0,
                                 .share = get_planned_share(0),
                                 .peak_term_count = propagation_.get_statistics().peak_stored_term_count},
                                predict_remaining_cost(), order.forecast);
}

void ProgressReporter::publish_progress(AttemptPhase phase) {
  const auto order = state_.get_order();
  const Progress& progress = propagation_.get_progress();
  apply_forecast(*order);
  const RemainingCost cost = predict_remaining_cost();
  const uint64_t reserved_bytes = memory_.get_reserved_bytes();
  const MemoryEstimate memory = estimate_memory(*order);
  const uint32_t rank = membership_.get_rank();
  bool is_urgent = rank == 0 && progress.term_count >= std::max(2 * announced_term_count_, kMinAnnouncedTermCount);
  state_.update_report([&](AttemptReport& report) {
    is_urgent = is_urgent || report.phase != phase || report.epoch != membership_.get_plan().epoch;
    report.epoch = membership_.get_plan().epoch;
    report.phase = phase;
    report.step_index = progress.step_index;
    report.step_count = progress.step_count;
    report.layer = progress.layer;
    report.layer_count = progress.layer_count;
    report.term_count = progress.term_count;
    report.stored_term_count = progress.stored_term_count;
    report.required_memory_bytes = memory.next_step_bytes;
    report.reserved_memory_bytes = reserved_bytes;
    report.forecast_memory_bytes = memory.peak_bytes;
    report.uses_forecast = order->forecast && (cost.peak_stored_term_count || order->forecast->has_term_budget);
    report.budget = tracker_.get_budget_progress();
    report.completed_fraction = tracker_.get_completed_fraction();
    // The step of a subgroup says nothing about the speed of all members.
    report.step_thread_seconds = progress.subgroup_size > 0 ? 0 : cost.seconds_per_work * cost.last_step_work;
    report.remaining_thread_seconds = propagation_.is_finished() ? 0 : cost.seconds_per_work * cost.work;
    report.step_seconds = step_seconds_;
    report.statistics = propagation_.get_statistics();
    if (rank == 0) return;
    report.result.reset();
    report.result_file.reset();
  });
  // A short run ends before the leader could act on its progress.
  if (!is_urgent || (order->is_short && phase == AttemptPhase::kRunning)) return;
  announced_term_count_ = std::max<uint64_t>(progress.term_count, 1);
  context_.leader.request_heartbeat();
}

}  // namespace paulimesh

#include "worker/progress_reporter.h"

#include <algorithm>
#include <numeric>

namespace paulimesh {
namespace {

constexpr uint64_t kMinAnnouncedTermCount = 50'000;

}  // namespace

ProgressReporter::ProgressReporter(WorkerContext& context, AttemptState& state, const Membership& membership,
                                   const Program& program, const Propagation& propagation, AttemptMemory& memory)
    : context_(context),
      state_(state),
      membership_(membership),
      propagation_(propagation),
      memory_(memory),
      tracker_(program, propagation.get_progress(), propagation.get_statistics()) {}

void ProgressReporter::begin_step() {
  memory_.reset_exclusivity();
  memory_.get_budget().take_peak_required_bytes();
  initial_bytes_ = memory_.get_budget().get_required_bytes();
}

void ProgressReporter::end_step(double seconds) {
  MemoryBudget& budget = memory_.get_budget();
  const uint64_t boundary_bytes = std::max(initial_bytes_, budget.get_required_bytes());
  transient_bytes_ = std::max(budget.take_peak_required_bytes(), boundary_bytes) - boundary_bytes;
  step_seconds_ = seconds - propagation_.get_progress().move_seconds;
  tracker_.record_step(propagation_.get_progress(), propagation_.get_statistics());
}

MemoryEstimate ProgressReporter::estimate_memory(const AttemptOrder& order) const {
  const std::vector<uint64_t>& term_counts = propagation_.get_progress().worker_term_counts;
  const std::vector<double> shares = membership_.list_shares();
  const uint32_t rank = membership_.get_rank();
  return estimate_member_memory({.required_bytes = memory_.get_budget().get_required_bytes(),
                                 .transient_bytes = transient_bytes_,
                                 .term_count = rank < term_counts.size() ? term_counts[rank] : 0,
                                 .share = shares[rank] / std::reduce(shares.begin(), shares.end()),
                                 .peak_term_count = propagation_.get_statistics().peak_stored_term_count},
                                predict_remaining_cost(order), order.forecast);
}

void ProgressReporter::publish_progress(AttemptPhase phase) {
  const auto order = state_.get_order();
  const Progress& progress = propagation_.get_progress();
  const RemainingCost cost = predict_remaining_cost(*order);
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
    report.uses_forecast = cost.peak_stored_term_count.has_value();
    report.step_thread_seconds = cost.seconds_per_work * cost.last_step_work;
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

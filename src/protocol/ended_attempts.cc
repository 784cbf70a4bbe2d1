#include "protocol/ended_attempts.h"

#include <algorithm>

namespace paulimesh {
namespace {

const AttemptOrder* find_order(const std::vector<AttemptOrder>& orders, uint64_t attempt_id) {
  const auto order = std::ranges::find(orders, attempt_id, [](const auto& item) { return item.plan.attempt_id; });
  return order == orders.end() ? nullptr : &*order;
}

bool has_outcome(AttemptPhase phase) {
  return phase == AttemptPhase::kFinished || phase == AttemptPhase::kStopped ||
         phase == AttemptPhase::kCapacityExceeded;
}

}  // namespace

void EndedAttempts::add_reports(const std::vector<AttemptOrder>& orders, const std::vector<AttemptReport>& reports) {
  for (const AttemptReport& report : reports) {
    const AttemptOrder* order = has_outcome(report.phase) ? find_order(orders, report.attempt_id) : nullptr;
    if (order == nullptr) continue;
    EndedAttempt& ended = attempts_[order->plan.job_id][order->plan.run_index];
    if (ended.report.attempt_id != report.attempt_id) ended = {*order, report};
  }
}

void EndedAttempts::fill_heartbeat(Heartbeat& heartbeat) const {
  for (const auto& [job_id, runs] : attempts_) {
    heartbeat.unsaved_job_ids.push_back(job_id);
    if (!heartbeat.registration) continue;
    for (const auto& [run_index, ended] : runs) {
      if (find_order(heartbeat.registration->orders, ended.report.attempt_id) == nullptr) {
        heartbeat.registration->ended_attempts.push_back(ended);
      }
    }
  }
}

void EndedAttempts::remove_saved(const Heartbeat& heartbeat, const HeartbeatReply& reply) {
  for (const std::string& job_id : heartbeat.unsaved_job_ids) {
    auto& runs = attempts_[job_id];
    const auto saved_count = reply.saved_run_counts.find(job_id);
    runs.erase(runs.begin(),
               saved_count == reply.saved_run_counts.end() ? runs.end() : runs.lower_bound(saved_count->second));
    if (runs.empty()) attempts_.erase(job_id);
  }
}

}  // namespace paulimesh

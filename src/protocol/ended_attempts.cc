#include "protocol/ended_attempts.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace paulimesh {
namespace {

// A registration takes about three times the size of its text.
constexpr uint64_t kReportMemoryDivisor = 64;
constexpr uint64_t kMinReportBytes = 2 << 20;
constexpr uint64_t kMaxReportBytes = 8 << 20;

const AttemptOrder* find_order(const std::vector<AttemptOrder>& orders, uint64_t attempt_id) {
  const auto order = std::ranges::find(orders, attempt_id, [](const auto& item) { return item.plan.attempt_id; });
  return order == orders.end() ? nullptr : &*order;
}

bool has_outcome(AttemptPhase phase) {
  return phase == AttemptPhase::kFinished || phase == AttemptPhase::kStopped ||
         phase == AttemptPhase::kCapacityExceeded;
}

}  // namespace

EndedAttempts::EndedAttempts(uint64_t worker_memory_bytes)
    : max_text_bytes_(std::clamp(worker_memory_bytes / kReportMemoryDivisor, kMinReportBytes, kMaxReportBytes)) {}

void EndedAttempts::add_reports(const std::vector<AttemptOrder>& orders, const std::vector<AttemptReport>& reports) {
  for (const AttemptReport& report : reports) {
    const AttemptOrder* order = has_outcome(report.phase) ? find_order(orders, report.attempt_id) : nullptr;
    if (order == nullptr) continue;
    Entry& entry = attempts_[order->plan.job_id][order->plan.run_index];
    if (entry.attempt.report.attempt_id == report.attempt_id) continue;
    EndedAttempt attempt{*order, report};
    const uint64_t text_bytes = dump_json(attempt).size();
    text_bytes_ += text_bytes - entry.text_bytes;
    entry = {std::move(attempt), text_bytes};
  }
  if (text_bytes_ > max_text_bytes_) drop_shortest_runs();
}

template <typename Predicate>
void EndedAttempts::erase_reports(const std::string& job_id, const Predicate& predicate) {
  auto& runs = attempts_[job_id];
  std::erase_if(runs, [&](const auto& run) {
    if (!predicate(run.first)) return false;
    text_bytes_ -= run.second.text_bytes;
    return true;
  });
  if (runs.empty()) attempts_.erase(job_id);
}

// It frees an eighth of the limit, so that few heartbeats have to sort the reports.
void EndedAttempts::drop_shortest_runs() {
  std::vector<const Entry*> entries;
  for (const auto& [job_id, runs] : attempts_) {
    for (const auto& [run_index, entry] : runs) entries.push_back(&entry);
  }
  std::ranges::sort(entries, {}, [](const Entry* entry) {
    const AttemptReport& report = entry->attempt.report;
    return std::pair(report.step_seconds * static_cast<double>(report.step_index), report.attempt_id);
  });
  entries.pop_back();  // The longest run stays, whatever the size of its plan.
  std::map<std::string, std::set<uint32_t>> dropped_runs;
  uint64_t remaining_bytes = text_bytes_;
  for (const Entry* entry : entries) {
    if (remaining_bytes <= max_text_bytes_ / 8 * 7) break;
    remaining_bytes -= entry->text_bytes;
    dropped_runs[entry->attempt.order.plan.job_id].insert(entry->attempt.order.plan.run_index);
  }
  for (const auto& job : dropped_runs)
    erase_reports(job.first, [&](uint32_t run_index) { return job.second.contains(run_index); });
}

void EndedAttempts::fill_heartbeat(Heartbeat& heartbeat, bool lists_runs) const {
  heartbeat.requests_outcome_save = text_bytes_ > max_text_bytes_ / 2;
  for (const auto& [job_id, runs] : attempts_) {
    heartbeat.unsaved_job_ids.push_back(job_id);
    if (lists_runs) std::ranges::copy(std::views::keys(runs), std::back_inserter(heartbeat.unsaved_runs[job_id]));
    if (!heartbeat.registration) continue;
    for (const auto& [run_index, entry] : runs) {
      if (find_order(heartbeat.registration->orders, entry.attempt.report.attempt_id) == nullptr) {
        heartbeat.registration->ended_attempts.push_back(entry.attempt);
      }
    }
  }
}

void EndedAttempts::remove_saved(const Heartbeat& heartbeat, const HeartbeatReply& reply) {
  for (const std::string& job_id : heartbeat.unsaved_job_ids) {
    const auto saved_count = reply.saved_run_counts.find(job_id);
    const auto saved_runs = reply.saved_runs.find(job_id);
    erase_reports(job_id, [&](uint32_t run_index) {
      return saved_count == reply.saved_run_counts.end() || run_index < saved_count->second ||
             (saved_runs != reply.saved_runs.end() && std::ranges::binary_search(saved_runs->second, run_index));
    });
  }
}

}  // namespace paulimesh

#include "coordinator/requests/accuracy_edits.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "circuit/job_file/json_edit.h"
#include "coordinator/runtime/job_parser.h"
#include "coordinator/state/capacity.h"
#include "coordinator/state/request_error.h"
#include "forecast/time_limit.h"

namespace paulimesh {

ExpectedResources get_expected_resources(const ClusterState& state, const std::string& user,
                                         std::optional<uint32_t> max_worker_count) {
  const auto is_serving = [](const WorkerState& worker) { return worker.record.was_up && !worker.record.is_draining; };
  const bool has_serving_worker =
      std::ranges::any_of(state.workers, [&](const auto& entry) { return is_serving(entry.second); });
  ExpectedResources total;
  double worker_count = 0;
  for (const auto& [name, worker] : state.workers) {
    if (has_serving_worker && !is_serving(worker)) continue;
    ++worker_count;
    total.thread_count += worker.get_identity().machine_speed * worker.get_identity().thread_count;
    total.memory_bytes += static_cast<double>(get_plannable_bytes(worker));
  }
  if (worker_count == 0) {
    throw RequestError(RequestErrorKind::kUnavailable,
                       "accuracy.max_seconds depends on the cluster's size, and no worker has registered yet");
  }
  std::set<std::string_view> users{user};
  for (const auto& [job_id, job] : state.active_jobs) {
    if (job.pause_reason.empty()) users.insert(job.record->user);
  }
  const double fraction =
      std::min(1 / static_cast<double>(users.size()), max_worker_count.value_or(UINT32_MAX) / worker_count);
  return {std::max(fraction * total.thread_count, 1.0), fraction * total.memory_bytes, fraction * worker_count};
}

AccuracySettings apply_refinement(Job job, const CircuitProfile& circuit, const RefinementRequest& request,
                                  const ExpectedResources& resources) {
  AccuracyTarget& target = job.accuracy.value();
  target.tolerance = request.tolerance.value_or(target.tolerance);
  if (request.max_term_count || request.max_seconds) set_term_limit(target, request.max_term_count.value_or(INT64_MAX));
  if (request.max_work) target.max_work = request.max_work;
  if (request.max_seconds) target.max_seconds = request.max_seconds;
  if (target.max_seconds)
    set_term_limit(target, convert_time_limit(job, circuit, resources.thread_count, resources.memory_bytes,
                                              resources.worker_count));
  AccuracySettings accuracy = summarize_accuracy(target);
  if (request.max_seconds) accuracy.requested_term_count = request.max_term_count;
  return accuracy;
}

bool is_refinement_applied(const AccuracySettings& accuracy, const RefinementRequest& request) {
  const bool has_term_limit =
      request.max_seconds
          ? request.max_seconds == accuracy.max_seconds && accuracy.requested_term_count == request.max_term_count
          : !request.max_term_count || accuracy.max_term_count == request.max_term_count;
  return has_term_limit && accuracy.tolerance == request.tolerance.value_or(accuracy.tolerance) &&
         (!request.max_work || accuracy.max_work == request.max_work);
}

void check_refinement(const AccuracySettings& base, const AccuracySettings& refined) {
  if (refined.tolerance > base.tolerance) {
    throw InvalidInput(base.tolerance == 0 ? "tolerance: the job has none, and one could only stop it earlier"
                                           : fmt::format("tolerance: expected at most the job's {}, got {}",
                                                         base.tolerance, refined.tolerance));
  }
  if (refined.max_work.value_or(HUGE_VAL) < base.max_work.value_or(HUGE_VAL)) {
    throw InvalidInput(base.max_work ? fmt::format("max_work: expected at least the job's {}, got {}", *base.max_work,
                                                   refined.max_work.value())
                                     : "max_work: the job has none, and one could only stop it earlier");
  }
  const uint64_t default_count = AccuracyTarget().max_term_budget;
  const uint64_t base_count = base.max_term_count.value_or(default_count);
  const uint64_t count = refined.max_term_count.value_or(default_count);
  const bool is_otherwise_equal = refined.tolerance == base.tolerance && refined.max_work == base.max_work;
  if (count > base_count || (count == base_count && !is_otherwise_equal)) return;
  if (refined.max_seconds) {
    throw InvalidInput(fmt::format("max_seconds: {} allows max_terms {}, expected more than the job's {}",
                                   *refined.max_seconds, count, base_count));
  }
  throw InvalidInput(count < base_count
                         ? fmt::format("max_terms: expected at least the job's {}, got {}", base_count, count)
                         : "the job already has this tolerance and these limits");
}

std::string set_accuracy(std::string_view text, const AccuracySettings& accuracy) {
  std::string edited = remove_json_member(text, "accuracy", "max_seconds");
  const auto set_field = [&](std::string_view key, auto value) {
    edited = set_json_member(edited, "accuracy", key, fmt::format("{}", value));
  };
  if (accuracy.tolerance > 0) set_field("tolerance", accuracy.tolerance);
  if (accuracy.max_term_count) set_field("max_terms", *accuracy.max_term_count);
  if (accuracy.max_work) set_field("max_work", *accuracy.max_work);
  return edited;
}

}  // namespace paulimesh

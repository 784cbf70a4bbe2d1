#include "coordinator/state/membership.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include <fmt/format.h>

#include "coordinator/state/adoption.h"
#include "coordinator/state/attempts.h"
#include "coordinator/state/catalog_versions.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/crashes.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/isolation.h"
#include "coordinator/state/planned_stops.h"
#include "coordinator/state/request_error.h"
#include "coordinator/state/run_outcomes.h"
#include "coordinator/state/unstable_workers.h"

namespace paulimesh {
namespace {

constexpr double kHeartbeatsPerTimeout = 6;
constexpr double kAdoptionTimeoutFactor = 1.5;
constexpr size_t kMaxEndedSessionCount = 16;

// Whether the leader has applied a later heartbeat of the same process, also in a session that has ended.
bool is_outdated(const ClusterState& state, const Heartbeat& heartbeat) {
  const auto worker = state.workers.find(heartbeat.key.name);
  if (worker == state.workers.end()) return false;
  if (worker->second.incarnation == heartbeat.key.incarnation) {
    return heartbeat.sequence_number <= worker->second.sequence_number;
  }
  return std::ranges::any_of(worker->second.ended_sessions, [&](const auto& session) {
    return session.first == heartbeat.key.incarnation && heartbeat.sequence_number <= session.second;
  });
}

void end_session(ClusterState& state, WorkerState& worker) {
  record_lost_tasks(state, worker);
  if (!worker.report.is_stopping) record_worker_loss(state, worker);
  worker.stop_phase = StopPhase::kNone;
  worker.pilots.clear();
  worker.ended_sessions.emplace_back(worker.incarnation, worker.sequence_number);
  if (worker.ended_sessions.size() > kMaxEndedSessionCount) worker.ended_sessions.pop_front();
  for (const uint64_t attempt_id : worker.attempt_ids) state.attempts.at(attempt_id).lost_worker = worker.get_name();
  clear_inventory(state, worker);
  state.has_lost_worker = true;
  worker.is_up = false;
  worker.report = {};
  worker.links = {};
  worker.reported_attempt_ids.clear();
  mark_worker_changed(state, worker);
}

void evict_worker(ClusterState& state, WorkerState& worker) {
  add_event(state, "worker_evicted",
            {{"worker", worker.get_name()},
             {"memory_used_bytes", worker.report.memory_used_bytes},
             {"machine_available_bytes", worker.report.machine_available_bytes}});
  end_session(state, worker);
  worker.record.was_up = false;
  store_worker(state, worker);
}

void check_registration(const ClusterState& state, const SessionKey& key, const Registration& registration) {
  const WorkerIdentity& identity = registration.identity;
  if (registration.protocol_version != kControlProtocolVersion) {
    throw RequestError(
        RequestErrorKind::kConflict,
        fmt::format("protocol_version is {}, expected {}", registration.protocol_version, kControlProtocolVersion));
  }
  if (key.name.empty() || key.name != identity.worker.name || identity.thread_count == 0 ||
      identity.memory_bytes == 0) {
    throw InvalidInput("a worker's name, thread_count and memory_bytes must not be empty or 0");
  }
  const auto known = state.workers.find(key.name);
  if (known != state.workers.end() && known->second.is_up && known->second.get_identity().disk_id != identity.disk_id &&
      known->second.get_identity().worker != identity.worker) {
    throw RequestError(RequestErrorKind::kConflict, fmt::format("a live worker at {} has the name '{}'",
                                                                known->second.get_identity().worker.address, key.name));
  }
}

WorkerState& register_worker(ClusterState& state, const Heartbeat& heartbeat) {
  const SessionKey& key = heartbeat.key;
  const Registration& registration = *heartbeat.registration;
  check_registration(state, key, registration);
  WorkerState& worker = state.workers[key.name];
  // The reply to an earlier registration of this session may have been lost.
  const bool is_same_session = worker.is_up && worker.incarnation == key.incarnation;
  if (is_same_session) {
    clear_inventory(state, worker);
  } else {
    if (worker.is_up) end_session(state, worker);
    state.has_lost_worker |= worker.record.was_up && !registration.has_applied_state;
    const bool has_changed =
        !worker.record.was_up || nlohmann::json(worker.record.identity) != nlohmann::json(registration.identity);
    worker.record.identity = registration.identity;
    worker.record.was_up = worker.is_up = true;
    // A process reports its predecessor's crash for its whole life, and a new leader does not know its incarnation.
    const bool is_new_process =
        std::exchange(worker.incarnation, key.incarnation) != key.incarnation && !registration.has_applied_state;
    if (is_new_process && heartbeat.report.previous_crash) discard_last_loss(worker);
    attribute_crash(state, worker, is_new_process ? heartbeat.report.previous_crash : std::nullopt);
    worker.registered_at = state.now;
    worker.links.has_earlier_session = registration.has_applied_state;
    if (has_changed) store_worker(state, worker);
    add_event(state, "worker_registered", {{"worker", key.name}, {"file_count", registration.file_names.size()}});
  }
  state.catalog.is_witnessed = true;
  if (const auto seen = registration.catalog_versions.find(state.cluster.store_id);
      seen != registration.catalog_versions.end()) {
    check_catalog_version(state, key.name, seen->second);
  }
  for (const std::string& name : registration.file_names) add_holder(state, worker, name);
  mark_worker_changed(state, worker);
  return worker;
}

// Returns whether the report calls for a decision.
bool apply_attempt_report(ClusterState& state, const WorkerState& worker, AttemptReport& report) {
  if (!worker.attempt_ids.contains(report.attempt_id)) return false;
  ActiveAttempt& attempt = state.attempts.at(report.attempt_id);
  ActiveJob& job = state.active_jobs.at(attempt.plan->job_id);
  const auto run = job.runs.find(attempt.plan->run_index);
  if (run == job.runs.end() || run->second.attempt_id != report.attempt_id) return false;
  MemberState& member = *find_member(attempt, worker);
  const AttemptReport previous = member.report.value_or(AttemptReport());
  if (report.result && report.phase != AttemptPhase::kStarting &&
      !(run->second.result && run->second.result_attempt_id == report.attempt_id && !has_ended(report.phase) &&
        run->second.result->refinement == report.result->refinement &&
        run->second.result->steps.size() > report.result->steps.size())) {
    run->second.result = std::make_shared<const RunResult>(std::move(*report.result));
    run->second.result_attempt_id = report.attempt_id;
  }
  report.result.reset();
  if (report.result_file && !report.result_file->is_final &&
      attempt.reported_files.insert(report.result_file->file.name).second) {
    job.results.partial_files[run->first] = *report.result_file;
    state.jobs_with_changed_files.insert(attempt.plan->job_id);
  }
  if (report.saved_part) collect_saved_part(state, attempt, run->second, *report.saved_part);
  member.report = report;
  return report.phase != previous.phase || report.epoch != previous.epoch ||
         report.term_count > 1.5 * previous.term_count || report.required_memory_bytes > member.memory_bytes ||
         report.straggler != previous.straggler;
}

// Whether `plan` is abbreviated, and of an attempt that the leader would adopt but does not know.
bool is_plan_missing(const ClusterState& state, const AttemptPlan& plan) {
  const auto job = state.active_jobs.find(plan.job_id);
  if (!plan.is_abbreviated || job == state.active_jobs.end() || job->second.record->revision != plan.job_revision ||
      job->second.outcomes.contains(plan.run_index)) {
    return false;
  }
  const auto run = job->second.runs.find(plan.run_index);
  if (run == job->second.runs.end() || run->second.attempt_id < plan.attempt_id) return true;
  return run->second.attempt_id == plan.attempt_id && state.attempts.at(plan.attempt_id).plan->epoch < plan.epoch;
}

bool lacks_plan(const ClusterState& state, const Registration& registration) {
  return std::ranges::any_of(registration.orders,
                             [&](const auto& order) { return is_plan_missing(state, order.plan); }) ||
         std::ranges::any_of(registration.ended_attempts,
                             [&](const auto& ended) { return is_plan_missing(state, ended.order.plan); });
}

void adopt_attempts(ClusterState& state, WorkerState& worker, Registration& registration) {
  for (const AttemptOrder& order : registration.orders) adopt_attempt(state, worker, order);
  for (EndedAttempt& ended : registration.ended_attempts) {
    const CheckpointRecord* checkpoint = find_checkpoint(state, ended.order.plan.job_id, ended.order.plan.run_index);
    if (checkpoint != nullptr && checkpoint->step_index > ended.report.step_index) continue;
    adopt_attempt(state, worker, ended.order);
    apply_attempt_report(state, worker, ended.report);
  }
}

WorkerState& get_worker(ClusterState& state, const std::string& name) {
  const auto worker = state.workers.find(name);
  if (worker == state.workers.end()) {
    throw RequestError(RequestErrorKind::kNotFound, fmt::format("there is no worker '{}'", name));
  }
  return worker->second;
}

// After a start of the whole cluster, a closed port says only that its worker is still starting.
bool has_most_previous_processes(const ClusterState& state) {
  int64_t balance = 0;
  for (const auto& [name, worker] : state.workers) {
    if (worker.record.was_up) balance += worker.is_up && worker.links.has_earlier_session ? 1 : -1;
  }
  return balance > 0;
}

bool is_silent_member(const ClusterState& state, const WorkerState& worker) {
  return worker.is_up && !worker.attempt_ids.empty() &&
         state.now > worker.links.silent_since + state.options.worker_timeout_seconds / 2;
}

bool is_awaited(const WorkerState& worker) {
  return worker.record.was_up && !worker.is_up && !worker.links.has_failed_probe;
}

// Whether neither etcd's quorum nor most machines' workers have reached the leader since `start_time`.
bool is_leader_cut_off(const ClusterState& state, double start_time) {
  if (state.quorum_confirmed_at.value_or(state.now) >= start_time) return false;
  std::map<std::string_view, bool> has_heartbeat;  // By machine.
  for (const auto& [name, worker] : state.workers) {
    if (worker.record.was_up) has_heartbeat[worker.get_identity().machine] |= worker.heartbeat_at >= start_time;
  }
  return 2 * std::ranges::count(has_heartbeat | std::views::values, true) <= std::ssize(has_heartbeat);
}

// Returns the part of the time since the last update in which the leader may have been unable to receive heartbeats.
double measure_unobserved_seconds(const ClusterState& state) {
  const double interval_seconds = state.options.worker_timeout_seconds / kHeartbeatsPerTimeout;
  const double elapsed_seconds = state.now - state.updated_at;
  if (is_leader_cut_off(state, state.now - std::max(2 * interval_seconds, elapsed_seconds))) return elapsed_seconds;
  // A stall counts as one heartbeat interval, so that the timeouts also expire if all updates are late.
  return elapsed_seconds > 2 * interval_seconds ? elapsed_seconds - interval_seconds : 0;
}

void postpone_worker_timeouts(const ClusterState& state, WorkerLinks& links, double seconds) {
  // The worker has to find the leader again, so it gets the whole timeout, but only once for each heartbeat.
  const bool is_repeated = std::exchange(links.has_restarted_timeout, true);
  links.silent_since = is_repeated ? std::min(links.silent_since + seconds, state.now) : state.now;
  if (links.unacknowledged_since) *links.unacknowledged_since += seconds;
}

void end_adoption(ClusterState& state) {
  state.adoption_deadline.reset();
  resolve_adopted_attempts(state);
  for (const auto& [attempt_id, attempt] : state.attempts) state.catalog.adopted_attempt_ids.insert(attempt_id);
  for (auto& [name, worker] : state.workers) {
    if (worker.record.was_up && !worker.is_up) evict_worker(state, worker);
    mark_worker_changed(state, worker);
  }
}

}  // namespace

HeartbeatReply apply_heartbeat(ClusterState& state, Heartbeat heartbeat, bool& needs_update) {
  const double timeout_seconds = state.options.worker_timeout_seconds;
  HeartbeatReply reply{.leader_term = state.cluster.leader_term,
                       .interval_seconds = timeout_seconds / kHeartbeatsPerTimeout,
                       .timeout_seconds = timeout_seconds / 2};
  WorkerState* worker = find_session(state, heartbeat.key);
  acknowledge_saved_runs(state, heartbeat, reply);
  reply.needs_registration = worker == nullptr;
  if (is_outdated(state, heartbeat)) return reply;
  if (heartbeat.registration && heartbeat.key.leader_term == state.cluster.leader_term) {
    reply.needs_registration = reply.awaits_plan =
        state.adoption_deadline && lacks_plan(state, *heartbeat.registration);
    if (reply.awaits_plan) return reply;
    worker = &register_worker(state, heartbeat);
    if (state.adoption_deadline) adopt_attempts(state, *worker, *heartbeat.registration);
  }
  reply.needs_registration = worker == nullptr;
  if (worker == nullptr) return reply;
  worker->sequence_number = heartbeat.sequence_number;
  worker->heartbeat_at = worker->links.silent_since = state.now;
  worker->links.has_restarted_timeout = false;
  reply.store_id = state.cluster.store_id;
  reply.catalog_version = find_published_version(state);
  needs_update = heartbeat.registration || !heartbeat.file_changes.empty() || !heartbeat.report.pilots.empty();
  for (const auto& [name, is_present] : heartbeat.file_changes) {
    (is_present ? add_holder : remove_holder)(state, *worker, name);
  }
  worker->reported_attempt_ids.clear();
  for (AttemptReport& report : heartbeat.report.attempts) {
    worker->reported_attempt_ids.insert(report.attempt_id);
    needs_update |= apply_attempt_report(state, *worker, report);
  }
  std::erase_if(worker->removed_attempt_jobs,
                [&](const auto& entry) { return !worker->reported_attempt_ids.contains(entry.first); });
  heartbeat.report.attempts.clear();
  const bool had_working_disk = has_working_disk(*worker);
  worker->report = std::move(heartbeat.report);
  if (has_working_disk(*worker) != had_working_disk) recount_files(state, *worker);
  apply_copy_progress(state, *worker);
  reply.delays_stop = delays_stop(state, *worker);
  needs_update |= reply.delays_stop;
  return reply;
}

WorkerState* find_session(ClusterState& state, const SessionKey& key) {
  const auto worker = state.workers.find(key.name);
  const bool is_current = worker != state.workers.end() && worker->second.is_up &&
                          worker->second.incarnation == key.incarnation && key.leader_term == state.cluster.leader_term;
  return is_current ? &worker->second : nullptr;
}

void acknowledge_desired_state(WorkerState& worker, uint64_t version) {
  // A higher version is that of an earlier leader.
  if (version <= worker.links.acknowledged_version || version > worker.version) return;
  worker.links.acknowledged_version = version;
  worker.links.unacknowledged_since.reset();
}

void record_sent_state(const ClusterState& state, WorkerState& worker) {
  // An abandoned poll may be answered after its successor's reply was acknowledged.
  if (worker.version > worker.links.acknowledged_version && !worker.links.unacknowledged_since)
    worker.links.unacknowledged_since = state.now;
}

std::vector<WorkerAddress> list_silent_workers(const ClusterState& state) {
  std::vector<WorkerAddress> addresses;
  for (const auto& [name, worker] : state.workers) {
    if (state.adoption_deadline ? is_awaited(worker) : is_silent_member(state, worker))
      addresses.push_back(worker.get_identity().worker);
  }
  return addresses;
}

void record_failed_probe(ClusterState& state, const std::string& name, bool is_port_closed) {
  const auto worker = state.workers.find(name);
  if (worker == state.workers.end()) return;
  if (state.adoption_deadline) {
    worker->second.links.has_failed_probe = is_awaited(worker->second);
  } else if (is_port_closed && is_silent_member(state, worker->second)) {
    evict_worker(state, worker->second);
  }
}

void begin_adoption(ClusterState& state) {
  state.updated_at = state.now;
  state.adoption_deadline = state.now + kAdoptionTimeoutFactor * state.options.worker_timeout_seconds;
}

void update_membership(ClusterState& state) {
  const double timeout_seconds = state.options.worker_timeout_seconds;
  const double stall_seconds = measure_unobserved_seconds(state);
  bool awaits_worker = false;
  bool lacks_worker = false;
  for (auto& [name, worker] : state.workers) {
    if (stall_seconds > 0) postpone_worker_timeouts(state, worker.links, stall_seconds);
    if (worker.is_up && state.now > worker.links.silent_since + timeout_seconds) evict_worker(state, worker);
    update_disk_isolation(state, worker);
    if (lacks_desired_state(state, worker)) isolate_unresponsive_worker(state, worker);
    awaits_worker |= is_awaited(worker);
    lacks_worker |= worker.record.was_up && !worker.is_up;
  }
  if (!state.adoption_deadline) return;
  *state.adoption_deadline += stall_seconds;
  const bool is_complete = !lacks_worker || (!awaits_worker && has_most_previous_processes(state));
  if (!is_complete && state.now <= *state.adoption_deadline) return;
  state.has_lost_worker |= lacks_worker;
  end_adoption(state);
}

bool has_lost_remote_machines(const ClusterState& state) {
  std::set<std::string_view> live_machines;
  std::map<std::string_view, double> loss_times;  // By machine.
  double last_loss_time = 0;
  for (const auto& [name, worker] : state.workers) {
    const std::string& machine = worker.get_identity().machine;
    if (worker.is_up) live_machines.insert(machine);
    if (live_machines.size() > 1) return false;
    if (worker.is_up || worker.stability.loss_times.empty()) continue;
    loss_times[machine] = std::max(loss_times[machine], worker.stability.loss_times.back());
    last_loss_time = std::max(last_loss_time, loss_times[machine]);
  }
  return std::ranges::count_if(loss_times, [&](const auto& entry) {
           return !live_machines.contains(entry.first) &&
                  entry.second >= last_loss_time - 2 * state.options.worker_timeout_seconds;
         }) > 1;
}

void set_worker_draining(ClusterState& state, const std::string& name, bool is_draining) {
  WorkerState& worker = get_worker(state, name);
  worker.record.is_draining = is_draining;
  store_worker(state, worker);
  recount_files(state, worker);
}

void forget_worker(ClusterState& state, const std::string& name) {
  const WorkerState& worker = get_worker(state, name);
  if (worker.is_up) {
    throw RequestError(RequestErrorKind::kConflict, fmt::format("worker '{}' is up; drain and stop it first", name));
  }
  if (worker.record.was_up) {
    throw RequestError(RequestErrorKind::kUnavailable,
                       fmt::format("the new leader is still waiting for worker '{}' to register", name));
  }
  for (const uint64_t attempt_id : std::set(worker.attempt_ids)) {
    remove_member(state, state.attempts.at(attempt_id), worker);
  }
  state.changed_workers.erase(&worker);
  queue_deletion(state, kWorkerPrefix + name);
  state.deletion_write_count = state.write_count;
  state.workers.erase(name);
}

}  // namespace paulimesh

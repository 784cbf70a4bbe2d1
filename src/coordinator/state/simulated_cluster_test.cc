#include "coordinator/state/simulated_cluster.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

#include "coordinator/scheduler/control_loop.h"
#include "coordinator/state/catalog_versions.h"
#include "coordinator/state/desired_state.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/tombstones.h"
#include "coordinator/state/unique_numbers.h"

namespace paulimesh {
namespace {

constexpr double kReplyTimeoutSeconds = 0.8;

}  // namespace

uint64_t read_seed_count(const char* variable_name, uint64_t default_count) {
  const char* text = std::getenv(variable_name);  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stoull(text) : default_count;
}

std::string format_simulated_digest(const std::string& job_id, uint32_t run_index, uint64_t step_index,
                                    double term_fraction) {
  return fmt::format("job {} run {} step {} terms {:.6f}", job_id, run_index, step_index, term_fraction);
}

SimulatedCluster::SimulatedCluster(uint32_t worker_count, uint32_t thread_count, uint64_t memory_bytes,
                                   ControlOptions options) {
  state.options = options;
  state.cluster = {.store_id = "0123abcd", .leader_term = 1, .etcd_cluster_id = etcd_cluster_id};
  etcd[kClusterKey] = encode_record(state.cluster);
  state.now = state.updated_at = 1000;
  for (uint32_t index = 0; index < worker_count; ++index)
    add_worker(fmt::format("w{}", index), thread_count, memory_bytes);
  advance_time(20);
}

std::string SimulatedCluster::submit_job(const SimulatedJob& job) {
  JobRecord record;
  record.id = fmt::format("{:016x}", jobs.size());
  record.user = job.user;
  record.priority = job.priority;
  record.settings = job.settings;
  record.arithmetic_version = kArithmeticVersion;
  const FileReference input_file{make_file_name(state, record.id, "input") + kInlineSuffix};
  record.input = add_blob(state, {input_file, std::make_shared<std::string>("{}")});
  jobs[record.id] = job;
  add_job(state, record).run_digests = job.run_digests;
  return record.id;
}

void SimulatedCluster::add_worker(const std::string& name, uint32_t thread_count, uint64_t memory_bytes) {
  workers[name].identity = {{name, name + ":1"}, name, name, kArithmeticVersion, thread_count, memory_bytes};
}

void SimulatedCluster::kill_worker(const std::string& name) {
  SimulatedWorker& worker = workers.at(name);
  worker.is_alive = worker.has_registered = worker.has_applied_state = false;
  worker.base_report.is_stopping = false;
  worker.ended_attempts = {};
  worker.applied_version = {};
  worker.pending_sequence_number = 0;
  worker.pilots.clear();
  worker.verified_files.clear();
  worker.copied_bytes.clear();
  worker.orders.clear();
  worker.reports.clear();
}

void SimulatedCluster::stop_worker(const std::string& name) { workers.at(name).base_report.is_stopping = true; }

void SimulatedCluster::restart_worker(const std::string& name) {
  workers.at(name).is_alive = true;
  ++workers.at(name).incarnation;
}

void SimulatedCluster::replace_leader() {
  ClusterState next;
  next.options = state.options;
  next.cluster = etcd.contains(kClusterKey) ? decode_record<ClusterRecord>(etcd.at(kClusterKey)) : ClusterRecord();
  next.cluster.store_id = state.cluster.store_id;
  next.now = state.now;
  load_catalog_version(
      next, etcd.contains(kCatalogKey) ? decode_record<CatalogVersion>(etcd.at(kCatalogKey)) : CatalogVersion(),
      etcd_cluster_id);
  // Also after a test has restored earlier records.
  next.cluster.leader_term = state.cluster.leader_term;
  begin_leader_term(next);
  state = std::move(next);
  for (const auto& [key, value] : etcd) {
    if (key.starts_with(kTombstonePrefix)) {
      load_tombstones(state, {decode_record<TombstoneRecord>(value)});
    } else if (key.starts_with(kWorkerPrefix)) {
      const auto record = decode_record<WorkerRecord>(value);
      state.workers[record.identity.worker.name].record = record;
    } else if (key.starts_with(kCheckpointPrefix)) {
      const auto record = decode_record<CheckpointRecord>(value);
      state.checkpoints[record.job_id][record.run_index] = record;
    }
  }
  for (const auto& [key, value] : etcd) {
    if (key.starts_with(kActiveJobPrefix) || key.starts_with(kFinishedJobPrefix)) {
      load_job(state, decode_record<JobRecord>(value));
    }
  }
  finish_loading(state);
  begin_adoption(state);
}

void SimulatedCluster::advance_time(double seconds) {
  run_until([] { return false; }, seconds);
}

bool SimulatedCluster::run_until(const std::function<bool()>& is_done, double seconds) {
  for (const double end = state.now + seconds; state.now < end && !is_done();) run_tick();
  return is_done();
}

bool SimulatedCluster::run_until_state(const std::string& job_id, JobState expected_state, double seconds) {
  return run_until([&] { return get_status(job_id).state == expected_state; }, seconds);
}

bool SimulatedCluster::run_until_idle(double seconds) {
  return run_until([&] { return state.active_jobs.empty(); }, seconds);
}

JobStatus SimulatedCluster::get_status(const std::string& job_id) const {
  return build_job_status(state, state.jobs.at(job_id).record);
}

size_t SimulatedCluster::count_events(const std::string& name) const {
  return std::ranges::count(events, name, &ControlEvent::name);
}

size_t SimulatedCluster::count_files() const {
  size_t count = 0;
  for (const auto& [name, worker] : workers) count += worker.files.size();
  return count;
}

uint64_t SimulatedCluster::count_free_bytes(const SimulatedWorker& worker) const {
  uint64_t byte_count = worker.disk_bytes;
  if (byte_count == UINT64_MAX) return byte_count;
  for (const std::string& name : worker.files) byte_count -= std::min(byte_count, file_contents.at(name).size_bytes);
  return byte_count;
}

void SimulatedCluster::run_tick() {
  state.now += kSimulatedTickSeconds;
  update_cluster(state);
  for (auto entry = state.active_jobs.begin(); entry != state.active_jobs.end();) {
    ActiveJob& job = (entry++)->second;
    if (!job.runs.empty() || find_new_run(job)) continue;
    const bool is_refused = job.refused_run_count > 0;
    outcomes[job.record->id] = job.outcomes;
    finish_job(state, job, is_refused ? JobState::kRefused : JobState::kSucceeded,
               is_refused ? nlohmann::json(*job.outcomes.at(*job.results.first_refused_run)->error) : nlohmann::json());
  }
  if (has_quorum) commit_writes();
  for (ControlEvent& event : state.events) event.fields["time"] = state.now;
  std::ranges::move(std::exchange(state.events, {}), std::back_inserter(events));
  state.changed_workers.clear();
  while (!messages_.empty() && messages_.begin()->first <= state.now) messages_.extract(messages_.begin()).mapped()();
  for (auto& [name, worker] : workers) {
    advance_copies(worker);
    if (worker.is_alive && (worker.pending_sequence_number == 0 || state.now > worker.heartbeat_deadline))
      send_heartbeat(worker);
    if (worker.is_alive) send_desired_state(worker);
  }
  std::erase_if(runs_, [&](const auto& entry) {
    return std::ranges::none_of(entry.second.plan.members,
                                [&](const Member& member) { return find_order(member.worker.name, entry.first); });
  });
  for (auto& [attempt_id, run] : runs_) {
    if (!run.has_ended) advance_run(run);
  }
}

void SimulatedCluster::commit_writes() {
  std::vector<MetadataWrite> batch(state.writes.begin(), state.writes.end());
  state.writes.clear();
  if (auto write = make_catalog_write(batch, state.cluster.leader_term)) batch.push_back(std::move(*write));
  for (const MetadataWrite& write : batch) {
    etcd.erase(write.key);
    if (write.value) etcd[write.key] = *write.value;
  }
  state.durable_write_count = state.write_count;
}

void SimulatedCluster::advance_copies(SimulatedWorker& worker) {
  for (auto& [name, byte_count] : worker.copied_bytes) {
    byte_count +=
        worker.received_bytes_per_second * kSimulatedTickSeconds / static_cast<double>(worker.copied_bytes.size());
    if (byte_count >= static_cast<double>(file_contents.at(name).size_bytes)) worker.files.insert(name);
  }
  std::erase_if(worker.copied_bytes, [&](const auto& entry) { return worker.files.contains(entry.first); });
}

void SimulatedCluster::send_message(const std::function<void()>& deliver) {
  const auto draw_fraction = [&] { return std::ldexp(static_cast<double>(generator() >> 11), -53); };
  if (draw_fraction() < message_faults.loss_probability) return;
  // A duplicate may arrive long after its original.
  if (draw_fraction() < message_faults.duplication_probability) {
    messages_.emplace(state.now + 20 * draw_fraction() * message_faults.max_delay_seconds, deliver);
  }
  if (message_faults.max_delay_seconds == 0) return deliver();
  messages_.emplace(state.now + draw_fraction() * message_faults.max_delay_seconds, deliver);
}

void SimulatedCluster::send_heartbeat(SimulatedWorker& worker) {
  Heartbeat heartbeat;
  heartbeat.key = {worker.identity.worker.name, std::to_string(worker.incarnation), state.cluster.leader_term};
  heartbeat.sequence_number = ++sequence_number_;
  heartbeat.report = worker.base_report;
  // From now on the worker rejects the orders of earlier leaders.
  worker.applied_version = std::max(worker.applied_version, {heartbeat.key.leader_term, 0});
  if (!worker.has_registered) {
    heartbeat.registration = {.identity = worker.identity,
                              .file_names = {worker.files.begin(), worker.files.end()},
                              .orders = worker.orders,
                              .has_applied_state = worker.has_applied_state,
                              .catalog_versions = worker.catalog_versions};
  }
  for (const std::string& name : worker.files) {
    if (worker.reported_files.erase(name) == 0) worker.file_changes[name] = true;
  }
  for (const std::string& name : std::exchange(worker.reported_files, worker.files)) worker.file_changes[name] = false;
  heartbeat.file_changes = worker.file_changes;
  for (const auto& [attempt_id, report] : worker.reports) heartbeat.report.attempts.push_back(report);
  for (const auto& [order, end_time] : worker.pilots) {
    if (end_time <= state.now) heartbeat.report.pilots.push_back(jobs.at(order.job_id).make_forecast(order));
  }
  heartbeat.report.disk_free_bytes = count_free_bytes(worker);
  heartbeat.report.disk_error = worker.has_disk_error ? "No space left on device" : "";
  for (const auto& [name, byte_count] : worker.copied_bytes)
    heartbeat.report.copied_bytes[name] = static_cast<uint64_t>(byte_count);
  heartbeat.report.verified_files = worker.verified_files;
  heartbeat.report.unreachable_peers = worker.unreachable_peers;
  worker.ended_attempts.add_reports(worker.orders, heartbeat.report.attempts);
  worker.ended_attempts.fill_heartbeat(heartbeat);
  worker.pending_sequence_number = heartbeat.sequence_number;
  worker.heartbeat_deadline = state.now + kReplyTimeoutSeconds;
  const auto message = std::make_shared<const Heartbeat>(std::move(heartbeat));
  send_message([this, &worker, message] {
    // A connection does not outlive the process that opened it.
    if (!worker.is_alive || message->key.incarnation != std::to_string(worker.incarnation)) return;
    bool needs_update = false;
    send_message([this, &worker, message, reply = apply_heartbeat(state, *message, needs_update)] {
      if (worker.pending_sequence_number != message->sequence_number) return;
      worker.pending_sequence_number = 0;
      if (reply.catalog_version) worker.catalog_versions[reply.store_id] = *reply.catalog_version;
      worker.has_registered = !reply.needs_registration;
      if (!worker.has_registered) return;
      if (message->report.is_stopping && !reply.delays_stop) return kill_worker(message->key.name);
      worker.ended_attempts.remove_saved(*message, reply);
      worker.file_changes.clear();
    });
  });
}

void SimulatedCluster::send_desired_state(SimulatedWorker& worker) {
  const SessionKey key{worker.identity.worker.name, std::to_string(worker.incarnation), state.cluster.leader_term};
  const WorkerState* session = find_session(state, key);
  if (session == nullptr || !worker.has_registered || state.adoption_deadline || !worker.receives_orders) return;
  if (worker.applied_version == std::pair(key.leader_term, session->version)) return;
  send_message([this, &worker, key, version = std::pair(key.leader_term, session->version),
                desired = build_desired_state(state, *session, {})] {
    if (!worker.is_alive || key.incarnation != std::to_string(worker.incarnation) || version < worker.applied_version) {
      return;
    }
    worker.applied_version = version;
    apply_desired_state(worker, desired);
  });
}

void SimulatedCluster::apply_desired_state(SimulatedWorker& worker, const DesiredState& desired) {
  worker.has_applied_state = true;
  worker.orders = desired.attempts;
  std::erase_if(worker.pilots, [&](const auto& entry) { return std::ranges::count(desired.pilots, entry.first) == 0; });
  for (const ForecastOrder& order : desired.pilots) {
    worker.pilots.try_emplace(order, state.now + jobs.at(order.job_id).pilot_seconds / worker.speed);
  }
  std::erase_if(worker.reports,
                [&](const auto& entry) { return !find_order(worker.identity.worker.name, entry.first); });
  for (const AttemptOrder& order : worker.orders) {
    worker.reports[order.plan.attempt_id].attempt_id = order.plan.attempt_id;
    if (runs_.contains(order.plan.attempt_id)) continue;
    runs_[order.plan.attempt_id] = {
        .plan = order.plan, .job = jobs.at(order.plan.job_id).select_run(order.plan.run_index), .saved_at = -1};
  }
  for (const std::string& name : desired.files_to_delete) worker.files.erase(name);
  worker.verified_files.clear();
  for (const auto& [file, number] : desired.files_to_verify) {
    if (worker.damaged_files.erase(file.name) > 0) worker.files.erase(file.name);
    if (worker.files.contains(file.name)) worker.verified_files[file.name] = number;
  }
  auto previously_copied_bytes = std::exchange(worker.copied_bytes, {});
  for (const FileLocation& location : desired.files_to_copy) {
    if (std::isfinite(worker.received_bytes_per_second)) {
      worker.copied_bytes[location.file.name] = previously_copied_bytes[location.file.name];
      continue;
    }
    for (const WorkerAddress& holder : location.holders) {
      const SimulatedWorker& source = workers.at(holder.name);
      if (source.is_alive && source.sends_files && source.files.contains(location.file.name) &&
          location.file.size <= count_free_bytes(worker))
        worker.files.insert(location.file.name);
    }
  }
}

const AttemptOrder* SimulatedCluster::find_order(const std::string& worker_name, uint64_t attempt_id) const {
  const std::vector<AttemptOrder>& orders = workers.at(worker_name).orders;
  const auto order =
      std::ranges::find(orders, attempt_id, [](const AttemptOrder& item) { return item.plan.attempt_id; });
  return order == orders.end() ? nullptr : &*order;
}

}  // namespace paulimesh

#include "coordinator/runtime/leader.h"

#include <fmt/format.h>

#include "base/task_pool.h"
#include "coordinator/runtime/file_task_queue.h"
#include "coordinator/runtime/job_tasks.h"
#include "coordinator/runtime/worker_probes.h"
#include "coordinator/scheduler/control_loop.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/request_error.h"
#include "coordinator/state/tombstones.h"
#include "logging/log.h"

namespace paulimesh {
namespace {

constexpr double kUpdateIntervalSeconds = 0.1;
// The pause after an update, as a multiple of its duration, leaves the lock to the requests most of the time.
constexpr double kUpdatePauseFactor = 8;
constexpr double kMaxUpdatePauseSeconds = 0.1;
constexpr double kRetrySeconds = 0.1;
// A transaction costs etcd far more than a write in it. So after one with the writes of several clients, the next waits
// for more, unless it has enough.
constexpr size_t kMinGroupWriteCount = 12;
constexpr size_t kFullGroupWriteCount = 60;
constexpr double kGroupCommitSeconds = 0.015;
constexpr double kArchiveIntervalSeconds = 1;
constexpr std::chrono::seconds kCompactionInterval{60};
constexpr size_t kInlineTaskThreadCount = 4;

std::unique_ptr<TlsContext> make_tls_context(const TlsFiles& files) {
  if (!files.has_identity()) return nullptr;
  return std::make_unique<TlsContext>(files.ca_file, files.certificate_file, files.key_file);
}

void start_file_tasks(FileTaskQueue& queue, TaskPool& pool) {
  while (std::optional<FileTaskQueue::StartedTask> started = queue.start_next_task(FileTaskQueue::Clock::now())) {
    pool.post_task([&queue, &pool, id = started->id, run_task = std::move(started->task.run_task)] {
      run_task([&](const std::string& worker_name) { queue.record_transfer(id, worker_name); });
      queue.end_task(id);
      start_file_tasks(queue, pool);
    });
  }
}

}  // namespace

Leader::Leader(const ClusterConfig& config, const ControlOptions& options, int64_t leader_revision,
               EventSink event_sink)
    : tls_(make_tls_context(config.tls)),
      shared_(options, std::move(event_sink)),
      metadata_(config, leader_revision),
      link_check_(config),
      blobs_(shared_, metadata_, tls_.get()) {
  try {
    for (const auto function : {&Leader::run_commit_loop, &Leader::run_update_loop, &Leader::run_maintenance_loop}) {
      threads_.emplace_back([this, function] { run_thread(function); });
    }
    threads_.emplace_back(
        [this](const std::stop_token& stop_token) { run_worker_probes(shared_, is_ready_, stop_token); });
  } catch (...) {
    request_stop();  // `threads_` joins the threads that have started.
    throw;
  }
}

Leader::~Leader() { request_stop(); }

void Leader::request_stop() {
  shared_.end_term();
  metadata_.shut_down();
  link_check_.shut_down();
}

// A failed thread ends the term, and the next leader starts from what etcd holds.
void Leader::run_thread(void (Leader::*function)()) {
  try {
    (this->*function)();
  } catch (const std::exception& error) {
    if (dynamic_cast<const SecondResponseMissing*>(&error) != nullptr) lacks_second_member_ = true;
    if (!shared_.has_ended()) log_warning("leader_failed", {{"message", error.what()}});
  }
  shared_.end_term();
}

// Returns false once the term has ended.
bool Leader::retry_etcd_step(const std::function<void()>& run_step) {
  for (bool has_failed = false;; has_failed = true) {
    try {
      run_step();
      return true;
    } catch (const EtcdError& error) {
      if (!has_failed) log_warning("etcd_write_failed", {{"message", error.what()}});
      shared_.lock_state()->write_error = error.what();
      // Later writes may depend on this one, so they are discarded with the term, instead of waiting without end.
      if (error.is_permanent()) throw;
      if (!shared_.sleep_for(kRetrySeconds)) return false;
    }
  }
}

// Returns false once the term has ended.
bool Leader::commit_writes() {
  std::vector<MetadataWrite> batch;
  {
    auto state = shared_.lock_state();
    if (!state.wait_for_write(kArchiveIntervalSeconds)) return !shared_.has_ended();
    batch = take_write_batch(state->writes);
  }
  // A member's log shows that a transaction was committed only if it also has the next one, which is conditional on it.
  // So a batch counts as durable once the next, possibly empty, batch is committed; see launcher/etcd_disk.cc.
  for (size_t previous_write_count = 0;;) {
    if (!retry_etcd_step([&] { metadata_.write_batch(batch); })) return false;
    if (previous_write_count > 0 && !retry_etcd_step([&] { link_check_.check_majority(); })) return false;
    // A check that the end of the term has interrupted shows nothing.
    if (shared_.has_ended()) return false;
    auto state = shared_.lock_state();
    state->durable_write_count += std::exchange(previous_write_count, batch.size());
    state->write_error.clear();
    state.notify_commit();
    if (batch.empty()) return true;
    if (batch.size() >= kMinGroupWriteCount)
      state.wait_for_commit(kGroupCommitSeconds, [&] { return state->writes.size() >= kFullGroupWriteCount; });
    batch = take_write_batch(state->writes);
  }
}

void Leader::run_commit_loop() {
  // No other thread uses the state until `is_ready_` is set.
  ClusterState& state = *shared_.lock_state();
  metadata_.load_state(state, [&] { return shared_.has_ended(); });
  if (!commit_writes()) return;
  {
    auto lock = shared_.lock_state();
    begin_adoption(state);
    add_event(state, "leader_elected", {{"leader_term", state.cluster.leader_term}, {"job_count", state.jobs.size()}});
    is_ready_ = true;
  }
  while (commit_writes()) {
  }
}

void Leader::run_update_loop() {
  FileTaskQueue file_tasks;
  TaskPool file_task_pool(FileTaskQueue::kMaxTaskCount);
  TaskPool inline_task_pool(kInlineTaskThreadCount);
  TaskPool large_task_pool(1);
  for (double pause_seconds = 0; shared_.sleep_for(pause_seconds);) {
    pause_seconds = kRetrySeconds / 10;
    if (!is_ready_) continue;
    auto state = shared_.lock_state();
    state.wait_for_update_request(kUpdateIntervalSeconds);
    if (!shared_.has_lease()) continue;
    const auto start_time = SharedState::Clock::now();
    const bool was_adopting = state->adoption_deadline.has_value();
    state->quorum_confirmed_at = shared_.get_lease_confirmation_seconds();
    update_cluster(*state);
    has_lost_other_machines_ = has_lost_remote_machines(*state);
    // The missing writes may have used this term's numbers. The next term is above theirs.
    if (state->cluster.accepted_term >= state->cluster.leader_term && state->durable_write_count == state->write_count)
      throw LeadershipLost("the accepted catalog lacks writes of this leader term or a later one");
    if (was_adopting && !state->adoption_deadline) state.notify_commit();
    for (JobTask& task : take_job_tasks(*state, shared_, streams_)) {
      if (task.is_large || task.is_inline) {
        TaskPool& pool = task.is_large ? large_task_pool : inline_task_pool;
        pool.post_task([run_task = std::move(task.run_task)] { run_task(nullptr); });
      } else {
        file_tasks.add_task(std::move(task));
      }
    }
    start_file_tasks(file_tasks, file_task_pool);
    const std::chrono::duration<double> duration = SharedState::Clock::now() - start_time;
    pause_seconds = std::min(kUpdatePauseFactor * duration.count(), kMaxUpdatePauseSeconds);
  }
}

void Leader::run_maintenance_loop() {
  while (!is_ready_) {
    if (!shared_.sleep_for(kRetrySeconds / 10)) return;
  }
  const auto load_page = [&](std::vector<JobRecord> records) {
    const auto state = shared_.lock_state();
    for (JobRecord& record : records) load_job(*state, std::move(record));
  };
  metadata_.read_finished_jobs(load_page, [&] { return shared_.has_ended(); });
  std::vector<TombstoneRecord> tombstones = metadata_.read_tombstones([&] { return shared_.has_ended(); });
  {
    auto state = shared_.lock_state();
    load_tombstones(*state, std::move(tombstones));
    finish_loading(*state);
    add_event(*state, "jobs_loaded", {{"job_count", state->jobs.size()}});
    state.notify_commit();
  }
  metadata_.read_blob_names([&](const std::string& name) { delete_orphan_blob(*shared_.lock_state(), name); },
                            [&] { return shared_.has_ended(); });
  auto compaction_time = SharedState::Clock::now();
  std::string last_message;
  while (shared_.sleep_for(kArchiveIntervalSeconds)) {
    try {
      if (SharedState::Clock::now() >= compaction_time) {
        compaction_time = SharedState::Clock::now() + kCompactionInterval;
        metadata_.compact_history();
      }
      metadata_.scrub_records([&] { return shared_.has_ended(); });
      blobs_.archive_blobs();
    } catch (const LeadershipLost&) {
      throw;
    } catch (const std::runtime_error& error) {
      if (std::exchange(last_message, error.what()) != error.what()) {
        log_warning("maintenance_failed", {{"message", error.what()}});
      }
      shared_.sleep_for(10 * kArchiveIntervalSeconds);
    }
  }
}

HeartbeatReply Leader::handle_heartbeat(Heartbeat heartbeat) {
  auto state = shared_.lock_as_leader();
  bool needs_update = false;
  HeartbeatReply reply = apply_heartbeat(*state, std::move(heartbeat), needs_update);
  if (needs_update) state.request_update();
  return reply;
}

PollReply Leader::handle_poll(const PollRequest& request) {
  LargePlans large_plans;
  PollReply reply = wait_for_desired_state(request, large_plans);
  if (reply.state) plan_packer_.complete_orders(*reply.state, large_plans, request.key.name);
  return reply;
}

PollReply Leader::wait_for_desired_state(const PollRequest& request, LargePlans& large_plans) {
  auto state = shared_.lock_as_leader();
  if (WorkerState* worker = find_session(*state, request.key)) acknowledge_desired_state(*worker, request.version);
  const auto has_new_state = [&] {
    const WorkerState* worker = find_session(*state, request.key);
    return worker == nullptr || (worker->version != request.version && !state->adoption_deadline);
  };
  if (has_new_state() || state.wait_for_worker(request.key.name, kPollSeconds, has_new_state)) {
    if (WorkerState* worker = find_session(*state, request.key); worker != nullptr && shared_.has_lease()) {
      record_sent_state(*state, *worker);
      return {worker->version, build_desired_state(*state, *worker, request.known_epochs, &large_plans)};
    }
  }
  return {};
}

void Leader::preload_job(const std::string& job_id, bool is_submission) {
  if (const auto state = shared_.lock_as_leader(); state->has_loaded_finished_jobs || state->jobs.contains(job_id))
    return;
  try {
    if (std::optional<JobRecord> record = metadata_.read_finished_job(job_id)) {
      if (const auto state = shared_.lock_as_leader(); !state->has_loaded_finished_jobs) {
        load_job(*state, std::move(*record));
      }
    } else if (!is_submission) {
      // The record may be under a damaged key, which only the scan of all records finds.
      throw RequestError(RequestErrorKind::kUnavailable, "the leader is loading the finished jobs");
    }
  } catch (const EtcdError& error) {
    throw RequestError(RequestErrorKind::kUnavailable, fmt::format("etcd is unavailable: {}", error.what()));
  }
}

}  // namespace paulimesh

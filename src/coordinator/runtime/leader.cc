#include "coordinator/runtime/leader.h"

#include <fmt/format.h>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "coordinator/runtime/job_tasks.h"
#include "coordinator/scheduler/control_loop.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/replication.h"
#include "coordinator/state/request_error.h"
#include "logging/log.h"

namespace paulimesh {
namespace {

constexpr double kUpdateIntervalSeconds = 0.1;
// The pause after an update, as a multiple of its duration, leaves the lock to the requests most of the time.
constexpr double kUpdatePauseFactor = 8;
constexpr double kMaxUpdatePauseSeconds = 0.1;
constexpr double kRetrySeconds = 0.1;
constexpr double kArchiveIntervalSeconds = 1;
constexpr std::chrono::seconds kCompactionInterval{60};
// An etcd member that returns may vote since a snapshot has replaced its own writes. Its supervisor then restores them,
// and is asked for the outcome at this interval.
constexpr std::chrono::seconds kReturnedMemberDelay{10};
constexpr size_t kTaskThreadCount = 4;

std::unique_ptr<TlsContext> make_tls_context(const TlsFiles& files) {
  if (!files.has_identity()) return nullptr;
  return std::make_unique<TlsContext>(files.ca_file, files.certificate_file, files.key_file);
}

}  // namespace

Leader::Leader(const ClusterConfig& config, const ControlOptions& options, int64_t leader_revision,
               EventSink event_sink)
    : tls_(make_tls_context(config.tls)),
      shared_(options, std::move(event_sink)),
      metadata_(config, leader_revision),
      blobs_(shared_, metadata_, tls_.get()) {
  for (const auto function : {&Leader::run_commit_loop, &Leader::run_update_loop, &Leader::run_maintenance_loop}) {
    threads_.emplace_back([this, function] { run_thread(function); });
  }
}

Leader::~Leader() {
  shared_.end_term();
  metadata_.shut_down();
}

// A failed thread ends the term, and the next leader starts from what etcd holds.
void Leader::run_thread(void (Leader::*function)()) {
  try {
    (this->*function)();
  } catch (const std::exception& error) {
    if (!shared_.has_ended()) log_warning("leader_failed", {{"message", error.what()}});
  }
  shared_.end_term();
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
    for (bool has_failed = false;; has_failed = true) {
      try {
        metadata_.write_batch(batch);
        break;
      } catch (const EtcdError& error) {
        if (!has_failed) log_warning("etcd_write_failed", {{"message", error.what()}});
        shared_.lock_state()->write_error = error.what();
        if (!shared_.sleep_for(kRetrySeconds)) return false;
      }
    }
    auto state = shared_.lock_state();
    state->durable_write_count += std::exchange(previous_write_count, batch.size());
    state->write_error.clear();
    state.notify_commit();
    if (batch.empty()) return true;
    if (shared_.has_ended()) return false;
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
  boost::asio::thread_pool task_pool(kTaskThreadCount);
  boost::asio::thread_pool inline_task_pool(kTaskThreadCount);
  boost::asio::thread_pool large_task_pool(1);
  for (double pause_seconds = 0; shared_.sleep_for(pause_seconds);) {
    pause_seconds = kRetrySeconds / 10;
    if (!is_ready_) continue;
    auto state = shared_.lock_state();
    state.wait_for_update_request(kUpdateIntervalSeconds);
    if (!shared_.has_lease()) continue;
    const auto start_time = SharedState::Clock::now();
    const bool was_adopting = state->adoption_deadline.has_value();
    update_cluster(*state);
    if (was_adopting && !state->adoption_deadline) state.notify_commit();
    for (JobTask& task : take_job_tasks(*state, shared_, streams_)) {
      auto& small_task_pool = task.is_inline ? inline_task_pool : task_pool;
      boost::asio::post(task.is_large ? large_task_pool : small_task_pool, std::move(task.run_task));
    }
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
  {
    auto state = shared_.lock_state();
    finish_loading(*state);
    add_event(*state, "jobs_loaded", {{"job_count", state->jobs.size()}});
    state.notify_commit();
  }
  metadata_.read_blob_names([&](const std::string& name) { delete_orphan_blob(*shared_.lock_state(), name); },
                            [&] { return shared_.has_ended(); });
  auto compaction_time = SharedState::Clock::now();
  std::string last_message;
  bool has_seen_all_members = false;
  auto release_time = SharedState::Clock::now();
  while (shared_.sleep_for(kArchiveIntervalSeconds)) {
    try {
      if (SharedState::Clock::now() >= compaction_time) {
        compaction_time = SharedState::Clock::now() + kCompactionInterval;
        metadata_.compact_history();
      }
      if (!has_seen_all_members && !metadata_.check_all_members_voting()) {
        release_time = SharedState::Clock::now() + kReturnedMemberDelay;
      } else if (!has_seen_all_members && SharedState::Clock::now() >= release_time) {
        release_time = SharedState::Clock::now() + kReturnedMemberDelay;
        has_seen_all_members = metadata_.check_all_snapshots_verified();
        if (has_seen_all_members) release_retained_files(*shared_.lock_state());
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

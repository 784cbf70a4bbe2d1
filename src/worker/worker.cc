#include "worker/worker.h"

#include <fmt/format.h>

#include "base/thread_start.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxServedTransferCount = 16;
constexpr std::chrono::milliseconds kCollectionInterval{500};

// A member that left an attempt can join a later epoch of it.
bool is_rejoining(Attempt& attempt, const AttemptOrder& order) {
  if (order.plan.epoch <= attempt.get_state().get_order()->plan.epoch) return false;
  return attempt.get_state().get_report().phase == AttemptPhase::kLeft;
}

}  // namespace

Worker::Worker(WorkerSettings settings, LeaderLink leader, const TlsContext* tls, FileStore& store)
    : context_{std::move(settings), std::move(leader), tls, store},
      jobs_(context_),
      file_server_(store, kMaxServedTransferCount),
      listener_(
          context_.settings.listen_address, tls,
          [this](Connection connection, const Frame& request) { handle_request(std::move(connection), request); }),
      file_maintainer_(context_),
      garbage_collector_([this] { run_service_loop([this] { collect_garbage(); }); }) {}

Worker::~Worker() {
  apply_desired_state({});
  const std::scoped_lock lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
}

void Worker::handle_request(Connection connection, const Frame& request) {
  const FrameType type = request.header.type;
  if (type == FrameType::kOpenStream || type == FrameType::kProbeStream) {
    context_.router.handle_request(std::move(connection), request);
  } else if (type == FrameType::kReadFile || type == FrameType::kWriteFile) {
    file_server_.handle_request(std::move(connection), request);
  } else {
    send_error(connection, fmt::format("frame type {} is not a request", static_cast<int>(type)));
  }
}

WorkerReport Worker::get_report() {
  WorkerReport report;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [attempt_id, attempt] : attempts_) report.attempts.push_back(attempt->make_report());
  }
  report.pilots = pilots_.list_reports();
  report.memory_used_bytes = context_.memory.get_used_bytes();
  report.disk_free_bytes = context_.store.get_free_bytes();
  context_.health.add_failures_to_report(report);
  file_maintainer_.add_files_to_report(report);
  return report;
}

void Worker::apply_desired_state(const DesiredState& state) {
  file_maintainer_.set_orders(state);
  pilots_.set_orders(state.pilots);
  const std::scoped_lock lock(mutex_);
  std::map<uint64_t, std::unique_ptr<Attempt>> listed_attempts;
  for (const AttemptOrder& order : state.attempts) {
    const auto found = attempts_.find(order.plan.attempt_id);
    if (found == attempts_.end() || is_rejoining(*found->second, order)) continue;
    found->second->get_state().set_order(order);
    listed_attempts.insert(attempts_.extract(found));
  }
  for (auto& [attempt_id, attempt] : std::exchange(attempts_, std::move(listed_attempts))) {
    attempt->get_state().cancel_attempt();
    cancelled_attempts_.push_back(std::move(attempt));
    changed_.notify_all();
  }
  for (const AttemptOrder& order : state.attempts) {
    if (attempts_.contains(order.plan.attempt_id)) continue;
    attempts_.emplace(order.plan.attempt_id, std::make_unique<Attempt>(context_, jobs_, order));
  }
}

void Worker::collect_garbage() {
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    std::list<std::unique_ptr<Attempt>> ended_attempts;
    for (auto next = cancelled_attempts_.begin(); next != cancelled_attempts_.end();) {
      const auto attempt = next++;
      if ((*attempt)->has_thread_ended()) ended_attempts.splice(ended_attempts.end(), cancelled_attempts_, attempt);
    }
    lock.unlock();
    ended_attempts.clear();
    jobs_.remove_unused_jobs();
    context_.router.close_expired_connections();
    lock.lock();
    if (!stopping_) changed_.wait_for(lock, kCollectionInterval);
  }
}

}  // namespace paulimesh

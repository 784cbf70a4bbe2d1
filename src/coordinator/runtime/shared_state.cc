#include "coordinator/runtime/shared_state.h"

#include "coordinator/state/request_error.h"

namespace paulimesh {
namespace {

constexpr double kCommitTimeoutSeconds = 15;  // On slow disks a write waits for the one before it.

template <typename AnyClock>
double get_seconds() {
  return std::chrono::duration<double>(AnyClock::now().time_since_epoch()).count();
}

}  // namespace

SharedState::Lock::Lock(SharedState& shared) : shared_(shared), lock_(shared.mutex_) {
  shared_.state_.now = get_seconds<Clock>() + shared_.clock_offset_seconds_;
}

SharedState::Lock::~Lock() {
  notify_changes();
  const std::vector<ControlEvent> events = std::exchange(shared_.state_.events, {});
  lock_.unlock();
  for (const ControlEvent& event : events) shared_.event_sink_(event);
}

void SharedState::Lock::notify_changes() {
  ClusterState& state = shared_.state_;
  if (!state.writes.empty()) shared_.write_queued_.notify_one();
  for (const WorkerState* worker : state.changed_workers) shared_.worker_changed_[worker->get_name()].notify_all();
  state.changed_workers.clear();
}

bool SharedState::Lock::wait_until(std::condition_variable& condition, double seconds,
                                   const std::function<bool()>& is_done) {
  notify_changes();
  const bool has_woken = condition.wait_for(lock_, std::chrono::duration<double>(seconds),
                                            [&] { return shared_.has_ended_ || is_done(); });
  shared_.state_.now = get_seconds<Clock>() + shared_.clock_offset_seconds_;
  return has_woken && !shared_.has_ended_;
}

bool SharedState::Lock::wait_for_write(double seconds) {
  return wait_until(shared_.write_queued_, seconds, [&] { return !shared_.state_.writes.empty(); });
}

bool SharedState::Lock::wait_for_update_request(double seconds) {
  return wait_until(shared_.update_requested_, seconds,
                    [&] { return std::exchange(shared_.is_update_requested_, false); });
}

bool SharedState::Lock::wait_for_commit(double seconds, const std::function<bool()>& is_done) {
  return wait_until(shared_.committed_, seconds, is_done);
}

bool SharedState::Lock::wait_for_worker(const std::string& name, double seconds, const std::function<bool()>& is_done) {
  return wait_until(shared_.worker_changed_[name], seconds, is_done);
}

void SharedState::Lock::wait_until_durable(uint64_t write_count) {
  if (!wait_for_commit(kCommitTimeoutSeconds, [&] { return shared_.state_.durable_write_count >= write_count; })) {
    const std::string& error = shared_.state_.write_error;
    throw RequestError(RequestErrorKind::kUnavailable,
                       "etcd has not confirmed a write in time, or the leader has changed" +
                           (error.empty() ? "" : " (" + error + ")"));
  }
}

void SharedState::Lock::request_update() {
  shared_.is_update_requested_ = true;
  shared_.update_requested_.notify_one();
}

void SharedState::Lock::notify_commit() { shared_.committed_.notify_all(); }

SharedState::SharedState(const ControlOptions& options, EventSink event_sink)
    : event_sink_(std::move(event_sink)),
      clock_offset_seconds_(get_seconds<std::chrono::system_clock>() - get_seconds<Clock>()) {
  state_.options = options;
}

void SharedState::set_lease_deadline(Clock::time_point deadline) {
  lease_confirmed_at_ = get_seconds<Clock>() + clock_offset_seconds_;
  lease_deadline_ = deadline;
}

void SharedState::check_lease() const {
  if (!has_lease()) {
    throw RequestError(RequestErrorKind::kUnavailable, "etcd has not renewed the leader's lease in time");
  }
}

SharedState::Lock SharedState::lock_as_leader() {
  check_lease();
  return Lock(*this);
}

void SharedState::end_term() {
  const std::scoped_lock lock(mutex_);
  has_ended_ = true;
  for (auto* condition : {&write_queued_, &update_requested_, &committed_, &ended_}) condition->notify_all();
  for (auto& [name, condition] : worker_changed_) condition.notify_all();
}

bool SharedState::sleep_for(double seconds) {
  std::unique_lock lock(mutex_);
  return !ended_.wait_for(lock, std::chrono::duration<double>(seconds), [&] { return has_ended_.load(); });
}

}  // namespace paulimesh

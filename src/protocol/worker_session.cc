#include "protocol/worker_session.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include <fmt/format.h>

#include "http/http_client.h"
#include "logging/log.h"
#include "protocol/compact_plans.h"
#include "protocol/ended_attempts.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr std::chrono::milliseconds kInitialHeartbeatTimeout{2000};
constexpr std::chrono::milliseconds kPollTimeout{static_cast<int>(kPollSeconds + 5) * 1000};
constexpr std::chrono::seconds kFetchTimeout{10};
constexpr Seconds kRetryDelay{0.1};
// A result of n values is sent again after n times this duration, which bounds the leader's time for parsing it.
constexpr Seconds kResultDelayPerValue{1e-3};
// Short runs cause hundreds of heartbeats a second, and Heartbeat::unsaved_runs may have thousands of indices.
constexpr std::chrono::milliseconds kRunListInterval{200};
constexpr size_t kMinBytesPerMillisecond = 5000;
constexpr int kFailureCountBeforeForwarding = 2;
// After this many tries the member that sends a plan whole is presumably lost, and each of the others sends it.
constexpr int kMaxAbbreviatedRegistrationCount = 15;
// How long a stopping worker waits for a reply: with work to save, for as long as a change of leader takes.
constexpr std::chrono::seconds kBusyStopReplyTimeout{8};
constexpr std::chrono::seconds kIdleStopReplyTimeout{1};

// The leader has responded with status 429.
struct LeaderBusy : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// What the leader has received of an attempt's result.
struct SentResult {
  RunResult result;
  bool is_final = false;
  Clock::time_point time;
};

}  // namespace

class WorkerSession::Implementation {
 public:
  Implementation(const ClusterConfig& config, const WorkerIdentity& identity,
                 const std::vector<std::string>& file_names, WorkerDelegate& delegate)
      : identity_(identity),
        delegate_(delegate),
        client_(config.coordinators, config.tls, config.token),
        poll_client_(config.coordinators, config.tls, config.token),
        key_{.name = identity.worker.name, .incarnation = generate_random_id(8)},
        file_names_(file_names.begin(), file_names.end()) {}

  void start_threads() {
    threads_.emplace_back([this] { run_heartbeat_loop(); });
    threads_.emplace_back([this] { run_poll_loop(); });
  }

  void stop_threads() {
    update_state([&] { is_stopping_ = true; });
    client_.shut_down();
    poll_client_.shut_down();
    threads_.clear();
  }

  bool wait_for_release() {
    const Clock::time_point deadline = Clock::now() + kWorkerStopTimeout;
    std::unique_lock lock(mutex_);
    if (!is_connected_ && orders_.empty()) return false;
    stop_reply_deadline_ = Clock::now() + (orders_.empty() ? kIdleStopReplyTimeout : kBusyStopReplyTimeout);
    is_heartbeat_requested_ = true;
    changed_.notify_all();
    while (!is_released_ && Clock::now() < std::min(deadline, *stop_reply_deadline_))
      changed_.wait_until(lock, std::min(deadline, *stop_reply_deadline_));
    return is_released_;
  }

  void request_heartbeat() {
    update_state([&] { is_heartbeat_requested_ = true; });
  }

  void update_file(const std::string& name, bool is_present) {
    update_state([&] {
      if (is_present) {
        file_names_.insert(name);
      } else {
        file_names_.erase(name);
      }
      file_changes_[name] = is_present;
      is_heartbeat_requested_ = true;
    });
  }

  std::string fetch_job(const JobTextRequest& request) {
    std::unique_lock lock(mutex_);
    while (true) {
      const uint64_t connection_count = connection_count_;
      lock.unlock();
      try {
        // A new connection to a leader aborts this client's requests, so none waits for a paused leader.
        return post_message(poll_client_, kJobTextPath, dump_json(request), kFetchTimeout, kFetchTimeout);
      } catch (const LeaderBusy&) {
        // It is sending job files to other workers.
        lock.lock();
        if (changed_.wait_for(lock, kRetryDelay, [&] { return is_stopping_; })) throw;
      } catch (const std::runtime_error&) {
        lock.lock();
        changed_.wait(lock, [&] { return is_stopping_ || is_connected_; });
        if (is_stopping_ || connection_count == connection_count_) throw;
      }
    }
  }

 private:
  template <typename Update>
  void update_state(const Update& update) {
    const std::scoped_lock lock(mutex_);
    update();
    changed_.notify_all();
  }

  std::string post_message(HttpClient& client, const char* path, std::string body, std::chrono::milliseconds timeout,
                           std::chrono::milliseconds retry_duration = {}) {
    HttpRequest request{.method = "POST", .target = path, .body = std::move(body)};
    if (uses_forwarding_) {
      request.headers[kForwardHeader] = "1";
    }
    // A large result takes the leader time to parse.
    timeout += std::chrono::milliseconds(request.body.size() / kMinBytesPerMillisecond);
    HttpResponse response = client.send_request(request, timeout, retry_duration);
    if (response.status == 429) throw LeaderBusy(fmt::format("{} returned status 429: {}", path, response.body));
    if (response.status != 200) {
      throw std::runtime_error(fmt::format("{} returned status {}: {}", path, response.status, response.body));
    }
    return std::move(response.body);
  }

  // Removes the results that the leader has or does not need yet, and returns what it will have after `report`.
  std::map<uint64_t, SentResult> filter_results(WorkerReport& report) {
    std::map<uint64_t, SentResult> next_results;
    for (AttemptReport& attempt : report.attempts) {
      SentResult& sent = next_results[attempt.attempt_id] = sent_results_[attempt.attempt_id];
      if (!attempt.result) {
        continue;
      }
      const size_t repetition_count = attempt.result->steps.size();
      const auto value_count = static_cast<double>(repetition_count * (attempt.result->values.size() + 1));
      const bool is_due =
          Clock::now() - sent.time >= value_count * kResultDelayPerValue && *attempt.result != sent.result;
      if (!sent.is_final && (has_ended(attempt.phase) || is_due)) {
        sent = {*attempt.result, has_ended(attempt.phase), Clock::now()};
      } else {
        attempt.result.reset();
      }
    }
    return next_results;
  }

  // Returns the time until the next heartbeat.
  Seconds send_heartbeat() {
    Heartbeat heartbeat;
    heartbeat.sequence_number = ++sequence_number_;
    std::unique_lock apply_lock(apply_mutex_);
    heartbeat.report = delegate_.get_report();
    // The inventory is read after the report, so that it has every file that the report names.
    update_state([&] {
      heartbeat.key = key_;
      heartbeat.report.is_stopping = stop_reply_deadline_.has_value();
      heartbeat.file_changes = file_changes_;
      if (!is_registered_) {
        heartbeat.registration = {.identity = identity_,
                                  .file_names = {file_names_.begin(), file_names_.end()},
                                  .orders = orders_,
                                  .has_applied_state = has_applied_state_};
        sent_results_.clear();
      }
      ended_attempts_.add_reports(orders_, heartbeat.report.attempts);
    });
    apply_lock.unlock();
    if (heartbeat.registration) heartbeat.registration->catalog_versions = delegate_.get_catalog_versions();
    const bool lists_runs = Clock::now() >= run_list_time_;
    if (lists_runs) run_list_time_ = Clock::now() + kRunListInterval;
    ended_attempts_.fill_heartbeat(heartbeat, lists_runs);
    if (heartbeat.registration && deferred_registration_count_ < kMaxAbbreviatedRegistrationCount) {
      abbreviate_plans(*heartbeat.registration);
    }
    auto next_results = filter_results(heartbeat.report);
    const HeartbeatReply reply =
        nlohmann::json::parse(post_message(client_, kHeartbeatPath, dump_heartbeat(heartbeat), heartbeat_timeout_));
    if (reply.catalog_version) delegate_.record_catalog_version(reply.store_id, *reply.catalog_version);
    apply_lock.lock();
    const std::scoped_lock lock(mutex_);
    if (reply.leader_term < key_.leader_term) {
      throw std::runtime_error(fmt::format("leader_term is {}, expected {}", reply.leader_term, key_.leader_term));
    }
    if (reply.leader_term > key_.leader_term) {
      key_.leader_term = reply.leader_term;
      uses_forwarding_ = false;
    }
    heartbeat_timeout_ = std::chrono::ceil<std::chrono::milliseconds>(Seconds(reply.timeout_seconds));
    is_connected_ = is_registered_ = !reply.needs_registration;
    deferred_registration_count_ = reply.awaits_plan ? deferred_registration_count_ + 1 : 0;
    if (!is_registered_) {
      return reply.awaits_plan ? kRetryDelay : Seconds(0);
    }
    sent_results_ = std::move(next_results);
    ended_attempts_.remove_saved(heartbeat, reply);
    std::erase_if(file_changes_, [&](const auto& change) {
      const auto sent_change = heartbeat.file_changes.find(change.first);
      return sent_change != heartbeat.file_changes.end() && *sent_change == change;
    });
    if (const std::string url = client_.get_preferred_url(); heartbeat.registration || url != leader_url_) {
      log_event("leader_connected", {{"url", url}, {"leader_term", reply.leader_term}});
      leader_url_ = url;
      version_ = 0;
      poll_client_.set_preferred_url(url);
      ++connection_count_;
      poll_client_.abort_requests();
    }
    changed_.notify_all();
    if (!heartbeat.report.is_stopping) return Seconds(reply.interval_seconds);
    is_released_ = !reply.delays_stop;
    stop_reply_deadline_ = Clock::now() + kBusyStopReplyTimeout;
    return kRetryDelay;
  }

  void run_heartbeat_loop() {
    int failure_count = 0;
    std::unique_lock lock(mutex_);
    while (!is_stopping_) {
      is_heartbeat_requested_ = false;
      lock.unlock();
      Seconds delay = kRetryDelay;
      try {
        delay = send_heartbeat();
        failure_count = 0;
      } catch (const std::exception& error) {
        if (++failure_count == 1) {
          log_warning("heartbeat_failed", {{"message", error.what()}});
        }
        uses_forwarding_ = failure_count >= kFailureCountBeforeForwarding;
      }
      lock.lock();
      is_connected_ = is_connected_ && failure_count == 0;
      changed_.wait_for(lock, delay, [&] { return is_stopping_ || (is_heartbeat_requested_ && failure_count == 0); });
    }
  }

  // Returns whether a desired state was applied.
  bool poll_desired_state() {
    PollRequest request;
    update_state([&] {
      request.key = key_;
      request.version = version_;
      for (const AttemptOrder& order : orders_) {
        request.known_epochs.push_back(order.plan.epoch);
      }
    });
    PollReply reply = nlohmann::json::parse(post_message(poll_client_, kPollPath, dump_json(request), kPollTimeout));
    const std::scoped_lock apply_lock(apply_mutex_);
    std::unique_lock lock(mutex_);
    if (!reply.state || request.key.leader_term != key_.leader_term) {
      return false;
    }
    for (AttemptOrder& order : reply.state->attempts) {
      const auto known_order = std::ranges::find(orders_, order.plan.epoch, [](auto& item) { return item.plan.epoch; });
      if (known_order != orders_.end()) {
        order.plan = known_order->plan;
      }
      unpack_members(order.plan);
    }
    orders_ = reply.state->attempts;
    version_ = reply.version;
    has_applied_state_ = true;
    lock.unlock();
    try {
      delegate_.apply_desired_state(*reply.state);
    } catch (const std::exception&) {
      update_state([&] { version_ = 0; });  // An attempt got no thread, so the state is requested again.
      throw;
    }
    return true;
  }

  void run_poll_loop() {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [&] { return is_stopping_ || is_registered_; });
      if (is_stopping_) {
        return;
      }
      lock.unlock();
      bool is_applied = false;
      try {
        is_applied = poll_desired_state();
      } catch (const std::exception&) {
        is_applied = false;  // The heartbeat loop logs the failure and finds the leader.
      }
      lock.lock();
      if (!is_applied) {
        changed_.wait_for(lock, kRetryDelay, [&] { return is_stopping_; });
      }
    }
  }

  const WorkerIdentity identity_;
  WorkerDelegate& delegate_;
  HttpClient client_;
  HttpClient poll_client_;
  std::atomic<bool> uses_forwarding_ = false;

  // Only the heartbeat thread uses these.
  uint64_t sequence_number_ = 0;
  std::map<uint64_t, SentResult> sent_results_;
  EndedAttempts ended_attempts_{identity_.memory_bytes};
  Clock::time_point run_list_time_;
  std::string leader_url_;
  int deferred_registration_count_ = 0;
  std::chrono::milliseconds heartbeat_timeout_ = kInitialHeartbeatTimeout;

  // Orders a change of the leader term against apply_desired_state. Locked before `mutex_`.
  std::mutex apply_mutex_;
  std::mutex mutex_;
  std::condition_variable changed_;
  SessionKey key_;
  std::set<std::string> file_names_;
  std::map<std::string, bool> file_changes_;
  std::vector<AttemptOrder> orders_;
  uint64_t version_ = 0;
  uint64_t connection_count_ = 0;  // Counts the registrations and the changes of the leader's URL.
  bool has_applied_state_ = false;
  bool is_registered_ = false;
  bool is_connected_ = false;  // The last heartbeat was accepted.
  bool is_heartbeat_requested_ = false;
  std::optional<Clock::time_point> stop_reply_deadline_;  // Set by wait_for_release.
  bool is_released_ = false;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

WorkerSession::WorkerSession(const ClusterConfig& config, const WorkerIdentity& identity,
                             const std::vector<std::string>& file_names, WorkerDelegate& delegate)
    : implementation_(std::make_unique<Implementation>(config, identity, file_names, delegate)) {}

WorkerSession::~WorkerSession() { stop_threads(); }

void WorkerSession::start_threads() { implementation_->start_threads(); }

bool WorkerSession::wait_for_release() { return implementation_->wait_for_release(); }

void WorkerSession::stop_threads() { implementation_->stop_threads(); }

void WorkerSession::request_heartbeat() { implementation_->request_heartbeat(); }

void WorkerSession::add_file(const std::string& name) { implementation_->update_file(name, true); }

void WorkerSession::remove_file(const std::string& name) { implementation_->update_file(name, false); }

std::string WorkerSession::fetch_job(const std::string& job_id, uint64_t job_revision) {
  return implementation_->fetch_job({job_id, job_revision});
}

}  // namespace paulimesh

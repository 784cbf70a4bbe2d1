#include "coordinator/metadata/etcd_lease.h"

#include <condition_variable>
#include <mutex>

#include "protocol/random_id.h"

namespace paulimesh {
namespace {

constexpr std::chrono::milliseconds kRenewalInterval{200};
constexpr std::chrono::seconds kConfirmationTimeout{25};  // Two requests that time out.

// With an id of its own choice, the overlapping tries create one lease. Each expiry would cost a slow disk two syncs.
int64_t grant_lease(EtcdWriter& etcd, std::chrono::seconds duration) {
  const int64_t id = std::stoll(generate_random_id(7), nullptr, 16) + 1;
  try {
    etcd.call_method("lease/grant", {{"ID", std::to_string(id)}, {"TTL", duration.count()}});
  } catch (const EtcdError& error) {
    if (!error.has_text("lease already exists")) throw;
  }
  return id;
}

// A deposed Raft leader whose disk hangs still answers renewals, from its outdated leases and without any effect.
bool is_renewal(const nlohmann::json& response, int64_t min_raft_term) {
  const nlohmann::json result = response.value("result", nlohmann::json::object());
  return get_etcd_integer(result, "TTL") > 0 && get_etcd_integer(result.at("header"), "raft_term") >= min_raft_term;
}

}  // namespace

EtcdLease::EtcdLease(EtcdWriter& etcd, const ClusterConfig& config, std::chrono::seconds duration)
    : duration_(duration),
      renewal_time_(Clock::now()),
      id_(grant_lease(etcd, duration)),
      renewal_client_(config, kLeaseRetryInterval),
      thread_([this](const std::stop_token& stop_token) { run_renewal_loop(stop_token); }) {}

EtcdLease::~EtcdLease() { renewal_client_.shut_down(); }

void EtcdLease::confirm_holder(int64_t raft_term) {
  confirmation_time_ = Clock::now();
  raft_term_ = raft_term;
}

void EtcdLease::run_renewal_loop(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_requested;
  while (!stop_token.stop_requested()) {
    const Clock::time_point start_time = Clock::now();
    const auto is_renewed = [raft_term = raft_term_.load()](const auto& response) {
      return is_renewal(response, raft_term);
    };
    try {
      if (start_time < confirmation_time_.load() + kConfirmationTimeout &&
          is_renewed(renewal_client_.call_method("lease/keepalive", {{"ID", std::to_string(id_)}}, is_renewed))) {
        renewal_time_ = start_time;
      }
    } catch (const EtcdError&) {  // NOLINT(bugprone-empty-catch): the holder sees that the renewal time stays.
    }
    stop_requested.wait_until(lock, stop_token, start_time + kRenewalInterval, [] { return false; });
  }
}

}  // namespace paulimesh

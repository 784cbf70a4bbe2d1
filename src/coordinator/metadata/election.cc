#include "coordinator/metadata/election.h"

#include "coordinator/metadata/records.h"
#include "logging/log.h"

namespace paulimesh {
namespace {

constexpr int kLeaseSeconds = 3;
// A silent member must leave time to renew the lease through another.
constexpr std::chrono::milliseconds kRequestTimeout{800};

}  // namespace

Election::Election(const ClusterConfig& config, std::string name, std::string url)
    : etcd_(config, kRequestTimeout), name_(std::move(name)), url_(std::move(url)) {}

std::optional<EtcdEntry> Election::create_leader_key() {
  const auto start_time = std::chrono::steady_clock::now();
  const nlohmann::json lease = etcd_.call_method("lease/grant", {{"TTL", kLeaseSeconds}});
  lease_ = get_etcd_integer(lease, "ID");
  lease_deadline_ = start_time + std::chrono::seconds(get_etcd_integer(lease, "TTL"));
  const std::string key = encode_base64(kLeaderKey);
  const nlohmann::json value = {{"version", kRecordVersion}, {"name", name_}, {"url", url_}};
  nlohmann::json transaction;
  transaction["compare"].push_back({{"key", key}, {"target", "CREATE"}, {"create_revision", 0}});
  transaction["success"].push_back(
      {{"request_put", {{"key", key}, {"value", encode_base64(value.dump())}, {"lease", std::to_string(lease_)}}}});
  etcd_.call_method("kv/txn", transaction);
  return etcd_.read_entry(kLeaderKey);
}

LeaderInfo Election::update_leader() {
  auto lease_deadline = lease_deadline_;
  if (lease_ != 0) {
    const auto start_time = std::chrono::steady_clock::now();
    const nlohmann::json response = etcd_.call_method("lease/keepalive", {{"ID", std::to_string(lease_)}});
    const int64_t seconds = get_etcd_integer(response.value("result", nlohmann::json::object()), "TTL");
    lease_deadline = start_time + std::chrono::seconds(seconds);
  }
  // A renewal does not need a quorum, but this read does.
  std::optional<EtcdEntry> entry = etcd_.read_entry(kLeaderKey);
  lease_deadline_ = lease_deadline;
  if (!entry) entry = create_leader_key();
  if (!entry) throw EtcdError("the leader's lease has expired");
  const nlohmann::json value = nlohmann::json::parse(entry->value);
  if (entry->lease != lease_) lease_ = 0;
  if (lease_ == 0 && value.at("url") == url_) {
    // This process has the leader's port, so the leader was an earlier process.
    lease_ = entry->lease;
    resign_leadership();
    throw EtcdError("the previous leader's lease is being revoked");
  }
  return {value.at("name"), value.at("url"), entry->create_revision, lease_ != 0, lease_deadline_};
}

void Election::resign_leadership() {
  if (lease_ == 0) return;
  try {
    etcd_.call_method("lease/revoke", {{"ID", std::to_string(std::exchange(lease_, 0))}});
  } catch (const EtcdError& error) {
    log_warning("lease_revocation_failed", {{"message", error.what()}});
  }
}

}  // namespace paulimesh

#include "coordinator/metadata/election.h"

#include <algorithm>

#include <fmt/format.h>

#include "coordinator/metadata/record_checksum.h"
#include "coordinator/metadata/records.h"
#include "logging/log.h"

namespace paulimesh {
namespace {

// A leader can serve without gaps only if its lease lasts for more than two requests. On disks with slow syncs even
// reads and renewals wait for the writes before them, so the lease is longer, at the price of a slower fail-over.
constexpr std::chrono::seconds kShortLeaseDuration{4};  // etcd's minimum: 1.5 election timeouts.
constexpr std::chrono::seconds kLongLeaseDuration{20};
constexpr std::chrono::milliseconds kSlowLatency{700};
constexpr std::chrono::seconds kLongLeasePeriod{60};
constexpr std::chrono::seconds kCampaignDelay{10};

bool is_intact_response(const nlohmann::json& response) {
  const std::optional<EtcdEntry> entry = parse_first_entry(response);
  return !entry || is_intact_value(entry->key, entry->value);
}

// Returns the range response of a member with an intact copy of `key`, if there is one.
nlohmann::json read_key(EtcdClient& etcd, std::string_view key) {
  try {
    return etcd.call_method("kv/range", {{"key", convert_to_base64(key)}}, is_intact_response);
  } catch (const EtcdError& error) {
    throw EtcdError(fmt::format("etcd has no quorum or is unreachable: {}", error.what()));
  }
}

// Returns 0 for a damaged entry.
uint32_t get_record_version(const EtcdEntry& entry) {
  return is_intact_value(entry.key, entry.value) ? nlohmann::json::parse(entry.value).value("version", 0U) : 0;
}

// Returns the kRecordVersion that a coordinator needs in order to lead.
uint32_t read_required_version(EtcdClient& etcd) {
  const std::optional<EtcdEntry> entry = parse_first_entry(read_key(etcd, kClusterKey));
  return entry ? std::max(get_record_version(*entry), 1U) : 1;
}

}  // namespace

Election::Election(const ClusterConfig& config, std::string name, std::string url)
    : config_(config), etcd_(config, kLeaseRetryInterval), name_(std::move(name)), url_(std::move(url)) {}

void Election::write_leader_key(int64_t mod_revision) {
  if (!next_lease_) next_lease_ = std::make_unique<EtcdLease>(writer_, config_, lease_duration_);
  compared_revision_ = mod_revision;
  const nlohmann::json value = {{"version", kRecordVersion}, {"name", name_}, {"url", url_}};
  nlohmann::json transaction;
  add_conditional_put(transaction, {.key = kLeaderKey,
                                    .value = append_checksum(kLeaderKey, value.dump()),
                                    .mod_revision = mod_revision,
                                    .lease = next_lease_->get_id()});
  writer_.call_method("kv/txn", transaction);
}

std::optional<EtcdEntry> Election::read_leader_key() {
  const Clock::time_point start_time = Clock::now();
  const nlohmann::json response = read_key(etcd_, kLeaderKey);
  std::optional<EtcdEntry> entry = parse_first_entry(response);
  confirmation_time_ = start_time;
  if (entry && next_lease_ && entry->lease == next_lease_->get_id()) {
    lease_ = std::move(next_lease_);
    if (compared_revision_ == 0) own_revision_ = entry->mod_revision;
  }
  if (next_lease_ && ((entry ? entry->mod_revision : 0) != compared_revision_ ||
                      next_lease_->get_renewal_time() + next_lease_->get_duration() < start_time)) {
    const int64_t unused_id = std::exchange(next_lease_, nullptr)->get_id();
    // The end of a lease blocks all renewals for two syncs. So those of a lost campaign end while the disks are fast.
    if (entry && compared_revision_ == 0 && Clock::now() >= long_lease_deadline_ &&
        Clock::now() - start_time < kSlowLatency) {
      revoke_lease(unused_id);
    }
  }
  if (lease_ && (!entry || entry->lease != lease_->get_id())) lease_.reset();
  if (lease_) lease_->confirm_holder(get_etcd_integer(response.at("header"), "raft_term"));
  if (etcd_.get_sustained_latency() > kSlowLatency) long_lease_deadline_ = Clock::now() + kLongLeasePeriod;
  return entry;
}

Election::Clock::time_point Election::get_deadline(const EtcdLease& lease) const {
  // Before etcd 3.5.13 a renewal needs no quorum, but a read does.
  return std::min(lease.get_renewal_time(), confirmation_time_) + std::min(lease.get_duration(), lease_duration_);
}

// Reads are fast on a slow disk while nothing is written. Deleting an absent key appends to etcd's log.
void Election::check_write_latency() {
  const Clock::time_point start_time = Clock::now();
  etcd_.call_method("kv/deleterange", {{"key", convert_to_base64("absent")}});
  if (Clock::now() - start_time > kSlowLatency) long_lease_deadline_ = Clock::now() + kLongLeasePeriod;
}

// Coordinators of record version 1 campaign regardless, fail to load the state, and campaign again at once.
void Election::check_versions(std::optional<EtcdEntry>& leader_entry) {
  if (leader_entry && get_record_version(*leader_entry) >= kRecordVersion) return;
  const uint32_t required_version = read_required_version(etcd_);
  if (leader_entry && get_record_version(*leader_entry) >= required_version) return;
  if (required_version > kRecordVersion) {
    throw std::runtime_error(
        fmt::format("the stored records have version {}, but this coordinator reads up to {}; upgrade it",
                    required_version, kRecordVersion));
  }
  if (!leader_entry) return;
  // With the lease at hand, this campaign needs one request less than the others.
  if (!next_lease_) next_lease_ = std::make_unique<EtcdLease>(writer_, config_, lease_duration_);
  revoke_lease(std::exchange(leader_entry, std::nullopt)->lease);
}

LeaderInfo Election::update_leader(bool defers_campaign) {
  std::optional<EtcdEntry> entry = read_leader_key();
  const Clock::time_point now = Clock::now();
  if (lease_ && lease_duration_ == kLongLeaseDuration && now >= long_lease_deadline_) check_write_latency();
  // The caller gets a deadline for the short duration before the key moves to a short lease.
  const bool needs_long_lease = now < long_lease_deadline_;
  if (needs_long_lease || !lease_) lease_duration_ = needs_long_lease ? kLongLeaseDuration : kShortLeaseDuration;
  if (entry) leader_seen_time_ = now;
  check_versions(entry);
  if (!entry && defers_campaign && now < leader_seen_time_ + kCampaignDelay) {
    throw EtcdError("this coordinator has resigned because of failed connections, and waits for another one to lead");
  }
  if (!entry || (lease_ && lease_->get_duration() != lease_duration_)) {
    write_leader_key(entry ? entry->mod_revision : 0);
    entry = read_leader_key();
    if (lease_) log_event("lease_acquired", {{"seconds", lease_->get_duration().count()}});
  } else if (!needs_long_lease) {
    lease_duration_ = kShortLeaseDuration;
  }
  if (!entry) throw EtcdError("the leader's lease has expired");
  const nlohmann::json value = nlohmann::json::parse(entry->value);
  LeaderInfo leader{value.at("name"),  value.at("url"), lease_ ? own_revision_ : entry->create_revision,
                    lease_ != nullptr, entry->lease,    {}};
  if (lease_) {
    leader.lease_deadline = std::min(get_deadline(*lease_), get_deadline(next_lease_ ? *next_lease_ : *lease_));
  } else if (leader.url == url_) {
    // This process has the leader's port, so the lease is an earlier process's, or one that this process gave up.
    revoke_lease(entry->lease);
    throw EtcdError("the previous leader's lease is being revoked");
  }
  return leader;
}

// A renewal resets the remaining time to the granted one, and etcd rounds it down. A new Raft leader adds the election
// timeout of 2.5 s, for which there has been no quorum either. So with less than 1 s of that addition left, the holder
// has had no confirmation for 4 s, and is past the deadline of a short lease. A process without a port serves nothing
// in any case.
void Election::revoke_abandoned_lease(const LeaderInfo& leader, bool is_port_closed) {
  const nlohmann::json lease = etcd_.call_method("lease/timetolive", {{"ID", std::to_string(leader.lease_id)}});
  const int64_t granted_seconds = get_etcd_integer(lease, "grantedTTL");
  const int64_t remaining_seconds = get_etcd_integer(lease, "TTL");
  const bool is_abandoned =
      is_port_closed ? remaining_seconds != granted_seconds - 1
                     : granted_seconds == kShortLeaseDuration.count() && remaining_seconds == granted_seconds;
  if (granted_seconds == 0 || !is_abandoned) return;
  log_warning("leader_lease_revoked", {{"leader", leader.name}, {"is_port_closed", is_port_closed}});
  revoke_lease(leader.lease_id);
}

void Election::revoke_lease(int64_t lease_id) {
  try {
    etcd_.call_method("lease/revoke", {{"ID", std::to_string(lease_id)}});
  } catch (const EtcdError& error) {
    log_warning("lease_revocation_failed", {{"message", error.what()}});
  }
}

void Election::resign_leadership() {
  next_lease_.reset();
  if (lease_) revoke_lease(std::exchange(lease_, nullptr)->get_id());
}

}  // namespace paulimesh

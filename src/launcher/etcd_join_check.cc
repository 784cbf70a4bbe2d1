#include "launcher/etcd_join_check.h"

#include <algorithm>
#include <list>

#include "coordinator/metadata/etcd_client.h"
#include "coordinator/metadata/record_checksum.h"
#include "coordinator/metadata/records.h"
#include "coordinator/metadata/verified_reader.h"
#include "launcher/etcd_database.h"
#include "logging/log.h"

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kStatusTimeout{1};
constexpr std::chrono::seconds kPageTimeout{10};

struct Peer {
  Peer(const ClusterConfig& config, const nlohmann::json& status)
      : client(config, kPageTimeout),
        member_id(get_member_id(status)),
        is_leader(status.value("leader", "") == member_id) {}

  EtcdClient client;
  std::string member_id;
  bool is_leader;
};

// Returns the voting peers that respond and are in the latest Raft term.
std::list<Peer> connect_peers(const std::vector<std::string>& urls, const TlsFiles& tls) {
  std::list<Peer> peers;
  int64_t latest_term = 0;
  for (const std::string& url : urls) {
    ClusterConfig config;
    config.etcd_endpoints = {url};
    config.tls = tls;
    try {
      const HttpResponse response =
          HttpClient({url}, tls, "").send_request({"POST", "/v3/maintenance/status", "{}"}, kStatusTimeout);
      if (response.status != 200) continue;
      const nlohmann::json status = nlohmann::json::parse(response.body);
      const int64_t term = get_etcd_integer(status, "raftTerm");
      if (term < latest_term || status.value("isLearner", false)) continue;
      if (std::exchange(latest_term, term) < term) peers.clear();
      peers.emplace_back(config, status);
    } catch (const HttpUnavailable&) {
      continue;
    }
  }
  return peers;
}

std::vector<EtcdEntry> list_damaged_entries(Peer& peer) {
  std::vector<EtcdEntry> entries;
  auto deadline = EtcdClient::Clock::now() + kPageTimeout;
  const auto visit_page = [&](const std::vector<EtcdEntry>& page) {
    std::ranges::copy_if(page, std::back_inserter(entries), &EtcdEntry::is_damaged);
    deadline = EtcdClient::Clock::now() + kPageTimeout;
  };
  VerifiedReader(peer.client).read_prefix(kKeyPrefix, visit_page, [&] { return EtcdClient::Clock::now() > deadline; });
  if (!entries.empty())
    log_warning("etcd_member_damaged", {{"member_id", peer.member_id}, {"key", entries.front().key}});
  return entries;
}

std::optional<std::string> find_intact_value(const EtcdEntry& damaged, std::list<Peer>& peers,
                                             const std::filesystem::path& data_directory) {
  for (Peer& peer : peers) {
    const std::optional<EtcdEntry> copy = VerifiedReader(peer.client).read_entry(damaged.key);
    if (copy && !copy->is_damaged && copy->mod_revision == damaged.mod_revision) return copy->value;
  }
  return find_stored_value(data_directory, damaged.key, damaged.mod_revision);
}

bool prepare_leader(std::list<Peer>& peers, const std::filesystem::path& data_directory) {
  const auto leader = std::ranges::find_if(peers, &Peer::is_leader);
  if (leader == peers.end()) return false;
  std::vector<EtcdEntry> damaged_entries = list_damaged_entries(*leader);
  if (damaged_entries.empty()) return true;
  for (Peer& peer : peers) {
    if (peer.is_leader || !list_damaged_entries(peer).empty()) continue;
    leader->client.call_method("maintenance/transfer-leadership", {{"targetID", peer.member_id}});
    return false;
  }
  bool has_repaired = false;
  for (EtcdEntry& entry : damaged_entries) {
    const auto value = is_fencing_key(entry.key) ? std::nullopt : find_intact_value(entry, peers, data_directory);
    if (!value) continue;
    entry.value = *value;
    leader->client.rewrite_entry(entry);
    log_event("record_repaired", {{"key", entry.key}});
    has_repaired = true;
  }
  return !has_repaired;
}

}  // namespace

bool prepare_snapshot_source(const std::vector<std::string>& peer_urls, const TlsFiles& tls,
                             const std::filesystem::path& data_directory) {
  std::list<Peer> peers = connect_peers(peer_urls, tls);
  try {
    return prepare_leader(peers, data_directory);
  } catch (const EtcdError& error) {
    log_warning("etcd_read_failed", {{"message", error.what()}});
    return false;
  }
}

}  // namespace paulimesh

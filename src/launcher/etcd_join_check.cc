#include "launcher/etcd_join_check.h"

#include <algorithm>
#include <list>
#include <map>
#include <set>

#include "coordinator/metadata/diverged_members.h"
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

// The stopped member's records that have no checksum, as hashes of their values by revision and key.
using StoredHashes = std::map<int64_t, std::map<std::string, size_t>>;

StoredHashes read_stored_hashes(const std::filesystem::path& database_path) {
  StoredHashes hashes;
  visit_stored_entries(database_path, [&](const EtcdEntry& entry) {
    if (!has_checksum(entry.key, entry.value))
      hashes[entry.mod_revision][entry.key] = std::hash<std::string>()(entry.value);
  });
  return hashes;
}

struct Damage {
  EtcdEntry entry;
  std::optional<EtcdEntry> intact_copy;
};

// For a record without a checksum: returns the copy with which the disk and another peer outvote `entry`.
std::optional<EtcdEntry> find_majority_copy(const EtcdEntry& entry, const StoredHashes& hashes,
                                            std::list<Peer>& peers) {
  const auto revision = hashes.find(entry.mod_revision);
  if (revision == hashes.end()) return std::nullopt;
  const size_t hash = std::hash<std::string>()(entry.value);
  auto stored = revision->second.find(entry.key);
  if (stored == revision->second.end()) {
    stored = std::ranges::find(revision->second, hash, [](const auto& other) { return other.second; });
  } else if (stored->second == hash) {
    return std::nullopt;
  }
  if (stored == revision->second.end()) return std::nullopt;
  for (Peer& peer : peers) {
    std::optional<EtcdEntry> copy = VerifiedReader(peer.client).read_entry(stored->first);
    if (copy && !copy->is_damaged && copy->mod_revision == entry.mod_revision &&
        std::hash<std::string>()(copy->value) == stored->second) {
      return copy;
    }
  }
  return std::nullopt;
}

std::vector<Damage> list_damages(Peer& peer, const StoredHashes& hashes, std::list<Peer>& peers) {
  std::vector<Damage> damages;
  auto deadline = EtcdClient::Clock::now() + kPageTimeout;
  const auto visit_page = [&](const std::vector<EtcdEntry>& page) {
    for (const EtcdEntry& entry : page) {
      if (entry.is_damaged) {
        damages.push_back({entry, std::nullopt});
      } else if (std::optional<EtcdEntry> copy = find_majority_copy(entry, hashes, peers)) {
        damages.push_back({entry, std::move(copy)});
      }
    }
    deadline = EtcdClient::Clock::now() + kPageTimeout;
  };
  const std::string unbounded_key(1, '\0');
  VerifiedReader(peer.client).read_range(unbounded_key, unbounded_key, visit_page, [&] {
    return EtcdClient::Clock::now() > deadline;
  });
  if (!damages.empty())
    log_warning("etcd_member_damaged", {{"member_id", peer.member_id}, {"key", damages.front().entry.key}});
  return damages;
}

// The copy has the key or, if that is the damaged part, the value of `damaged`.
std::optional<EtcdEntry> find_intact_copy(const EtcdEntry& damaged, std::list<Peer>& peers,
                                          const std::filesystem::path& database_path) {
  if (const std::optional<std::string> key = find_original_key(damaged.key, damaged.value)) {
    return EtcdEntry{.key = *key, .value = damaged.value};
  }
  std::optional<EtcdEntry> copy;
  for (Peer& peer : peers) {
    copy = VerifiedReader(peer.client).read_entry(damaged.key);
    if (copy && !copy->is_damaged && copy->mod_revision == damaged.mod_revision) return copy;
  }
  copy.reset();
  visit_stored_entries(database_path, [&](const EtcdEntry& entry) {
    if (entry.mod_revision == damaged.mod_revision && (entry.key == damaged.key || entry.value == damaged.value))
      copy = entry;
  });
  return copy;
}

// Returns whether it has written anything.
bool repair_damages(std::vector<Damage>& damages, std::list<Peer>& peers, EtcdClient& all_peers,
                    const std::filesystem::path& database_path) {
  bool has_repaired = false;
  for (auto& [entry, copy] : damages) {
    if (!copy) copy = find_intact_copy(entry, peers, database_path);
    if (!copy || is_fencing_key(copy->key)) continue;
    if (copy->key == entry.key) {
      entry.value = copy->value;
      all_peers.rewrite_entry(entry);
      log_event("record_repaired", {{"key", entry.key}});
    } else {
      VerifiedReader(all_peers).restore_key(copy->key, entry);
    }
    has_repaired = true;
  }
  return has_repaired;
}

// A leader of 0.2.0 that has read a damaged name takes the blob for an orphan. Writes those blobs again that a finished
// job refers to, and that the disk has in some revision.
void restore_deleted_blobs(Peer& leader, const std::filesystem::path& database_path) {
  const std::string name_end = std::string(kInlineSuffix) + '"';
  std::set<std::string> missing_keys;
  auto deadline = EtcdClient::Clock::now() + kPageTimeout;
  const auto is_cancelled = [&] { return EtcdClient::Clock::now() > deadline; };
  const auto visit_page = [&](const std::vector<EtcdEntry>& page) {
    for (const EtcdEntry& entry : page) {
      missing_keys.erase(entry.key);
      if (!entry.key.starts_with(kFinishedJobPrefix)) continue;
      const std::string& text = entry.value;
      for (size_t end = text.find(name_end); end != std::string::npos; end = text.find(name_end, end + 1)) {
        const size_t begin = text.rfind('"', end) + 1;
        missing_keys.insert(kBlobPrefix + text.substr(begin, end - begin) + kInlineSuffix);
      }
    }
    deadline = EtcdClient::Clock::now() + kPageTimeout;
  };
  for (const char* prefix : {kFinishedJobPrefix, kBlobPrefix})
    VerifiedReader(leader.client).read_prefix(prefix, visit_page, is_cancelled);
  if (missing_keys.empty()) return;
  visit_stored_entries(database_path, [&](const EtcdEntry& entry) {
    if (missing_keys.erase(entry.key) == 0) return;
    leader.client.rewrite_entry({.key = entry.key, .value = entry.value});
    log_event("record_repaired", {{"key", entry.key}});
  });
}

// A coordinator of 0.2.0 reads from any one member, so these records are repaired at once, on every peer.
void repair_records_without_checksums(const StoredHashes& hashes, std::list<Peer>& peers, EtcdClient& all_peers,
                                      const std::filesystem::path& database_path) {
  for (Peer& peer : peers) {
    std::vector<Damage> damages = list_damages(peer, hashes, peers);
    std::erase_if(damages, [](const Damage& damage) { return !damage.intact_copy; });
    repair_damages(damages, peers, all_peers, database_path);
  }
}

bool prepare_leader(std::list<Peer>& peers, EtcdClient& all_peers, const std::filesystem::path& database_path) {
  const auto leader = std::ranges::find_if(peers, &Peer::is_leader);
  if (leader == peers.end()) return false;
  const StoredHashes hashes = read_stored_hashes(database_path);
  if (!hashes.empty()) {
    repair_records_without_checksums(hashes, peers, all_peers, database_path);
    restore_deleted_blobs(*leader, database_path);
  }
  std::vector<Damage> damages = list_damages(*leader, hashes, peers);
  const std::set<std::string> diverged_ids = find_diverged_members(all_peers).member_ids;
  const bool has_diverged = diverged_ids.contains(leader->member_id);
  if (damages.empty() && !has_diverged) return true;
  for (Peer& peer : peers) {
    if (peer.is_leader || diverged_ids.contains(peer.member_id)) continue;
    if (!has_diverged && !list_damages(peer, hashes, peers).empty()) continue;
    leader->client.call_method("maintenance/transfer-leadership", {{"targetID", peer.member_id}});
    return false;
  }
  if (has_diverged) return false;
  return !repair_damages(damages, peers, all_peers, database_path);
}

}  // namespace

bool prepare_snapshot_source(const std::vector<std::string>& peer_urls, const TlsFiles& tls,
                             const std::filesystem::path& data_directory) {
  std::list<Peer> peers = connect_peers(peer_urls, tls);
  ClusterConfig config;
  config.etcd_endpoints = peer_urls;
  config.tls = tls;
  EtcdClient all_peers(config, kPageTimeout);
  try {
    return prepare_leader(peers, all_peers, get_database_path(data_directory));
  } catch (const EtcdError& error) {
    log_warning("etcd_read_failed", {{"message", error.what()}});
    return false;
  }
}

}  // namespace paulimesh

#include "launcher/etcd_member.h"

#include <algorithm>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "launcher/etcd_database.h"
#include "launcher/etcd_join_check.h"
#include "launcher/etcd_version.h"
#include "launcher/files.h"
#include "logging/log.h"

namespace paulimesh {
namespace {

using nlohmann::json;

constexpr std::chrono::milliseconds kRequestTimeout(1000);
// How long a member waits for unreachable members before it starts from a disk that has a valid identity marker.
constexpr std::chrono::seconds kUnreachableMemberTimeout(10);
constexpr std::chrono::seconds kStableRunDuration(10);
constexpr const char* kAbsentKey = "cQ==";  // "q" in Base64.

std::filesystem::path get_join_marker_path(const ManagedProcess& process) { return process.data_directory / "joining"; }

// Keeps the directory itself, which may be a mount point.
void erase_member_data(const ManagedProcess& process) {
  std::filesystem::remove_all(process.data_directory / "member");
}

void start_etcd(ManagedProcess& process, const std::string& state, const std::vector<std::string>& initial_members) {
  process.start_process(
      {"--initial-cluster-state=" + state, fmt::format("--initial-cluster={}", fmt::join(initial_members, ","))});
}

std::string get_member_peer_url(const json& member) { return member.at("peerURLs").at(0); }

}  // namespace

EtcdMemberStatus EtcdMember::read_status(const ManagedProcess& process) const {
  const ProcessState state = get_process_state(process.handle);
  const bool is_joining = std::filesystem::exists(get_join_marker_path(process));
  return {.is_running = state == ProcessState::kRunning || state == ProcessState::kStopped,
          .position = is_joining ? LogPosition{} : read_log_position(process.data_directory),
          .is_damaged = is_damaged_};
}

EtcdMember::EtcdMember(std::vector<EtcdMemberAddress> members, size_t member_index, TlsFiles tls)
    : members_(std::move(members)), member_index_(member_index), tls_(std::move(tls)) {
  for (size_t index = 0; index < members_.size(); ++index) {
    if (index != member_index_) peer_urls_.push_back(members_[index].get_client_url());
  }
  if (!peer_urls_.empty()) peer_client_ = std::make_unique<HttpClient>(peer_urls_, tls_, "");
}

ManagedProcess EtcdMember::make_process(const DaemonContext& context) const {
  const EtcdMemberAddress& member = members_[member_index_];
  ManagedProcess process = context.make_process(member.name, kEtcdRole);
  process.arguments = {context.settings.etcd_program.empty() ? "etcd" : context.settings.etcd_program,
                       "--name=" + member.name, "--data-dir=" + process.data_directory.string(),
                       "--listen-client-urls=" + format_url(context.listen_host, member.client_port),
                       "--listen-peer-urls=" + format_url(context.listen_host, member.peer_port),
                       "--advertise-client-urls=" + member.get_client_url(),
                       "--initial-advertise-peer-urls=" + member.get_peer_url(), "--pre-vote=true",
                       "--auto-compaction-retention=10m", "--quota-backend-bytes=8589934592", "--logger=zap",
                       // A sync blocks heartbeats, and a vote takes two. With 1 s, slow disks cause endless elections.
                       "--election-timeout=2500",
                       // The check would delay the addition of a learner, which cannot affect the quorum, by 5 s.
                       "--strict-reconfig-check=false"};
  for (const std::string prefix : {"--", "--peer-"}) {
    process.arguments.insert(
        process.arguments.end(),
        {prefix + "client-cert-auth=true", prefix + "trusted-ca-file=" + tls_.ca_file.string(),
         prefix + "cert-file=" + tls_.certificate_file.string(), prefix + "key-file=" + tls_.key_file.string()});
  }
  return process;
}

void EtcdMember::add_version_options(ManagedProcess& process) {
  if (has_version_options_) return;
  const std::filesystem::path output_path = process.log_path.parent_path() / (process.name + ".version");
  std::ranges::copy(query_etcd_options(process.arguments[0], output_path), std::back_inserter(process.arguments));
  has_version_options_ = true;
}

bool EtcdMember::reconcile_process(ManagedProcess& process, const std::function<EtcdStatuses()>& collect_statuses) {
  if (process.needs_start()) {
    add_version_options(process);
    if (has_peer_quorum()) {
      join_as_learner(process);
    } else {
      check_disk(process);
      start_without_quorum(process, collect_statuses());
    }
  }
  if (get_process_state(process.handle) != ProcessState::kRunning) return false;
  wait_start_time_.reset();
  has_checked_disk_ = false;
  if (std::chrono::steady_clock::now() > process.next_start_time + kStableRunDuration) disk_start_count_ = 0;
  if (!std::filesystem::exists(get_join_marker_path(process))) return true;
  if (!promote_learner()) return false;
  std::filesystem::remove(get_join_marker_path(process));
  write_identity_marker(process.data_directory);  // Also syncs the removal.
  return true;
}

void EtcdMember::force_new_cluster(ManagedProcess& process) {
  if (read_log_position(process.data_directory).is_empty()) {
    throw InvalidInput(fmt::format("--force-new-cluster: {} holds no etcd data", process.data_directory.string()));
  }
  add_version_options(process);
  terminate_processes({process.handle}, std::chrono::seconds(1));
  std::filesystem::remove(get_join_marker_path(process));
  write_identity_marker(process.data_directory);
  process.start_process({"--force-new-cluster", fmt::format("--initial-cluster={}={}", process.name, get_peer_url())});
}

std::optional<json> EtcdMember::call_peers(const std::string& path, const json& request) {
  if (!peer_client_) return std::nullopt;
  try {
    const HttpResponse response = peer_client_->send_request(
        {.method = "POST", .target = "/v3/" + path, .body = request.dump()}, kRequestTimeout);
    if (response.status == 200) return json::parse(response.body);
  } catch (const HttpUnavailable&) {
    return std::nullopt;
  }
  return std::nullopt;
}

// A range request is linearizable, so only a quorum answers it.
bool EtcdMember::has_peer_quorum() { return call_peers("kv/range", {{"key", kAbsentKey}}).has_value(); }

bool EtcdMember::is_listed() {
  const std::optional<json> listing = call_peers("cluster/member/list", json::object());
  return !listing || std::ranges::count(listing->at("members"), get_peer_url(), get_member_peer_url) > 0;
}

// Removes this member's previous identity or, if it has none, the members of machines that are no longer configured.
bool EtcdMember::remove_previous_members() {
  const std::optional<json> listing = call_peers("cluster/member/list", json::object());
  if (!listing) return false;
  const json& current_members = listing->at("members");
  const bool is_listed = std::ranges::count(current_members, get_peer_url(), get_member_peer_url) > 0;
  return std::ranges::all_of(current_members, [&](const json& member) {
    const std::string url = get_member_peer_url(member);
    const bool is_previous =
        is_listed ? url == get_peer_url() : std::ranges::count(members_, url, &EtcdMemberAddress::get_peer_url) == 0;
    return !is_previous || call_peers("cluster/member/remove", {{"ID", member.at("ID")}});
  });
}

void EtcdMember::join_as_learner(ManagedProcess& process) {
  if (!prepare_snapshot_source(peer_urls_, tls_, process.data_directory) || !remove_previous_members()) return;
  const std::optional<json> addition =
      call_peers("cluster/member/add", {{"peerURLs", json::array({get_peer_url()})}, {"isLearner", true}});
  if (!addition) return;
  // A quorum without this member has committed the addition, and therefore holds every earlier write.
  write_private_file(get_join_marker_path(process), "");
  erase_member_data(process);
  is_damaged_ = false;
  disk_start_count_ = 0;
  std::vector<std::string> initial_members;
  for (const json& member : addition->at("members")) {
    const std::string url = get_member_peer_url(member);
    const std::string name =
        url == get_peer_url() ? process.name : member.value("name", member.at("ID").get<std::string>());
    initial_members.push_back(fmt::format("{}={}", name, url));
  }
  start_etcd(process, "existing", initial_members);
}

// etcd refuses the promotion until the learner has caught up with the leader.
bool EtcdMember::promote_learner() {
  // A listing is not linearizable. The read first brings the peer past the removal of this member's previous identity.
  if (!has_peer_quorum()) return false;
  const std::optional<json> listing = call_peers("cluster/member/list", json::object());
  const auto promote_member = [&](const json& member) {
    return get_member_peer_url(member) == get_peer_url() &&
           (!member.value("isLearner", false) || call_peers("cluster/member/promote", {{"ID", member.at("ID")}}));
  };
  // etcd syncs its commit index only with the next log entry, and after a crash applies no membership change beyond
  // that index. Deleting an absent key appends such an entry.
  return listing && std::ranges::any_of(listing->at("members"), promote_member) &&
         call_peers("kv/deleterange", {{"key", kAbsentKey}});
}

// etcd exits on the damage that it detects itself, such as a wrong checksum in its log.
void EtcdMember::check_disk(const ManagedProcess& process) {
  constexpr uint32_t kMaxDiskStartCount = 2;
  if (is_damaged_ || read_status(process).position.is_empty()) return;
  std::optional<std::string> damage;
  if (disk_start_count_ >= kMaxDiskStartCount) {
    damage = fmt::format("etcd has exited {} times; see {}", disk_start_count_, process.log_path.string());
  } else if (!std::exchange(has_checked_disk_, true)) {
    damage = find_database_damage(process.data_directory);
  }
  is_damaged_ = damage.has_value();
  if (damage) log_warning("etcd_disk_damaged", {{"name", process.name}, {"message", *damage}});
}

void EtcdMember::start_without_quorum(ManagedProcess& process, const EtcdStatuses& statuses) {
  const auto now = std::chrono::steady_clock::now();
  if (!wait_start_time_) wait_start_time_ = now;
  const bool may_trust_disk =
      now - *wait_start_time_ >= kUnreachableMemberTimeout && has_valid_identity_marker(process.data_directory);
  const EtcdStartAction action = choose_etcd_start_action(member_index_, statuses, may_trust_disk);
  if (action == EtcdStartAction::kWait) return;
  if (action == EtcdStartAction::kBootstrap) {
    erase_member_data(process);
    std::filesystem::remove(get_join_marker_path(process));
  }
  if (action == EtcdStartAction::kStartFromDisk) ++disk_start_count_;
  write_identity_marker(process.data_directory);
  std::vector<std::string> initial_members;
  initial_members.reserve(members_.size());
  for (const EtcdMemberAddress& member : members_) initial_members.push_back(member.name + "=" + member.get_peer_url());
  start_etcd(process, action == EtcdStartAction::kBootstrap ? "new" : "existing", initial_members);
}

}  // namespace paulimesh

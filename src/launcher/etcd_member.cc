#include "launcher/etcd_member.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <system_error>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "coordinator/metadata/etcd_link_check.h"
#include "launcher/creation_token.h"
#include "launcher/etcd_force_policy.h"
#include "launcher/etcd_join_check.h"
#include "launcher/etcd_join_policy.h"
#include "launcher/etcd_rebuild.h"
#include "launcher/etcd_version.h"
#include "launcher/files.h"
#include "launcher/mount_watcher.h"
#include "launcher/port_allocator.h"
#include "logging/log.h"
#include "protocol/random_id.h"
#include "storage/locked_directory.h"

// If the others have a quorum, the supervisor checks and repairs their leader's records, and compares the disk with
// them:
// - It is intact, and knows the current voters: the member starts from it, once the others have committed a write and
//   so hold all earlier ones.
// - It is empty, damaged, restored from a file copy, or has another `host`: the member gets a new identity, joins as a
//   learner, and votes once its records equal the others'.
// - It has a write that the quorum lacks, or has missed over 500 changes of the leading coordinator, so that its writes
//   cannot be compared: the member stays out, and keeps the disk.
//
// A joining member removes its previous identity, a learner that has been silent for 10 s and, if it is new, members
// that its file does not list. Voters remove unlisted members once all listed ones vote and have the same list. None
// that responds is removed. A removed voter stays out while the files of the running members omit it.
//
// A running member stops and stays out if it and the quorum each have writes that the other lacks. If their snapshot
// has already replaced its database, the supervisor restores that (`etcd_database_restored`), which needs a file system
// with hard links.
//
// Without a quorum, as after a power loss, the two members with the most advanced logs start from their disks, and the
// third follows as above. If one is unreachable for 10 s, or fails to start for 20 s, the other two start, unless one
// of them is empty, was restored from a file copy, or has run without the etcd role. They stay out if a machine without
// the role responds with later writes. Members also wait while a reachable one runs with the data of another cluster.
//
// A disk never starts under other hosts than it has stored. If most have changed, the most advanced disk becomes a new
// etcd cluster once all etcd machines are up with the disks of most of its voters, and the others join it. So a backup
// on spare hosts cannot affect the original. A damaged disk yields to an intact one. If that may lack a write, both
// wait for `--force-new-cluster`.

namespace paulimesh {
namespace {

// How long a member waits for unreachable members before it starts from a disk that has a valid identity marker, and
// for a silent learner before it removes that.
constexpr std::chrono::seconds kUnreachableMemberTimeout(10);
constexpr std::chrono::seconds kStalledMemberTimeout(20);
// Members that could not reach this one may be about to start from their disks.
constexpr std::chrono::seconds kRebuildDelay(5);
constexpr std::chrono::seconds kStableRunDuration(10);
constexpr std::chrono::seconds kHealthCheckInterval(5);
// etcd exits on the damage that it detects itself, such as a wrong checksum in its log.
constexpr uint32_t kMaxDiskStartCount = 2;

std::filesystem::path get_join_marker_path(const ManagedProcess& process) { return process.data_directory / "joining"; }

std::filesystem::path get_nonce_path(const ManagedProcess& process) {
  return process.data_directory / "bootstrap-nonce";
}

std::filesystem::path get_hidden_marker_path(const ManagedProcess& process) {
  return process.data_directory / "below-mount";
}

// Returns why no member may start in the directory of `process`, or an empty string.
std::string find_missing_mount_obstacle(const ManagedProcess& process) {
  std::error_code unreadable_directory;
  if (!std::filesystem::exists(get_hidden_marker_path(process), unreadable_directory)) return {};
  return fmt::format(
      "a mount has hidden {} before, or it was moved, so the member's later writes are on another disk. Mount that "
      "disk, or correct data_directory. If it is "
      "lost, or no longer used, delete {}",
      process.data_directory.string(), get_hidden_marker_path(process).string());
}

// That process would go on with the files that a rebuild sets aside, and create further ones at their previous paths.
std::string find_log_lock_obstacle(const ManagedProcess& process) {
  if (is_etcd_log_locked(process.data_directory) != true) return {};
  return fmt::format("another etcd process, perhaps on another host, has locked the log in {}; stop that process",
                     process.data_directory.string());
}

// The previous disk may have failed, which must not keep the member from the mounted one.
void retire_hidden_directory(const ManagedProcess& hidden_process, const ManagedProcess& process) {
  try {
    const bool was_marked = std::filesystem::exists(get_hidden_marker_path(process));
    write_private_file(get_hidden_marker_path(hidden_process), "");  // It is empty, to fit a full disk.
    // A remounted network file system has the same directory under another identity.
    if (!was_marked && std::filesystem::remove(get_hidden_marker_path(process))) sync_path(process.data_directory);
  } catch (const std::system_error& error) {
    log_warning("state_not_stored", {{"message", error.what()}});
  }
}

// Returns an empty string if there is none. The file may be removed concurrently.
std::string read_bootstrap_nonce(const ManagedProcess& process) {
  std::string nonce;
  std::ifstream(get_nonce_path(process)) >> nonce;
  return nonce;
}

std::string make_directory_option(const ManagedProcess& process) {
  return "--data-dir=" + process.data_directory.string();
}

bool is_joining(const ManagedProcess& process, const EtcdDiskContents& disk) {
  return std::filesystem::exists(get_join_marker_path(process)) && !disk.list_voter_ids().contains(disk.member_id);
}

// The log of a learner confirms nothing.
std::optional<TransactionId> get_last_transaction(const ManagedProcess& process, const EtcdDiskContents& disk) {
  if (disk.pending_transaction && !is_joining(process, disk)) return disk.pending_transaction;
  const std::vector<TransactionId>& ids = disk.committed_history.last_transactions;
  return ids.empty() ? std::nullopt : std::optional(ids.back());
}

// Changes with every file of the member that was written, replaced or made readable.
std::string describe_member_files(const std::filesystem::path& data_directory) {
  std::string text;
  for (const char* name : {".", "member/snap", "member/wal"}) {
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(data_directory / name, error)) {
      text += fmt::format("{} {}\n", entry.path().string(), entry.last_write_time(error).time_since_epoch().count());
    }
  }
  return text;
}

void start_etcd(ManagedProcess& process, const std::vector<std::string>& initial_members,
                const std::optional<std::string>& new_cluster_token = std::nullopt) {
  std::vector<std::string> arguments = {
      fmt::format("--initial-cluster-state={}", new_cluster_token ? "new" : "existing"),
      fmt::format("--initial-cluster={}", fmt::join(initial_members, ","))};
  if (new_cluster_token) arguments.push_back("--initial-cluster-token=" + *new_cluster_token);
  process.start_process(arguments);
}

// Returns whether etcd's last exit says nothing about the disk: it has refused an option or a downgrade.
bool has_refused_start(const ManagedProcess& process) {
  const std::string log_tail = read_log_tail(process.log_path);
  return std::ranges::any_of(std::array{"flag provided but not defined", "failed to verify flags", "invalid downgrade"},
                             [&](const char* text) { return log_tail.find(text) != std::string::npos; });
}

bool has_running_member(const EtcdStatuses& statuses) {
  return std::ranges::any_of(statuses, [](const auto& status) { return status && status->is_running; });
}

std::string explain_missing_creation_token(const ManagedProcess& process, bool is_local_cluster) {
  return fmt::format(
      "no etcd member has data, and empty directories form no cluster. If {} should have data, mount its disk, correct "
      "its path or restore it. To create a new cluster, run {}",
      process.data_directory.string(),
      is_local_cluster ? "`cluster up` in a new directory" : "`paulimesh machine init` on one etcd machine");
}

std::string explain_wait(const ManagedProcess& process, const EtcdMemberStatus& own_status,
                         const EtcdStatuses& statuses, const std::vector<EtcdMemberAddress>& members) {
  std::vector<std::string> reasons = {"the other members have no quorum"};
  // Machines may share a `data_directory`.
  const auto may_be_in_use = [&](const std::string& machine_name) {
    const size_t index = std::ranges::find(members, machine_name + "-etcd", &EtcdMemberAddress::name) - members.begin();
    if (index == members.size()) return false;
    const std::optional<EtcdMemberStatus>& status = statuses[index];
    return !status || status->has_data;
  };
  for (size_t index = 0; index < statuses.size(); ++index) {
    const std::optional<EtcdMemberStatus>& status = statuses[index];
    const auto add_reason = [&](const char* text) {
      reasons.push_back(fmt::format("{} {}", members[index].name, text));
    };
    if (!status) {
      add_reason("is unreachable");
    } else if (!status->has_data && !status->unlisted_name.empty() && !may_be_in_use(status->unlisted_name)) {
      reasons.push_back(fmt::format(
          R"({0} has no data, but its data_directory has that of "{1}". If that is the same machine, set its "name" to )"
          R"("{1}"; otherwise choose another data_directory. Then restart it)",
          members[index].name, status->unlisted_name));
    } else if (status->position.is_empty()) {
      add_reason(status->has_data ? "has data, but no complete and readable log" : "has no data");
    } else if (have_diverged(status->history, own_status.history)) {
      add_reason(status->is_running ? "runs with the data of another cluster: stop that machine"
                                    : "has the data of another cluster");
    } else if (status->is_damaged) {
      add_reason("has damaged data");
    } else if (status->is_relocated) {
      add_reason("has data with other hosts than the configured ones");
    }
  }
  if (own_status.has_data && !has_valid_identity_marker(process.data_directory)) {
    reasons.push_back(fmt::format("{} is a restored copy or was retired, and so needs all machines",
                                  process.data_directory.string()));
  }
  return fmt::format(
      "{}. Start all etcd machines. If a majority of the members is lost or unusable for good, start the one with the "
      "latest data with --force-new-cluster",
      fmt::join(reasons, "; "));
}

}  // namespace

EtcdMember::EtcdMember(std::vector<EtcdMemberAddress> members, size_t member_index, TlsFiles tls,
                       std::string listen_host, std::function<std::vector<MachineReport>()> collect_reports)
    : members_(std::move(members)),
      member_index_(member_index),
      tls_(std::move(tls)),
      listen_host_(std::move(listen_host)),
      peers_(members_, member_index, tls_),
      collect_reports_(std::move(collect_reports)) {
  for (const EtcdMemberAddress& member : members_) configured_peer_urls_.push_back(member.get_peer_url());
}

EtcdMember::~EtcdMember() { peers_.shut_down(); }

ManagedProcess EtcdMember::make_process(const DaemonContext& context) const {
  const EtcdMemberAddress& member = members_[member_index_];
  ManagedProcess process = context.make_process(member.name, kEtcdRole);
  process.arguments = {
      context.settings.get_etcd_program(), "--name=" + member.name, make_directory_option(process),
      "--listen-client-urls=" + format_url(context.listen_host, member.client_port),
      "--listen-peer-urls=" + format_url(context.listen_host, member.peer_port),
      "--advertise-client-urls=" + member.get_client_url(), "--initial-advertise-peer-urls=" + member.get_peer_url(),
      "--pre-vote=true", "--auto-compaction-retention=10m", "--quota-backend-bytes=8589934592", "--logger=zap",
      "--max-wals=2",
      // A sync blocks heartbeats, and a vote takes two. With 1 s, slow disks cause endless elections.
      "--election-timeout=2500",
      // The check would delay the addition of a learner, which cannot affect the quorum, by 5 s. It also
      // covers removals: supervisors remove only silent members, and coordinators call check_quorum_without_member.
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

std::shared_ptr<const EtcdDiskContents> EtcdMember::read_disk(const ManagedProcess& process) const {
  constexpr std::chrono::seconds kMaxAge(30);  // A read error may be transient.
  const MutexLock lock(disk_mutex_);
  const std::string version =
      describe_member_files(process.data_directory) + std::to_string(Clock::now().time_since_epoch() / kMaxAge);
  if (version != disk_version_) {
    disk_ = std::make_shared<const EtcdDiskContents>(read_disk_contents(process.data_directory));
    disk_version_ = version;
  }
  return disk_;
}

bool EtcdMember::is_relocated(const EtcdDiskContents& disk) const {
  const auto own = disk.members.find(disk.member_id);
  const bool has_other_url = own != disk.members.end() && own->second.peer_url != get_peer_url();
  // The only member dials nobody, but its leader key has the URL of a coordinator. A rebuild needs a database.
  if (disk.members.size() <= 1) {
    return has_other_url && !own->second.peer_url.empty() && disk.database.is_complete &&
           disk.database.applied_index > 0;
  }
  const std::set<uint64_t> voter_ids = disk.list_voter_ids();
  const size_t configured_count = std::ranges::count_if(voter_ids, [&](uint64_t id) {
    return std::ranges::count(configured_peer_urls_, disk.members.at(id).peer_url) > 0;
  });
  return has_other_url || 2 * configured_count <= voter_ids.size();
}

EtcdMemberStatus EtcdMember::read_status(const ManagedProcess& process) const {
  // Precedes the process state, since the restore of a linked database stops the process and then removes the link.
  const bool has_unchecked_snapshot = has_outdated_database_link(process.data_directory);
  const ProcessState state = get_process_state(process.handle);
  const bool is_running = state == ProcessState::kRunning || state == ProcessState::kStopped;
  const std::shared_ptr<const EtcdDiskContents> disk = read_disk(process);
  // The others must neither wait for this log, nor start an empty cluster.
  const bool lacks_mount = !find_missing_mount_obstacle(process).empty();
  return {.is_running = is_running,
          .position = lacks_mount || is_joining(process, *disk) ? LogPosition{} : disk->position,
          // The database of a running member changes while it is read.
          .is_damaged = !is_running && (disk->database.damage || is_crash_looping_),
          .has_data = lacks_mount || disk->has_data,
          .is_relocated = !is_running && is_relocated(*disk),
          .cluster_id = disk->cluster_id,
          .voter_count = disk->list_voter_ids().size(),
          .history = disk->database.history,
          .bootstrap_nonce = read_bootstrap_nonce(process),
          .configured_peer_urls = {configured_peer_urls_.begin(), configured_peer_urls_.end()},
          .has_unchecked_snapshot = has_unchecked_snapshot,
          .member_id = disk->member_id,
          .last_transaction = get_last_transaction(process, *disk),
          .has_creation_token = has_valid_creation_token(process.data_directory)};
}

void EtcdMember::set_obstacle(const ManagedProcess& process, std::string obstacle) {
  if (obstacle != obstacle_) log_warning("etcd_member_blocked", {{"name", process.name}, {"message", obstacle}});
  obstacle_ = std::move(obstacle);
}

bool EtcdMember::reconcile_process(ManagedProcess& process, const std::function<EtcdStatuses()>& collect_statuses) {
  if (get_process_state(process.handle) == ProcessState::kExited) {
    run_start_time_.reset();
    is_new_learner_ = false;
    cluster_id_.reset();
    if (health_check_.valid() && health_check_.wait_for(Clock::duration()) != std::future_status::ready) return false;
    health_check_ = {};
    if (process.needs_start()) start_member(process, collect_statuses);
  }
  return get_process_state(process.handle) == ProcessState::kRunning && check_running_member(process, collect_statuses);
}

bool EtcdMember::check_running_member(ManagedProcess& process, const std::function<EtcdStatuses()>& collect_statuses) {
  const Clock::time_point now = Clock::now();
  if (!run_start_time_) {
    run_start_time_ = next_check_time_ = now;
    wait_start_time_ = rebuild_choice_time_ = crash_loop_deadline_ = std::nullopt;
    is_crash_looping_ = has_recovered_files_ = false;
    stopped_since_.clear();
    obstacle_.clear();
  }
  if (now > *run_start_time_ + kStableRunDuration) disk_start_count_ = 0;
  if (!update_database_link(process.data_directory)) {
    return stop_member(process, "a snapshot has replaced a database with writes that the others lack");
  }
  if (is_new_learner_ && !cluster_id_) restart_silent_learner(process);
  if (health_check_.valid() && health_check_.wait_for(Clock::duration()) == std::future_status::ready) {
    const MemberHealth health = health_check_.get();
    if (!health.cluster_id && now > *run_start_time_ + kStableRunDuration && !read_bootstrap_nonce(process).empty() &&
        !is_new_learner_ && has_conflicting_bootstrap(member_index_, collect_statuses())) {
      return stop_member(process, "the members have started with different cluster tokens, so this one starts again");
    }
    if (!health.stop_reason.empty()) return stop_member(process, health.stop_reason);
    if (health.cluster_id) {
      next_check_time_ = now + kHealthCheckInterval;
      try {
        std::filesystem::remove(get_join_marker_path(process));
        std::filesystem::remove(get_nonce_path(process));
        remove_creation_token(process.data_directory);
        // Also syncs the removals, and invalidates the marker of every earlier backup.
        write_identity_marker(process.data_directory);
      } catch (const std::system_error& error) {
        if (!cluster_id_) log_warning("state_not_stored", {{"message", error.what()}});
      }
    }
    cluster_id_ = health.cluster_id;
    if (!health.surplus_ids.empty()) remove_surplus_members(health.surplus_ids, collect_statuses());
  }
  if (!health_check_.valid() && now >= next_check_time_) {
    health_check_ = cluster_id_ ? std::async(std::launch::async, &EtcdPeers::check_voter, &peers_, *cluster_id_)
                                : std::async(std::launch::async, &EtcdPeers::confirm_vote, &peers_,
                                             now > *run_start_time_ + kHealthCheckInterval);
  }
  return cluster_id_.has_value();
}

// Returns false, the result of check_running_member for a stopped member.
bool EtcdMember::stop_member(const ManagedProcess& process, std::string reason) {
  set_obstacle(process, std::move(reason));
  terminate_processes({process.handle}, std::chrono::milliseconds(500));
  return false;
}

// One machine's deployment file may be outdated, so all must have the same members.
void EtcdMember::remove_surplus_members(const std::vector<uint64_t>& member_ids, const EtcdStatuses& statuses) {
  const std::set<std::string> peer_urls(configured_peer_urls_.begin(), configured_peer_urls_.end());
  if (!std::ranges::all_of(statuses,
                           [&](const auto& status) { return status && status->configured_peer_urls == peer_urls; }))
    return;
  for (const uint64_t id : member_ids) {
    if (peers_.remove_member(id)) log_event("etcd_member_removed", {{"member_id", std::to_string(id)}});
  }
}

void EtcdMember::restore_overwritten_database(const ManagedProcess& process) {
  const MutexLock lock(disk_mutex_);
  if (!update_database_link(process.data_directory)) restore_linked_database(process.data_directory);
}

void EtcdMember::recover_hidden_disk(ManagedProcess& process, const std::filesystem::path& hidden_directory) {
  terminate_processes({process.handle}, std::chrono::milliseconds(500));
  wait_start_time_ = rebuild_choice_time_ = crash_loop_deadline_ = std::nullopt;
  disk_start_count_ = 0;
  ManagedProcess hidden_process = process;
  hidden_process.data_directory = hidden_directory;
  const MutexLock lock(disk_mutex_);  // The other members must not see the mounted disk before the copy.
  finish_rebuild(process.data_directory);
  const EtcdDiskContents hidden = read_disk_contents(hidden_directory);
  if (hidden.position.is_empty() || is_joining(hidden_process, hidden)) {
    return retire_hidden_directory(hidden_process, process);
  }
  const EtcdDiskContents mounted = read_disk_contents(process.data_directory);
  const bool needs_copy = includes_disk(hidden, mounted);
  if (needs_copy) copy_member_data(hidden_directory, process.data_directory);
  if (needs_copy || includes_disk(mounted, hidden)) {
    // A disk that was hidden before is current again if it has all writes of the one that replaced it.
    if (find_missing_mount_obstacle(hidden_process).empty() && std::filesystem::remove(get_hidden_marker_path(process)))
      sync_path(process.data_directory);
  } else {
    log_warning("etcd_data_hidden",
                {{"name", process.name},
                 {"message", fmt::format("the member ran below a mount of {}, and each side has writes of its own. It "
                                         "now uses the mounted data; the other stays below the mount point",
                                         process.data_directory.string())}});
  }
  retire_hidden_directory(hidden_process, process);
}

void EtcdMember::stop_if_displaced(ManagedProcess& process) {
  const std::optional<FileDescriptor> member = open_member_directory(process.handle.pid);
  std::error_code error;
  if (!member || !is_mount_attached(*member) ||
      std::filesystem::equivalent(make_descriptor_path(*member), process.data_directory / "member", error)) {
    return;
  }
  const std::filesystem::path member_path = std::filesystem::read_symlink(make_descriptor_path(*member));
  stop_member(process, fmt::format("the running member has other files than those in {}, so it is stopped",
                                   process.data_directory.string()));
  // Data that was moved stays at its new path. Data below a mount on the data directory itself has no other path.
  if (member_path != std::filesystem::canonical(process.data_directory, error) / "member") return;
  const std::filesystem::path link_directory = process.data_directory / "displaced";
  std::filesystem::remove_all(link_directory);
  create_synced_directory(link_directory);
  std::filesystem::create_directory_symlink(make_descriptor_path(*member), link_directory / "member");
  recover_hidden_disk(process, link_directory);
  std::filesystem::remove_all(link_directory);
}

void EtcdMember::recover_unlinked_files(ManagedProcess& process, EtcdFileWatcher& file_watcher) {
  stop_member(process, fmt::format("{} was deleted or moved while the member ran", process.data_directory.string()));
  wait_start_time_ = rebuild_choice_time_ = crash_loop_deadline_ = std::nullopt;
  disk_start_count_ = 0;
  file_watcher.check_links();
  const std::filesystem::path link_directory = process.data_directory / "unlinked";
  file_watcher.create_file_links(link_directory);
  const std::optional<EtcdQuorum> quorum = peers_.find_quorum(EtcdPeers::kShortTimeout);
  if (!quorum || !is_disk_included(read_disk_contents(link_directory), quorum->states)) {
    const MutexLock lock(disk_mutex_);
    copy_member_data(link_directory, process.data_directory);
    has_recovered_files_ = true;
  }
  file_watcher.release_files();
  std::filesystem::remove_all(link_directory);
}

// A member serves clients once it has applied the log entry that announces it. If that entry arrives inside a snapshot,
// etcd repeats it only after 10 s, in which the cluster would lack a voter. A restart repeats it at once.
void EtcdMember::restart_silent_learner(ManagedProcess& process) {
  if (Clock::now() < process.next_start_time || !has_applied_snapshot(process.data_directory)) return;
  is_new_learner_ = false;
  if (peers_.read_own_status()) return;
  terminate_processes({process.handle}, {});
  process.start_process();
  --process.start_count;  // It has not failed.
}

bool EtcdMember::is_listed() {
  const std::optional<EtcdQuorum> quorum = peers_.find_quorum(EtcdPeers::kShortTimeout);
  const auto members = quorum ? quorum->get_connection().list_members() : std::nullopt;
  return !members || std::ranges::count(*members, get_peer_url(), &ListedMember::peer_url) > 0;
}

void EtcdMember::check_forced_start(const ManagedProcess& process) {
  const std::shared_ptr<const EtcdDiskContents> disk = read_disk(process);
  const std::string directory = process.data_directory.string();
  if (const std::string obstacle = find_missing_mount_obstacle(process); !obstacle.empty()) {
    throw InvalidInput("--force-new-cluster: " + obstacle);
  }
  if (!disk->has_data) throw InvalidInput(fmt::format("--force-new-cluster: {} holds no etcd data", directory));
  if (is_joining(process, *disk)) {
    throw InvalidInput(
        fmt::format("--force-new-cluster: {} is a learner, which may lack records; use a machine whose member has "
                    "voted. If none is "
                    "left, replace member/ in {} by the latest replaced-N/",
                    process.name, directory));
  }
  if (const std::optional<EtcdQuorum> quorum = peers_.find_quorum(kHealthCheckInterval)) {
    throw InvalidInput(fmt::format(
        "--force-new-cluster: the member at {} has a quorum. Start without the option, or stop the other etcd machines "
        "first to give up their data",
        quorum->client_urls.front()));
  }
}

void EtcdMember::force_new_cluster(ManagedProcess& process) {
  finish_rebuild(process.data_directory);
  add_version_options(process);
  do {
    terminate_processes({process.handle}, std::chrono::seconds(1));
  } while (adopt_process(process));
  if (const std::string obstacle = find_log_lock_obstacle(process); !obstacle.empty()) {
    throw InvalidInput("--force-new-cluster: " + obstacle);
  }
  restore_overwritten_database(process);
  rebuild_cluster(process, RebuildCause::kForcedStart);
}

void EtcdMember::rebuild_cluster(ManagedProcess& process, RebuildCause cause) {
  {
    const MutexLock lock(disk_mutex_);  // The other members must not see the directory without `member/`.
    rebuild_as_only_member(process.data_directory, process.name, get_peer_url(), cause);
  }
  start_from_disk(process);
}

// A launcher that was killed right after a start has not recorded the process.
bool EtcdMember::adopt_process(ManagedProcess& process) {
  for (const uint16_t port : {members_[member_index_].client_port, members_[member_index_].peer_port}) {
    if (!is_address_in_use(listen_host_, port)) continue;
    const ProcessHandle handle = find_process(make_directory_option(process));
    if (get_process_state(handle) == ProcessState::kExited) {
      throw std::runtime_error(fmt::format(
          "{} cannot listen on {}, which another process uses. A copy of a cluster's directory cannot run on the same "
          "host as the original",
          process.name, format_address(listen_host_, port)));
    }
    process.handle = handle;
    return true;
  }
  return false;
}

void EtcdMember::start_member(ManagedProcess& process, const std::function<EtcdStatuses()>& collect_statuses) {
  if (adopt_process(process)) return;
  if (std::string obstacle = find_missing_mount_obstacle(process); !obstacle.empty()) {
    return set_obstacle(process, std::move(obstacle));
  }
  if (std::string obstacle = find_log_lock_obstacle(process); !obstacle.empty()) {
    return set_obstacle(process, std::move(obstacle));
  }
  add_version_options(process);
  finish_rebuild(process.data_directory);
  if (!wait_start_time_) restore_overwritten_database(process);
  const std::shared_ptr<const EtcdDiskContents> disk = read_disk(process);
  const Clock::time_point now = Clock::now();
  if (!wait_start_time_) {
    wait_start_time_ = now;
    std::optional<std::string> damage = disk->position.is_empty() ? std::nullopt : disk->database.damage;
    if (!damage && disk_start_count_ >= kMaxDiskStartCount) {
      damage = fmt::format("etcd has exited {} times; see {}", disk_start_count_, process.log_path.string());
      // The others start meanwhile if they can. The cause may also be outside the disk, such as a lack of memory.
      crash_loop_deadline_ = now + kUnreachableMemberTimeout;
    }
    if (damage && !disk->database.damage && has_refused_start(process)) {
      disk_start_count_ = kMaxDiskStartCount - 1;
      set_obstacle(process,
                   fmt::format("etcd refuses an option, or the data of a later version; check etcd_program, and see {}",
                               process.log_path.string()));
    } else if (damage) {
      log_warning("etcd_disk_damaged", {{"name", process.name}, {"message", *damage}});
    }
  }
  is_crash_looping_ = crash_loop_deadline_ && now < *crash_loop_deadline_;
  if (const std::optional<EtcdQuorum> quorum = peers_.find_quorum(EtcdPeers::kShortTimeout)) {
    start_beside_quorum(process, *quorum, collect_statuses);
  } else {
    start_without_quorum(process, collect_statuses());
  }
}

void EtcdMember::start_from_disk(ManagedProcess& process, const std::optional<std::string>& new_cluster_token) {
  std::filesystem::remove(get_join_marker_path(process));
  write_identity_marker(process.data_directory);
  std::vector<std::string> initial_members;
  initial_members.reserve(members_.size());
  for (const EtcdMemberAddress& member : members_) initial_members.push_back(member.name + "=" + member.get_peer_url());
  if (!new_cluster_token) ++disk_start_count_;
  start_etcd(process, initial_members, new_cluster_token);
}

// Returns why a removed voter may not join, or an empty string. `statuses` lacks supervisors with a slow disk.
std::string EtcdMember::find_retirement_obstacle(EtcdStatuses statuses, bool is_cluster_rebuilt) const {
  if (collect_reports_ && !has_running_member(statuses)) {
    std::vector<MachineReport> reports = collect_reports_();
    std::erase_if(reports, [](const MachineReport& report) { return !report.has_etcd_role; });
    for (const MachineReport& report : reports) statuses.emplace_back(report.status);
    if (!has_running_member(statuses)) {
      if (!is_cluster_rebuilt) return explain_unknown_status(reports);
      return "the running cluster was started without this member, and none of its supervisors reports whether this "
             "machine still has the etcd role. Check them and their port etcd_status";
    }
  }
  if (!is_retired_by_peers(statuses, get_peer_url())) return {};
  return "the deployment files of the running members do not give this machine the etcd role. Restart the machines "
         "whose file is outdated with the current one";
}

void EtcdMember::start_beside_quorum(ManagedProcess& process, const EtcdQuorum& quorum,
                                     const std::function<EtcdStatuses()>& collect_statuses) {
  const std::shared_ptr<const EtcdDiskContents> disk = read_disk(process);
  rebuild_choice_time_.reset();
  if (!is_disk_included(*disk, quorum.states)) {
    process.next_start_time = Clock::now() + std::chrono::seconds(1);
    return set_obstacle(
        process,
        fmt::format("{0} has writes that the running cluster lacks, so it is kept and the member stays out. Check "
                    "data_directory on all etcd machines. To serve this disk's data, stop the other etcd machines, and "
                    "start this one with --force-new-cluster. To give it up, move {0} away. That is also the remedy "
                    "for a disk that has only missed over 500 changes of leader, and so cannot be compared",
                    process.data_directory.string()));
  }
  const std::optional<std::vector<ListedMember>> members = quorum.get_connection().list_members();
  if (!members) return;
  if (is_removed_voter(*disk, *members, get_peer_url())) {
    const bool is_cluster_rebuilt = disk->cluster_id != quorum.get_cluster_id();
    if (std::string obstacle = find_retirement_obstacle(collect_statuses(), is_cluster_rebuilt); !obstacle.empty()) {
      process.next_start_time = Clock::now() + kHealthCheckInterval;
      return set_obstacle(process, std::move(obstacle));
    }
  }
  const bool keeps_identity =
      !disk->position.is_empty() && !disk->database.damage && disk_start_count_ < kMaxDiskStartCount &&
      has_valid_identity_marker(process.data_directory) && !has_dropped_transaction(*disk, quorum.states) &&
      has_current_membership(*disk, quorum.get_cluster_id(), *members, get_peer_url());
  if (!keeps_identity) return join_as_learner(process, quorum, *members);
  // The disk may have been rolled back, and have lost entries and votes. But a quorum without it that commits an entry
  // now holds all earlier ones, and every majority has one of its members, so they can no longer decide an election.
  if (prepare_snapshot_source(quorum.client_urls, tls_, process.data_directory) &&
      quorum.get_connection().append_log_entry()) {
    start_from_disk(process);
  }
}

void EtcdMember::join_as_learner(ManagedProcess& process, const EtcdQuorum& quorum, std::vector<ListedMember> members) {
  const std::shared_ptr<const EtcdDiskContents> disk = read_disk(process);
  auto own = std::ranges::find(members, get_peer_url(), &ListedMember::peer_url);
  // An addition may be committed after its request has timed out.
  if (own == members.end() || !own->is_learner || !own->name.empty() || own->id == started_learner_id_) {
    if (!replace_identity(process, quorum, members)) return;
    own = std::ranges::find(members, get_peer_url(), &ListedMember::peer_url);
  }
  if (!disk->has_data && read_disk(process)->has_data) return;  // A disk has been mounted meanwhile.
  // A quorum without this member has committed the addition, and therefore holds every earlier write.
  {
    const MutexLock lock(disk_mutex_);
    if (is_joining(process, *disk) || !disk->has_data) {
      std::filesystem::remove_all(process.data_directory / "member");
    } else if (std::filesystem::exists(process.data_directory / "member")) {
      log_event("etcd_data_set_aside",
                {{"name", process.name}, {"path", set_member_data_aside(process.data_directory)}});
    }
    write_private_file(get_join_marker_path(process), "");
  }
  started_learner_id_ = own->id;
  is_new_learner_ = true;
  disk_start_count_ = 0;
  std::vector<std::string> initial_members;
  initial_members.reserve(members.size());
  for (const ListedMember& member : members) {
    const std::string name = member.id == own->id ? process.name : std::to_string(member.id);
    initial_members.push_back(fmt::format("{}={}", name, member.peer_url));
  }
  start_etcd(process, initial_members);
}

// Returns true once `members` has this member as a new learner.
bool EtcdMember::replace_identity(const ManagedProcess& process, const EtcdQuorum& quorum,
                                  std::vector<ListedMember>& members) {
  const auto is_responding = [&](const ListedMember& member) {
    if (is_member_responding(member, tls_)) {
      silent_since_.erase(member.id);
      return true;
    }
    return member.is_learner && member.peer_url != get_peer_url() &&
           Clock::now() < silent_since_.try_emplace(member.id, Clock::now()).first->second + kUnreachableMemberTimeout;
  };
  const JoinPlan plan = plan_join(*read_disk(process), members, get_peer_url(), configured_peer_urls_, is_responding);
  if (!plan.obstacle.empty()) {
    set_obstacle(process, plan.obstacle);
    return false;
  }
  // On a full disk this throws while the member still has its identity.
  const std::filesystem::path probe_path = process.data_directory / "probe";
  write_private_file(probe_path, "probe");
  std::filesystem::remove(probe_path);
  if (!prepare_snapshot_source(quorum.client_urls, tls_, process.data_directory)) return false;
  EtcdConnection& connection = quorum.get_connection();
  // The check of the records takes time, in which another member may have begun to join.
  if (connection.list_members() != members) return false;
  const auto change_members = [&](const std::string& method, const nlohmann::json& request) {
    std::optional<std::vector<ListedMember>> new_members = connection.change_membership(method, request, members);
    if (new_members) members = std::move(*new_members);
    return new_members.has_value();
  };
  for (const uint64_t id : plan.removed_ids) {
    if (!change_members("cluster/member/remove", {{"ID", std::to_string(id)}})) return false;
  }
  return change_members("cluster/member/add",
                        {{"peerURLs", nlohmann::json::array({get_peer_url()})}, {"isLearner", true}});
}

void EtcdMember::mark_stalled_members(EtcdStatuses& statuses) {
  for (size_t index = 0; index < statuses.size(); ++index) {
    std::optional<EtcdMemberStatus>& status = statuses[index];
    if (!status || status->is_running) {
      stopped_since_.erase(index);
    } else {
      status->is_stalled =
          Clock::now() > stopped_since_.try_emplace(index, Clock::now()).first->second + kStalledMemberTimeout;
    }
  }
}

// The first member to start has the most advanced log, so only that one compares.
bool EtcdMember::is_blocked_by_retired_disk(ManagedProcess& process, const EtcdStatuses& statuses) {
  const std::shared_ptr<const EtcdDiskContents> disk = read_disk(process);
  const bool has_unconfigured_voter = std::ranges::any_of(disk->list_voter_ids(), [&](uint64_t id) {
    return id != disk->member_id && std::ranges::count(configured_peer_urls_, disk->members.at(id).peer_url) == 0;
  });
  // A member whose log is unknown may have started a new cluster with other machines.
  const bool has_unknown_log =
      std::ranges::any_of(statuses, [](const auto& status) { return !status || status->position.is_empty(); });
  if (!collect_reports_ || (!has_unconfigured_voter && !has_unknown_log) || has_running_member(statuses)) return false;
  std::vector<MachineReport> reports = collect_reports_();
  // A worker's hung disk must not prevent an ordinary start.
  if (!has_unconfigured_voter) std::erase_if(reports, std::mem_fn(&MachineReport::is_status_unknown));
  std::string obstacle = find_retired_disk_obstacle(*disk, reports);
  if (obstacle.empty()) return false;
  process.next_start_time = Clock::now() + kHealthCheckInterval;
  set_obstacle(process, std::move(obstacle));
  return true;
}

// All members are reachable and empty, as at a first start, but also if all have started before their mounts.
void EtcdMember::bootstrap_cluster(ManagedProcess& process, const EtcdStatuses& statuses, bool has_timed_out) {
  const auto find_other_data = [&] { return collect_reports_ ? find_bootstrap_obstacle(collect_reports_()) : ""; };
  if (!is_creation_requested(statuses)) {
    if (Clock::now() < next_report_time_) return;
    std::string obstacle = find_other_data();
    next_report_time_ = Clock::now() + kHealthCheckInterval;
    if (obstacle.empty()) obstacle = explain_missing_creation_token(process, !collect_reports_);
    return set_obstacle(process, std::move(obstacle));
  }
  // Without this member's nonce, the supervisors of earlier releases start no empty cluster either.
  if (read_bootstrap_nonce(process).empty()) {
    constexpr size_t kNonceByteCount = 8;
    write_private_file(get_nonce_path(process), generate_random_id(kNonceByteCount));
    wait_start_time_ = Clock::now();
    return;
  }
  const std::optional<std::string> token = make_cluster_token(statuses);
  if (!token) {
    if (has_timed_out)
      set_obstacle(process,
                   "the first start needs all etcd machines, and one cannot start etcd; see their supervisors' logs");
    return;
  }
  if (std::string obstacle = find_other_data(); !obstacle.empty()) {
    process.next_start_time = Clock::now() + kHealthCheckInterval;
    return set_obstacle(process, std::move(obstacle));
  }
  if (read_disk(process)->has_data) return;  // A disk has been mounted meanwhile.
  std::filesystem::remove_all(process.data_directory / "member");
  start_from_disk(process, token);
}

void EtcdMember::start_without_quorum(ManagedProcess& process, EtcdStatuses statuses) {
  const Clock::time_point now = Clock::now();
  const bool has_timed_out = now - wait_start_time_.value_or(now) >= kUnreachableMemberTimeout;
  // The operator who has moved the directory may not expect further writes at its previous path.
  if (has_recovered_files_) {
    return set_obstacle(process,
                        fmt::format("{} was deleted or moved while the member ran, and has been restored. Keep it, and "
                                    "restart the machine, after a move with the new data_directory",
                                    process.data_directory.string()));
  }
  mark_stalled_members(statuses);
  const EtcdStartAction action = choose_etcd_start_action(
      member_index_, statuses, has_timed_out && has_valid_identity_marker(process.data_directory));
  if (action == EtcdStartAction::kRebuild) {
    if (!has_voter_majority(*read_disk(process), statuses)) {
      return set_obstacle(process,
                          "the other etcd machines have the data of earlier members, so the last voters may have later "
                          "writes. Restore their hosts and roles in the deployment file. If they are lost, start this "
                          "machine with --force-new-cluster");
    }
    if (!rebuild_choice_time_) rebuild_choice_time_ = now;
    const bool is_due = members_.size() == 1 || now - *rebuild_choice_time_ >= kRebuildDelay;
    if (is_due && !is_blocked_by_retired_disk(process, statuses)) rebuild_cluster(process, RebuildCause::kChangedHosts);
    return;
  }
  rebuild_choice_time_.reset();
  if (action == EtcdStartAction::kBootstrap) return bootstrap_cluster(process, statuses, has_timed_out);
  // With slow disks, a quorum may have missed the short timeout.
  const bool may_have_quorum = std::ranges::any_of(statuses, [&](const std::optional<EtcdMemberStatus>& status) {
    const size_t running_count =
        std::ranges::count_if(statuses, [](auto& other) { return other && other->is_running; });
    return status && status->is_running && running_count > std::max<size_t>(status->voter_count, 1) / 2;
  });
  if (may_have_quorum && (has_timed_out || action == EtcdStartAction::kStartFromDisk)) {
    if (const auto quorum = peers_.find_quorum(kHealthCheckInterval))
      return start_beside_quorum(process, *quorum, [&] { return statuses; });
  }
  if (action == EtcdStartAction::kStartFromDisk) {
    if (const auto disk = read_disk(process); disk->database.applied_index > disk->position.index) {
      return set_obstacle(process,
                          "the database's applied index exceeds the log, so etcd would skip all writes. If another "
                          "machine has intact etcd data, stop this one, move its NAME-etcd away, and start that one "
                          "with --force-new-cluster. Otherwise use the option here");
    }
    if (!is_blocked_by_retired_disk(process, statuses)) start_from_disk(process);
    return;
  }
  if (has_timed_out) {
    set_obstacle(process,
                 explain_wait(process, statuses[member_index_].value_or(EtcdMemberStatus{}), statuses, members_));
  }
}

}  // namespace paulimesh

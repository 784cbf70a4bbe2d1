#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/metadata/etcd_cluster_id.h"
#include "launcher/etcd_disk.h"
#include "launcher/etcd_file_watcher.h"
#include "launcher/etcd_peers.h"
#include "launcher/etcd_start_policy.h"
#include "launcher/managed_process.h"
#include "logging/mutex.h"

namespace paulimesh {

// Starts one etcd member so that an empty or outdated disk never decides an election, and no disk is given up that may
// hold a write which the cluster lacks.
//
// While the other members have a quorum, the member stays out unless is_disk_included holds, and
// prepare_snapshot_source precedes its start. An intact disk then keeps its identity. Any other is set aside, and the
// member is removed, added as a learner, and promoted once it has the voters' records. Without such a quorum,
// choose_etcd_start_action applies.
class EtcdMember {
 public:
  // `collect_reports` asks all machines, with any roles, before a cluster starts empty or with other members.
  EtcdMember(std::vector<EtcdMemberAddress> members, size_t member_index, TlsFiles tls, std::string listen_host,
             std::function<std::vector<MachineReport>()> collect_reports = {});
  ~EtcdMember();
  EtcdMember(const EtcdMember&) = delete;
  EtcdMember& operator=(const EtcdMember&) = delete;

  [[nodiscard]] ManagedProcess make_process(const DaemonContext& context) const;

  // Takes the next step, and returns whether the process runs and has served a linearizable read, as only a voter does.
  bool reconcile_process(ManagedProcess& process, const std::function<EtcdStatuses()>& collect_statuses);

  // Stops the member after a mount has hidden its directory, which `hidden_directory` still leads to, or after a move
  // from there. That data replaces the present data if it has all of its writes. No member starts in the hidden
  // directory afterwards.
  void recover_hidden_disk(ManagedProcess& process, const std::filesystem::path& hidden_directory);

  // Returns whether the member runs although `process` lacks its handle, and sets that. Throws if another process has
  // its ports.
  bool adopt_process(ManagedProcess& process);

  // Stops a running member whose files are no longer those in its data directory. If a mount on that directory hides
  // them, they are recovered as by recover_hidden_disk.
  void stop_if_displaced(ManagedProcess& process);

  // Stops the member after its files have been deleted or moved. Unless the others have a quorum with all its writes,
  // the files are copied back to their paths, and this object starts no member from them.
  void recover_unlinked_files(ManagedProcess& process, EtcdFileWatcher& file_watcher);

  // Thread-safe.
  [[nodiscard]] EtcdMemberStatus read_status(const ManagedProcess& process) const;

  // Why the member does not start, with the remedy. Empty if there is no known reason.
  [[nodiscard]] const std::string& get_obstacle() const { return obstacle_; }

  // Returns whether the other members count this one, which they do not after a coordinator has found it damaged.
  bool is_listed();

  // Throws InvalidInput if the member may not start a new cluster. Changes nothing.
  void check_forced_start(const ManagedProcess& process);

  // Starts the member from its disk as the only one, which recovers from the permanent loss of a majority.
  // check_forced_start precedes it.
  void force_new_cluster(ManagedProcess& process);
  // The supervisor has stopped the member, which is no sign of a damaged disk.
  void record_planned_exit() { disk_start_count_ = 0; }

 private:
  using Clock = std::chrono::steady_clock;

  // Reads the disk again only if it has changed.
  std::shared_ptr<const EtcdDiskContents> read_disk(const ManagedProcess& process) const;
  [[nodiscard]] bool is_relocated(const EtcdDiskContents& disk) const;
  void add_version_options(ManagedProcess& process);
  void start_member(ManagedProcess& process, const std::function<EtcdStatuses()>& collect_statuses);
  void start_from_disk(ManagedProcess& process, const std::optional<std::string>& new_cluster_token = std::nullopt);
  void rebuild_cluster(ManagedProcess& process, RebuildCause cause);
  void start_beside_quorum(ManagedProcess& process, const EtcdQuorum& quorum,
                           const std::function<EtcdStatuses()>& collect_statuses);
  void join_as_learner(ManagedProcess& process, const EtcdQuorum& quorum, std::vector<ListedMember> members);
  bool replace_identity(const ManagedProcess& process, const EtcdQuorum& quorum, std::vector<ListedMember>& members);
  void bootstrap_cluster(ManagedProcess& process, const EtcdStatuses& statuses, bool has_timed_out);
  void start_without_quorum(ManagedProcess& process, EtcdStatuses statuses);
  std::string find_retirement_obstacle(EtcdStatuses statuses, bool is_cluster_rebuilt) const;
  bool is_blocked_by_retired_disk(ManagedProcess& process, const EtcdStatuses& statuses);
  void mark_stalled_members(EtcdStatuses& statuses);
  bool check_running_member(ManagedProcess& process, const std::function<EtcdStatuses()>& collect_statuses);
  bool stop_member(const ManagedProcess& process, std::string reason);
  void remove_surplus_members(const std::vector<uint64_t>& member_ids, const EtcdStatuses& statuses);
  void restore_overwritten_database(const ManagedProcess& process);
  void restart_silent_learner(ManagedProcess& process);
  void set_obstacle(const ManagedProcess& process, std::string obstacle);
  [[nodiscard]] std::string get_peer_url() const { return members_[member_index_].get_peer_url(); }

  std::vector<EtcdMemberAddress> members_;
  std::vector<std::string> configured_peer_urls_;
  size_t member_index_;
  TlsFiles tls_;
  std::string listen_host_;
  EtcdPeers peers_;
  std::function<std::vector<MachineReport>()> collect_reports_;
  bool has_version_options_ = false;
  std::string obstacle_;

  // While the process does not run.
  std::optional<Clock::time_point> wait_start_time_;
  std::optional<Clock::time_point> rebuild_choice_time_;
  Clock::time_point next_report_time_;
  std::map<size_t, Clock::time_point> stopped_since_;   // By member index.
  std::map<uint64_t, Clock::time_point> silent_since_;  // Of learners, by id.
  uint64_t started_learner_id_ = 0;
  bool has_recovered_files_ = false;
  uint32_t disk_start_count_ = 0;  // Starts from the disk since the process last ran for long.
  std::optional<Clock::time_point> crash_loop_deadline_;
  std::atomic<bool> is_crash_looping_ = false;

  // While the process runs.
  std::optional<Clock::time_point> run_start_time_;
  std::optional<uint64_t> cluster_id_;  // Set once it votes.
  bool is_new_learner_ = false;
  Clock::time_point next_check_time_;
  std::future<MemberHealth> health_check_;  // Its requests may take seconds, which must not delay other processes.

  mutable Mutex disk_mutex_;
  mutable std::shared_ptr<const EtcdDiskContents> disk_ PAULIMESH_GUARDED_BY(disk_mutex_);
  mutable std::string disk_version_ PAULIMESH_GUARDED_BY(disk_mutex_);
};

}  // namespace paulimesh

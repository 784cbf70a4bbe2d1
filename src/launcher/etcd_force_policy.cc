#include "launcher/etcd_force_policy.h"

#include <algorithm>

#include <fmt/format.h>

#include "launcher/etcd_rebuild.h"

// A forced start keeps the member's database and its whole log, and its previous directory stays as `replaced-N`.
// `--force-new-cluster` asks all machines of the file, and the members that only the disk lists. It is refused, with
// the remedy and no change, in these cases:
// - The member is a learner, or another one has a quorum or runs on a machine that has lost the role.
// - A machine responds, and its etcd data may have a write that this member lacks, or is intact while this member's is
//   damaged.
// - A machine responds, but does not finish reading its disk within 5 minutes.
// - The file retires members, and the disks of a majority cannot be compared. Machines that keep the role or are
//   replaced count as lost if they do not respond, so start those that are not lost first.
//
// Members of the previous cluster that still run stop when they reach the new one. A forced start, unlike a change of
// hosts, implies `paulimesh catalog accept`.

namespace paulimesh {
namespace {

bool may_lack_transaction(const EtcdDiskContents& disk, const EtcdMemberStatus& other) {
  StoreHistory other_history = other.history;
  if (other.last_transaction) other_history.last_transactions = {*other.last_transaction};
  std::set<Inclusion> verdicts = {check_inclusion(disk.database.history, other_history),
                                  check_inclusion(disk.committed_history, other_history)};
  if (disk.pending_transaction) {
    verdicts.insert(check_inclusion({disk.committed_history.store_id, {*disk.pending_transaction}}, other_history));
  }
  if (verdicts.contains(Inclusion::kIncluded)) return false;
  // The more up-to-date log of one Raft cluster has all committed entries of the other.
  const bool are_logs_comparable = disk.cluster_id == other.cluster_id && !disk.position.is_empty() &&
                                   !other.position.is_empty() && !have_diverged(disk.database.history, other.history);
  return are_logs_comparable ? other.position > disk.position : verdicts.contains(Inclusion::kMissing);
}

std::string explain_missing_transaction(const EtcdDiskContents& disk, const MachineReport& report) {
  const EtcdMemberStatus& other = report.status;
  const bool includes_disk =
      check_inclusion(other.history, disk.committed_history) == Inclusion::kIncluded ||
      (other.cluster_id == disk.cluster_id && !have_diverged(disk.database.history, other.history));
  if (other.is_damaged || other.position.is_empty() || !includes_disk) {
    return fmt::format(
        "the etcd data of {0} may have writes that this machine lacks, and is damaged, incomplete, of another cluster "
        "or over 500 leaders apart. To give it up, stop {0} and move its NAME-etcd away",
        report.name);
  }
  if (report.has_etcd_role) {
    return fmt::format("{0} has later writes than this machine. Use the option on {0} instead", report.name);
  }
  return fmt::format(
      "{0} has later writes than this machine. Stop this machine, rename its NAME-etcd to NAME-etcd{1}-{2}-{3}, "
      "copy that of {0} to the previous path, and repeat the command",
      report.name, kMovedDiskSuffix, disk.position.term, disk.position.index);
}

bool is_intact_replica(const EtcdDiskContents& disk, const EtcdMemberStatus& other) {
  return !other.is_damaged && !other.position.is_empty() &&
         (other.cluster_id == disk.cluster_id || disk.cluster_id == 0) &&
         !have_diverged(disk.database.history, other.history);
}

}  // namespace

std::string find_forced_start_obstacle(const EtcdDiskContents& disk, const std::vector<MachineReport>& reports,
                                       bool retires_voters) {
  if (std::string obstacle = explain_unknown_status(reports); !obstacle.empty()) return obstacle;
  std::set<uint64_t> uncompared_ids = disk.list_voter_ids();
  const size_t voter_count = uncompared_ids.size();
  if (!disk.position.is_empty()) uncompared_ids.erase(disk.member_id);
  for (const MachineReport& report : reports) {
    if (!report.has_etcd_role && report.status.is_running) {
      return fmt::format(
          "{} still runs an etcd member, which may confirm writes. Restart it with a deployment file that lists it "
          "without the etcd role",
          report.name);
    }
    if (may_lack_transaction(disk, report.status)) return explain_missing_transaction(disk, report);
    if (!report.status.position.is_empty()) uncompared_ids.erase(report.status.member_id);
  }
  for (const MachineReport& report : reports) {
    if (!disk.database.damage || !is_intact_replica(disk, report.status)) continue;
    return fmt::format(
        "the etcd data of this machine is damaged ({0}), and that of {1} is not. To repair it, start all previous etcd "
        "machines with that role and without the option. To accept the damage, stop {1} and move its NAME-etcd away",
        *disk.database.damage, report.name);
  }
  if (!retires_voters || 2 * uncompared_ids.size() <= voter_count) return {};
  std::vector<std::string> peer_urls;
  peer_urls.reserve(uncompared_ids.size());
  for (const uint64_t id : uncompared_ids) peer_urls.push_back(disk.members.at(id).peer_url);
  return fmt::format(
      "the previous members at {} may have confirmed writes that this machine lacks. List the retired machines as "
      "workers in the deployment file, and start the other machines first, so that their disks are compared. If those "
      "disks are lost, use the option with a file in which their machines still have the etcd role. If a copy has "
      "replaced this machine's NAME-etcd, keep the replaced one beside it as NAME-etcd{}",
      fmt::join(peer_urls, ", "), kMovedDiskSuffix);
}

std::string find_retired_disk_obstacle(const EtcdDiskContents& disk, const std::vector<MachineReport>& reports) {
  for (const MachineReport& report : reports) {
    const bool is_successor =
        get_forced_start_count(report.status.cluster_id) > get_forced_start_count(disk.cluster_id) &&
        report.status.history.store_id == disk.database.history.store_id;
    if (report.has_etcd_role || (report.status.cluster_id != disk.cluster_id && !is_successor)) continue;
    if (!may_lack_transaction(disk, report.status)) continue;
    return fmt::format(
        "{0} has no etcd role, but its etcd data has later writes than this machine. To keep them, restore the "
        "previous roles in the deployment file, and restart the machines. To give them up, stop {0} and move its "
        "NAME-etcd away",
        report.name);
  }
  return explain_unknown_status(reports);
}

bool has_voter_majority(const EtcdDiskContents& disk, const EtcdStatuses& statuses) {
  std::set<uint64_t> uncompared_ids = disk.list_voter_ids();
  const size_t voter_count = uncompared_ids.size();
  size_t log_count = 0;
  for (const std::optional<EtcdMemberStatus>& status : statuses) {
    if (!status || status->position.is_empty()) continue;
    // Supervisors before 0.5.0 report no member_id.
    if (status->member_id == 0 || uncompared_ids.erase(status->member_id) > 0) ++log_count;
  }
  return 2 * log_count > voter_count;
}

}  // namespace paulimesh

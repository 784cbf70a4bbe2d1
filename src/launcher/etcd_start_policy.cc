#include "launcher/etcd_start_policy.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include <fmt/format.h>

#include "launcher/etcd_rebuild.h"

namespace paulimesh {
namespace {

using OptionalStatus = std::optional<EtcdMemberStatus>;

bool has_log(const OptionalStatus& status) { return status && !status->position.is_empty(); }

bool is_same_cluster(const EtcdMemberStatus& first, const EtcdMemberStatus& second) {
  return (first.cluster_id == second.cluster_id || first.cluster_id == 0 || second.cluster_id == 0) &&
         !have_diverged(first.history, second.history);
}

size_t get_majority(const EtcdMemberStatus& status, const EtcdStatuses& statuses) {
  return (status.voter_count > 0 ? status.voter_count : statuses.size()) / 2 + 1;
}

// Empties the logs of all clusters but one, or of all if none prevails.
void select_cluster(EtcdStatuses& statuses) {
  const size_t log_count = std::ranges::count_if(statuses, has_log);
  uint32_t forced_start_count = 0;
  for (const OptionalStatus& status : statuses) {
    if (has_log(status)) forced_start_count = std::max(forced_start_count, get_forced_start_count(status->cluster_id));
  }
  bool has_conflict = false;
  OptionalStatus selected;
  for (const OptionalStatus& status : statuses) {
    if (!has_log(status)) continue;
    const size_t member_count = std::ranges::count_if(
        statuses, [&](const OptionalStatus& other) { return has_log(other) && is_same_cluster(*status, *other); });
    has_conflict = has_conflict || member_count < log_count;
    if (get_forced_start_count(status->cluster_id) == forced_start_count &&
        member_count >= get_majority(*status, statuses) && (!selected || status->position > selected->position)) {
      selected = status;
    }
  }
  for (OptionalStatus& status : statuses) {
    if (has_conflict && has_log(status) && !(selected && is_same_cluster(*selected, *status))) status->position = {};
  }
}

// etcd would take that member for one of this cluster, and might elect it.
bool is_running_with_same_ids(const OptionalStatus& status, const EtcdMemberStatus& own_status) {
  return status && status->is_running && status->cluster_id == own_status.cluster_id &&
         have_diverged(status->history, own_status.history);
}

bool has_intact_log(const OptionalStatus& status) { return has_log(status) && !status->is_damaged; }

// Both of two voters log every committed write, so only a rollback, which the databases show, makes one lack any.
bool has_intact_substitute(const EtcdMemberStatus& status, const EtcdStatuses& statuses) {
  return std::ranges::any_of(statuses, [&](const OptionalStatus& other) {
    if (!has_intact_log(other)) return false;
    if (other->position >= status.position) return true;
    return status.voter_count == 2 && other->voter_count == 2 && other->last_transaction &&
           check_inclusion({other->history.store_id, {*other->last_transaction}}, status.history) !=
               Inclusion::kMissing;
  });
}

}  // namespace

EtcdStartAction choose_etcd_start_action(size_t member_index, const EtcdStatuses& reported_statuses,
                                         bool may_trust_disk) {
  const bool are_all_reachable = std::ranges::all_of(reported_statuses, &OptionalStatus::has_value);
  const auto has_data = [](const OptionalStatus& status) {
    return has_log(status) || status->has_data || !status->unlisted_name.empty();
  };
  if (are_all_reachable && std::ranges::none_of(reported_statuses, has_data)) return EtcdStartAction::kBootstrap;

  EtcdStatuses statuses = reported_statuses;
  select_cluster(statuses);
  const EtcdMemberStatus own_status = statuses[member_index].value_or(EtcdMemberStatus{});
  if (own_status.position.is_empty()) return EtcdStartAction::kWait;
  if (std::ranges::any_of(statuses,
                          [&](const OptionalStatus& status) { return is_running_with_same_ids(status, own_status); }))
    return EtcdStartAction::kWait;
  const size_t majority = get_majority(own_status, statuses);
  const size_t intact_count =
      std::ranges::count_if(statuses, [](const OptionalStatus& status) { return !status || has_intact_log(status); });
  const auto is_skipped = [&](const EtcdMemberStatus& status) {
    if (status.position.is_empty()) return true;
    return status.is_damaged && ((intact_count >= majority && majority > 1) ||
                                 (status.is_relocated && has_intact_substitute(status, statuses)));
  };
  if (is_skipped(own_status)) return EtcdStartAction::kWait;

  const auto get_rank = [&](const EtcdMemberStatus& status, size_t index) {
    return std::tuple(status.position, !status.is_relocated, statuses.size() - index);
  };
  size_t reachable_count = 0;
  size_t running_count = 0;
  size_t startable_count = 0;
  bool is_next = true;
  bool is_behind = false;
  bool follows_relocated = false;
  bool follows_stalled = false;
  for (size_t index = 0; index < statuses.size(); ++index) {
    const OptionalStatus& status = statuses[index];
    if (!status) continue;
    if (!status->is_relocated) ++reachable_count;
    if (is_skipped(*status)) continue;
    if (!status->is_relocated) ++startable_count;
    is_behind = is_behind || status->position > own_status.position;
    if (status->is_running) ++running_count;
    if (status->is_running || get_rank(*status, index) <= get_rank(own_status, member_index)) continue;
    if (status->is_relocated) {
      follows_relocated = true;
    } else if (status->is_stalled && may_trust_disk) {
      follows_stalled = true;
      --reachable_count;
    } else {
      is_next = false;
    }
  }

  // The only voter would elect itself, although another disk shows that its cluster has moved on.
  if (!is_next || (majority == 1 && is_behind) || (follows_relocated && running_count == 0))
    return EtcdStartAction::kWait;
  const bool has_relocated = std::ranges::any_of(
      statuses, [](const OptionalStatus& status) { return has_log(status) && status->is_relocated; });
  if (own_status.is_relocated || (has_relocated && are_all_reachable && startable_count < majority)) {
    // A majority on machines that are no longer configured may have later writes, or still be running.
    const bool has_majority = std::cmp_greater_equal(std::ranges::count_if(statuses, has_log), majority);
    const bool spreads_damage = own_status.is_damaged && intact_count > 0;
    const bool may_rebuild =
        are_all_reachable && has_majority && running_count == 0 && !follows_stalled && !spreads_damage;
    return may_rebuild ? EtcdStartAction::kRebuild : EtcdStartAction::kWait;
  }
  if (are_all_reachable && !follows_stalled && running_count < majority) return EtcdStartAction::kStartFromDisk;
  return may_trust_disk && reachable_count >= majority ? EtcdStartAction::kStartFromDisk : EtcdStartAction::kWait;
}

std::string explain_unknown_status(const std::vector<MachineReport>& reports) {
  const auto report = std::ranges::find_if(reports, &MachineReport::is_status_unknown);
  if (report == reports.end()) return {};
  return fmt::format(
      "the supervisor of {0} responds, but has not finished reading its data_directory, which may have writes that "
      "this machine lacks. Check that disk. To continue without it, stop {0}",
      report->name);
}

bool is_creation_requested(const EtcdStatuses& statuses) {
  return std::ranges::any_of(statuses,
                             [](const OptionalStatus& status) { return status && status->has_creation_token; });
}

std::string find_bootstrap_obstacle(const std::vector<MachineReport>& reports) {
  for (const auto& [name, has_etcd_role, status, is_status_unknown] : reports) {
    if (!status.has_data && status.unlisted_name.empty()) continue;
    return fmt::format(
        "the data_directory of {0} has {1}/{1}-etcd, so no empty cluster starts. To keep "
        "that cluster, restore its names and roles in the deployment file, and restart the machines. To give it up, "
        "stop {0} and move {1}/ away",
        name, status.has_data ? name : status.unlisted_name);
  }
  for (const auto& [name, has_etcd_role, status, is_status_unknown] : reports) {
    if (status.worker_file_directory.empty()) continue;
    return fmt::format(
        "{0} has files of jobs in {1}, so no empty cluster starts. To keep that cluster, "
        "restore its names, roles and data_directory in the deployment file, or its etcd data, and restart the "
        "machines. To give it up, stop {0} and move that directory away",
        name, status.worker_file_directory);
  }
  return explain_unknown_status(reports);
}

std::optional<std::string> make_cluster_token(const EtcdStatuses& statuses) {
  std::set<std::string> nonces;
  for (const OptionalStatus& status : statuses) {
    if (!status) return std::nullopt;
    if (!status->bootstrap_nonce) return "etcd-cluster";  // etcd's default, which that supervisor uses.
    if (status->bootstrap_nonce->empty()) return std::nullopt;
    nonces.insert(*status->bootstrap_nonce);
  }
  return fmt::to_string(fmt::join(nonces, "-"));
}

bool has_conflicting_bootstrap(size_t member_index, const EtcdStatuses& statuses) {
  const OptionalStatus& own_status = statuses[member_index];
  if (!own_status || own_status->has_data || own_status->cluster_id == 0) return false;
  return std::ranges::any_of(statuses, [&](const OptionalStatus& status) {
    return status && status->is_running && status->cluster_id != 0 && status->cluster_id != own_status->cluster_id;
  });
}

}  // namespace paulimesh

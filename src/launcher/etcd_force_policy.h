#pragma once

#include <string>
#include <vector>

#include "launcher/etcd_disk.h"
#include "launcher/etcd_start_policy.h"

namespace paulimesh {

// A NAME-etcd that is replaced by a copy gets this suffix and any further text, and then still counts as a disk.
inline constexpr const char* kMovedDiskSuffix = ".compare";

// Returns why `disk` may not start with --force-new-cluster, with the remedy, or an empty string.
//
// No other machine that responds may have a transaction that `disk` lacks. Etcd machines that do not respond count as
// lost. If the deployment file `retires_voters`, those are not lost, so the compared disks must intersect every
// majority. A damaged `disk` may not replace an intact one of its cluster.
std::string find_forced_start_obstacle(const EtcdDiskContents& disk, const std::vector<MachineReport>& reports,
                                       bool retires_voters);

// Returns why `disk` may not be the first to start without the option, with the remedy, or an empty string. No machine
// without the etcd role may have a later transaction of its cluster, or of one that was rebuilt from it.
std::string find_retired_disk_obstacle(const EtcdDiskContents& disk, const std::vector<MachineReport>& reports);

// Returns whether `statuses` have the logs of a majority of the voters of `disk`. An earlier member's log is none.
bool has_voter_majority(const EtcdDiskContents& disk, const EtcdStatuses& statuses);

}  // namespace paulimesh

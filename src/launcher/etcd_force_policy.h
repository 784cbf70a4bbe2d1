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
// majority.
std::string find_forced_start_obstacle(const EtcdDiskContents& disk, const std::vector<MachineReport>& reports,
                                       bool retires_voters);

}  // namespace paulimesh

#pragma once

// Asks the other machines of a deployment for their data, before a start that would ignore it.

#include <chrono>
#include <string>
#include <vector>

#include "launcher/deployment.h"
#include "launcher/etcd_disk.h"
#include "launcher/etcd_start_policy.h"

namespace paulimesh {

// Omits the machines whose supervisors do not respond. Each other one may read its disk for `read_timeout`.
std::vector<MachineReport> fetch_machine_reports(const std::vector<MachineConfig>& machines, const TlsFiles& tls,
                                                 std::chrono::seconds read_timeout);

// Applies find_forced_start_obstacle to the other machines of `deployment`, to the peers that only `disk` lists, and
// to `moved_disk_reports`. Throws InvalidInput if there is an obstacle.
void check_other_disks(const Deployment& deployment, const MachineConfig& machine, const EtcdDiskContents& disk,
                       const std::vector<MachineReport>& moved_disk_reports);

}  // namespace paulimesh

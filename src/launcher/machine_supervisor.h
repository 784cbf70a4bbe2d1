#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "launcher/deployment.h"

namespace paulimesh {

// Lets the empty etcd machines form a cluster, once. Throws InvalidInput, and changes nothing, if `machine` or another
// one that responds has data of a cluster.
void request_cluster_creation(const Deployment& deployment, const MachineConfig& machine);

// Throws InvalidInput if `machine` may not start with --force-new-cluster. Changes nothing.
void check_forced_start(const Deployment& deployment, const MachineConfig& machine);

// Runs the roles of `machine` and restarts them when they exit, until SIGTERM or SIGINT stops them all.
// Processes that an earlier supervisor left running are adopted.
void supervise_machine(const Deployment& deployment, const MachineConfig& machine, bool forces_new_cluster);

// Runs `arguments`, the command line of the supervisor, in the background, unless the machine has a supervisor.
// Returns once the supervisor has loaded its configuration. Throws if a running one has another configuration, or
// if `etcd_program` is unusable.
void spawn_supervisor(const Deployment& deployment, const MachineConfig& machine,
                      const std::vector<std::string>& arguments);

// Stops the supervisor and the daemons of `machine`. The data stays. Throws if one of another directory remains.
void stop_machine(const Deployment& deployment, const MachineConfig& machine);

}  // namespace paulimesh

#pragma once

#include "launcher/deployment.h"

namespace paulimesh {

// Throws InvalidInput if the coordinator or the worker of `machine` would reject its command line. Starts nothing.
void check_daemon_settings(const MachineConfig& machine);

}  // namespace paulimesh

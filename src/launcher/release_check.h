#pragma once

#include <vector>

#include "launcher/managed_process.h"

namespace paulimesh {

// Only workers of the leader's arithmetic version compute. Throws if starting the dead daemons of `processes` as this
// program's release would add a coordinator without any worker of that release, or leave the coordinators of another
// release without any of theirs. The steps of a rolling upgrade pass.
void check_daemon_releases(const std::vector<ManagedProcess>& processes);
// Returns the live coordinators of other releases if no worker of `processes` has another release than this program.
std::vector<ManagedProcess> list_coordinators_without_workers(const std::vector<ManagedProcess>& processes);

}  // namespace paulimesh

#pragma once

// A supervisor binds an abstract Unix socket that is named after its machine. Unlike its lock and its state file, no
// mount or unmount hides that.

#include "launcher/deployment.h"
#include "net/file_descriptor.h"

namespace paulimesh {

// Throws std::runtime_error if another supervisor has the socket.
FileDescriptor bind_supervisor_socket(const MachineConfig& machine);

// Throws std::runtime_error if a supervisor has the socket.
void check_no_hidden_supervisor(const MachineConfig& machine);

}  // namespace paulimesh

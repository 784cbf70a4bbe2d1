#include "launcher/supervisor_socket.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <stdexcept>

#include <fmt/format.h>

#include "launcher/etcd_log.h"

namespace paulimesh {
namespace {

// Containers that share a network can have the same directory, but not the same ports.
sockaddr_un make_supervisor_address(const MachineConfig& machine) {
  const MachinePorts& ports = machine.ports;
  const uint32_t checksum = update_crc32c(0, machine.get_directory().lexically_normal().string() + machine.host);
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  fmt::format_to_n(&address.sun_path[1], sizeof(address.sun_path) - 1, "paulimesh-supervisor-{:08x}-{}-{}-{}", checksum,
                   ports.api, ports.worker, ports.etcd_peer);
  return address;
}

FileDescriptor create_unix_socket() { return FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)); }

[[noreturn]] void throw_hidden_supervisor(const MachineConfig& machine) {
  throw std::runtime_error(
      fmt::format("a supervisor of {} runs, but {} does not list it, as after a change of mounts; restore the mount, "
                  "or send SIGTERM to the supervisor",
                  machine.name, machine.get_directory().string()));
}

}  // namespace

// A sandbox may forbid Unix sockets, which must not prevent a start.
FileDescriptor bind_supervisor_socket(const MachineConfig& machine) {
  const sockaddr_un address = make_supervisor_address(machine);
  FileDescriptor descriptor = create_unix_socket();
  if (bind(descriptor.get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 &&
      errno == EADDRINUSE) {
    throw_hidden_supervisor(machine);
  }
  return descriptor;
}

void check_no_hidden_supervisor(const MachineConfig& machine) {
  const sockaddr_un address = make_supervisor_address(machine);
  if (connect(create_unix_socket().get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0) {
    throw_hidden_supervisor(machine);
  }
}

}  // namespace paulimesh

#include "launcher/port_allocator.h"

#include <netdb.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <numeric>
#include <random>

#include <fmt/format.h>

#include "launcher/files.h"

namespace paulimesh {
namespace {

constexpr uint16_t kFirstPort = 10240;
constexpr uint16_t kEndPort = 32768;
constexpr uint16_t kBlockSize = 16;

bool is_port_free(uint16_t port) {
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_port = htons(port);
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const bool is_free = bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  close(descriptor);
  return is_free;
}

// Returns the first port of each block, in random order. An outgoing connection may take an ephemeral port before
// the daemon binds it, so those blocks come last.
std::vector<uint16_t> list_blocks() {
  uint32_t first_ephemeral_port = kEndPort;
  uint32_t last_ephemeral_port = UINT16_MAX;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >> last_ephemeral_port;
  std::vector<uint16_t> first_ports;
  for (uint16_t port = kFirstPort; port < kEndPort; port += kBlockSize) first_ports.push_back(port);
  std::ranges::shuffle(first_ports, std::mt19937(std::random_device()()));
  std::ranges::partition(first_ports, [&](uint32_t port) {
    return port + kBlockSize <= first_ephemeral_port || port > last_ephemeral_port;
  });
  return first_ports;
}

}  // namespace

std::vector<uint16_t> allocate_ports(size_t port_count, const std::filesystem::path& cluster_directory,
                                     const std::vector<uint16_t>& excluded_ports) {
  // A reservation is a symbolic link from the block's first port to the cluster's directory.
  const std::filesystem::path registry =
      std::filesystem::temp_directory_path() / fmt::format("paulimesh-ports-{}", getuid());
  std::filesystem::create_directories(registry);
  const FileLock lock(registry / "lock");
  lock.acquire_lock();

  std::vector<uint16_t> ports;
  for (const uint16_t first_port : list_blocks()) {
    if (ports.size() >= port_count) break;
    std::vector<uint16_t> block(kBlockSize);
    std::iota(block.begin(), block.end(), first_port);
    const std::filesystem::path reservation = registry / std::to_string(block.front());
    if (std::filesystem::exists(reservation) || !std::ranges::all_of(block, is_port_free)) continue;
    std::filesystem::remove(reservation);
    std::filesystem::create_directory_symlink(cluster_directory, reservation);
    std::ranges::copy_if(block, std::back_inserter(ports),
                         [&](uint16_t port) { return std::ranges::count(excluded_ports, port) == 0; });
  }
  if (ports.size() < port_count) {
    throw std::runtime_error(
        fmt::format("{} ports are required, but only {} from {} to {} are free and not reserved in {}", port_count,
                    ports.size(), kFirstPort, kEndPort - 1, registry.string()));
  }
  ports.resize(port_count);
  return ports;
}

bool is_address_in_use(const std::string& host, uint16_t port) {
  addrinfo* address = nullptr;
  if (getaddrinfo(host.c_str(), std::to_string(port).c_str(), nullptr, &address) != 0) return false;
  const int descriptor = socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int is_enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  const bool is_in_use = bind(descriptor, address->ai_addr, address->ai_addrlen) != 0 && errno == EADDRINUSE;
  close(descriptor);
  freeaddrinfo(address);
  return is_in_use;
}

}  // namespace paulimesh

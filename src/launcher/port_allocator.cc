#include "launcher/port_allocator.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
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

}  // namespace

std::vector<uint16_t> allocate_ports(size_t port_count, const std::filesystem::path& cluster_directory,
                                     const std::vector<uint16_t>& excluded_ports) {
  // A reservation is a symbolic link from the block's first port to the cluster's directory.
  const std::filesystem::path registry =
      std::filesystem::temp_directory_path() / fmt::format("paulimesh-ports-{}", getuid());
  std::filesystem::create_directories(registry);
  const FileLock lock(registry / "lock");
  lock.acquire_lock();

  constexpr size_t kBlockCount = (kEndPort - kFirstPort) / kBlockSize;
  const size_t first_block_index = std::random_device()();
  std::vector<uint16_t> ports;
  for (size_t offset = 0; offset < kBlockCount && ports.size() < port_count; ++offset) {
    std::vector<uint16_t> block(kBlockSize);
    std::iota(block.begin(), block.end(), kFirstPort + (first_block_index + offset) % kBlockCount * kBlockSize);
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

}  // namespace paulimesh

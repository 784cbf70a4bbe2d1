#include "launcher/cluster_host.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <climits>
#include <thread>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "launcher/files.h"
#include "launcher/managed_process.h"

namespace paulimesh {
namespace {

constexpr const char* kHostFileName = "cluster.host";

std::string read_cluster_host(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory / kHostFileName) ? read_text_file(directory / kHostFileName) : "";
}

// The lock of a mapped file outlasts its process while another one, such as `ps`, still refers to that address space.
bool is_locked_by_process(const std::filesystem::path& path) {
  constexpr std::chrono::seconds kReleaseTimeout(3);
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const auto deadline = std::chrono::steady_clock::now() + kReleaseTimeout;
  bool is_locked = false;
  while (!is_locked && flock(descriptor, LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    is_locked = std::chrono::steady_clock::now() >= deadline;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  close(descriptor);
  return is_locked;
}

// The locks of these file systems can be local to each host.
bool is_on_network_file_system(const std::filesystem::path& path) {
  // NFS, Lustre, GPFS, BeeGFS, Ceph, PanFS, CIFS, SMB2, AFS and FUSE.
  constexpr std::array<uint32_t, 10> kTypes = {0x6969,     0x0BD00BD0, 0x47504653, 0x19830326, 0x00C36400,
                                               0xAAD7AAEA, 0xFF534D42, 0xFE534D42, 0x5346414F, 0x65735546};
  struct statfs file_system {};
  return statfs(path.c_str(), &file_system) == 0 &&
         std::ranges::count(kTypes, static_cast<uint32_t>(file_system.f_type)) != 0;
}

}  // namespace

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> buffer{};
  gethostname(buffer.data(), buffer.size() - 1);
  return buffer.data();
}

void record_cluster_host(const std::filesystem::path& directory) {
  if (read_cluster_host(directory) != get_host_name()) write_private_file(directory / kHostFileName, get_host_name());
}

void clear_cluster_host(const std::filesystem::path& directory) { std::filesystem::remove(directory / kHostFileName); }

void check_cluster_host(const nlohmann::ordered_json& document, const std::filesystem::path& directory) {
  bool has_process_id = false;
  bool has_lock = false;
  for (const nlohmann::ordered_json& entry : document.at("processes")) {
    if (entry.at("pid").is_null()) continue;
    if (get_process_state({.pid = entry["pid"], .start_token = entry.at("start_token")}) != ProcessState::kExited)
      return;
    has_process_id = true;
    const std::filesystem::path data_directory = directory / entry.at("name").get<std::string>();
    has_lock = has_lock ||
               is_locked_by_process(entry.at("role") == kEtcdRole ? data_directory / "member/snap/db" : data_directory);
  }
  const std::string host = read_cluster_host(directory);
  // An interrupted `cluster up` may have started daemons on this host without recording them.
  if (has_lock && find_process(std::filesystem::canonical(directory) / "cluster.json").pid == 0) {
    throw InvalidInput(
        fmt::format("--directory: the cluster in {} runs on another host or in another container{}; run "
                    "the command there",
                    directory.string(), host.empty() ? "" : ", named " + host));
  }
  if (has_process_id && !host.empty() && host != get_host_name() && is_on_network_file_system(directory)) {
    throw InvalidInput(
        fmt::format("--directory: the cluster in {} was started on the host {}; run `cluster down` there "
                    "first, or if that host is off, delete {}",
                    directory.string(), host, (directory / kHostFileName).string()));
  }
}

}  // namespace paulimesh

#include "coordinator/metadata/etcd_link_check.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include <fmt/format.h>

#include "coordinator/metadata/etcd_client.h"
#include "net/file_descriptor.h"

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kLinkResponseTimeout{1};
constexpr std::chrono::seconds kSilentSupervisorInterval{10};

}  // namespace

// etcd uses flock if the kernel lacks the other kind of lock.
std::optional<bool> is_etcd_log_locked(const std::filesystem::path& data_directory) {
  std::filesystem::path segment_path;
  std::error_code missing_directory;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory / "member/wal", missing_directory)) {
    if (entry.path().extension() == ".wal") segment_path = std::max(segment_path, entry.path());
  }
  const int descriptor = open(segment_path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const FileDescriptor segment(descriptor);
  struct flock lock {};
  lock.l_type = F_RDLCK;
  const bool has_record_locks = fcntl(descriptor, F_OFD_GETLK, &lock) == 0;
  if (has_record_locks && lock.l_type != F_UNLCK) return true;
  if (flock(descriptor, LOCK_SH | LOCK_NB) != 0) return errno == EWOULDBLOCK ? std::optional(true) : std::nullopt;
  return has_record_locks ? std::optional(false) : std::nullopt;
}

EtcdLinkCheck::EtcdLinkCheck(const ClusterConfig& config) {
  for (const std::filesystem::path& directory : config.etcd_directories) members_.push_back({.directory = directory});
  for (const std::string& url : config.etcd_status_endpoints) {
    members_.push_back(
        {.supervisor = supervisors_.emplace_back(std::make_shared<HttpClient>(std::vector{url}, config.tls, ""))});
  }
}

std::optional<bool> EtcdLinkCheck::are_files_linked(Member& member) {
  if (!member.supervisor) return is_etcd_log_locked(member.directory);
  const Clock::time_point start_time = Clock::now();
  if (start_time < member.next_request_time) return std::nullopt;
  try {
    const int status = member.supervisor->send_request({.target = kEtcdLinksPath}, kLinkResponseTimeout).status;
    if (status == 200 || status == kEtcdUnlinkedStatus) return status == 200;
  } catch (const HttpUnavailable&) {
    if (Clock::now() >= start_time + kLinkResponseTimeout)
      member.next_request_time = Clock::now() + kSilentSupervisorInterval;
  }
  return std::nullopt;
}

void EtcdLinkCheck::check_majority() {
  const size_t majority = members_.size() / 2 + 1;
  size_t linked_count = 0;
  size_t unlinked_count = 0;
  for (size_t index = 0; index < members_.size() && linked_count < majority; ++index) {
    const std::optional<bool> is_linked = are_files_linked(members_[index]);
    if (is_linked == true) std::swap(members_[linked_count++], members_[index]);
    if (is_linked == false) ++unlinked_count;
  }
  if (unlinked_count > 0 && members_.size() - unlinked_count < majority) {
    throw EtcdError(fmt::format(
        "{} of {} etcd members do not run on the files in their data directories, as after a move or a deletion",
        unlinked_count, members_.size()));
  }
}

void EtcdLinkCheck::shut_down() {
  for (const std::shared_ptr<HttpClient>& supervisor : supervisors_) supervisor->shut_down();
}

}  // namespace paulimesh

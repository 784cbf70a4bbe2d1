#include "launcher/worker_file_links.h"

#include <fcntl.h>
#include <unistd.h>

#include <ctime>
#include <system_error>
#include <vector>

#include "net/file_descriptor.h"
#include "storage/locked_directory.h"

namespace paulimesh {
namespace {

// A file that a worker has deleted cannot be told from the first one of a recursive deletion.
constexpr std::chrono::seconds kDeletedLinkRetention{30};
constexpr int kScanIntervalFactor = 20;

std::chrono::nanoseconds read_thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Returns the paths of the complete data files, relative to `directory`.
std::vector<std::filesystem::path> list_worker_files(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  for (const auto& daemon : std::filesystem::directory_iterator(directory)) {
    const std::filesystem::path name = daemon.path().filename();
    if (!name.native().starts_with("worker-") || daemon.is_symlink()) continue;
    std::error_code missing_directory;
    for (const auto& file : std::filesystem::directory_iterator(daemon.path() / "files", missing_directory)) {
      if (!file.path().filename().native().starts_with('_')) paths.push_back(name / "files" / file.path().filename());
    }
  }
  return paths;
}

}  // namespace

void WorkerFileLinks::update_links(const std::filesystem::path& cluster_directory,
                                   const std::filesystem::path& link_directory,
                                   std::set<std::filesystem::path>& changed_directories) {
  const Clock::time_point now = Clock::now();
  if (now < next_scan_time_) return;
  const std::chrono::nanoseconds start_thread_time = read_thread_time();
  const std::vector<std::filesystem::path> linked_paths = list_worker_files(link_directory);
  std::set<std::filesystem::path> unmatched_paths(linked_paths.begin(), linked_paths.end());
  for (const std::filesystem::path& path : list_worker_files(cluster_directory)) {
    if (unmatched_paths.erase(path) > 0) continue;
    const std::filesystem::path directory = (link_directory / path).parent_path();
    std::filesystem::create_directories(directory);
    // It fails if the file has been deleted, or if the worker has its own file system.
    if (link((cluster_directory / path).c_str(), (link_directory / path).c_str()) == 0)
      changed_directories.insert({directory, directory.parent_path(), link_directory});
  }
  std::erase_if(deletion_times_, [&](const auto& entry) { return !unmatched_paths.contains(entry.first); });
  for (const std::filesystem::path& path : unmatched_paths) deletion_times_.try_emplace(path, now);
  remove_expired_links(link_directory);
  next_scan_time_ = now + kScanIntervalFactor * (read_thread_time() - start_thread_time);
}

// On a disk that is nearly full, the next save may need the space at once.
void WorkerFileLinks::remove_expired_links(const std::filesystem::path& link_directory) {
  std::error_code removed_link;  // By another coordinator.
  uint64_t retained_bytes = 0;
  for (const auto& [path, time] : deletion_times_) {
    const uint64_t file_bytes = std::filesystem::file_size(link_directory / path, removed_link);
    if (!removed_link) retained_bytes += file_bytes;
  }
  if (retained_bytes == 0) return;
  const int descriptor = open(link_directory.c_str(), O_PATH | O_CLOEXEC);
  const bool lacks_space = get_usable_bytes(FileDescriptor(descriptor).get_value()) < retained_bytes;
  for (const auto& [path, time] : deletion_times_) {
    if (lacks_space || Clock::now() > time + kDeletedLinkRetention) std::filesystem::remove(link_directory / path);
  }
}

}  // namespace paulimesh

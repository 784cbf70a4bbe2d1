#include "launcher/creation_token.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdint>
#include <ctime>
#include <fstream>
#include <string>
#include <tuple>

#include <fmt/format.h>

#include "launcher/files.h"
#include "launcher/process.h"

namespace paulimesh {
namespace {

constexpr int kCreationTokenVersion = 1;

std::filesystem::path get_creation_token_path(const std::filesystem::path& etcd_directory) {
  return std::filesystem::absolute(etcd_directory) / "creation-token";
}

int64_t read_seconds_since_boot() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return time.tv_sec;
}

}  // namespace

void write_creation_token(const std::filesystem::path& etcd_directory) {
  const std::filesystem::path token_path = get_creation_token_path(etcd_directory);
  std::filesystem::path existing_directory = token_path.parent_path();
  while (!std::filesystem::exists(existing_directory)) existing_directory = existing_directory.parent_path();
  write_private_file(token_path,
                     fmt::format("{} {} {}\n", kCreationTokenVersion, get_boot_id(), read_seconds_since_boot()));
  struct stat status {};
  if (geteuid() != 0 || stat(existing_directory.c_str(), &status) != 0) return;
  for (std::filesystem::path path = token_path; path != existing_directory; path = path.parent_path()) {
    std::ignore = lchown(path.c_str(), status.st_uid, status.st_gid);
  }
}

void renew_creation_token(const std::filesystem::path& etcd_directory) {
  if (std::filesystem::exists(get_creation_token_path(etcd_directory))) write_creation_token(etcd_directory);
}

bool has_valid_creation_token(const std::filesystem::path& etcd_directory, std::chrono::seconds lifetime) {
  int version = 0;
  std::string boot_id;
  int64_t write_seconds = 0;
  std::ifstream(get_creation_token_path(etcd_directory)) >> version >> boot_id >> write_seconds;
  return version == kCreationTokenVersion && boot_id == get_boot_id() &&
         write_seconds > read_seconds_since_boot() - lifetime.count();
}

void remove_creation_token(const std::filesystem::path& etcd_directory) {
  std::filesystem::remove(get_creation_token_path(etcd_directory));
}

}  // namespace paulimesh

#include "launcher/etcd_version.h"

#include <cstdio>
#include <system_error>
#include <utility>

#include <fmt/format.h>

#include "circuit/model/text.h"
#include "launcher/files.h"
#include "launcher/process.h"

namespace paulimesh {
namespace {

[[noreturn]] void throw_unusable(const std::string& reason) {
  throw std::runtime_error(
      fmt::format("{}. A cluster needs etcd 3.4 or later: run `conda install -c conda-forge etcd` or `apt install "
                  "etcd-server`, or give its path as --etcd-program or etcd_program",
                  reason));
}

std::string read_version_text(const std::string& program, const std::filesystem::path& output_path) {
  constexpr std::chrono::seconds kExitTimeout(30);
  std::filesystem::remove(output_path);
  ProcessHandle process;
  try {
    process = spawn_process({program, "--version"}, output_path);
  } catch (const std::system_error& error) {
    throw_unusable(error.what());
  }
  if (!wait_for_exit({process}, kExitTimeout)) terminate_processes({process}, {});
  return read_text_file(output_path);
}

}  // namespace

std::vector<std::string> query_etcd_options(const std::string& program, const std::filesystem::path& output_path) {
  const std::string text = read_version_text(program, output_path);
  std::pair<int, int> version;
  const size_t start = std::min(text.find("etcd Version:"), text.size());
  if (std::sscanf(text.c_str() + start, "etcd Version: %d.%d", &version.first, &version.second) != 2) {
    throw_unusable(fmt::format("`{} --version` printed {}", program, quote_text(text)));
  }
  // Earlier versions have no learners.
  if (version < std::pair(3, 4))
    throw_unusable(fmt::format("{} is etcd {}.{}", program, version.first, version.second));
  // The CA authenticates peers. Matching source addresses to names would need reverse DNS.
  if (version >= std::pair(3, 6)) return {"--peer-skip-client-san-verification=true"};
  return {"--experimental-peer-skip-client-san-verification=true", "--snapshot-count=10000"};
}

}  // namespace paulimesh

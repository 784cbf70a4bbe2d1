#include "launcher/etcd_version.h"

#include <array>
#include <cstdio>
#include <system_error>

#include <fmt/format.h>

#include "circuit/model/text.h"
#include "launcher/process.h"

namespace paulimesh {
namespace {

using Version = std::array<int, 3>;

[[noreturn]] void throw_unusable(const std::string& reason) {
  throw std::runtime_error(fmt::format(
      "{}. A cluster needs etcd 3.4 from 3.4.22, or 3.5 from 3.5.6: earlier releases, such as conda-forge's 3.4.16, "
      "can "
      "lose data, and 3.6 and later are untested. Run `apt install etcd-server`. Without root, run `apt-get download "
      "etcd-server && dpkg -x etcd-server_*.deb etcd`, or unpack the latest 3.5 release from "
      "https://github.com/etcd-io/etcd/releases, and "
      "give the path of etcd as --etcd-program or etcd_program",
      reason));
}

std::string read_version_text(const std::string& program, const std::filesystem::path& output_path) {
  try {
    return query_version_text(program, output_path);
  } catch (const std::system_error& error) {
    throw_unusable(error.what());
  }
}

}  // namespace

std::vector<std::string> query_etcd_options(const std::string& program, const std::filesystem::path& output_path) {
  const std::string text = read_version_text(program, output_path);
  Version version{};
  auto& [major, minor, patch] = version;
  const size_t start = std::min(text.find("etcd Version:"), text.size());
  if (std::sscanf(text.c_str() + start, "etcd Version: %d.%d.%d", &major, &minor, &patch) != 3) {
    throw_unusable(fmt::format("`{} --version` printed {}", program, quote_text(text)));
  }
  // These are the minimum versions that etcd's CHANGELOG/README.md recommends for production. The launcher reads
  // etcd's files, whose formats change with the minor version.
  if (version < Version{3, 4, 22} || (version >= Version{3, 5, 0} && version < Version{3, 5, 6}) ||
      version >= Version{3, 6, 0}) {
    throw_unusable(fmt::format("{} is etcd {}", program, fmt::join(version, ".")));
  }
  // The CA authenticates peers. Matching source addresses to names would need reverse DNS.
  return {"--experimental-peer-skip-client-san-verification=true", "--snapshot-count=1000"};
}

}  // namespace paulimesh

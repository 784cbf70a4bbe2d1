#include "http/cluster_config.h"

#include <algorithm>
#include <fstream>
#include <iterator>
#include <regex>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "circuit/model/job.h"

namespace paulimesh {
namespace {

void check_fields(const std::filesystem::path& path, const nlohmann::json& object,
                  std::initializer_list<std::string_view> names) {
  for (const auto& [name, value] : object.get_ref<const nlohmann::json::object_t&>()) {
    if (std::ranges::count(names, name) == 0) {
      throw InvalidInput(
          fmt::format("{}: unknown field {:?}; the fields here are {}", path.string(), name, fmt::join(names, ", ")));
    }
  }
}

std::vector<std::filesystem::path> list_etcd_directories(const nlohmann::json& document) {
  std::vector<std::filesystem::path> directories;
  for (const nlohmann::json& process : document.value("processes", nlohmann::json::array())) {
    if (process.value("role", "") == "etcd") directories.emplace_back(process.at("data_directory").get<std::string>());
  }
  return directories;
}

std::string read_token(const std::filesystem::path& path, const nlohmann::json& document) {
  if (!document.contains("token_file")) return document.value("token", "");
  const std::filesystem::path token_path = path.parent_path() / document.at("token_file").get<std::string>();
  std::ifstream input(token_path, std::ios::binary);
  if (!input) throw InvalidInput(fmt::format("{}: cannot open token_file {}", path.string(), token_path.string()));
  return {std::istreambuf_iterator<char>(input), {}};
}

}  // namespace

ClusterConfig read_cluster_config(const std::filesystem::path& path) {
  std::ifstream input(path);
  if (!input) {
    throw InvalidInput(fmt::format("{}: cannot open the cluster configuration", path.string()));
  }
  try {
    const nlohmann::json document = nlohmann::json::parse(input);
    if (const int version = document.value("version", 1); version != 1) {
      throw InvalidInput(fmt::format("{}: version is {}, expected 1", path.string(), version));
    }
    const nlohmann::json tls = document.value("tls", nlohmann::json::object());
    check_fields(path, document,
                 {"version", "coordinators", "etcd_endpoints", "etcd_status_endpoints", "tls", "token", "token_file",
                  "processes", "launcher"});
    check_fields(path, tls, {"ca_file", "certificate_file", "key_file"});
    const auto resolve_path = [&](const char* field) {
      return tls.contains(field) ? path.parent_path() / tls.at(field).get<std::string>() : std::filesystem::path();
    };
    return {.coordinators = document.at("coordinators").get<std::vector<std::string>>(),
            .etcd_endpoints = document.value("etcd_endpoints", std::vector<std::string>()),
            .tls = {resolve_path("ca_file"), resolve_path("certificate_file"), resolve_path("key_file")},
            .token = read_token(path, document),
            .etcd_status_endpoints = document.value("etcd_status_endpoints", std::vector<std::string>()),
            .etcd_directories = list_etcd_directories(document)};
  } catch (const nlohmann::json::exception& error) {
    throw InvalidInput(fmt::format("{}: invalid cluster configuration: {}", path.string(), error.what()));
  }
}

Endpoint parse_endpoint(std::string_view url) {
  static const std::regex url_pattern(R"(http(s?)://(?:\[([0-9a-fA-F:.]+)\]|([\w.-]+)):(\d{1,5})/?)");
  constexpr size_t kMaxUrlLength = 300;
  std::match_results<std::string_view::const_iterator> match;
  if (url.size() > kMaxUrlLength || !std::regex_match(url.begin(), url.end(), match, url_pattern) ||
      std::stoi(match[4]) > UINT16_MAX) {
    throw InvalidInput(fmt::format("invalid URL '{}': expected http://HOST:PORT or https://HOST:PORT", url));
  }
  return {.uses_tls = match[1].length() > 0,
          .host = match[2].matched ? match[2] : match[3],
          .port = static_cast<uint16_t>(std::stoi(match[4]))};
}

}  // namespace paulimesh

#pragma once

// etcd's v3 API through its JSON gateway.

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include <nlohmann/json.hpp>

#include "http/http_client.h"

namespace paulimesh {

// A write that ends with this error may or may not have been applied.
class EtcdError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct EtcdEntry {
  std::string key;
  std::string value;
  int64_t create_revision = 0;
  int64_t lease = 0;
};

// Thread-safe. Reads are linearizable. Methods throw EtcdError.
class EtcdClient {
 public:
  // A member that is silent for `timeout` is skipped.
  EtcdClient(const ClusterConfig& config, std::chrono::milliseconds timeout);

  // Posts `request` to /v3/`method`, on each member in turn until one succeeds.
  nlohmann::json call_method(std::string_view method, const nlohmann::json& request);
  std::optional<EtcdEntry> read_entry(std::string_view key);
  // Reads in pages, in the order of the keys, and repeats a page that fails until `is_cancelled` returns true.
  void read_prefix(std::string_view prefix, const std::function<void(std::vector<EtcdEntry> page)>& visit_page,
                   const std::function<bool()>& is_cancelled, bool keys_only = false);
  void shut_down() { client_.shut_down(); }

 private:
  std::vector<std::string> urls_;
  HttpClient client_;
  std::chrono::milliseconds timeout_;
};

// The gateway encodes bytes in Base64 and 64-bit integers as strings, and omits fields that have their default value.
std::string encode_base64(std::string_view bytes);
int64_t get_etcd_integer(const nlohmann::json& object, const char* field);
// Returns the first entry of a range response.
std::optional<EtcdEntry> parse_first_entry(const nlohmann::json& range_response);

}  // namespace paulimesh

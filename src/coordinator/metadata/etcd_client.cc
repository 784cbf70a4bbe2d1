#include "coordinator/metadata/etcd_client.h"

#include <algorithm>
#include <thread>

#include <fmt/format.h>
#include <openssl/evp.h>

namespace paulimesh {
namespace {

constexpr size_t kMaxPageEntryCount = 2000;
constexpr size_t kInitialPageEntryCount = 64;
constexpr size_t kTargetPageBytes = size_t{2} << 20;
constexpr std::chrono::milliseconds kRetryDelay{100};

std::string decode_base64(const std::string& text) {
  std::string bytes(text.size() / 4 * 3, '\0');
  if (EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size())) < 0) {
    throw EtcdError("etcd returned invalid Base64");
  }
  bytes.resize(bytes.size() - (text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0));
  return bytes;
}

EtcdEntry parse_entry(const nlohmann::json& entry) {
  return {decode_base64(entry.at("key")), decode_base64(entry.value("value", "")),
          get_etcd_integer(entry, "create_revision"), get_etcd_integer(entry, "lease")};
}

}  // namespace

std::string encode_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()), static_cast<int>(bytes.size())));
  return text;
}

int64_t get_etcd_integer(const nlohmann::json& object, const char* field) {
  return std::stoll(object.value(field, "0"));
}

std::optional<EtcdEntry> parse_first_entry(const nlohmann::json& range_response) {
  if (!range_response.contains("kvs")) return std::nullopt;
  return parse_entry(range_response.at("kvs").at(0));
}

EtcdClient::EtcdClient(const ClusterConfig& config, std::chrono::milliseconds timeout)
    : urls_(config.etcd_endpoints), client_(urls_, config.tls, ""), timeout_(timeout) {}

nlohmann::json EtcdClient::call_method(std::string_view method, const nlohmann::json& request) {
  // With this header a member that has no leader fails at once.
  const HttpRequest http_request{
      "POST", fmt::format("/v3/{}", method), request.dump(), {{"grpc-metadata-hasleader", "true"}}};
  std::string message;
  for (size_t count = 0; count < urls_.size(); ++count) {
    try {
      const HttpResponse response = client_.send_request(http_request, timeout_);
      nlohmann::json body = nlohmann::json::parse(response.body, nullptr, false);
      if (response.status == 200 && body.is_object() && !body.contains("error")) return body;
      message = body.is_object() && body.contains("message") ? body.value("message", "") : response.body;
      if (response.status == 503) break;
    } catch (const HttpUnavailable& error) {
      message = error.what();
      break;
    }
    const size_t index = std::ranges::find(urls_, client_.get_preferred_url()) - urls_.begin();
    client_.set_preferred_url(urls_[(index + 1) % urls_.size()]);
  }
  throw EtcdError(message);
}

std::optional<EtcdEntry> EtcdClient::read_entry(std::string_view key) {
  return parse_first_entry(call_method("kv/range", {{"key", encode_base64(key)}}));
}

void EtcdClient::read_prefix(std::string_view prefix, const std::function<void(std::vector<EtcdEntry>)>& visit_page,
                             const std::function<bool()>& is_cancelled, bool keys_only) {
  std::string start_key(prefix);
  std::string end_key(prefix);
  ++end_key.back();
  size_t limit = kInitialPageEntryCount;
  for (bool has_more = true; has_more;) {
    if (is_cancelled()) throw EtcdError(fmt::format("reading {} was cancelled", prefix));
    nlohmann::json response;
    try {
      response = call_method("kv/range", {{"key", encode_base64(start_key)},
                                          {"range_end", encode_base64(end_key)},
                                          {"limit", limit},
                                          {"keys_only", keys_only}});
    } catch (const EtcdError&) {
      // The page may have exceeded the gateway's message size.
      limit = std::max<size_t>(1, limit / 4);
      std::this_thread::sleep_for(kRetryDelay);
      continue;
    }
    if (!response.contains("kvs")) return;
    has_more = response.value("more", false);
    std::vector<EtcdEntry> page;
    size_t byte_count = 1;
    for (const nlohmann::json& entry : response.at("kvs"))
      byte_count += page.emplace_back(parse_entry(entry)).value.size();
    start_key = page.back().key + '\0';
    limit = std::clamp<size_t>(kTargetPageBytes * page.size() / byte_count, 1, std::min(4 * limit, kMaxPageEntryCount));
    visit_page(std::move(page));
  }
}

}  // namespace paulimesh

#pragma once

// etcd's v3 API through its JSON gateway.

#include <chrono>
#include <cstdint>
#include <functional>
#include <future>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/base64.h"
#include "http/http_client.h"
#include "logging/mutex.h"

namespace paulimesh {

// A write that ends with this error may or may not have been applied.
class EtcdError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;

  [[nodiscard]] bool has_text(std::string_view text) const {
    return std::string_view(what()).find(text) != std::string_view::npos;
  }
  // Returns whether the request exceeds a limit of etcd or its gateway, so that a repetition cannot succeed.
  [[nodiscard]] bool is_permanent() const {
    return has_text("request is too large") || has_text("too many operations") || has_text("message larger than max");
  }
};

struct EtcdEntry {
  std::string key;
  std::string value;
  int64_t create_revision = 0;
  int64_t mod_revision = 0;
  int64_t lease = 0;
  bool is_damaged = false;  // No member has an intact copy.
  bool operator==(const EtcdEntry&) const = default;
};

// Thread-safe. Reads of keys are linearizable; a member list is that of the member that responds. Methods throw
// EtcdError.
class EtcdClient {
 public:
  using Clock = std::chrono::steady_clock;
  using ResponseFilter = std::function<bool(const nlohmann::json& response)>;

  // A member that is silent cannot be told from one whose disk is slow. So after each `retry_interval` a request is
  // also sent to the next member, while the earlier tries stay open, and the first response counts.
  EtcdClient(const ClusterConfig& config, std::chrono::milliseconds retry_interval);
  ~EtcdClient();
  EtcdClient(const EtcdClient&) = delete;
  EtcdClient& operator=(const EtcdClient&) = delete;

  // Posts `request`, which must be idempotent, to /v3/`method`. A response for which `is_plausible` returns false
  // counts only if no member gives a better one. It is called from other threads, also after this method has returned.
  nlohmann::json call_method(std::string_view method, const nlohmann::json& request, ResponseFilter is_plausible = {});
  // Posts `request` to all members. Returns at least one response, without waiting long for a silent member.
  std::vector<nlohmann::json> call_all_members(std::string_view method, const nlohmann::json& request,
                                               bool includes_excluded = false);
  // Posts `request` to one member after the other, and skips those that are silent or have not caught up.
  void call_members_in_turn(std::string_view method, const nlohmann::json& request);
  // Writes `entry.value` on all members, unless the key has changed since `entry.mod_revision`.
  void rewrite_entry(const EtcdEntry& entry);

  // Treats the later responses of the member with `member_id` as errors. Returns false if it is excluded already.
  bool exclude_member(const std::string& member_id);
  // The lower of the last two successful tries' durations, which a single stall does not raise.
  [[nodiscard]] Clock::duration get_sustained_latency() const;
  [[nodiscard]] size_t get_endpoint_count() const { return clients_.size(); }
  void shut_down();

 private:
  struct Call;

  void start_try(const std::shared_ptr<Call>& call, size_t member_index) PAULIMESH_REQUIRES(mutex_);
  void run_try(Call& call, size_t member_index) PAULIMESH_EXCLUDES(mutex_);

  const std::chrono::milliseconds retry_interval_;
  std::vector<std::unique_ptr<HttpClient>> clients_;  // One for each member.
  mutable Mutex mutex_;
  size_t preferred_index_ PAULIMESH_GUARDED_BY(mutex_) = 0;
  // For each member, the start of the first try since its last response.
  std::vector<std::optional<Clock::time_point>> silent_since_ PAULIMESH_GUARDED_BY(mutex_);
  std::set<std::string> excluded_member_ids_ PAULIMESH_GUARDED_BY(mutex_);
  Clock::duration last_latency_ PAULIMESH_GUARDED_BY(mutex_){};
  Clock::duration sustained_latency_ PAULIMESH_GUARDED_BY(mutex_){};
  std::list<std::future<void>> tries_ PAULIMESH_GUARDED_BY(mutex_);  // Last, so that they end before the other members.
};

// The gateway encodes bytes in Base64 and 64-bit integers as strings, and omits fields that have their default value.
int64_t get_etcd_integer(const nlohmann::json& object, const char* field);
std::string get_member_id(const nlohmann::json& response);
std::vector<EtcdEntry> parse_entries(const nlohmann::json& range_response);
std::optional<EtcdEntry> parse_first_entry(const nlohmann::json& range_response);
nlohmann::json make_put_operation(const std::string& key, std::string_view value);
nlohmann::json make_range_operation(const char* operation, const std::string& key);
// Adds a put of `entry`, and the condition that its key's last change is `entry.mod_revision`, or 0 if it is absent.
void add_conditional_put(nlohmann::json& transaction, const EtcdEntry& entry);

}  // namespace paulimesh

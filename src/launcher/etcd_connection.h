#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "coordinator/metadata/transaction_history.h"
#include "http/http_client.h"

namespace paulimesh {

struct ListedMember {
  uint64_t id = 0;
  std::string name{};  // Empty until the member has started.
  std::string peer_url{};
  std::vector<std::string> client_urls{};
  bool is_learner = false;
  bool operator==(const ListedMember&) const = default;
};

// What a member has applied when it answers a linearizable read, which only a voter with a quorum does.
struct QuorumState {
  uint64_t cluster_id = 0;
  uint64_t member_id = 0;
  int64_t revision = 0;
  StoreHistory history{};
};

// The supervisor's requests to one etcd member. Thread-safe. A request that fails returns no value.
class EtcdConnection {
 public:
  // Longer than etcd's own limit of 10 s, since a write waits for the slowest disk of its quorum.
  static constexpr std::chrono::milliseconds kLongTimeout{12'000};

  EtcdConnection(const std::string& url, const TlsFiles& tls) : client_({url}, tls, "") {}

  std::optional<nlohmann::json> call_method(const std::string& method, const nlohmann::json& request,
                                            std::chrono::milliseconds timeout = kLongTimeout);
  std::optional<QuorumState> read_quorum_state(std::chrono::milliseconds timeout);
  // A listing is as current as the member's last linearizable read.
  std::optional<std::vector<ListedMember>> list_members();
  // Adds or removes a member, and returns the new listing. Raft drops a change that it receives while another one is
  // pending, and etcd then never responds. So the request also fails soon after the listing differs from `members`.
  // As after a timeout, the change may still be committed.
  std::optional<std::vector<ListedMember>> change_membership(const std::string& method, const nlohmann::json& request,
                                                             const std::vector<ListedMember>& members);
  // Returns whether a quorum has committed a new log entry, which has no effect.
  bool append_log_entry();
  void shut_down() { client_.shut_down(); }

 private:
  std::optional<nlohmann::json> send_request(const std::string& method, const nlohmann::json& request,
                                             std::chrono::milliseconds timeout,
                                             std::function<void()> check_cancellation);

  HttpClient client_;
};

std::vector<ListedMember> parse_listed_members(const nlohmann::json& response);

// Returns whether a server with a certificate of the cluster answers at one of the member's URLs.
bool is_member_responding(const ListedMember& member, const TlsFiles& tls);

}  // namespace paulimesh

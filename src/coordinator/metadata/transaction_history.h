#pragma once

// Identifies the writes that an etcd database holds. Every confirmed write is a transaction of a leader, and each
// leader records its predecessor's last one. That shows whether a database has all writes of another, also after etcd
// has compacted its revisions.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

namespace paulimesh {

inline constexpr const char* kHistoryKey = "paulimesh/history";

struct TransactionId {
  int64_t leader_revision = 0;
  uint64_t count = 0;
  // Random, since two databases that have diverged use the same revisions. Empty before version 0.4.0.
  std::string leader_nonce{};
  bool operator==(const TransactionId&) const = default;
};

struct StoreHistory {
  std::string store_id{};                          // Empty if unknown.
  std::vector<TransactionId> last_transactions{};  // One for each of the latest leaders, in their order.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TransactionId, leader_revision, count, leader_nonce)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoreHistory, store_id, last_transactions)

// Returns the value of kTransactionKey.
std::string encode_transaction_id(const TransactionId& id);

// Returns no value if `value` is empty or damaged.
std::optional<TransactionId> parse_transaction_id(std::string_view value);

// Returns the value of kHistoryKey that a leader writes with its first transaction, from the two values that it found.
std::string extend_history(std::string_view history_value, std::string_view transaction_value,
                           const std::string& leader_nonce);

// Takes the values of kClusterKey, kHistoryKey and kTransactionKey, and ignores those that are empty or damaged.
StoreHistory parse_store_history(std::string_view cluster_value, std::string_view history_value,
                                 std::string_view transaction_value);

// A request for kv/txn that reads those three keys at one revision.
nlohmann::json make_history_request();
StoreHistory parse_history_response(const nlohmann::json& response);

enum class Inclusion : uint8_t { kMissing, kUnknown, kIncluded };

// Returns whether the database with `history` has all transactions of the one with `other`. A transaction that
// precedes a history of the maximum length is kMissing, since the entry that contradicted it may have been dropped.
Inclusion check_inclusion(const StoreHistory& history, const StoreHistory& other);

// Returns true if each database has a transaction that the other lacks.
bool have_diverged(const StoreHistory& first, const StoreHistory& second);

}  // namespace paulimesh

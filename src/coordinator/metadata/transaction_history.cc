#include "coordinator/metadata/transaction_history.h"

#include <algorithm>
#include <sstream>

#include <fmt/format.h>

#include "coordinator/metadata/etcd_client.h"
#include "coordinator/metadata/record_checksum.h"
#include "coordinator/metadata/records.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxHistoryLeaderCount = 500;

nlohmann::json parse_intact_object(std::string_view key, std::string_view value) {
  nlohmann::json record = nlohmann::json::parse(value, nullptr, false);
  return record.is_object() && is_intact_value(key, value) ? record : nlohmann::json::object();
}

}  // namespace

std::string encode_transaction_id(const TransactionId& id) {
  return append_checksum(
      kTransactionKey, fmt::format(R"({{"id":"{}.{}","nonce":"{}"}})", id.leader_revision, id.count, id.leader_nonce));
}

std::optional<TransactionId> parse_transaction_id(std::string_view value) {
  const nlohmann::json record = parse_intact_object(kTransactionKey, value);
  // Version 0.2.0 wrote the id as plain text.
  std::istringstream text(record.value("id", std::string(value)));
  TransactionId id{.leader_nonce = record.value("nonce", "")};
  char separator = 0;
  if (!(text >> id.leader_revision >> separator >> id.count) || separator != '.') return std::nullopt;
  return id;
}

std::string extend_history(std::string_view history_value, std::string_view transaction_value,
                           const std::string& leader_nonce) {
  std::vector<TransactionId> ids = parse_store_history("", history_value, transaction_value).last_transactions;
  if (ids.size() > kMaxHistoryLeaderCount) ids.erase(ids.begin(), ids.end() - kMaxHistoryLeaderCount);
  const nlohmann::json record = {{"version", 1}, {"nonce", leader_nonce}, {"last_transactions", ids}};
  return append_checksum(kHistoryKey, record.dump());
}

StoreHistory parse_store_history(std::string_view cluster_value, std::string_view history_value,
                                 std::string_view transaction_value) {
  StoreHistory history{.store_id = parse_intact_object(kClusterKey, cluster_value).value("store_id", "")};
  const std::optional<TransactionId> last_id = parse_transaction_id(transaction_value);
  if (!last_id) return history;
  // The record lacks a leader unless the last one wrote it.
  const nlohmann::json record = parse_intact_object(kHistoryKey, history_value);
  if (has_checksum(kHistoryKey, history_value) && !record.empty() && record.at("nonce") == last_id->leader_nonce) {
    record.at("last_transactions").get_to(history.last_transactions);
  }
  history.last_transactions.push_back(*last_id);
  return history;
}

nlohmann::json make_history_request() {
  nlohmann::json transaction;
  for (const char* key : {kClusterKey, kHistoryKey, kTransactionKey}) {
    transaction["success"].push_back(make_range_operation("request_range", key));
  }
  return transaction;
}

StoreHistory parse_history_response(const nlohmann::json& response) {
  const auto get_value = [&](size_t index) {
    return parse_first_entry(response.at("responses").at(index).at("response_range")).value_or(EtcdEntry{}).value;
  };
  return parse_store_history(get_value(0), get_value(1), get_value(2));
}

Inclusion check_inclusion(const StoreHistory& history, const StoreHistory& other) {
  if (!history.store_id.empty() && !other.store_id.empty() && history.store_id != other.store_id) {
    return Inclusion::kMissing;
  }
  const std::vector<TransactionId>& ids = history.last_transactions;
  if (ids.empty() || other.last_transactions.empty()) return Inclusion::kUnknown;
  const TransactionId& other_id = other.last_transactions.back();
  const auto same_leader = std::ranges::find_if(ids, [&](const TransactionId& id) {
    return id.leader_revision == other_id.leader_revision && id.leader_nonce == other_id.leader_nonce;
  });
  if (same_leader != ids.end())
    return same_leader->count >= other_id.count ? Inclusion::kIncluded : Inclusion::kMissing;
  const bool may_be_truncated = ids.size() > kMaxHistoryLeaderCount;
  const bool precedes_history = other_id.leader_revision < ids.front().leader_revision;
  return precedes_history && !may_be_truncated ? Inclusion::kUnknown : Inclusion::kMissing;
}

bool have_diverged(const StoreHistory& first, const StoreHistory& second) {
  return check_inclusion(first, second) == Inclusion::kMissing && check_inclusion(second, first) == Inclusion::kMissing;
}

}  // namespace paulimesh

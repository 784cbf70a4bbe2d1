#include "coordinator/state/accounts.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/sha256.h"
#include "circuit/model/text.h"
#include "coordinator/state/request_error.h"
#include "logging/control_characters.h"
#include "logging/json_text.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

constexpr std::string_view kSecretPrefix = "pm_";
constexpr size_t kSecretByteCount = 32;
constexpr size_t kTokenIdLength = 12;

void check_token_format(std::string_view token) {
  if (token.starts_with(kSecretPrefix) && token.size() == kSecretPrefix.size() + 2 * kSecretByteCount &&
      token.find_first_not_of("0123456789abcdef", kSecretPrefix.size()) == std::string_view::npos) {
    return;
  }
  throw InvalidInput(fmt::format("token: expected '{}' and {} random hexadecimal digits in lowercase", kSecretPrefix,
                                 2 * kSecretByteCount));
}

}  // namespace

void check_label(std::string_view field, const std::string& label) {
  constexpr size_t kMaxLabelBytes = 64;
  const bool is_utf8 = nlohmann::json::parse(dump_json(label)) == label;
  if (label.empty() || label.size() > kMaxLabelBytes || has_control_character(label) || !is_utf8) {
    throw InvalidInput(fmt::format("{}: expected 1 to {} bytes of UTF-8 without control characters, got {}", field,
                                   kMaxLabelBytes, quote_text(label)));
  }
}

std::string generate_token() { return std::string(kSecretPrefix) + generate_random_id(kSecretByteCount); }

TokenRecord add_token(ClusterState& state, const std::string& user, const std::string& token) {
  check_label("user", user);
  if (user == kAdministratorName) {
    throw InvalidInput(fmt::format("user: '{}' is reserved for the administrator's own jobs", user));
  }
  check_token_format(token);
  const std::string sha256 = compute_sha256(token);
  if (state.revoked_token_digests.contains(sha256)) {
    throw RequestError(RequestErrorKind::kConflict, "token: it has been revoked; choose another secret");
  }
  if (const auto known = state.tokens.find(sha256); known != state.tokens.end()) {
    if (known->second.user == user) return known->second;
    throw RequestError(RequestErrorKind::kConflict, fmt::format("token: it belongs to user '{}'", known->second.user));
  }
  return store_token(state, user, sha256, state.now);
}

TokenRecord store_token(ClusterState& state, const std::string& user, const std::string& sha256, double created_at) {
  const TokenRecord& record = state.tokens[sha256] = {sha256.substr(0, kTokenIdLength), user, sha256, created_at};
  queue_put(state, kTokenPrefix + record.id, encode_record(record));
  add_event(state, "token_issued", {{"token_id", record.id}, {"user", user}});
  return record;
}

void revoke_token(ClusterState& state, const std::string& token_id) {
  const auto token = std::ranges::find(state.tokens, token_id, [](const auto& entry) { return entry.second.id; });
  if (token == state.tokens.end()) {
    throw RequestError(RequestErrorKind::kNotFound, fmt::format("there is no token with the id '{}'", token_id));
  }
  queue_put(state, kRevokedTokenPrefix + token_id, encode_record(token->second));
  state.revoked_token_digests.insert(token->first);
  state.tokens.erase(token);
  queue_deletion(state, kTokenPrefix + token_id);
  state.deletion_write_count = state.write_count;
  add_event(state, "token_revoked", {{"token_id", token_id}});
}

void add_revoked_digest(ClusterState& state, const std::string& sha256) {
  const std::string token_id = sha256.substr(0, kTokenIdLength);
  if (state.tokens.contains(sha256)) return revoke_token(state, token_id);
  if (!state.revoked_token_digests.insert(sha256).second) return;
  queue_put(state, kRevokedTokenPrefix + token_id, encode_record(TokenRecord{token_id, "", sha256}));
}

Principal find_token_user(const ClusterState& state, const std::string& token_sha256) {
  const auto token = state.tokens.find(token_sha256);
  if (token == state.tokens.end())
    throw RequestError(RequestErrorKind::kUnauthorized, "the token is unknown or revoked");
  // Earlier versions issued such tokens.
  if (token->second.user == kAdministratorName) {
    throw RequestError(
        RequestErrorKind::kUnauthorized,
        fmt::format("the user name '{}' is reserved; ask for a token with another name", kAdministratorName));
  }
  return {token->second.user, false};
}

JobEntry& get_accessible_job(ClusterState& state, const Principal& principal, const std::string& job_id) {
  const auto job = state.jobs.find(job_id);
  if (job == state.jobs.end() || !(principal.is_administrator || job->second.record.user == principal.user)) {
    throw RequestError(RequestErrorKind::kNotFound, fmt::format("there is no job '{}'", job_id));
  }
  return job->second;
}

}  // namespace paulimesh

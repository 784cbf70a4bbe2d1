#pragma once

// Tokens and access to jobs. Functions throw RequestError or InvalidInput.

#include <string>
#include <string_view>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

inline constexpr const char* kAdministratorName = "admin";

struct Principal {
  std::string user;
  bool is_administrator = false;
};

// Checks a user's name or a tag.
void check_label(std::string_view field, const std::string& label);

// Returns a new secret.
std::string generate_token();
// Only the digest of `token` is stored. If `user` already has that token, it returns its record.
TokenRecord add_token(ClusterState& state, const std::string& user, const std::string& token);
// Stores a token of which only the digest is known, without any check.
TokenRecord store_token(ClusterState& state, const std::string& user, const std::string& sha256, double created_at);
void revoke_token(ClusterState& state, const std::string& token_id);
// Revokes the token with this digest, whether or not the cluster has issued it.
void add_revoked_digest(ClusterState& state, const std::string& sha256);
Principal find_token_user(const ClusterState& state, const std::string& token_sha256);

// Another user's job gives the same error as one that does not exist.
JobEntry& get_accessible_job(ClusterState& state, const Principal& principal, const std::string& job_id);

}  // namespace paulimesh

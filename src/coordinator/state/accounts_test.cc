#include "coordinator/state/accounts.h"

#include <gtest/gtest.h>

#include "base/sha256.h"
#include "circuit/model/job.h"
#include "coordinator/state/request_error.h"

namespace paulimesh {
namespace {

TEST(AccountsTest, StoredTokenWithTheAdministratorsNameIsRefused) {
  ClusterState state;
  state.tokens["first"] = {"1", "ada", "first", 0};
  state.tokens["second"] = {"2", kAdministratorName, "second", 0};
  EXPECT_EQ(find_token_user(state, "first").user, "ada");
  EXPECT_THROW(find_token_user(state, "second"), RequestError);
}

TEST(AccountsTest, RepeatedIssueGivesTheSameToken) {
  ClusterState state;
  const std::string token = generate_token();
  const std::string token_id = add_token(state, "ada", token).id;
  state.now = 5;
  const TokenRecord repeated = add_token(state, "ada", token);
  EXPECT_EQ(repeated.id, token_id);
  EXPECT_EQ(repeated.created_at, 0);
  EXPECT_THROW(add_token(state, "bob", token), RequestError);
  EXPECT_EQ(find_token_user(state, compute_sha256(token)).user, "ada");
  EXPECT_EQ(state.tokens.size(), 1);
}

TEST(AccountsTest, SecretOfAnotherFormatIsRefused) {
  ClusterState state;
  const std::string digits = generate_token().substr(3);
  for (const std::string& token : {std::string(), "xx_" + digits, "pm_" + digits.substr(1), "pm_ " + digits.substr(1)})
    EXPECT_THROW(add_token(state, "ada", token), InvalidInput) << token;
}

}  // namespace
}  // namespace paulimesh

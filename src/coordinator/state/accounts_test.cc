#include "coordinator/state/accounts.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace paulimesh

#include "launcher/etcd_connection.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "api/http_server.h"

namespace paulimesh {
namespace {

// A server that withholds the response to a membership change until it has served `kMaxListingCount` listings.
class MembershipChange : public testing::Test {
 protected:
  static constexpr uint32_t kMaxListingCount = 3;

  static HttpResponse make_listing(uint32_t member_count) {
    nlohmann::json members = nlohmann::json::array();
    for (uint32_t id = 1; id <= member_count; ++id)
      members.push_back({{"ID", std::to_string(id)}, {"peerURLs", nlohmann::json::array({fmt::format("url{}", id)})}});
    return {.body = nlohmann::json{{"members", members}}.dump()};
  }

  HttpResponse handle_request(HttpExchange& exchange) {
    exchange.read_body(1 << 10);
    if (exchange.get_request().target == "/v3/cluster/member/list") {
      ++listing_count;
      return make_listing(listed_member_count);
    }
    while (listing_count < kMaxListingCount && !exchange.is_client_gone())
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    return make_listing(2);
  }

  std::optional<std::vector<ListedMember>> add_member() {
    const HttpServer server({.host = "127.0.0.1"}, {},
                            [this](HttpExchange& exchange) { return handle_request(exchange); });
    EtcdConnection connection(fmt::format("http://127.0.0.1:{}", server.get_port()), {});
    return connection.change_membership("cluster/member/add", nlohmann::json::object(),
                                        {{.id = 1, .peer_url = "url1"}});
  }

  uint32_t listed_member_count = 1;
  std::atomic<uint32_t> listing_count = 0;
};

TEST_F(MembershipChange, FailsOnceAnotherChangeIsListed) {
  listed_member_count = 2;
  EXPECT_FALSE(add_member().has_value());
  EXPECT_EQ(listing_count, 1);
}

TEST_F(MembershipChange, WaitsForASlowCommit) {
  const std::vector<ListedMember> expected = {{.id = 1, .peer_url = "url1"}, {.id = 2, .peer_url = "url2"}};
  EXPECT_EQ(add_member(), expected);
}

}  // namespace
}  // namespace paulimesh

// VerifiedReader against mock members, which need the HTTP server of a later component than the reader's.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <atomic>

#include "api/http_server.h"
#include "coordinator/metadata/record_checksum.h"
#include "coordinator/metadata/verified_reader.h"

namespace paulimesh {
namespace {

class SingleEtcdResponse : public testing::Test {
 protected:
  static constexpr const char* kKey = "paulimesh/tokens/a";

  struct MockMember {
    std::atomic<bool> has_leader = true;
    std::atomic<bool> is_damaged = false;
    std::unique_ptr<HttpServer> server;
  };

  HttpResponse handle_request(size_t index, HttpExchange& exchange) {
    exchange.read_body(1 << 10);
    if (!members.at(index).has_leader) return {.status = 503, .body = R"({"message": "etcdserver: no leader"})"};
    nlohmann::json body = {{"header", {{"member_id", std::to_string(index)}, {"revision", "2"}}}};
    if (exchange.get_request().target == "/v3/cluster/member/list") {
      for (size_t id = 0; id < members.size(); ++id)
        body["members"].push_back({{"ID", std::to_string(id)}, {"isLearner", id >= voter_count}});
    } else {
      std::string value = append_checksum(kKey, R"({"user":"a"})");
      if (members.at(index).is_damaged) value[2] ^= 1;
      body["kvs"].push_back({{"key", convert_to_base64(kKey)}, {"value", convert_to_base64(value)}});
    }
    return {.body = body.dump()};
  }

  ClusterConfig start_members() {
    ClusterConfig config;
    for (size_t index = 0; index < members.size(); ++index) {
      members.at(index).server = std::make_unique<HttpServer>(
          Endpoint{.host = "127.0.0.1"}, TlsFiles(),
          [this, index](HttpExchange& exchange) { return handle_request(index, exchange); });
      config.etcd_endpoints.push_back(fmt::format("http://127.0.0.1:{}", members.at(index).server->get_port()));
    }
    return config;
  }

  void set_others_responding(bool are_responding) {
    members[1].has_leader = are_responding;
    members[2].has_leader = are_responding;
  }

  bool read_damage_flag() {
    bool is_damaged = true;
    reader.read_prefix(
        "paulimesh/tokens/", [&](const std::vector<EtcdEntry>& page) { is_damaged = page.at(0).is_damaged; },
        [] { return false; });
    return is_damaged;
  }

  std::atomic<size_t> voter_count = 3;
  std::array<MockMember, 3> members;
  EtcdClient client{start_members(), std::chrono::minutes(1)};
  VerifiedReader reader{client, std::chrono::milliseconds(0)};
};

TEST_F(SingleEtcdResponse, SufficesOnlyAfterAComparison) {
  set_others_responding(false);
  EXPECT_THROW(read_damage_flag(), SecondResponseMissing);
  set_others_responding(true);
  EXPECT_FALSE(read_damage_flag());
  set_others_responding(false);
  EXPECT_FALSE(read_damage_flag());
}

TEST_F(SingleEtcdResponse, NeverDecidesThatARecordIsDamaged) {
  EXPECT_FALSE(read_damage_flag());
  set_others_responding(false);
  members[0].is_damaged = true;
  for (int index = 0; index < 2; ++index) EXPECT_THROW(read_damage_flag(), SecondResponseMissing);
}

TEST_F(SingleEtcdResponse, DecidesForTheOnlyVoter) {
  voter_count = 1;
  set_others_responding(false);
  members[0].is_damaged = true;
  EXPECT_TRUE(read_damage_flag());
}

}  // namespace
}  // namespace paulimesh

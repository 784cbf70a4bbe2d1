#include "api/request_arguments.h"

#include <gtest/gtest.h>

#include "circuit/model/job.h"

namespace paulimesh {
namespace {

TEST(RequestArgumentsTest, DecodesTheQuery) {
  RequestArguments arguments;
  arguments.add_query("user=a%26b+c&&limit=7&wait=0.5", {"user", "limit", "wait", "before"});
  EXPECT_EQ(arguments.find_text("user"), "a&b c");
  EXPECT_EQ(arguments.find_integer("limit", 1, 7), 7);
  EXPECT_EQ(arguments.get_number("wait"), 0.5);
  EXPECT_FALSE(arguments.find_integer("before", 0, 1));
  EXPECT_THROW(std::ignore = arguments.find_integer("limit", 1, 6), InvalidInput);
}

TEST(RequestArgumentsTest, RejectsMalformedQueries) {
  for (const char* query : {"usr=a", "user=a&user=b", "user=%", "user=%4", "user=%4g", "user=%-1"}) {
    EXPECT_THROW(RequestArguments().add_query(query, {"user"}), InvalidInput) << query;
  }
}

TEST(RequestArgumentsTest, ChecksTheTypesOfTheBody) {
  RequestArguments arguments;
  arguments.add_json_body(R"({"a": 5, "b": "5", "c": true, "d": null, "e": 1.5})", {"a", "b", "c", "d", "e"});
  EXPECT_EQ(arguments.get_integer("a", 0, 9), 5);
  EXPECT_TRUE(arguments.get_flag("c"));
  EXPECT_FALSE(arguments.find_text("d"));
  EXPECT_THROW(std::ignore = arguments.find_text("a"), InvalidInput);
  EXPECT_THROW(std::ignore = arguments.get_integer("b", 0, 9), InvalidInput);
  EXPECT_THROW(std::ignore = arguments.get_integer("e", 0, 9), InvalidInput);
  EXPECT_THROW(
      RequestArguments().add_json_body("{\"a\":" + std::string(30'000, '[') + std::string(30'000, ']') + "}", {"a"}),
      InvalidInput);
}

}  // namespace
}  // namespace paulimesh

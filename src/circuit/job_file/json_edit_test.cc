#include "circuit/job_file/json_edit.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

TEST(JsonEditTest, ReplacesOnlyTheNamedMember) {
  EXPECT_EQ(set_json_member(R"({"z": {"b": 1}, "a": {"c": {"b": 2}, "b" : "x\"}" , "a": 4}})", "a", "b", "7"),
            R"({"z": {"b": 1}, "a": {"c": {"b": 2}, "b":7, "a": 4}})");
}

TEST(JsonEditTest, RenamesAMemberWithAnEscapedKey) {
  EXPECT_EQ(set_json_member("\xEF\xBB\xBF{\"\\u0061\": {\"\\u0062\": 1e3}}", "a", "b", "7", "c"),
            R"({"\u0061": {"c":7}})");
}

TEST(JsonEditTest, CreatesMissingMembers) {
  EXPECT_EQ(set_json_member(R"({"a": {"c": 1}})", "a", "b", "7"), R"({"a": {"b":7,"c": 1}})");
  EXPECT_EQ(set_json_member(R"({"a": { }})", "a", "b", "7"), R"({"a": {"b":7 }})");
  EXPECT_EQ(set_json_member(R"( {"z": 1})", "a", "b", "7"), R"( {"a":{"b":7},"z": 1})");
}

TEST(JsonEditTest, RemovesAMemberWithItsComma) {
  EXPECT_EQ(remove_json_member(R"({"a": {"b": 1 , "c": 2}})", "a", "b"), R"({"a": { "c": 2}})");
  EXPECT_EQ(remove_json_member(R"({"a": {"c": 2 , "b": 1 }, "b": 3})", "a", "b"), R"({"a": {"c": 2 }, "b": 3})");
  EXPECT_EQ(remove_json_member(R"({"a": {"b": 1}})", "a", "b"), R"({"a": {}})");
  EXPECT_EQ(remove_json_member(R"({"a": {"c": 1}, "b": 2})", "a", "b"), R"({"a": {"c": 1}, "b": 2})");
}

}  // namespace
}  // namespace paulimesh

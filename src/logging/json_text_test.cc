#include "logging/json_text.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

TEST(JsonTextTest, ParsesAsTheLibraryDoes) {
  for (const char* text : {R"({"z":[1,-2,2.5,{"b":null,"a":{}}],"y":[[],[true]],"x":"\u00e9\n"})", "7", " []"}) {
    EXPECT_EQ(parse_ordered_json(text).dump(), nlohmann::ordered_json::parse(text).dump());
  }
  for (const char* text : {"", "{", R"({"a":1} x)", "[1,]"}) EXPECT_TRUE(parse_ordered_json(text).is_discarded());
}

}  // namespace
}  // namespace paulimesh

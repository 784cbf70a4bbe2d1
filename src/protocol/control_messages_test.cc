#include "protocol/control_messages.h"

#include <cmath>

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

TEST(ControlMessagesTest, KeepsEveryBitAndFailsOnlyAnAttemptThatIsNotFinite) {
  Heartbeat heartbeat;
  heartbeat.report.attempts.resize(2);
  heartbeat.report.attempts[0].result.emplace().values = {{0.1 + 0.2, 5e-324, -0.0}};
  heartbeat.report.attempts[1].attempt_id = UINT64_MAX;
  heartbeat.report.attempts[1].result.emplace().values = {{NAN}};
  const Heartbeat received = nlohmann::json::parse(dump_json(encode_heartbeat(heartbeat)));
  EXPECT_EQ(received.report.attempts[0].result, heartbeat.report.attempts[0].result);
  EXPECT_TRUE(std::signbit(received.report.attempts[0].result->values[0][2]));
  EXPECT_EQ(received.report.attempts[1].attempt_id, UINT64_MAX);
  EXPECT_EQ(received.report.attempts[1].phase, AttemptPhase::kFailed);
}

TEST(ControlMessagesTest, DumpsARegistrationWithoutATreeOfAllEndedAttempts) {
  for (const size_t attempt_count : {0, 1, 3}) {
    Heartbeat heartbeat;
    heartbeat.key.name = R"("ended_attempts":[)";
    heartbeat.registration.emplace().ended_attempts.resize(attempt_count);
    if (attempt_count > 1) heartbeat.registration->ended_attempts[1].report.result.emplace().values = {{NAN}};
    const std::string expected_text = dump_json(encode_heartbeat(heartbeat));
    EXPECT_EQ(dump_heartbeat(heartbeat), expected_text);
  }
}

TEST(ControlMessagesTest, AcceptsMissingAndUnknownFields) {
  const Heartbeat heartbeat = nlohmann::json::parse(R"({"sequence_number": 7, "field_of_a_later_version": 1})");
  EXPECT_EQ(heartbeat.sequence_number, 7);
  EXPECT_FALSE(heartbeat.registration);
}

}  // namespace
}  // namespace paulimesh

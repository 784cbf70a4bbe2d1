#include "coordinator/runtime/plan_packer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "protocol/compact_plans.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

constexpr uint64_t kFileBytes = 400'000'000;

AttemptPlan make_plan(size_t member_count, size_t file_count) {
  const auto make_address = [](size_t index) {
    return WorkerAddress{fmt::format("node{}", index), fmt::format("10.0.{}.{}:7701", index / 250, index % 250)};
  };
  AttemptPlan plan;
  plan.attempt_id = plan.epoch = 7;
  plan.checkpoint.emplace();
  for (size_t index = 0; index < member_count; ++index) {
    plan.members.push_back({make_address(index), 1.0 / static_cast<double>(member_count)});
  }
  for (size_t index = 0; index < file_count; ++index) {
    plan.checkpoint->term_files.push_back(
        {{generate_random_id(40), kFileBytes, UINT64_MAX - index}, {make_address(index), make_address(index + 1)}});
  }
  return plan;
}

TEST(PlanPackerTest, MembersGetTheWholeCheckpointInAFewBytesEach) {
  const auto plan = std::make_shared<const AttemptPlan>(make_plan(300, 301));
  PlanPacker packer;
  uint64_t order_bytes = 0;
  uint64_t registration_bytes = 0;
  std::map<std::string, std::map<uint64_t, uint64_t>> ranges;  // By file and first offset.
  for (const Member& member : plan->members) {
    DesiredState desired;
    desired.attempts.emplace_back().plan.epoch = plan->epoch;
    packer.complete_orders(desired, {{plan->epoch, plan}}, member.worker.name);
    const std::string text = dump_json(desired);
    order_bytes += text.size();

    Registration registration;
    registration.identity.worker = member.worker;
    registration.orders = nlohmann::json::parse(text).get<DesiredState>().attempts;
    AttemptPlan& received = registration.orders[0].plan;
    unpack_members(received);
    ASSERT_EQ(received.members.size(), plan->members.size());
    ASSERT_EQ(received.members.back().worker, plan->members.back().worker);
    ASSERT_EQ(received.members.back().share, plan->members.back().share);
    for (const FileSlice& slice : received.checkpoint->own_slices.value()) {
      ASSERT_TRUE(ranges[slice.location.file.name].emplace(slice.begin, slice.end).second);
    }
    abbreviate_plans(registration);
    ASSERT_EQ(received.is_abbreviated, &member != plan->members.data());
    registration_bytes += dump_json(registration).size();
  }
  for (const FileLocation& location : plan->checkpoint->term_files) {
    uint64_t offset = 0;
    for (const auto& [begin, end] : ranges.at(location.file.name)) ASSERT_EQ(begin, std::exchange(offset, end));
    ASSERT_EQ(offset, kFileBytes);
  }
  const uint64_t plain_bytes = plan->members.size() * dump_json(*plan).size();
  EXPECT_LT(order_bytes, plain_bytes / 20);
  EXPECT_LT(registration_bytes, 1500 * plan->members.size());
}

}  // namespace
}  // namespace paulimesh

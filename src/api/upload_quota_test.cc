#include "api/upload_quota.h"

#include <future>

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

TEST(UploadQuotaTest, LimitsEachUserSeparately) {
  UploadQuota quota(30, std::chrono::milliseconds(0));
  BodyReservation reserve_bytes = quota.make_reservation("first");
  reserve_bytes(20);
  EXPECT_THROW(quota.make_reservation("first")(11), HttpMessageError);
  EXPECT_NO_THROW(quota.make_reservation("first")(10));
  EXPECT_NO_THROW(quota.make_reservation("second")(30));
  reserve_bytes(5);
  EXPECT_NO_THROW(quota.make_reservation("first")(25));
  reserve_bytes = nullptr;
  EXPECT_NO_THROW(quota.make_reservation("first")(30));
}

TEST(UploadQuotaTest, WaitsForTheUsersEarlierBody) {
  UploadQuota quota(30, std::chrono::minutes(5));
  BodyReservation reserve_bytes = quota.make_reservation("user");
  reserve_bytes(20);
  auto waiter = std::async(std::launch::async, [&] { quota.make_reservation("user")(20); });
  EXPECT_EQ(waiter.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  reserve_bytes = nullptr;
  EXPECT_NO_THROW(waiter.get());
}

}  // namespace
}  // namespace paulimesh

#include "net/stripe_channel.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

// A sanitizer maps terabytes.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
namespace paulimesh {
namespace {

void exit_after_stripe_without_memory() {
  std::array<int, 2> descriptors{};
  socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data());
  const Frame frame = make_frame(FrameType::kData, std::string(kMaxDataFrameSize, 'x'));
  const WakeupEvent arrival;
  StripeChannel channel({}, arrival);
  channel.attach_incoming_connection(0, Connection::adopt_accepted_socket(FileDescriptor(descriptors[0]), nullptr));
  const rlimit limit{1, RLIM_INFINITY};
  setrlimit(RLIMIT_DATA, &limit);
  if (write(descriptors[1], &frame.header, sizeof(frame.header)) < 0) _exit(1);
  try {
    for (int poll_count = 0; poll_count < 6000; ++poll_count) {
      channel.check_failure();
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  } catch (const std::bad_alloc&) {
    _exit(0);
  }
  _exit(2);
}

TEST(StripeChannelDeathTest, AFailedAllocationReachesTheCallerAndDoesNotEndTheProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_after_stripe_without_memory(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace paulimesh
#endif

#include "net/port_probe.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "net/socket_address.h"

namespace paulimesh {
namespace {

TEST(PortProbeTest, OnlyAListeningSocketIsOpenWhetherOrNotItsProcessAccepts) {
  const SocketAddress any_port("127.0.0.1:0");
  const FileDescriptor socket = any_port.create_socket();
  ASSERT_EQ(bind(socket.get_value(), any_port.get_native_address(), any_port.get_native_size()), 0);
  sockaddr_in bound{};
  socklen_t size = sizeof(bound);
  ASSERT_EQ(getsockname(socket.get_value(), reinterpret_cast<sockaddr*>(&bound), &size), 0);
  const std::string address = "127.0.0.1:" + std::to_string(ntohs(bound.sin_port));
  EXPECT_EQ(probe_port(address, {}), PortState::kClosed);
  EXPECT_EQ(probe_large_packets(address, {}), PortState::kClosed);
  ASSERT_EQ(listen(socket.get_value(), 8), 0);
  EXPECT_EQ(probe_port(address, {}), PortState::kOpen);
  EXPECT_EQ(probe_large_packets(address, {}), PortState::kOpen);
}

TEST(PortProbeTest, AnInvalidAddressIsNoEvidence) { EXPECT_EQ(probe_port("no port", {}), PortState::kUnknown); }

}  // namespace
}  // namespace paulimesh

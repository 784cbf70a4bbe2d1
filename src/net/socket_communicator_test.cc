#include "net/socket_communicator.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <future>

#include "launcher/credentials.h"
#include "net/listener.h"

namespace paulimesh {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr StreamId kStream{.job = 7, .epoch = 2};
constexpr size_t kLargerThanSocketBuffers = 48 << 20;

TlsContext make_authority_and_context() {
  std::string directory = testing::TempDir() + "paulimesh-tls-XXXXXX";
  const CredentialStore credentials(mkdtemp(directory.data()));
  credentials.create_authority();
  credentials.create_machine_credentials("machine", "127.0.0.1", false);
  const TlsFiles files = credentials.get_machine_files("machine");
  TlsContext context(files.ca_file, files.certificate_file, files.key_file);
  std::filesystem::remove_all(directory);
  return context;
}

struct Node {
  explicit Node(const TlsContext* tls)
      : listener("127.0.0.1:0", tls, [this](Connection connection, const Frame& request) {
          if (!drops_streams || request.header.type != FrameType::kOpenStream) {
            router.handle_request(std::move(connection), request);
          } else {
            dropped_connections.push_back(std::move(connection));
          }
        }) {}

  std::atomic<bool> drops_streams = false;
  std::vector<Connection> dropped_connections;
  StreamRouter router;
  Listener listener;
};

class SocketCommunicatorTest : public testing::TestWithParam<bool> {
 protected:
  void start_nodes(size_t count) {
    if (GetParam()) tls_.emplace(make_authority_and_context());
    for (size_t rank = 0; rank < count; ++rank) {
      const uint16_t port = nodes_.emplace_back(get_tls()).listener.get_port();
      // A numeric loopback address is dialed by the calling thread, and any other by a separate one.
      peers_.push_back(
          {fmt::format("worker-{}", rank), fmt::format("{}:{}", rank % 2 == 0 ? "127.0.0.1" : "localhost", port)});
    }
  }

  std::unique_ptr<SocketCommunicator> make_communicator(uint32_t rank, std::chrono::milliseconds timeout = 60s,
                                                        const StreamId& stream = kStream) {
    return std::make_unique<SocketCommunicator>(nodes_[rank].router, stream, peers_, rank, get_tls(),
                                                WaitOptions{timeout, &cancelled_});
  }

  // Opens the link from rank 0 to rank 1 without a communicator.
  Connection open_raw_link() {
    Connection connection = Connection::connect_to(peers_[1].address, get_tls(), {});
    send_frame(connection, make_frame(FrameType::kOpenStream, {}, kStream, 0), {});
    return connection;
  }

  const TlsContext* get_tls() { return tls_ ? &*tls_ : nullptr; }

  std::optional<TlsContext> tls_;
  std::deque<Node> nodes_;
  std::vector<PeerAddress> peers_;
  std::atomic<bool> cancelled_ = false;
};

std::string make_message(uint32_t sender, uint32_t receiver, size_t size) {
  std::string message(size, static_cast<char>(sender * 16 + receiver));
  for (size_t index = 0; index < size; index += 997) message[index] = static_cast<char>(index / 997);
  return message;
}

TEST_P(SocketCommunicatorTest, DeliversAllToAllExchangesInOrder) {
  constexpr uint32_t kSize = 4;
  start_nodes(kSize);
  std::vector<std::jthread> threads;
  threads.reserve(kSize);
  for (uint32_t rank = 0; rank < kSize; ++rank) {
    threads.emplace_back([&, rank] {
      const auto communicator = make_communicator(rank);
      for (const size_t size : {0, 1, 16328, 16329, 3'000'000, 0, 70'000, 3'000'000, 5}) {
        for (uint32_t step = 1; step < kSize; ++step) {
          communicator->send_message((rank + step) % kSize, make_message(rank, (rank + step) % kSize, size));
        }
        for (uint32_t step = 1; step < kSize; ++step) {
          const uint32_t peer = (rank + step) % kSize;
          EXPECT_TRUE(communicator->receive_message(peer) == make_message(peer, rank, size)) << size;
        }
      }
      communicator->flush_messages();
    });
  }
}

TEST_P(SocketCommunicatorTest, DeliversMessagesOfAnySizeInOrderInALargeGroup) {
  // These groups have one channel for each link, and two. A message above one frame takes all.
  start_nodes(10);
  for (const size_t member_count : {10, 7}) {
    peers_.resize(member_count);
    const StreamId stream{.job = kStream.job, .epoch = 20 - member_count};
    const auto sender = make_communicator(3, 60s, stream);
    const auto receiver = make_communicator(6, 60s, stream);
    const std::array<size_t, 7> sizes = {40'000, kMaxDataFrameSize + 1, 5, 300'000, 300'001, kMaxDataFrameSize, 50'000};
    for (const size_t size : sizes) sender->send_message(6, make_message(3, 6, size));
    for (const size_t size : sizes) {
      const std::array<uint32_t, 1> senders = {3};
      EXPECT_TRUE(receiver->receive_message(receiver->wait_for_sender(senders, 3)) == make_message(3, 6, size)) << size;
    }
  }
}

TEST_P(SocketCommunicatorTest, CompletesLargeMessagesWhileTheSenderIsBusy) {
  start_nodes(2);
  const auto first = make_communicator(0);
  const auto second = make_communicator(1);
  second->send_message(0, make_message(1, 0, kLargerThanSocketBuffers));
  first->send_message(1, make_message(0, 1, kLargerThanSocketBuffers));
  EXPECT_TRUE(first->receive_message(1) == make_message(1, 0, kLargerThanSocketBuffers));
  EXPECT_TRUE(second->receive_message(0) == make_message(0, 1, kLargerThanSocketBuffers));
}

TEST_P(SocketCommunicatorTest, SplitsAMessageThatExceedsOneFrameForEachChannel) {
  constexpr size_t kSize = kStripeChannelCount * kMaxDataFrameSize + 1;
  start_nodes(2);
  const auto sender = make_communicator(0);
  const auto receiver = make_communicator(1);
  for (const size_t size : {kSize, size_t{70'000}}) sender->send_message(1, make_message(0, 1, size));
  for (const size_t size : {kSize, size_t{70'000}})
    EXPECT_TRUE(receiver->receive_message(0) == make_message(0, 1, size));
}

TEST_P(SocketCommunicatorTest, HoldsAConnectionUntilItsEpochStartsAndIgnoresStaleOnes) {
  start_nodes(2);
  const auto stale = make_communicator(0, 60s, {.job = kStream.job, .epoch = kStream.epoch - 1});
  stale->send_message(1, "stale");
  const auto sender = make_communicator(0);
  sender->send_message(1, "current");
  EXPECT_EQ(make_communicator(1)->receive_message(0), "current");
}

TEST_P(SocketCommunicatorTest, RejectsStaleReorderedAndCorruptFrames) {
  start_nodes(2);
  Frame corrupt = make_frame(FrameType::kData, "text", kStream, 0);
  corrupt.payload[2] = 's';
  Frame oversized = make_frame(FrameType::kData, "", kStream, 0);
  oversized.header.payload_size = UINT32_MAX;
  const std::vector<std::pair<Frame, std::string>> cases{
      {make_frame(FrameType::kData, "", {.job = kStream.job, .epoch = 1}, 0), "epoch 1; expected"},
      {make_frame(FrameType::kData, "", kStream, 1), "received frame 1"},
      {make_frame(FrameType::kStripedData, std::string(8, '\xff'), kStream, 0), "exceeds the limit"},
      {make_frame(FrameType::kStripedData, "\x05", kStream, 0), "have 0 bytes, expected 5"},
      {corrupt, "checksum mismatch"},
      {oversized, "exceeds the limit"}};
  for (const auto& [frame, expected_message] : cases) {
    const auto receiver = make_communicator(1);
    Connection connection = open_raw_link();
    send_frame(connection, frame, {});
    EXPECT_THAT([&] { receiver->receive_message(0); }, ThrowsMessage<PeerError>(HasSubstr(expected_message)));
  }
}

TEST_P(SocketCommunicatorTest, DeliversTheLastMessageOfAPeerThatClosed) {
  start_nodes(2);
  const auto receiver = make_communicator(1);
  auto sender = make_communicator(0);
  sender->send_message(1, "last");
  sender->flush_messages();
  sender.reset();
  EXPECT_EQ(receiver->receive_message(0), "last");
  EXPECT_THAT([&] { receiver->receive_message(0); },
              testing::Throws<PeerError>(testing::Field(&PeerError::is_closed, true)));
}

TEST_P(SocketCommunicatorTest, WaitsBeyondTheTimeoutForAPeerThatAnswersProbes) {
  start_nodes(2);
  const auto receiver = make_communicator(1, 1s);
  const auto sender = make_communicator(0);
  auto message = std::async(std::launch::async, [&] { return receiver->receive_message(0); });
  EXPECT_EQ(message.wait_for(2s), std::future_status::timeout);
  sender->send_message(1, "late");
  EXPECT_EQ(message.get(), "late");
}

TEST_P(SocketCommunicatorTest, NamesAPeerWhoseMessagesDoNotArrive) {
  start_nodes(2);
  nodes_[1].drops_streams = true;
  const auto receiver = make_communicator(1, 400ms);
  const auto sender = make_communicator(0);
  sender->send_message(1, "lost");
  EXPECT_THAT([&] { receiver->receive_message(0); },
              testing::Throws<PeerError>(testing::AllOf(testing::Field(&PeerError::peer_name, "worker-0"),
                                                        testing::Field(&PeerError::is_closed, false))));
}

TEST_P(SocketCommunicatorTest, NamesAPeerWhoseStripesDoNotArrive) {
  start_nodes(2);
  const auto receiver = make_communicator(1, 400ms);
  const auto sender = make_communicator(0);
  sender->send_message(1, "small");
  EXPECT_EQ(receiver->receive_message(0), "small");
  nodes_[1].drops_streams = true;
  sender->send_message(1, make_message(0, 1, 100'000));
  EXPECT_THAT([&] { receiver->receive_message(0); },
              testing::Throws<PeerError>(testing::AllOf(testing::Field(&PeerError::peer_name, "worker-0"),
                                                        testing::Field(&PeerError::is_closed, false))));
}

TEST_P(SocketCommunicatorTest, WaitForSenderEndsWithTheMessageOfAnyPeer) {
  start_nodes(3);
  const std::array communicators = {make_communicator(0), make_communicator(1), make_communicator(2)};
  const std::array<uint32_t, 2> senders = {0, 2};
  for (const size_t size : {5, 300'000}) {
    for (const uint32_t sender : senders) {
      auto found =
          std::async(std::launch::async, [&] { return communicators[1]->wait_for_sender(senders, 2 - sender); });
      EXPECT_EQ(found.wait_for(20ms), std::future_status::timeout);
      communicators[sender]->send_message(1, make_message(sender, 1, size));
      ASSERT_EQ(found.get(), sender);
      EXPECT_TRUE(communicators[1]->receive_message(sender) == make_message(sender, 1, size));
    }
  }
}

TEST_P(SocketCommunicatorTest, WaitForSenderNamesAnAwaitedPeerWhoseFramesOrStripesDoNotArrive) {
  start_nodes(3);
  const auto receiver = make_communicator(2, 400ms);
  const std::array communicators = {make_communicator(0), make_communicator(1)};
  communicators[1]->send_message(2, "small");
  EXPECT_EQ(receiver->receive_message(1), "small");
  nodes_[2].drops_streams = true;
  const std::array<uint32_t, 2> senders = {0, 1};
  for (const uint32_t sender : senders) {
    communicators[sender]->send_message(2, make_message(sender, 2, 300'000));
    EXPECT_THAT([&] { receiver->receive_message(receiver->wait_for_sender(senders, sender)); },
                testing::Throws<PeerError>(testing::Field(&PeerError::peer_name, fmt::format("worker-{}", sender))));
  }
}

TEST_P(SocketCommunicatorTest, DeliversMoreStripesThanAChannelHoldsAfterTheSenderClosed) {
  constexpr size_t kMessageCount = 12;
  start_nodes(2);
  const auto receiver = make_communicator(1);
  auto closed_sender = std::async(std::launch::async, [&] {
    const auto sender = make_communicator(0);
    for (size_t index = 0; index < kMessageCount; ++index) sender->send_message(1, make_message(0, 1, 30'000 * index));
    sender->flush_messages();
  });
  closed_sender.wait_for(1s);
  for (size_t index = 0; index < kMessageCount; ++index)
    EXPECT_TRUE(receiver->receive_message(0) == make_message(0, 1, 30'000 * index)) << index;
}

TEST_P(SocketCommunicatorTest, NamesAPeerWithAnInvalidAddress) {
  start_nodes(2);
  peers_[1].address = "no port";
  const auto sender = make_communicator(0);
  sender->send_message(1, "lost");
  EXPECT_THAT([&] { sender->receive_message(1); },
              testing::Throws<PeerError>(testing::Field(&PeerError::peer_name, "worker-1")));
}

TEST_P(SocketCommunicatorTest, CancellationEndsAWait) {
  start_nodes(2);
  cancelled_ = true;
  EXPECT_THAT([&] { make_communicator(1)->receive_message(0); }, ThrowsMessage<Interrupted>(HasSubstr("cancelled")));
}

TEST_P(SocketCommunicatorTest, ListenerAnswersAnInvalidRequestWithAnError) {
  start_nodes(2);
  Frame request = make_frame(FrameType::kProbeStream, {});
  request.header.version = kFrameVersion + 1;
  Connection connection = Connection::connect_to(peers_[1].address, get_tls(), {});
  send_frame(connection, request, {});
  EXPECT_THAT([&] { receive_frame(connection, FrameType::kReply, kMaxRequestSize, {}); },
              ThrowsMessage<RequestRejected>(HasSubstr("frame version is 2")));
  const auto sender = make_communicator(0);
  sender->send_message(1, "valid");
  EXPECT_EQ(make_communicator(1)->receive_message(0), "valid");
}

INSTANTIATE_TEST_SUITE_P(Transports, SocketCommunicatorTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Tls" : "Plain"; });

TEST(ListenerTest, ServesOnlyClientsOfItsAuthority) {
  const TlsContext tls = make_authority_and_context();
  const TlsContext other_tls = make_authority_and_context();
  const Node node(&tls);
  const auto probe_node = [&](const TlsContext* client_tls) {
    auto connection = Connection::connect_to(fmt::format("127.0.0.1:{}", node.listener.get_port()), client_tls, {});
    send_frame(connection, make_frame(FrameType::kProbeStream, {}), {});
    receive_frame(connection, FrameType::kReply, 0, {});
  };
  EXPECT_THROW(probe_node(&other_tls), NetworkError);
  EXPECT_THROW(probe_node(nullptr), NetworkError);
  EXPECT_NO_THROW(probe_node(&tls));
}

TEST(ListenerTest, RequiresTlsBeyondLoopback) {
  EXPECT_THAT([] { const Listener listener("0.0.0.0:0", nullptr, {}); },
              ThrowsMessage<NetworkError>(HasSubstr("TLS credentials are required")));
}

}  // namespace
}  // namespace paulimesh

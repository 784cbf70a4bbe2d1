#include "api/http_server.h"

#include <netinet/tcp.h>

#include <future>
#include <latch>

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "api/api_service.h"
#include "api/static_files.h"
#include "circuit/model/job.h"
#include "http/transfer_lag.h"

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kTimeout{30};
constexpr uint64_t kMaxBodyBytes = 1 << 20;

std::unique_ptr<HttpServer> start_server(HttpServer::Handler handler, uint16_t port = 0) {
  return std::make_unique<HttpServer>(Endpoint{false, "127.0.0.1", port}, TlsFiles(), std::move(handler));
}

std::string get_url(const HttpServer& server) { return fmt::format("http://127.0.0.1:{}", server.get_port()); }

HttpResponse echo_body(HttpExchange& exchange) { return {200, exchange.read_body(kMaxBodyBytes)}; }

TEST(HttpServerTest, AcceptsABodyUpToTheLimit) {
  const auto server = start_server(echo_body);
  HttpClient client({get_url(*server)}, {}, "");
  for (const uint64_t size : {uint64_t{0}, uint64_t{70'000}, kMaxBodyBytes}) {
    EXPECT_EQ(client.send_request({"POST", "/", std::string(size, 'x')}, kTimeout).body, std::string(size, 'x'));
  }
  EXPECT_EQ(client.send_request({"POST", "/", std::string(kMaxBodyBytes + 1, 'x')}, kTimeout).status, 413);
}

TEST(HttpServerTest, RejectsMalformedAndOversizedHeaders) {
  const auto server = start_server(echo_body);
  HttpClient client({get_url(*server)}, {}, "");
  EXPECT_EQ(client.send_request({"GET", "/a b"}, kTimeout).status, 400);
  EXPECT_EQ(client.send_request({"GET", std::string(20'000, '/')}, kTimeout).status, 431);
  EXPECT_EQ(client.send_request({"GET", "/"}, kTimeout).status, 200);
}

TEST(HttpServerTest, ClosesClientConnectionsBeyondTheLimitAfterTheirResponse) {
  const auto report_slot = [](HttpExchange& exchange) {
    const bool is_client = exchange.get_request().target == "/client";
    return HttpResponse{200, is_client && !exchange.acquire_client_slot() ? "over" : "within"};
  };
  const HttpServer server({false, "127.0.0.1", 0}, {}, report_slot, 1);
  const Endpoint endpoint = parse_endpoint(get_url(server));
  const auto send_request = [&](HttpConnection& connection, const char* target) {
    connection.write_request({.target = target}, endpoint, "");
    const std::string body = connection.read_response(nullptr).body;
    return body + (connection.is_reusable() ? ", open" : ", closed");
  };
  const auto open_connection = [&] {
    auto connection = std::make_unique<HttpConnection>(nullptr);
    connection->set_timeout(kTimeout);
    connection->connect_to_server(endpoint);
    return connection;
  };
  auto first_connection = open_connection();
  EXPECT_EQ(send_request(*first_connection, "/client"), "within, open");
  EXPECT_EQ(send_request(*open_connection(), "/client"), "over, closed");
  EXPECT_EQ(send_request(*open_connection(), "/daemon"), "within, open");
  EXPECT_EQ(send_request(*first_connection, "/client"), "within, open");
  first_connection.reset();
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  while (send_request(*open_connection(), "/client") != "within, open") {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

TEST(HttpServerTest, RefusesPlainTextBeyondLoopback) {
  EXPECT_THROW(HttpServer({false, "0.0.0.0", 0}, {}, echo_body), InvalidInput);
}

TEST(HttpClientTest, FailsOverPastUnavailableAndSilentServers) {
  std::latch release(1);
  const auto unavailable_server = start_server([](HttpExchange&) { return make_error_response(503, "no leader"); });
  const auto silent_server = start_server([&](HttpExchange&) {
    release.wait();
    return HttpResponse();
  });
  const auto server = start_server([](HttpExchange& exchange) {
    return HttpResponse{200, exchange.get_header("authorization")};
  });
  HttpClient client({get_url(*unavailable_server), get_url(*silent_server), get_url(*server)}, {}, "secret");
  EXPECT_EQ(client.send_request({"GET", "/"}, std::chrono::milliseconds(200), kTimeout).body, "Bearer secret");
  EXPECT_EQ(client.get_preferred_url(), get_url(*server));
  release.count_down();
}

TEST(HttpClientTest, WaitsForASlowResponseWhileTheServerAnswersProbes) {
  std::atomic<int> probe_count = 0;
  const auto server = start_server([&](HttpExchange& exchange) {
    if (exchange.get_request().target == "/probe") return HttpResponse{++probe_count <= 2 ? 200 : 503};
    while (!exchange.is_client_gone()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
    return HttpResponse();
  });
  HttpClient client({get_url(*server)}, {}, "");
  EXPECT_THROW(client.send_request({.target = "/", .probe_target = "/probe"}, std::chrono::seconds(1)),
               HttpUnavailable);
  EXPECT_EQ(probe_count, 3);
}

TEST(HttpServerTest, RefusesAnEndlessChunkHeaderOrTrailer) {
  namespace asio = boost::asio;
  const auto server = start_server(echo_body);
  for (const std::string start : {"1;extension=", "0\r\ntrailer: "}) {
    asio::io_context context;
    asio::ip::tcp::socket socket(context);
    socket.connect({asio::ip::address_v4::loopback(), server->get_port()});
    const std::string header = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
    asio::write(socket, asio::buffer(header + start + std::string(200'000, 'x')));
    socket.shutdown(asio::socket_base::shutdown_send);
    std::string status_line(12, ' ');
    asio::read(socket, asio::buffer(status_line));
    EXPECT_EQ(status_line, "HTTP/1.1 413");
  }
}

TEST(HttpServerTest, DetectsAClientWhoseClosingWasLost) {
  namespace asio = boost::asio;
  std::promise<void> has_arrived;
  std::latch has_closed(1);
  std::promise<std::pair<bool, bool>> verdicts;
  const auto server = start_server([&](HttpExchange& exchange) {
    exchange.read_body(0);
    has_arrived.set_value();
    has_closed.wait();
    std::this_thread::sleep_for(std::chrono::milliseconds(1100));
    const bool is_gone = exchange.is_client_gone();
    verdicts.set_value({is_gone, exchange.confirm_client()});
    return HttpResponse();
  });
  asio::io_context context;
  asio::ip::tcp::socket socket(context);
  socket.connect({asio::ip::address_v4::loopback(), server->get_port()});
  asio::write(socket, asio::buffer(std::string_view("DELETE / HTTP/1.1\r\n\r\n")));
  has_arrived.get_future().wait();
  // A socket in repair mode closes without a packet.
  const int is_on = 1;
  const bool is_silent = setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_REPAIR, &is_on, sizeof(is_on)) == 0;
  socket.close();
  has_closed.count_down();
  EXPECT_EQ(verdicts.get_future().get(), std::pair(!is_silent, false));
}

TEST(HttpServerTest, GetsEachConfirmationFromTheClientAndKeepsTheConnection) {
  const auto server = start_server([](HttpExchange& exchange) {
    const std::string body = exchange.read_body(kMaxBodyBytes);
    const bool is_confirmed = exchange.request_confirmation(kTimeout) && exchange.request_confirmation(kTimeout);
    return HttpResponse{is_confirmed ? 200 : 503, body};
  });
  HttpClient client({get_url(*server)}, {}, "");
  int confirmation_count = 0;
  for (const char* body : {"first", "second"}) {
    const HttpResponse response = client.send_request(
        {.method = "POST", .target = "/", .body = body, .confirm_request = [&] { ++confirmation_count; }}, kTimeout);
    EXPECT_EQ(response.status, 200);
    EXPECT_EQ(response.body, body);
  }
  EXPECT_EQ(confirmation_count, 4);
}

TEST(HttpServerTest, GetsNoConfirmationFromAPausedOrRefusingClient) {
  for (const bool is_paused : {false, true}) {
    std::promise<bool> verdict;
    const std::shared_future<bool> is_confirmed = verdict.get_future();
    const auto server = start_server([&](HttpExchange& exchange) {
      exchange.read_body(0);
      verdict.set_value(exchange.request_confirmation(is_paused ? std::chrono::milliseconds(100) : kTimeout));
      return HttpResponse();
    });
    const auto confirm_request = [&] {
      if (is_paused) is_confirmed.wait();
      throw InvalidInput("refused");
    };
    HttpClient client({get_url(*server)}, {}, "");
    EXPECT_THROW(client.send_request({.target = "/", .confirm_request = confirm_request}, kTimeout), InvalidInput);
    EXPECT_FALSE(is_confirmed.get());
  }
}

TEST(HttpClientTest, ClosesTheConnectionOfACancelledRequest) {
  std::atomic<bool> has_arrived = false;
  std::promise<void> has_gone;
  const auto server = start_server([&](HttpExchange& exchange) {
    has_arrived = true;
    while (!exchange.is_client_gone()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
    has_gone.set_value();
    return HttpResponse();
  });
  HttpClient client({get_url(*server)}, {}, "");
  const auto check_cancellation = [&] {
    if (has_arrived) throw InvalidInput("cancelled");
  };
  EXPECT_THROW(client.send_request({.target = "/", .check_cancellation = check_cancellation}, kTimeout), InvalidInput);
  EXPECT_EQ(has_gone.get_future().wait_for(kTimeout), std::future_status::ready);
}

TEST(HttpClientTest, ReconnectsToARestartedServer) {
  auto server = start_server(echo_body);
  const uint16_t port = server->get_port();
  HttpClient client({get_url(*server)}, {}, "");
  EXPECT_EQ(client.send_request({"POST", "/", "a"}, kTimeout).body, "a");
  server.reset();
  server = start_server(echo_body, port);
  EXPECT_EQ(client.send_request({"POST", "/", "b"}, kTimeout).body, "b");
}

TEST(HttpClientTest, DetectsAnIncompleteStream) {
  const auto server = start_server([](HttpExchange& exchange) {
    exchange.read_body(0);
    exchange.write_chunk("terms");
    return HttpResponse{exchange.get_request().target == "/complete" ? 200 : 500};
  });
  HttpClient client({get_url(*server)}, {}, "");
  std::string text;
  const BodySink append_data = [&](std::string_view data) { text += data; };
  EXPECT_EQ(client.stream_response({"GET", "/complete"}, append_data, kTimeout).status, 200);
  EXPECT_THROW(client.stream_response({"GET", "/failing"}, append_data, kTimeout, kTimeout), HttpUnavailable);
  EXPECT_EQ(text, "termsterms");
}

TEST(HttpClientTest, AbortsARequestInProgress) {
  std::latch arrived(1);
  std::latch release(1);
  const auto server = start_server([&](HttpExchange&) {
    arrived.count_down();
    release.wait();
    return HttpResponse();
  });
  HttpClient client({get_url(*server)}, {}, "");
  auto response = std::async(std::launch::async, [&] { return client.send_request({"GET", "/"}, kTimeout, kTimeout); });
  arrived.wait();
  client.abort_requests();
  EXPECT_THROW(response.get(), HttpUnavailable);
  release.count_down();
}

TEST(TransferLagTest, CountsOnlyRecentWaitsBelowTheMinimumRate) {
  TransferLag lag(1000);
  TransferLag::Clock::time_point now;
  const auto is_too_slow_after = [&](size_t byte_count, int seconds) {
    lag.start_wait(byte_count, now);
    const bool is_too_slow = lag.is_too_slow(now += std::chrono::seconds(seconds));
    lag.finish_wait(now);
    return is_too_slow;
  };
  EXPECT_FALSE(is_too_slow_after(1'000'000, 900));
  now += std::chrono::hours(1);
  EXPECT_FALSE(is_too_slow_after(1000, 5));
  EXPECT_TRUE(is_too_slow_after(1000, 5));
  EXPECT_TRUE(is_too_slow_after(1000, 500));
  EXPECT_FALSE(is_too_slow_after(10'000, 1));
}

TEST(OpenApiTest, DescribesEveryPublicRouteAndArgument) {
  const std::string text = find_static_file("/v1/openapi.yaml").value().body;
  for (const Route& route : list_routes()) {
    if (route.access == Access::kDaemon) continue;
    const size_t start = text.find(fmt::format("\n  {}:\n", route.pattern));
    ASSERT_NE(start, std::string::npos) << route.pattern;
    std::string method(route.method);
    std::ranges::transform(method, method.begin(), [](unsigned char letter) { return std::tolower(letter); });
    EXPECT_THAT(text.substr(start, text.find("\n  /", start + 1) - start), testing::HasSubstr("    " + method + ":"));
    for (const std::string_view name : route.argument_names)
      EXPECT_THAT(text, testing::HasSubstr(fmt::format(" {}:", name)));
  }
}

}  // namespace
}  // namespace paulimesh

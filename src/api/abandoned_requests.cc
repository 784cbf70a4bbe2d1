#include "api/abandoned_requests.h"

#include <chrono>
#include <cstdlib>

#include <fmt/format.h>

#include "coordinator/state/request_error.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

// Below the 4 s after which the command line tries the next coordinator.
constexpr int64_t kMaxForwardingMilliseconds = 3000;

const std::string& get_clock_id() {
  static const std::string clock_id = generate_random_id(8) + "-";
  return clock_id;
}

int64_t read_steady_milliseconds() {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

bool has_outdated_leader_time(const HttpExchange& exchange) {
  const std::string header = exchange.get_header(kLeaderTimeHeader);
  if (header.empty()) return false;
  return !header.starts_with(get_clock_id()) ||
         std::strtoll(header.substr(get_clock_id().size()).c_str(), nullptr, 10) <
             read_steady_milliseconds() - kMaxForwardingMilliseconds;
}

}  // namespace

std::string format_leader_time() { return get_clock_id() + std::to_string(read_steady_milliseconds()); }

void check_leader_time(const HttpExchange& exchange) {
  if (has_outdated_leader_time(exchange)) {
    throw RequestError(RequestErrorKind::kUnavailable,
                       fmt::format("the request took over {} ms from a follower to the leader, and was not applied",
                                   kMaxForwardingMilliseconds));
  }
}

void check_client(const HttpExchange& exchange) {
  if (exchange.is_client_gone())
    throw RequestError(RequestErrorKind::kUnavailable, "the client has closed its connection");
}

void confirm_client(HttpExchange& exchange) {
  if (exchange.confirm_client()) return;
  throw RequestError(RequestErrorKind::kUnavailable,
                     "the client has closed its connection or is unreachable, so the request was not applied");
}

void confirm_original_client(HttpExchange& exchange) {
  confirm_client(exchange);
  if (!has_outdated_leader_time(exchange) ||
      exchange.request_confirmation(std::chrono::milliseconds(kMaxForwardingMilliseconds))) {
    return;
  }
  throw RequestError(
      RequestErrorKind::kUnavailable,
      fmt::format("the follower has not confirmed its client within {} ms, so the request was not applied",
                  kMaxForwardingMilliseconds));
}

}  // namespace paulimesh

#pragma once

// A command must not be applied after its client has abandoned it, since the client may have repeated it elsewhere and
// sent further ones. Each coordinator on its way confirms that the sender still waits. A follower does so after reading
// the leader's clock and forwards that reading, so that a delay after its confirmation is detected too. If that
// reading is too old by the time of the change, the leader has the follower confirm its client again.

#include <string>

#include "api/http_server.h"

namespace paulimesh {

inline constexpr const char* kLeaderTimeHeader = "paulimesh-leader-time";

// Returns a reading of the steady clock that only this process accepts.
std::string format_leader_time();

// These throw RequestError with status 503.
// Rejects a request whose kLeaderTimeHeader, if it has one, is from another process or over a few seconds old.
void check_leader_time(const HttpExchange& exchange);
// Rejects a request whose client has closed its connection. Does not block.
void check_client(const HttpExchange& exchange);
// Also rejects one whose client is unreachable.
void confirm_client(HttpExchange& exchange);
// For the leader. Also rejects a forwarded request whose follower does not confirm its own client in time.
void confirm_original_client(HttpExchange& exchange);

}  // namespace paulimesh

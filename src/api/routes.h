#pragma once

// The routes that only the leader can serve.

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "api/http_server.h"
#include "api/request_arguments.h"
#include "base/invalid_input.h"
#include "coordinator/runtime/leader.h"
#include "coordinator/state/accounts.h"

namespace paulimesh {

inline constexpr double kMaxWaitSeconds = 60;

enum class Access : uint8_t { kUser, kAdministrator, kDaemon };

struct RouteContext {
  Leader& leader;
  const std::string& leader_name;
  HttpExchange& exchange;
  Principal principal;
  std::string id;  // The path segment that matches "{id}".
  RequestArguments arguments;
  std::function<void()> check_token{};  // Throws RequestError once the token is revoked.
};

struct Route {
  std::string_view method;
  std::string_view pattern;
  Access access = Access::kUser;
  HttpResponse (*handle_request)(RouteContext& context) = nullptr;
  std::vector<std::string_view> argument_names{};
  // If set, the body is a document of up to this size. Otherwise it is empty, or a small JSON object of arguments.
  uint64_t max_document_bytes = 0;

  // Whether a client's request changes the state, and so must not be applied after the client has abandoned it.
  [[nodiscard]] bool is_command() const { return method != "GET" && access != Access::kDaemon; }
};

std::vector<Route> list_job_routes();
std::vector<Route> list_cluster_routes();
std::vector<Route> list_backup_routes();

// Parses the request's document. Throws InvalidInput.
template <typename Message>
Message parse_message(const RouteContext& context) {
  try {
    return nlohmann::json::parse(context.exchange.get_request().body).get<Message>();
  } catch (const nlohmann::json::exception& error) {
    throw InvalidInput(error.what());
  }
}

inline HttpResponse make_json_response(const nlohmann::json& body, int status = 200) {
  return {status, dump_json(body)};
}

}  // namespace paulimesh

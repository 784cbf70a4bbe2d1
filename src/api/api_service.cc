#include "api/api_service.h"

#include <algorithm>

#include <fmt/format.h>
#include <boost/algorithm/string/predicate.hpp>

#include "api/abandoned_requests.h"
#include "api/catalog_routes.h"
#include "api/static_files.h"
#include "base/sha256.h"
#include "circuit/model/input_limits.h"
#include "coordinator/runtime/request_scope.h"
#include "coordinator/state/request_error.h"
#include "job/system_resources.h"
#include "logging/log.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMaxArgumentBytes = uint64_t{64} << 10;
constexpr uint64_t kMaxUserBodyBytes = kSharedBodyBytes / 4 * 3;
static_assert(kMaxUserBodyBytes >= kMaxInputBytes);
// Below the 15 s after which the command line abandons a blocked upload, so that it receives the reason.
constexpr std::chrono::seconds kUploadQuotaTimeout{10};
// Each connection takes a thread. The daemons' connections, etcd calls and the machine's other daemons, which may
// include two more coordinators, need the rest of the thread limit.
constexpr uint64_t kClientThreadDivisor = 4;
constexpr size_t kMinTokenLength = 16;
constexpr std::string_view kIdPattern = "{id}";

// Returns the segment of `path` that matches kIdPattern.
std::optional<std::string_view> match_path(std::string_view pattern, std::string_view path) {
  const size_t start = pattern.find(kIdPattern);
  if (start == std::string_view::npos) return pattern == path ? std::optional<std::string_view>("") : std::nullopt;
  if (!path.starts_with(pattern.substr(0, start))) return std::nullopt;
  const size_t end = std::min(path.find('/', start), path.size());
  if (end == start || path.substr(end) != pattern.substr(start + kIdPattern.size())) return std::nullopt;
  return path.substr(start, end - start);
}

int get_http_status(RequestErrorKind kind) {
  static const std::map<RequestErrorKind, int> statuses = {
      {RequestErrorKind::kUnauthorized, 401}, {RequestErrorKind::kForbidden, 403},
      {RequestErrorKind::kNotFound, 404},     {RequestErrorKind::kConflict, 409},
      {RequestErrorKind::kTooManyJobs, 429},  {RequestErrorKind::kUnavailable, 503},
      {RequestErrorKind::kDataLost, 410}};
  return statuses.at(kind);
}

const CoordinatorOptions& check_options(const CoordinatorOptions& options) {
  const ClusterConfig& config = options.config;
  if (config.token.size() < kMinTokenLength) {
    throw InvalidInput(fmt::format("token: the administrator's token needs at least {} characters, got {}",
                                   kMinTokenLength, config.token.size()));
  }
  if (config.etcd_endpoints.empty()) throw InvalidInput("etcd_endpoints: expected at least one URL");
  // Without ca_file, any certificate of a public authority would pass as a daemon's.
  const bool has_tls_files = config.tls.has_identity() && !config.tls.ca_file.empty();
  if (parse_endpoint(options.url).uses_tls ? !has_tls_files : config.tls.has_identity()) {
    throw InvalidInput(
        fmt::format("url '{}': https needs tls.ca_file, certificate_file and key_file, and http allows no "
                    "certificate_file",
                    options.url));
  }
  return options;
}

}  // namespace

std::vector<Route> list_routes() {
  std::vector<Route> routes = list_cluster_routes();
  std::ranges::move(list_job_routes(), std::back_inserter(routes));
  std::ranges::move(list_backup_routes(), std::back_inserter(routes));
  std::ranges::move(list_catalog_routes(), std::back_inserter(routes));
  return routes;
}

ApiService::ApiService(const CoordinatorOptions& options, const std::string& listen_host)
    : administrator_token_sha256_(compute_sha256(options.config.token)),
      routes_(list_routes()),
      upload_quota_(kMaxUserBodyBytes, kUploadQuotaTimeout),
      forwarder_(options.config.tls),
      coordinator_(check_options(options), [this](const ControlEvent& event) {
        log_event(event.name, event.fields);
        metrics_.record_event(event.name);
      }) {
  Endpoint endpoint = parse_endpoint(options.url);
  if (!listen_host.empty()) endpoint.host = listen_host;
  server_ = std::make_unique<HttpServer>(
      endpoint, options.config.tls, [this](HttpExchange& exchange) { return handle_request(exchange); },
      get_thread_limit() / kClientThreadDivisor);
  log_event("coordinator_started", {{"name", options.name}, {"url", options.url}});
  coordinator_.start_election([this] { forwarder_.abort_requests(); });
}

ApiService::~ApiService() {
  coordinator_.stop_election();
  forwarder_.abort_requests();
}

HttpResponse ApiService::handle_request(HttpExchange& exchange) {
  const auto start_time = std::chrono::steady_clock::now();
  std::string route_name = "other";
  HttpResponse response;
  try {
    response = dispatch_request(exchange, route_name);
  } catch (const HttpConnectionError&) {
    throw;
  } catch (const InvalidInput& error) {
    response = make_error_response(400, error.what());
  } catch (const RequestError& error) {
    response = make_error_response(get_http_status(error.kind), error.what());
  } catch (const std::exception& error) {
    log_warning("request_failed", {{"route", route_name}, {"message", error.what()}});
    response = make_error_response(500, error.what());
  }
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
  metrics_.record_request(route_name, response.status, duration.count());
  return response;
}

std::optional<Principal> ApiService::authenticate_request(const HttpExchange& exchange, Access access,
                                                          Leader* leader) const {
  // A follower makes this check before it forwards, since the leader sees the follower's certificate.
  if (access == Access::kDaemon && coordinator_.get_options().config.tls.has_identity()) {
    if (exchange.has_verified_peer()) return Principal();
    throw RequestError(RequestErrorKind::kForbidden, "this route needs a daemon's client certificate");
  }
  constexpr std::string_view kScheme = "Bearer ";
  const std::string header = exchange.get_header("authorization");
  if (!boost::istarts_with(header, kScheme)) {
    throw RequestError(RequestErrorKind::kUnauthorized, "the request has no header 'Authorization: Bearer TOKEN'");
  }
  // Comparing digests reveals nothing about the token through timing.
  const std::string token_sha256 = compute_sha256(header.substr(kScheme.size()));
  if (token_sha256 == administrator_token_sha256_) return Principal{kAdministratorName, true};
  if (leader == nullptr) return std::nullopt;
  Principal principal = find_token_user(*leader->get_shared_state().lock_as_leader(), token_sha256);
  if (access != Access::kUser)
    throw RequestError(RequestErrorKind::kForbidden, "this route needs the administrator's token");
  return principal;
}

ApiService::VerifiedToken ApiService::check_token_with_leader(const HttpExchange& exchange,
                                                              const Leadership& leadership) {
  if (!leadership.message.empty()) throw RequestError(RequestErrorKind::kUnavailable, leadership.message);
  HttpResponse response = forwarder_.check_token(leadership.leader->url, exchange);
  if (response.status == 401) throw RequestError(RequestErrorKind::kUnauthorized, "the token is unknown or revoked");
  if (response.status != 200) throw RequestError(RequestErrorKind::kUnavailable, "the leader is unavailable");
  return {nlohmann::json::parse(response.body).at("user").get<std::string>(), response.headers[kLeaderTimeHeader]};
}

const std::string& ApiService::read_route_body(HttpExchange& exchange, const Route& route, const std::string& user) {
  if (route.max_document_bytes == 0) return exchange.read_body(kMaxArgumentBytes);
  return exchange.read_body(route.max_document_bytes,
                            route.access == Access::kDaemon ? nullptr : upload_quota_.make_reservation(user));
}

HttpResponse ApiService::forward_request(HttpExchange& exchange, const Route& route, const Leadership& leadership) {
  // A large body is not read before its sender is known.
  const std::optional<Principal> principal = authenticate_request(exchange, route.access, nullptr);
  std::string user = principal ? principal->user : "";
  if (!principal && route.max_document_bytes > 0) {
    if (route.access == Access::kDaemon) return make_error_response(403, "this route needs the administrator's token");
    user = check_token_with_leader(exchange, leadership).user;
  }
  read_route_body(exchange, route, user);
  if (!leadership.message.empty()) return make_error_response(503, leadership.message);
  const bool is_direct_only = route.access == Access::kDaemon && exchange.get_header(kForwardHeader).empty();
  if (is_direct_only || !exchange.get_header(kForwardedHeader).empty()) {
    return make_error_response(503, "the leader is " + leadership.leader->name);
  }
  std::string leader_time;
  if (route.is_command()) {
    leader_time = check_token_with_leader(exchange, leadership).leader_time;
    confirm_client(exchange);
  }
  return forwarder_.forward_request(leadership.leader->url, exchange, leader_time);
}

HttpResponse ApiService::serve_metrics(HttpExchange& exchange, const Leadership& leadership) {
  if (!authenticate_request(exchange, Access::kUser, leadership.term.get()))
    check_token_with_leader(exchange, leadership);
  return {200, metrics_.format_metrics(leadership.term.get()), {{"content-type", "text/plain; version=0.0.4"}}};
}

HttpResponse ApiService::serve_reachability(const HttpExchange& exchange, const Leadership& leadership) {
  if (!authenticate_request(exchange, Access::kDaemon, leadership.term.get()))
    return make_error_response(403, "this route needs the administrator's token");
  if (!leadership.leader || leadership.leader->is_self)
    return make_error_response(503, "this coordinator follows no leader");
  coordinator_.confirm_reachability();
  return make_json_response(probe_leader(leadership.leader->url, [&exchange] { check_client(exchange); }));
}

HttpResponse ApiService::dispatch_request(HttpExchange& exchange, std::string& route_name) {
  const HttpRequest& request = exchange.get_request();
  const std::string_view target = request.target;
  const std::string_view path = target.substr(0, target.find('?'));
  const std::string_view query = target.substr(std::min(path.size() + 1, target.size()));
  if (!path.starts_with("/control/") && !exchange.acquire_client_slot() &&
      fmt::format("&{}", query).find("&wait=") != std::string::npos) {
    return make_error_response(
        503, "the coordinator has reached its limit of client connections, so it refuses requests with 'wait'");
  }
  const Leadership leadership = coordinator_.get_leadership();
  const std::string& name = coordinator_.get_options().name;
  if (request.method == "GET") {
    std::optional<HttpResponse> file = find_static_file(path);
    if (file || path == "/metrics" || path == "/v1/health") RequestArguments().add_query(query, {});
    if (file) return std::move(*file);
    if (path == "/metrics") return serve_metrics(exchange, leadership);
    if (path == kReachabilityPath) {
      route_name = fmt::format("GET {}", path);
      return serve_reachability(exchange, leadership);
    }
    if (path == "/v1/health") {
      const auto leader_name = leadership.leader ? std::optional(leadership.leader->name) : std::nullopt;
      return make_json_response({{"name", name},
                                 {"is_leader", leadership.term != nullptr},
                                 {"leader", leader_name},
                                 {"message", leadership.message}});
    }
  }
  const auto route = std::ranges::find_if(
      routes_, [&](const Route& item) { return item.method == request.method && match_path(item.pattern, path); });
  if (route == routes_.end())
    return make_error_response(404, fmt::format("there is no route {} {}", request.method, path));
  route_name = fmt::format("{} {}", route->method, route->pattern);
  // A forwarded stream starts before the leader's headers are known.
  if (fmt::format("&{}&", query).find("&format=npy&") != std::string::npos)
    exchange.set_content_type("application/octet-stream");
  if (!leadership.term) return forward_request(exchange, *route, leadership);

  Leader& leader = *leadership.term;
  RouteContext context{leader,
                       name,
                       exchange,
                       *authenticate_request(exchange, route->access, &leader),
                       decode_percent_escapes(*match_path(route->pattern, path)),
                       {}};
  check_leader_time(exchange);
  // A token may be revoked while its request waits, sends its body or receives a stream.
  context.check_token = [&] {
    if (route->access == Access::kUser) authenticate_request(exchange, route->access, &leader);
  };
  const auto confirm_change = [&] {
    confirm_original_client(exchange);
    context.check_token();
  };
  const RequestScope scope(
      context.principal.user, [&exchange] { return exchange.is_client_gone(); }, confirm_change);
  const std::string& body = read_route_body(exchange, *route, context.principal.user);
  context.arguments.add_query(query, route->argument_names);
  if (route->max_document_bytes == 0) context.arguments.add_json_body(body, route->argument_names);
  if (path.starts_with("/v1/jobs/")) leader.preload_job(context.id);
  if (needs_current_catalog(*route)) wait_for_current_catalog(leader);
  if (route->is_command() && path == "/v1/jobs") check_catalog_witness(leader);
  if (route->is_command()) confirm_change();
  exchange.set_chunk_check(context.check_token);
  exchange.set_preemption_check([&] {
    if (!scope.is_preemption_requested()) return;
    log_warning("request_preempted", {{"route", route_name}, {"user", context.principal.user}});
    throw HttpConnectionError("the client reads too slowly, and another user waits for its memory", false);
  });
  try {
    HttpResponse response = route->handle_request(context);
    if (request.method == "GET") context.check_token();
    return response;
  } catch (const RequestError& error) {
    // A client that repeats a deletion takes status 404 as its confirmation.
    if (error.kind == RequestErrorKind::kNotFound) {
      if (path.starts_with("/v1/jobs/")) wait_for_current_catalog(leader);
      auto state = leader.get_shared_state().lock_as_leader();
      state.wait_until_durable(state->deletion_write_count);
    }
    throw;
  }
}

}  // namespace paulimesh

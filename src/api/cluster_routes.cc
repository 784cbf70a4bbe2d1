#include <fmt/format.h>

#include "api/abandoned_requests.h"
#include "api/response_stream.h"
#include "api/routes.h"
#include "coordinator/requests/job_documents.h"
#include "coordinator/requests/job_queries.h"
#include "coordinator/state/job_status.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/planned_stops.h"
#include "coordinator/state/request_error.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMaxHeartbeatBytes = uint64_t{4} << 30;  // The largest result that a job file may ask for.
constexpr uint64_t kMaxControlRequestBytes = uint64_t{1} << 20;

// Applies `update`, and returns once it is durable.
HttpResponse commit_update(RouteContext& context, const std::function<void(ClusterState& state)>& update) {
  auto state = context.leader.get_shared_state().lock_as_leader();
  update(*state);
  state.request_update();
  state.wait_until_durable(state->write_count);
  return {200, "{}"};
}

nlohmann::json describe_token(const TokenRecord& record) {
  return {{"id", record.id}, {"user", record.user}, {"created_at", record.created_at}};
}

HttpResponse handle_cluster(RouteContext& context) {
  nlohmann::json status = build_cluster_status(*context.leader.get_shared_state().lock_as_leader());
  status["leader"] = context.leader_name;
  return make_json_response(status);
}

HttpResponse handle_whoami(RouteContext& context) {
  HttpResponse response =
      make_json_response({{"user", context.principal.user}, {"is_administrator", context.principal.is_administrator}});
  response.headers[kLeaderTimeHeader] = format_leader_time();
  return response;
}

template <bool kIsDraining>
HttpResponse handle_drain(RouteContext& context) {
  return commit_update(context, [&](ClusterState& state) { set_worker_draining(state, context.id, kIsDraining); });
}

HttpResponse handle_forget_worker(RouteContext& context) {
  return commit_update(context, [&](ClusterState& state) { forget_worker(state, context.id); });
}

HttpResponse handle_save(RouteContext& context) {
  constexpr double kSaveWaitSeconds = 3;
  auto state = context.leader.get_shared_state().lock_as_leader();
  wait_for_adoption(state);
  save_all_runs(*state, context.arguments.find_text("request_id").value_or(""));
  state.request_update();
  if (!state.wait_for_commit(kSaveWaitSeconds, [&] { return has_completed_saves(*state); })) {
    throw RequestError(RequestErrorKind::kUnavailable,
                       fmt::format("{} runs are still saving", state->pending_saves.runs.size()));
  }
  if (const std::string& failure = state->pending_saves.failure; !failure.empty())
    throw RequestError(RequestErrorKind::kConflict, failure);
  return {200, "{}"};
}

HttpResponse handle_issue_token(RouteContext& context) {
  const std::string token = context.arguments.find_text("token").value_or(generate_token());
  nlohmann::json body;
  commit_update(context, [&](ClusterState& state) {
    body = describe_token(add_token(state, context.arguments.find_text("user").value_or(""), token));
  });
  body["token"] = token;
  return make_json_response(body, 201);
}

HttpResponse handle_list_tokens(RouteContext& context) {
  nlohmann::json tokens = nlohmann::json::array();
  commit_update(context, [&](ClusterState& state) {
    for (const auto& [sha256, record] : state.tokens) tokens.push_back(describe_token(record));
  });
  return make_json_response({{"tokens", tokens}});
}

HttpResponse handle_revoke_token(RouteContext& context) {
  return commit_update(context, [&](ClusterState& state) { revoke_token(state, context.id); });
}

HttpResponse handle_heartbeat(RouteContext& context) {
  return make_json_response(context.leader.handle_heartbeat(parse_message<Heartbeat>(context)));
}

HttpResponse handle_poll(RouteContext& context) {
  return make_json_response(context.leader.handle_poll(parse_message<PollRequest>(context)));
}

HttpResponse handle_job_text(RouteContext& context) {
  ResponseStream stream(context.exchange);
  write_job_text(context.leader, parse_message<JobTextRequest>(context), stream.make_sink());
  return stream.finish_response();
}

}  // namespace

std::vector<Route> list_cluster_routes() {
  return {{"GET", "/v1/cluster", Access::kUser, handle_cluster},
          {"POST", "/v1/cluster/save", Access::kAdministrator, handle_save, {"request_id"}},
          {"GET", "/v1/whoami", Access::kUser, handle_whoami},
          {"POST", "/v1/workers/{id}/drain", Access::kAdministrator, handle_drain<true>},
          {"POST", "/v1/workers/{id}/undrain", Access::kAdministrator, handle_drain<false>},
          {"DELETE", "/v1/workers/{id}", Access::kAdministrator, handle_forget_worker},
          {"POST", "/v1/tokens", Access::kAdministrator, handle_issue_token, {"user", "token"}},
          {"GET", "/v1/tokens", Access::kAdministrator, handle_list_tokens},
          {"DELETE", "/v1/tokens/{id}", Access::kAdministrator, handle_revoke_token},
          {"POST", kHeartbeatPath, Access::kDaemon, handle_heartbeat, {}, kMaxHeartbeatBytes},
          {"POST", kPollPath, Access::kDaemon, handle_poll, {}, kMaxControlRequestBytes},
          {"POST", kJobTextPath, Access::kDaemon, handle_job_text, {}, kMaxControlRequestBytes}};
}

}  // namespace paulimesh

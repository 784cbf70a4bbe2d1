#include "api/catalog_routes.h"

#include <chrono>
#include <set>

#include <fmt/format.h>

#include "coordinator/requests/job_queries.h"
#include "coordinator/state/catalog_versions.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/request_error.h"
#include "coordinator/state/tombstones.h"

namespace paulimesh {
namespace {

constexpr std::string_view kAcceptCatalogPath = "/v1/catalog/accept";
constexpr std::chrono::seconds kCatalogCheckTimeout{5};
constexpr double kStatePollSeconds = 0.02;

// For conditions whose change notifies no thread. Throws RequestError with `reason` after a timeout.
void poll_state(Leader& leader, SharedState::Lock& state, const std::function<bool()>& is_done, const char* reason) {
  const auto deadline = SharedState::Clock::now() + kCatalogCheckTimeout;
  while (!state.wait_for_commit(kStatePollSeconds, is_done)) {
    leader.get_shared_state().check_lease();
    if (SharedState::Clock::now() >= deadline) throw RequestError(RequestErrorKind::kUnavailable, reason);
  }
}

void wait_for_reconciliation(Leader& leader, SharedState::Lock& state) {
  poll_state(
      leader, state, [&] { return state->has_counted_copies; },
      "the leader is comparing the workers' files with the records");
}

HttpResponse handle_catalog_status(RouteContext& context) {
  auto state = context.leader.get_shared_state().lock_as_leader();
  wait_for_reconciliation(context.leader, state);
  nlohmann::json jobs = nlohmann::json::array();
  for (const std::string& job_id : state->catalog.jobs_with_unknown_files) {
    const std::vector<std::string> file_names = list_unknown_files(*state, job_id);
    std::set<std::string> worker_names;
    for (const std::string& name : file_names) {
      for (const WorkerAddress& holder : locate_file(*state, {name}).holders) worker_names.insert(holder.name);
    }
    jobs.push_back({{"id", job_id},
                    {"has_record", state->jobs.contains(job_id)},
                    {"file_count", file_names.size()},
                    {"workers", worker_names}});
  }
  return make_json_response({{"is_behind", state->catalog.is_behind()},
                             {"message", state->catalog.rollback_message},
                             {"unknown_jobs", jobs}});
}

HttpResponse handle_accept_catalog(RouteContext& context) {
  auto state = context.leader.get_shared_state().lock_as_leader();
  wait_for_adoption(state);
  accept_catalog(*state);
  state.request_update();
  state.wait_until_durable(state->write_count);
  return {200, "{}"};
}

HttpResponse handle_discard_unknown_files(RouteContext& context) {
  auto state = context.leader.get_shared_state().lock_as_leader();
  wait_for_reconciliation(context.leader, state);
  if (discard_unknown_files(*state, context.id) == 0) {
    throw RequestError(RequestErrorKind::kNotFound, fmt::format("job '{}' has no unknown files", context.id));
  }
  state.request_update();
  state.wait_until_durable(state->write_count);
  return {200, "{}"};
}

}  // namespace

std::vector<Route> list_catalog_routes() {
  return {{"GET", "/v1/catalog", Access::kAdministrator, handle_catalog_status},
          {"POST", kAcceptCatalogPath, Access::kAdministrator, handle_accept_catalog},
          {"DELETE", "/v1/catalog/unknown-jobs/{id}", Access::kAdministrator, handle_discard_unknown_files}};
}

bool needs_current_catalog(const Route& route) {
  return route.is_command() && route.pattern != kAcceptCatalogPath && !route.pattern.starts_with("/v1/workers/");
}

void wait_for_current_catalog(Leader& leader) {
  auto state = leader.get_shared_state().lock_as_leader();
  poll_state(
      leader, state, [&] { return is_catalog_checked(*state); }, "a new leader is waiting for the workers to report");
  if (state->catalog.is_behind()) throw RequestError(RequestErrorKind::kUnavailable, state->catalog.rollback_message);
}

void check_catalog_witness(Leader& leader) {
  if (leader.get_shared_state().lock_as_leader()->catalog.is_witnessed) return;
  throw RequestError(RequestErrorKind::kUnavailable,
                     "no worker has registered with the new leader, so it cannot tell whether etcd's data is current, "
                     "and accepts no job. Start a worker, or run `paulimesh catalog accept`");
}

}  // namespace paulimesh
